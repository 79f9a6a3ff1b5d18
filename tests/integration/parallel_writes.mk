.PHONY: test-parallel-writes

# The tests of concurrent writes and their flushes, with `mount.parallel_writes = true` for every cluster.
PARALLEL_WRITE_TESTS := $(patsubst %,tests/integration/%.py,$(addprefix semantics/test_,flush overlay truncation scale \
  mixed_operations kernel_interface page_cache) faults/test_crashes faults/test_handover)

test-parallel-writes:
	SPARSEFS_TEST_PARALLEL_WRITES=1 $(MAKE) test-integration PYTEST_ARGUMENTS='$(PARALLEL_WRITE_TESTS) $(PYTEST_ARGUMENTS)'
