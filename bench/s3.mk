S3_PEER_ENV ?= $(CURDIR)/.env-s3-peers

.PHONY: bench-s3

# BENCH_ARGS takes the options of python -m bench s3, such as "--size 1024 --deltas 30".
bench-s3: build-all $(S3_PEER_ENV)/bin/s3fs
	python -m bench s3 --binary $(BUILD)/bin/sparsefs \
	  --peer-directory $(S3_PEER_ENV)/bin $(BENCH_ARGS)

$(S3_PEER_ENV)/bin/s3fs:
	$(CONDA) env create --yes --quiet --prefix $(S3_PEER_ENV) --file bench/environment-s3.yml
