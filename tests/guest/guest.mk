# Runs the tests that depend on the kernel in QEMU guests, on the kernels of Debian 12 (docs/verification.md). Several
# small guests are faster than one large one, so each kernel's tests are split into shards: use make -j.
GUEST_KERNELS ?= linux-image-amd64 linux-image-6.12-amd64
GUEST_SHARD_COUNT ?= 6
GUEST_TESTS ?= $(addprefix tests/integration/,semantics/test_unfinished_saves.py faults/test_killed_callers.py \
  faults/test_fatal_signals.py faults/test_unreadable_files.py faults/test_hidden_processes.py semantics/test_surviving_processes.py faults/test_mount_memory.py \
  $(addprefix faults/test_mount_life_cycle.py::test_,kill_of_a_mount_and_its_helper_releases_its_callers \
  crash_of_a_mount_in_a_user_namespace_releases_its_callers) \
  $(addprefix faults/test_crash_recovery.py::test_nested_mount_survives_a_lookup_,that_times_out during_a_crash) \
  faults/test_untraceable_callers.py semantics/test_unusual_callers.py \
  $(patsubst %,semantics/test_%.py,flush kernel_interface page_cache mixed_operations truncation refusals locks killed_writers \
  lock_coverage restarted_jobs page_prefill readers_beside_writers calls_without_changes kernel_size mapped_stores \
  backing_mount changed_pages store_attribution mappings_and_exits locks_beside_edits))
# These are too slow under emulation, or need more requests than one store node gets.
GUEST_EXCLUDED_TESTS := many_failed_flushes or under_lock_file or failed_puts_are_retried or maintenance_releases \
  or more_cached_ranges or blocked_writers
GUEST_RUNS := $(foreach kernel,$(GUEST_KERNELS),$(addprefix $(kernel)/,$(shell seq $(GUEST_SHARD_COUNT))))

.PHONY: test-kernels $(GUEST_RUNS:%=test-kernel/%)
test-kernels: $(GUEST_RUNS:%=test-kernel/%)

$(GUEST_RUNS:%=test-kernel/%): test-kernel/%: $(DEVELOPMENT_STAMP) build
	SPARSEFS_BINARY=$(abspath $(BUILD))/bin/sparsefs SPARSEFS_TEST_SERVER_COUNT=1 \
	  python tests/guest/run_in_guest.py --kernel $(*D) --cache-directory $(BUILD)/kernels -- \
	  python -m pytest -p no:cacheprovider -p tests.guest.pytest_plugin --shard $(*F)/$(GUEST_SHARD_COUNT) --color no -v \
	  -k 'not ($(GUEST_EXCLUDED_TESTS))' $(GUEST_TESTS) $(PYTEST_ARGUMENTS)

# Stops a thread inside its write fault or its read, which only a fully preemptible kernel permits.
.PHONY: test-write-faults $(GUEST_KERNELS:%=test-write-faults/%)
test-write-faults: $(GUEST_KERNELS:%=test-write-faults/%)

$(GUEST_KERNELS:%=test-write-faults/%): test-write-faults/%: $(DEVELOPMENT_STAMP) build
	SPARSEFS_BINARY=$(abspath $(BUILD))/bin/sparsefs SPARSEFS_TEST_SERVER_COUNT=1 SPARSEFS_TEST_RACE_SECONDS=60 \
	  python tests/guest/run_in_guest.py --kernel $* --cache-directory $(BUILD)/kernels --cpus 4 \
	  --kernel-parameter preempt=full -- python -m pytest -p no:cacheprovider --color no -v -s -k preempted \
	  $(patsubst %,tests/integration/semantics/test_%.py,mapped_stores kernel_size) $(PYTEST_ARGUMENTS)
