.PHONY: test-anchor-model

# The larger bounds of the model of the anchor.
test-anchor-model:
	$(MAKE) build-all TARGET=store_test
	$(BUILD)/bin/store_test --gtest_also_run_disabled_tests --gtest_filter='*AnchorModelTest*'
