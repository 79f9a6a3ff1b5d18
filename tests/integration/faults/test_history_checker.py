"""The short run of the history checker."""

import random

import pytest

from checker.faults import ETCD_UNREACHABLE_MESSAGE, SHORT_RUN_FAULTS, Injection, kill_nodes
from checker.runner import SHORT_FAULT_SECONDS, run_check
from checker.testbed import Testbed, TestbedOptions
from harness.cluster import BINARY, wait_until
from support.file_model import BackgroundCall


def test_promises_hold_under_faults(tmp_path):
    options = TestbedOptions(BINARY, tmp_path / "records", tmp_path, worker_count=2)
    report = run_check(options, SHORT_RUN_FAULTS, SHORT_FAULT_SECONDS, duration=0)
    assert not report.violations, report.format_text()
    assert report.counts["faults"] == len(SHORT_RUN_FAULTS)
    assert report.counts["revisions"] >= 8


def test_failed_start_is_repeated_only_during_an_injected_etcd_outage(tmp_path):
    with Testbed(TestbedOptions(BINARY, tmp_path / "records", tmp_path, worker_count=1)) as testbed:
        testbed.start_cluster()
        cluster, names = testbed.cluster, testbed.list_names("mount")
        injection = Injection(testbed, random.Random(), names, seconds=0)
        with testbed.record_etcd_outage():
            config = {"meta.connect_timeout": "2s"}
            injection.retry_during_etcd_outage(lambda: cluster.restart(*names, config=config, is_cold=True))
            for name in testbed.list_names("meta"):
                cluster.pause(name)
            fault = BackgroundCall(lambda: kill_nodes(injection))
            wait_until(lambda: "cannot reach the metadata" in cluster.read_node_log(names[0]), "a failed start")
            for name in testbed.list_names("meta"):
                cluster.resume(name)
            assert fault.result()
        cluster.assert_mounts_live()

        for proxy in testbed.etcd_proxies[names[0]]:
            proxy.blocked_directions = {"request", "reply"}
        with pytest.raises(RuntimeError, match=ETCD_UNREACHABLE_MESSAGE):
            kill_nodes(injection)
