"""The command-line contract, and the messages for bad input."""

import errno
import json
import os
import pty
import re
import shutil
import signal
import subprocess
import sys
import time

import pytest

from harness.cluster import BINARY, REPOSITORY, is_live_mount, run_sparsefs, verify_delta_cycle, wait_until

SMALL = {"stores": 1, "meta": 1, "maintenance": 0}


def assert_fails_with(expected_message, *arguments, exit_status=1):
    result = run_sparsefs(*arguments, check=False)
    assert result.returncode == exit_status, result
    assert expected_message in result.stderr


def get_effective_config(*arguments):
    return json.loads(run_sparsefs("check-config", "--json", *arguments).stdout)


def test_status_lists_every_node_of_the_default_cluster(shared_cluster):
    shared_cluster.skip_test_if_store_nodes_are_absent()
    nodes = shared_cluster.list_nodes()
    roles = [node["role"] for node in nodes]
    assert {role: roles.count(role) for role in roles} == {"meta": 3, "store": 3, "mount": 2, "maintenance": 1}
    for node in nodes:
        assert node["running"] and os.path.exists(f"/proc/{node['pid']}")
        assert node["role"] == "maintenance" or os.path.isdir(node["data_dir"])
    assert shared_cluster.mounts == [shared_cluster.directory / "mnt/0", shared_cluster.directory / "mnt/1"]


def test_up_after_down_and_after_a_crash_keeps_the_data(start_cluster, tmp_path):
    cluster = start_cluster(tmp_path / 'a "directory", [with] #=$odd bytes')
    expected = verify_delta_cycle(*cluster.mounts)
    cluster.down()
    assert not any(node["running"] for node in cluster.list_nodes())
    assert [list(mountpoint.iterdir()) for mountpoint in cluster.mounts] == [[], []]
    cluster.up()
    for node in cluster.list_nodes():
        os.kill(node["pid"], signal.SIGKILL)
    cluster.down()
    assert str(tmp_path) not in open("/proc/self/mountinfo", errors="replace").read()
    cluster.up()
    assert (cluster.mounts[1] / "checkpoint").read_bytes() == expected


def test_restart_starts_running_dead_and_paused_nodes(cluster):
    cluster.kill("mount-1")
    cluster.kill("meta-1")
    cluster.pause("store-1")
    for name in ("meta-1", "store-1", "store-0", "mount-1", "maintenance-0"):
        old_pid = cluster.get_node(name)["pid"]
        cluster.restart(name)
        node = cluster.get_node(name)
        assert node["running"] and node["pid"] != old_pid
    cluster.assert_mounts_live()
    verify_delta_cycle(*cluster.mounts)


def test_growing_to_six_stores_selects_erasure_coding(start_cluster):
    cluster = start_cluster(**SMALL)
    cluster.skip_test_if_store_nodes_are_absent()
    assert "1+0 (copies: 1)" in cluster.run_cluster_command("up").stdout
    expected = verify_delta_cycle(*cluster.mounts)
    assert "4+2" in cluster.run_cluster_command("up", "--stores=6", "--mounts=3").stdout
    new_mount = cluster.directory / "mnt/2"
    assert (new_mount / "checkpoint").read_bytes() == expected
    verify_delta_cycle(new_mount, cluster.mounts[0], "coded")
    assert_fails_with("already has 6", "cluster", "up", "--dir", cluster.directory, "--stores=3")


def test_failed_start_names_the_cause_and_leaves_nothing_running(start_cluster):
    cluster = start_cluster(**SMALL)
    cluster.skip_test_if_store_nodes_are_absent()
    cluster.down()
    data_directory = cluster.directory / "data/store-0"
    shutil.rmtree(data_directory)
    data_directory.touch()
    result = cluster.run_cluster_command("up", check=False)
    assert result.returncode == 1 and "store-0 exited" in result.stderr and str(data_directory) in result.stderr
    assert not any(node["running"] for node in cluster.list_nodes())


def test_down_does_not_signal_a_reused_pid(start_cluster):
    cluster = start_cluster(**SMALL, mounts=0)
    cluster.down()
    with subprocess.Popen(["sleep", "600"], cwd=cluster.directory, start_new_session=True) as unrelated:
        try:
            path = cluster.directory / "processes.json"
            path.write_text(re.sub(r'"pid": \d+', f'"pid": {unrelated.pid}', path.read_text()))
            assert not any(node["running"] for node in cluster.list_nodes())
            cluster.down()
            assert unrelated.poll() is None
        finally:
            unrelated.kill()


