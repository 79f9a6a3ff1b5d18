# ETCD_PROGRAM is the etcd that the build bundles. conda-forge ends at 3.4.16, so on Debian apt fetches the newest 3.5,
# and installs nothing. See "Choosing the etcd program" in docs/etcd.md.
DEBIAN_ETCD := $(CURDIR)/.env-etcd-server/usr/bin/etcd
CONDA_ETCD := $(ENV)/bin/etcd
ETCD_PROGRAM ?= $(if $(shell grep -sx ID=debian /etc/os-release),$(DEBIAN_ETCD),$(CONDA_ETCD))

.PHONY: link-etcd

configure configure-development: link-etcd

link-etcd: $(filter-out $(CONDA_ETCD),$(ETCD_PROGRAM))
	@test $(ETCD_PROGRAM) != $(CONDA_ETCD) || echo "Bundling the unmaintained etcd 3.4.16: set ETCD_PROGRAM to an etcd 3.5"
	@mkdir -p $(BUILD)/libexec/sparsefs
	@ln -sfn $(abspath $(ETCD_PROGRAM)) $(BUILD)/libexec/sparsefs/etcd

# Debian 14 still changes: it may leave 3.5, or need a newer glibc than this machine's. Debian 13 keeps 3.5.16.
FETCH_ETCD := packaging/fetch_debian_package.sh etcd-server $(CURDIR)/.env-etcd-server '3.5.*'
$(DEBIAN_ETCD):
	$(FETCH_ETCD) forky && $@ --version || \
	  { echo "Bundling Debian 13's etcd, which can serve a stale read: set ETCD_PROGRAM to 3.5.28 or later"; $(FETCH_ETCD) trixie; }
