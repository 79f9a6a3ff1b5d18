"""The short run of the history checker."""

from checker.faults import SHORT_RUN_FAULTS
from checker.runner import SHORT_FAULT_SECONDS, run_check
from checker.testbed import TestbedOptions
from harness.cluster import BINARY


def test_promises_hold_under_faults(tmp_path):
    options = TestbedOptions(BINARY, tmp_path / "records", tmp_path, worker_count=2)
    report = run_check(options, SHORT_RUN_FAULTS, SHORT_FAULT_SECONDS, duration=0)
    assert not report.violations, report.format_text()
    assert report.counts["faults"] == len(SHORT_RUN_FAULTS)
    assert report.counts["revisions"] >= 8
