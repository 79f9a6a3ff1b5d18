.PHONY: model-long model-broken-builds

MODEL_SEED ?= 1
MODEL_SEED_COUNT ?= 20000

model-long:
	$(MAKE) build-all TARGET=model_test
	SPARSEFS_MODEL_SEED=$(MODEL_SEED) SPARSEFS_MODEL_SEED_COUNT=$(MODEL_SEED_COUNT) $(BUILD)/bin/model_test

model-broken-builds: $(DEVELOPMENT_STAMP)
	rm -rf $(BUILD)/model-broken-builds
	tests/model/broken_builds/check.sh $(BUILD)/model-broken-builds
