CHECKER := PYTHONPATH=.:tests $(ENV)/bin/python -m checker
CHECK_SECONDS ?= 900
CHECK_SEED ?= 1
CHECK_OUTPUT ?= $(BUILD)/history-check
LONG_CHECKS := check-long-1+2 check-long-4+2

.PHONY: check-long $(LONG_CHECKS) check-broken-builds check-broken-build-patches

# Every fault, for CHECK_SECONDS with 3 copies and as long with 4+2. Requires root for the loop devices.
check-long: $(LONG_CHECKS)

$(LONG_CHECKS): check-long-%: $(DEVELOPMENT_STAMP) build
	rm -rf $(CHECK_OUTPUT)/$*
	$(CHECKER) run --program $(BUILD)/bin/sparsefs --duration $(CHECK_SECONDS) --seed $(CHECK_SEED)-$* \
	  --redundancy $* --output $(CHECK_OUTPUT)/$*

# In CI, so that a patch does not go stale unnoticed.
check-broken-build-patches:
	for patch in tests/*/broken_builds/*.patch; do git apply --check $$patch || exit 1; done

check-broken-builds: $(DEVELOPMENT_STAMP)
	rm -rf $(BUILD)/broken-builds
	tests/checker/broken_builds/check.sh $(BUILD)/broken-builds
