# SeaweedFS, which `make bench` compares against, lives in an environment of its own that nothing else needs.
PEER_ENV ?= $(CURDIR)/.env-peers

.PHONY: demo bench

demo: build
	@bench/demo.sh $(BUILD)/bin/sparsefs

# BENCH_ARGS takes the options of python -m bench suite, such as "--rows cycle-ec tiny --scale 0.25".
bench: build-all $(PEER_ENV)/bin/weed
	python -m bench suite --build-directory $(BUILD) --weed $(PEER_ENV)/bin/weed $(BENCH_ARGS)

$(PEER_ENV)/bin/weed:
	$(CONDA) env create --yes --quiet --prefix $(PEER_ENV) --file bench/environment.yml
