S3_PEER_ENV ?= $(CURDIR)/.env-s3-peers

.PHONY: bench-s3

# BENCH_ARGS takes the options of bench/run_s3.py, such as "--size 1024 --deltas 30".
bench-s3: build $(S3_PEER_ENV)/bin/s3fs
	PYTHONPATH=. python bench/run_s3.py --binary $(BUILD)/bin/sparsefs \
	  --peer-directory $(S3_PEER_ENV)/bin $(BENCH_ARGS)

$(S3_PEER_ENV)/bin/s3fs:
	$(CONDA) env create --yes --quiet --prefix $(S3_PEER_ENV) --file bench/environment-s3.yml
