"""A mount exports what the alert rules need, and the settings that would cause false fencing are refused."""


def test_mount_exports_io_errors_before_its_first_failed_request(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0)
    assert "\nsparsefs_io_errors_total 0\n" in cluster.get_metrics_text("mount-0")


def test_fence_timeout_below_three_heartbeats_is_refused(shared_cluster):
    result = shared_cluster.run_with_config("gc", "--set=maintenance.fence_timeout=14s", check=False)
    assert result.returncode == 1
    assert "maintenance.fence_timeout" in result.stderr
    assert "15s" in result.stderr