def test_down_reports_writes_that_it_could_not_commit(start_cluster):
    cluster = start_cluster(**SMALL, mounts=1, config={"mount.shutdown_timeout": "1s"})
    (cluster.mounts[0] / "file").touch()  # The creation needs the store.
    cluster.kill("store-0")
    script = "import sys; file = open(sys.argv[1], 'wb', 0); file.write(b'x'); print('written'); sys.stdin.read()"
    command = [sys.executable, "-uc", script, cluster.mounts[0] / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline() == b"written\n"
        assert "(mount-0)" in cluster.run_cluster_command("down").stderr


def test_faults_apply_and_clear_and_need_permission(start_cluster):
    cluster = start_cluster(**SMALL, config={"mount.io_timeout": "10s"})
    cluster.set_faults(latency_ms=500)
    start_time = time.monotonic()
    (cluster.mounts[0] / "file").write_bytes(b"data")
    assert time.monotonic() - start_time >= 0.5
    cluster.set_faults("store-0", error_rate=1)
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        (cluster.mounts[1] / "file").read_bytes()
    cluster.set_faults()
    assert (cluster.mounts[1] / "file").read_bytes() == b"data"
    assert_fails_with("error_rate", "cluster", "fault", "--dir", cluster.directory, "--error-rate=2")
    cluster.restart("store-0", config={"store_node.allow_fault_injection": False})
    assert_fails_with("allow_fault_injection", "cluster", "fault", "--dir", cluster.directory, "--latency-ms=1")
    assert_fails_with("allow_fault_injection", "cluster", "fault", "--dir", cluster.directory, "--discard")


def test_log_marks_a_commit_that_replaced_another(shared_cluster, shared_directories):
    first, second = (directory / "file" for directory in shared_directories)
    first.write_bytes(b"base")
    with open(first, "r+b") as file:
        second.write_bytes(b"dropped")
        file.write(b"last")
    history = shared_cluster.get_log(first)
    assert [(entry["host"], entry["size"]) for entry in history[:2]] == [("mount-0", 4), ("mount-1", 7)]
    assert all(entry["revision"] and entry["time"] for entry in history)
    lines = run_sparsefs("log", first).stdout.splitlines()
    assert f"replaced {history[1]['sequence']}, but was based on {history[2]['sequence']}" in lines[1]
    assert not any("replaced" in line for line in lines[2:])


def test_warmup_caches_a_file_and_shows_progress_on_a_terminal(shared_cluster, shared_directories):
    contents = os.urandom(8 << 20)
    (shared_directories[0] / "file").write_bytes(contents)
    with shared_cluster.open_cold_mount() as mountpoint:
        path = mountpoint / shared_directories[0].name / "file"
        stats = shared_cluster.get_stats(mountpoint)
        assert [stats[name] for name in ("store_sent_bytes", "store_received_bytes", "peer_received_bytes")] == [0] * 3
        terminal, device = pty.openpty()
        with open(terminal, "rb", buffering=0) as terminal_file, open(device, "wb") as device_file:
            output = subprocess.check_output([BINARY, "warmup", "--json", path], stderr=device_file)
            assert b"of 8.0 MiB" in terminal_file.read(4096)
        assert json.loads(output)[0]["fetched_bytes"] >= len(contents)
        received_bytes = shared_cluster.get_stats(mountpoint)["store_received_bytes"]
        assert path.read_bytes() == contents
        assert shared_cluster.get_stats(mountpoint)["store_received_bytes"] == received_bytes


def test_top_reports_writes_and_commits(shared_directories):
    command = [BINARY, "top", shared_directories[0], "--interval=100ms"]
    assert len(subprocess.check_output([*command, "--count=2"]).splitlines()) == 3
    with subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE) as process:
        samples = [json.loads(process.stdout.readline())]
        (shared_directories[0] / "file").write_bytes(b"data")
        while not samples[-1]["commits"]:
            samples.append(json.loads(process.stdout.readline()))
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    assert any(sample["written_bytes_per_second"] > 0 for sample in samples)


