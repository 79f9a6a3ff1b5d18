.PHONY: test-alerts

# conda-forge has no promtool. By default apt fetches Debian 13's, and installs nothing.
DEBIAN_PROMTOOL := $(CURDIR)/.env-promtool/usr/bin/promtool
PROMTOOL ?= $(DEBIAN_PROMTOOL)

test-alerts: $(PROMTOOL)
	$(abspath $(PROMTOOL)) test rules tests/integration/cli/alert_cases.yml

$(DEBIAN_PROMTOOL):
	packaging/fetch_debian_package.sh promtool $(CURDIR)/.env-promtool '*' trixie
