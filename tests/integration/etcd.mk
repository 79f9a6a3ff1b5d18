.PHONY: test-etcd-model test-etcd-leader-kills test-etcd

# The larger bounds of the model of restarts.
test-etcd-model:
	$(MAKE) build-all TARGET=metadata_server_test
	$(BUILD)/bin/metadata_server_test --gtest_also_run_disabled_tests --gtest_filter='*StartupModelTest*'

LEADER_KILLS ?= 200
test-etcd-leader-kills:
	SPARSEFS_TEST_LEADER_KILLS=$(LEADER_KILLS) $(MAKE) test-integration TEST_JOBS=0 \
	  PYTEST_ARGUMENTS='-s tests/integration/faults/test_etcd_restarts.py -k leader_kills'

# The tests of the members, on the program that ETCD names.
ETCD ?= $(ETCD_PROGRAM)
ETCD_TESTS := tests/integration/faults/test_meta_nodes.py $(wildcard tests/integration/faults/test_etcd_*.py)

test-etcd:
	SPARSEFS_TEST_ETCD=$(abspath $(ETCD)) $(MAKE) test-integration PYTEST_ARGUMENTS='$(ETCD_TESTS) $(PYTEST_ARGUMENTS)'