def test_status_names_each_problem(cluster):
    assert "The cluster is healthy." in cluster.run_with_config("status").stdout
    cluster.kill("store-2")
    cluster.kill("maintenance-0", signal.SIGTERM)
    result = cluster.run_with_config("status", "--json", check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1 and not report["healthy"]
    for expected in ("store-2 is unreachable", "reduced redundancy", "No maintenance node"):
        assert any(expected in problem for problem in report["problems"]), report
    cluster.down()
    assert "0 of 3 nodes are serving" in cluster.run_with_config("status", check=False).stdout


def test_status_notices_a_killed_maintenance_node(start_cluster):
    cluster = start_cluster(stores=1, meta=1, mounts=1)
    cluster.kill("maintenance-0")

    def get_report():
        return json.loads(cluster.run_with_config("status", "--json", check=False).stdout)

    wait_until(lambda: get_report()["silent_client_count"] == 1, "a missing heartbeat", interval=1)
    report = get_report()
    assert report["mount_count"] == 1
    assert any("No maintenance node" in problem for problem in report["problems"]), report


def test_read_only_subdirectory_mount_unmounts_on_sigterm(shared_cluster, shared_directories, tmp_path):
    (shared_directories[0] / "file").write_bytes(b"data")
    options = ["--read-only", "--subdirectory", shared_directories[0].name, "--io-timeout=90s"]
    with subprocess.Popen([BINARY, "mount", "--config", shared_cluster.config_path, *options, tmp_path]) as process:
        try:
            while not is_live_mount(tmp_path):
                assert process.poll() is None
            assert (tmp_path / "file").read_bytes() == b"data"
            with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
                (tmp_path / "file").write_bytes(b"refused")
        finally:
            process.terminate()
        assert process.wait() == 0
    assert not os.path.ismount(tmp_path)


def test_unreachable_cluster_is_named(start_cluster):
    cluster = start_cluster(**SMALL, mounts=1)
    cluster.down()
    arguments = ["--config", cluster.config_path, "--set=meta.connect_timeout=1s", cluster.mounts[0]]
    assert_fails_with(
        f"cannot reach the metadata cluster at meta.endpoints ({cluster.get_node('meta-0')['address']})",
        "mount",
        *arguments,
    )
    assert_fails_with("sparsefs", "stats", cluster.mounts[0])
    assert_fails_with("no node is named 'store-9'", "cluster", "restart", "--dir", cluster.directory, "store-9")


@pytest.mark.skipif(os.geteuid() != 0, reason="a private mount namespace needs root")
def test_missing_fuse_device_is_named():
    script = 'mount -t tmpfs none /dev && touch /dev/empty.toml && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, "sh", BINARY, "mount", "-c", "/dev/empty.toml", "/dev"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "/dev/fuse" in result.stderr and "modprobe fuse" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "exit_status", "expected_message"),
    [
        (["frobnicate"], 2, "frobnicate"),
        (["cluster"], 2, "restart"),
        (["cluster", "up"], 2, "--dir"),
        (["cluster", "up", "--dir=D", "--stores=-1"], 2, "--stores: '-1'"),
        (["cluster", "up", "--dir=D", "--stores=100000"], 1, "the limit is 1000"),
        (["cluster", "up", "--dir=D", "--meta=0"], 1, "--meta 0"),
        (["cluster", "up", "--dir=D", "--set=cache.sise=1GiB"], 1, "cache.sise: unknown key"),
        (["cluster", "up", "--dir=D", "--stores=0"], 1, "--stores 0"),
        (["check-config", "--config=/dev/null", "--set=mount.exact_lock_ranges=true"], 1, "sparsefs merge"),
        (["check-config", "--config=/dev/null", "--set=cache.size=64"], 1, "cache.size: '64' needs a unit"),
        (["check-config", "--config=/dev/null", "--set=metrics.listen_address=9100"], 1, "metrics.listen_address"),
        (["check-config", "--config=/dev/null", '--set=deploy.meta_hosts=["a"]'], 1, "deploy.store_hosts"),
        (["cluster", "down", "--dir=."], 1, "holds no cluster"),
        (["store", "--config=absent.toml"], 1, "absent.toml"),
        (["store", "--config=/dev/null"], 1, "meta.endpoints"),
        (["meta", "--config=/dev/null"], 1, "tls."),
        (["mount", "--config=/dev/null", "--io-timeout=soon", "."], 1, "'soon' is not a duration"),
        (["log", "absent"], 1, "absent"),
    ],
)
def test_bad_arguments_are_named_and_write_nothing(arguments, exit_status, expected_message, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    assert_fails_with(expected_message, *arguments, exit_status=exit_status)
    assert not any(path.is_file() for path in tmp_path.rglob("*"))


def test_check_config_accepts_the_example_deployment():
    assert get_effective_config("--config", REPOSITORY / "packaging/deployment.toml")["cache.size"] == "64.0 GiB"


def test_collection_is_infrequent_by_default_only_on_s3():
    def get_collection_interval(*overrides):
        return get_effective_config("--config=/dev/null", *overrides)["maintenance.collection_interval"]

    s3_overrides = ["--set=store.backend=s3", "--set=s3.bucket=checkpoints"]
    assert get_collection_interval() == "10s"
    assert get_collection_interval("--set=maintenance.interval=1m") == "1m"
    assert get_collection_interval(*s3_overrides) == "30m"
    assert get_collection_interval(*s3_overrides, "--set=maintenance.collection_interval=5s") == "5s"


def test_configuration_page_lists_exactly_the_real_keys():
    page = (REPOSITORY / "docs/configuration.md").read_text()
    documented_keys = set(re.findall(r"^\| `(\w+\.[\w.]+)` \|", page, re.MULTILINE))
    real_keys = set(get_effective_config("--config=/dev/null"))
    assert {key for key in documented_keys if not key.startswith("deploy.")} == real_keys


def test_binary_does_not_need_the_custom_io_of_libfuse():
    """A default build of libfuse 3.18.3 or later fails that call."""
    contents = BINARY.read_bytes()
    assert b"fuse_session_mount" in contents and b"fuse_session_custom_io" not in contents
