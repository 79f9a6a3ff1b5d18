# Runs the tests that depend on the kernel in QEMU guests, on the kernels of Debian 12 (docs/verification.md).
GUEST_KERNELS ?= linux-image-amd64 linux-image-6.12-amd64
GUEST_CPUS ?= 8
GUEST_TESTS ?= $(addprefix tests/integration/,faults/test_killed_callers.py \
  $(patsubst %,semantics/test_%.py,page_cache kernel_interface flush mixed_operations truncation refusals posix_calls))

.PHONY: test-kernels
test-kernels: $(GUEST_KERNELS:%=test-kernel-%)

test-kernel-%: build
	SPARSEFS_BINARY=$(abspath $(BUILD))/bin/sparsefs python tests/guest/run_in_guest.py --kernel $* --cpus $(GUEST_CPUS) \
	  --cache-directory $(BUILD)/kernels -- \
	  pytest -p no:cacheprovider -n $$(( ($(GUEST_CPUS) + 1) / 2 )) --dist worksteal --color no $(GUEST_TESTS) $(PYTEST_ARGUMENTS)
