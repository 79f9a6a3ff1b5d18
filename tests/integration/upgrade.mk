.PHONY: build-previous-release test-upgrade

PREVIOUS_RELEASE := 00aa320
PREVIOUS_RELEASE_DIRECTORY := $(abspath $(BUILD))/release-$(PREVIOUS_RELEASE)
PREVIOUS_BINARY ?= $(PREVIOUS_RELEASE_DIRECTORY)/build/bin/sparsefs

# Builds the last release from the git history, with the current toolchain.
build-previous-release: $(PREVIOUS_BINARY)

$(PREVIOUS_RELEASE_DIRECTORY)/build/bin/sparsefs: | $(DEVELOPMENT_STAMP)
	mkdir -p $(PREVIOUS_RELEASE_DIRECTORY)
	git archive --output $(PREVIOUS_RELEASE_DIRECTORY).tar $(PREVIOUS_RELEASE)
	tar --extract --file $(PREVIOUS_RELEASE_DIRECTORY).tar --directory $(PREVIOUS_RELEASE_DIRECTORY)
	ln -sfn $(realpath $(ENV)) $(PREVIOUS_RELEASE_DIRECTORY)/.env
	$(MAKE) -C $(PREVIOUS_RELEASE_DIRECTORY) build BUILD=build TARGET=sparsefs SANITIZE=

test-upgrade: build-previous-release
	SPARSEFS_PREVIOUS_BINARY=$(PREVIOUS_BINARY) $(MAKE) test-integration \
	  PYTEST_ARGUMENTS='tests/integration/maintenance/test_upgrade.py $(PYTEST_ARGUMENTS)'
