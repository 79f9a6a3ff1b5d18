# ETCD_PROGRAM is the etcd that the build bundles, with the etcdutl beside it. conda-forge ends at 3.4.16, so on Debian
# apt fetches the newest 3.5 and installs nothing, and elsewhere curl fetches etcd's release. See "Choosing the etcd
# program" in docs/etcd.md. `sparsefs meta` runs both from ../libexec/sparsefs, relative to its binary.
DEBIAN_ETCD := $(CURDIR)/.env-etcd-server/usr/bin/etcd
UPSTREAM_ETCD := $(CURDIR)/.env-etcd-upstream/etcd
ETCD_PROGRAM ?= $(if $(shell grep -sx ID=debian /etc/os-release),$(DEBIAN_ETCD),$(UPSTREAM_ETCD))

.PHONY: link-etcd

configure configure-development: link-etcd

link-etcd: $(ETCD_PROGRAM) $(dir $(ETCD_PROGRAM))etcdutl
	@mkdir -p $(BUILD)/libexec/sparsefs
	@ln -sfn $(abspath $(ETCD_PROGRAM)) $(BUILD)/libexec/sparsefs/etcd
	@ln -sfn $(abspath $(dir $(ETCD_PROGRAM))etcdutl) $(BUILD)/libexec/sparsefs/etcdutl

$(DEBIAN_ETCD)utl $(UPSTREAM_ETCD)utl: %utl: | %

UPSTREAM_ETCD_URL := https://github.com/etcd-io/etcd/releases/download/v3.5.37/etcd-v3.5.37-linux-amd64.tar.gz
$(UPSTREAM_ETCD):
	mkdir -p $(@D)
	curl --fail --silent --show-error --location --output $(@D)/etcd.tar.gz $(UPSTREAM_ETCD_URL)
	tar --extract --file $(@D)/etcd.tar.gz --strip-components 1 --directory $(@D)

# Debian 14 still changes: it may leave 3.5, or need a newer glibc than this machine's. Debian 13 keeps 3.5.16.
FETCH_ETCD := packaging/fetch_debian_package.sh etcd-server $(CURDIR)/.env-etcd-server '3.5.*'
$(DEBIAN_ETCD):
	$(FETCH_ETCD) forky && $@ --version || \
	  { echo "Bundling Debian 13's etcd, which can serve a stale read: set ETCD_PROGRAM to 3.5.28 or later"; $(FETCH_ETCD) trixie; }
