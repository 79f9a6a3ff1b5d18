# PyTorch is large, so its test has an environment of its own and is not part of `make test`.
.PHONY: test-torch
test-torch: build
	test -d .env-torch || $(CONDA) create --yes --quiet --prefix $(CURDIR)/.env-torch --override-channels -c conda-forge \
	  python=3.12 pytorch-cpu safetensors numpy h5py pytest pytest-timeout
	.env-torch/bin/pytest tests/integration/semantics/test_applications.py tests/integration/edits/test_edit_recipes.py \
	  tests/integration/edits/test_rank_outcomes.py -k torch
