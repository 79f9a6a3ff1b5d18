.PHONY: test-etcd-model test-etcd-leader-kills test-etcd-3.4 test-etcd-3.4-sample

# The larger bounds of the model of restarts.
test-etcd-model:
	$(MAKE) build-all TARGET=metadata_server_test
	$(BUILD)/bin/metadata_server_test --gtest_also_run_disabled_tests --gtest_filter='*StartupModelTest*'

LEADER_KILLS ?= 200
test-etcd-leader-kills:
	SPARSEFS_TEST_LEADER_KILLS=$(LEADER_KILLS) $(MAKE) test-integration TEST_JOBS=0 \
	  PYTEST_ARGUMENTS='-s tests/integration/faults/test_etcd_restarts.py -k leader_kills'

# ETCD names another program to test.
ETCD ?= $(CONDA_ETCD)
ETCD_TESTS := tests/integration/faults/test_meta_nodes.py $(wildcard tests/integration/faults/test_etcd_*.py)
# etcd 3.4.16 is refused as the only voter. A -k in PYTEST_ARGUMENTS replaces this one.
ETCD_FILTER := -k "not (single_member or new_cluster or survivor or recovered or majority)"

test-etcd-3.4:
	SPARSEFS_TEST_ETCD=$(abspath $(ETCD)) $(MAKE) test-integration PYTEST_ARGUMENTS='$(ETCD_TESTS) $(ETCD_FILTER) $(PYTEST_ARGUMENTS)'

# The part of test-etcd-3.4 that CI runs.
test-etcd-3.4-sample:
	$(MAKE) test-etcd-3.4 PYTEST_ARGUMENTS='-k "returns_with_an_old_or_empty_disk or default_timers"'
