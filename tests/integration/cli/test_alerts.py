"""The alert rules fire when they should, and the settings that would cause false fencing are refused."""

import shutil
from pathlib import Path

import pytest

from harness.processes import run_command


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool, which comes with Prometheus")
def test_alert_rules_match_their_cases():
    run_command("promtool", "test", "rules", Path(__file__).with_name("alert_cases.yml"))


def test_mount_exports_io_errors_before_its_first_failed_request(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    assert "\nsparsefs_io_errors_total 0\n" in cluster.get_metrics_text("mount-0")


def test_fence_timeout_below_three_heartbeats_is_refused(shared_cluster):
    result = shared_cluster.run_with_config("gc", "--set=maintenance.fence_timeout=14s", check=False)
    assert result.returncode == 1
    assert "maintenance.fence_timeout" in result.stderr
    assert "15s" in result.stderr
