.PHONY: build-previous-release test-upgrade

# Releases 0.4.0 and 0.5.0.
PREVIOUS_BINARY ?= $(abspath $(BUILD))/release-00aa320/build/bin/sparsefs
RELEASE_5_BINARY ?= $(abspath $(BUILD))/release-e33fd429/build/bin/sparsefs

# Builds the releases from the git history, with the current toolchain.
build-previous-release: $(PREVIOUS_BINARY) $(RELEASE_5_BINARY)

$(abspath $(BUILD))/release-%/build/bin/sparsefs: | $(DEVELOPMENT_STAMP)
	mkdir -p $(BUILD)/release-$*
	git archive --output $(BUILD)/release-$*.tar $*
	tar --extract --file $(BUILD)/release-$*.tar --directory $(BUILD)/release-$*
	ln -sfn $(realpath $(ENV)) $(BUILD)/release-$*/.env
	$(MAKE) -C $(BUILD)/release-$* build BUILD=build TARGET=sparsefs SANITIZE=

test-upgrade: build-previous-release
	SPARSEFS_PREVIOUS_BINARY=$(PREVIOUS_BINARY) SPARSEFS_RELEASE_5_BINARY=$(RELEASE_5_BINARY) $(MAKE) test-integration \
	  PYTEST_ARGUMENTS='$(patsubst %,tests/integration/maintenance/test_%.py,upgrade release_handover inherited_kernel_size) $(PYTEST_ARGUMENTS)'
