ENV := $(CURDIR)/.env
BUILD ?= build
COMPILER ?= g++
JOBS ?= $(shell nproc)
CONDA := $(firstword $(foreach tool,micromamba mamba conda,$(shell command -v $(tool))))
export PATH := $(ENV)/bin:$(PATH):/usr/sbin:/sbin
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := 1

PRODUCT_STAMP := $(ENV)/.installed
DEVELOPMENT_STAMP := $(ENV)/.installed-development
# An .env that is a symbolic link belongs to someone else and is left alone.
IS_ENV_LINKED := $(shell test -L $(ENV) && echo yes)

.PHONY: build build-all configure configure-development test test-unit test-integration lint lint-files format clean

build: configure
	cmake --build $(BUILD) -j $(JOBS) --target sparsefs

# Also the tests and the benchmark programs, or only TARGET.
build-all: configure-development
	cmake --build $(BUILD) -j $(JOBS) $(if $(TARGET),--target $(TARGET))

CONFIGURE = cmake -S . -B $(BUILD) -G Ninja -DCMAKE_PREFIX_PATH=$(realpath $(ENV)) \
  -DCMAKE_CXX_COMPILER=$(realpath $(ENV))/bin/x86_64-conda-linux-gnu-$(COMPILER) -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
  -DSPARSEFS_SANITIZE=$(SANITIZE)

configure: $(PRODUCT_STAMP)
	@test -f $(BUILD)/build.ninja || $(CONFIGURE) -DBUILD_TESTING=$(if $(wildcard $(DEVELOPMENT_STAMP)),ON,OFF)

configure-development: $(DEVELOPMENT_STAMP)
	@test -f $(BUILD)/CTestTestfile.cmake -a -f $(BUILD)/build.ninja || $(CONFIGURE) -DBUILD_TESTING=ON

# A stamp is a copy of the file that it was installed from.
$(PRODUCT_STAMP): $(if $(IS_ENV_LINKED),,environment.yml)
	@test -n "$(CONDA)" || { echo "micromamba, mamba or conda must be on PATH: see https://mamba.readthedocs.io"; exit 1; }
	@test ! -L $(ENV) || { echo "$(ENV) is a symbolic link to an environment that is not installed"; exit 1; }
	cmp -s environment.yml $@ || { rm -rf $(ENV) $(BUILD) && $(CONDA) env create --yes --quiet --prefix $(ENV) --file environment.yml; }
	cp environment.yml $@

$(DEVELOPMENT_STAMP): $(if $(IS_ENV_LINKED),,environment-development.yml $(PRODUCT_STAMP))
	cmp -s environment-development.yml $@ || CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true \
	  $(CONDA) env update --quiet --prefix $(ENV) --file environment-development.yml
	cp environment-development.yml $@

# The integration tests mostly wait, so two cores still get three workers; each worker runs a dozen processes.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) / 4 + 3 )))

test: test-unit test-integration

test-unit: build-all
	ctest --test-dir $(BUILD) --output-on-failure -j $(JOBS)

test-integration: $(DEVELOPMENT_STAMP) build
	SPARSEFS_BINARY=$(abspath $(BUILD))/bin/sparsefs pytest -n $(TEST_JOBS) --dist worksteal --durations 15 $(PYTEST_ARGUMENTS)

# FILES limits format and lint to some C++ files.
FILES ?= $(shell find src tests $(wildcard bench) -name '*.cc' -o -name '*.h')

format: $(DEVELOPMENT_STAMP)
	clang-format -i $(FILES)

# clang-tidy needs a compile command for each file, also for one added since the last build.
lint-files: configure-development
	ninja --quiet -C $(BUILD) build.ninja
	clang-format --dry-run --Werror $(FILES)
	printf '%s\n' $(filter %.cc,$(FILES)) | xargs -r -P $(JOBS) -n 1 clang-tidy --quiet --extra-arg=-fno-caret-diagnostics -p $(BUILD)

lint: lint-files
	ruff check .
	ruff format --check .
	mypy $(shell find $(wildcard bench examples harness packaging python) -name '*.py')

clean:
	rm -rf build build-*

include $(wildcard bench/*.mk packaging/*.mk tests/*/*.mk)
