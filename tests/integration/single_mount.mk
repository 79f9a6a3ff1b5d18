.PHONY: test-single-mount

# The tests of the page cache and of concurrent writes, as on a kernel or a mount that has no FUSE passthrough.
SINGLE_MOUNT_TESTS := $(patsubst %,tests/integration/%.py,$(addprefix semantics/test_,flush truncation mixed_operations \
  kernel_interface kernel_size page_cache mapped_stores) faults/test_crashed_mappings faults/test_handover)

test-single-mount:
	SPARSEFS_TEST_SINGLE_MOUNT=1 $(MAKE) test-integration PYTEST_ARGUMENTS='$(SINGLE_MOUNT_TESTS) $(PYTEST_ARGUMENTS)'
