"""`sparsefs deploy`, with one loopback address standing for each machine; rolling restarts; monitoring."""

import json
import random
import re
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import REPOSITORY, run_sparsefs, verify_delta_cycle, wait_until


def run_on_machines(machines, *arguments):
    with ThreadPoolExecutor(len(machines)) as executor:
        list(executor.map(lambda machine: run_sparsefs("cluster", *arguments, "--dir", machine), machines))


def test_deployed_machines_run_the_main_job_and_rotate_their_ca(tmp_path):
    network = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
    (tmp_path / "deployment.toml").write_text(f"""
        [deploy]
        meta_hosts = ["{network}.[1-3]"]
        store_hosts = ["{network}.[1-3]"]
        mount_hosts = ["{network}.[4-5]"]
        data_directory = "data"
        [mount]
        mountpoint = "mnt"
    """)
    output = tmp_path / "output"
    deploy_command = ["deploy", "--config", tmp_path / "deployment.toml", "--output", output]
    run_sparsefs(*deploy_command)
    machines = [output / "hosts" / host for host in (output / "hosts.txt").read_text().split()]
    mounts = [machine / "mnt" for machine in machines[3:]]
    try:
        run_on_machines(machines, "up")
        expected = verify_delta_cycle(*mounts)
        assert "3 of 3 nodes are up" in run_sparsefs("status", "--config", machines[4] / "sparsefs.toml").stdout

        # The steps of docs/deployment.md. Each restarts one machine, so that old and new credentials meet.
        run_sparsefs("certificate", "create-ca", "--ca", tmp_path / "new-ca")
        with open(output / "ca/ca.pem", "a") as bundle:
            bundle.write((tmp_path / "new-ca/ca.pem").read_text())
        run_sparsefs(*deploy_command, "--renew-certificates")
        run_on_machines(machines, "down")
        run_on_machines(machines, "up")
        (tmp_path / "new-ca/ca.key").replace(output / "ca/ca.key")
        run_sparsefs(*deploy_command, "--renew-certificates")
        run_sparsefs("cluster", "restart", "--dir", machines[1], "meta-0", "store-0")
        run_sparsefs("cluster", "restart", "--dir", machines[4], "mount-0")
        assert (mounts[1] / "checkpoint").read_bytes() == expected
        verify_delta_cycle(*reversed(mounts), "rotated")
    finally:
        run_on_machines(machines, "down", "--force")


def test_second_run_creates_no_second_certificate_authority(tmp_path):
    config = tmp_path / "deployment.toml"
    config.write_text('[deploy]\nmeta_hosts = ["127.0.0.[1-3]"]\nstore_hosts = ["127.0.0.[1-3]"]\n')
    command = ["deploy", "--config", config, "--output", tmp_path / "output"]
    run_sparsefs(*command)
    (tmp_path / "output/ca").rename(tmp_path / "ca")
    with pytest.raises(RuntimeError, match="certificate authority"):
        run_sparsefs(*command)
    assert not (tmp_path / "output/ca").exists()


def test_example_scales_to_700_machines_and_a_second_run_keeps_credentials(tmp_path):
    command = ["deploy", "--config", REPOSITORY / "packaging/deployment.toml", "--output", tmp_path]
    run_sparsefs(*command)
    host_directory = tmp_path / "hosts/gpu-001.example.com"
    files = {path: path.read_bytes() for path in host_directory.rglob("*.*")}
    run_sparsefs(*command, '--set=deploy.mount_hosts=["gpu-[001-685].example.com"]')
    assert files == {path: path.read_bytes() for path in files}
    assert len(list(tmp_path.glob("hosts/*/tls/node.key"))) == 700
    assert not list(tmp_path.glob("hosts/**/ca.key"))
    assert len(json.loads((tmp_path / "prometheus-targets.json").read_text())) == 701
    config = tomllib.loads((tmp_path / "hosts/store-04.example.com/store-0.toml").read_text())
    assert config["store_node"]["rack"] == "rack-b" and config["store"]["data_fragments"] == 4
    assert "allow_fault_injection" not in config["store_node"]
    assert [path.parent.name for path in tmp_path.glob("hosts/*/maintenance-0.toml")] == ["store-01.example.com"]


@pytest.mark.parametrize(
    ("hosts", "expected_message"),
    [
        ([], "at least one host"),
        (["a", "a"], "listed 2 times"),
        (["a-[9-1]"], "no valid range"),
        (["a b"], "'a b' is no host name"),
        (["rack/.."], "'..' is no host name"),
        (["a-[1-99999]-[1-99999]"], "more than 10000"),
    ],
)
def test_bad_host_list_is_named_and_writes_nothing(hosts, expected_message, tmp_path):
    arguments = ["--config=/dev/null", "--output", tmp_path, f"--set=deploy.meta_hosts={json.dumps(hosts)}"]
    result = run_sparsefs("deploy", *arguments, check=False)
    assert result.returncode == 1 and "deploy.meta_hosts" in result.stderr and expected_message in result.stderr
    assert not list(tmp_path.iterdir())


def check_host_lists(**host_lists):
    host_lists = {"meta_hosts": ["meta-[1-3]"], "store_hosts": ["store-[1-6]"], **host_lists}
    settings = [f"--set=deploy.{key}={json.dumps(hosts)}" for key, hosts in host_lists.items()]
    return run_sparsefs("check-config", "--config=/dev/null", *settings, check=False)


@pytest.mark.parametrize(
    ("key", "hosts", "expected_message"),
    [
        ("store_hosts", ["a/s[1-2]", "a /s[3-4]", "b/s[5-6]"], "the rack of 'a /s3'"),
        ("store_hosts", ["a/s[1-2]", "A/s[3-4]", "b/s[5-6]"], "'a' and 'A'"),
        ("store_hosts", ["s[1-5]", "S1"], "'s1' and 'S1'"),
        ("store_hosts", ["s[1-5]", "Meta-1."], "'meta-1' and 'Meta-1.'"),
        ("store_hosts", ["fd00::1", "fd00:0::1"], "two spellings"),
        ("meta_hosts", ["m1", "M1", "m2"], "'m1' and 'M1'"),
        ("store_hosts", ["10.0.0.0/29"], "in '10.0.0.0/29'"),
        ("store_hosts", ["10.0.0.[008-013]"], "'10.0.0.008' is no host name"),
        ("mount_hosts", ["10.0.0.[254-257]"], "'10.0.0.256' is no host name"),
        ("mount_hosts", ["gpu-[1-2]", "gpu-[2-4]"], "'gpu-2' is in both"),
    ],
)
def test_mistyped_host_list_is_refused(key, hosts, expected_message):
    result = check_host_lists(**{key: hosts})
    assert result.returncode == 1 and f"deploy.{key}" in result.stderr and expected_message in result.stderr


def test_even_number_of_metadata_hosts_is_accepted_with_a_warning():
    result = check_host_lists(meta_hosts=["m1", "m2"])
    assert result.returncode == 0 and "survive no more failures than 1" in result.stderr


def test_repeated_hosts_are_accepted():
    result = check_host_lists(store_hosts=["s[1-6]", "s[1-3]"], mount_hosts=["gpu-[1-2]", "gpu-[1-2]"])
    assert (result.returncode, result.stderr) == (0, "")


def test_rolling_restart_under_load_causes_no_error(cluster):
    is_finished = threading.Event()
    cycle_counts = [0, 0]

    def run_cycles(index):
        while not is_finished.is_set():
            verify_delta_cycle(cluster.mounts[index], cluster.mounts[1 - index], f"file-{index}")
            cycle_counts[index] += 1
            is_finished.wait(0.2)

    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(run_cycles, index) for index in range(2)]
        try:
            for node in cluster.list_nodes():
                if node["role"] != "mount":
                    cluster.restart(node["name"])
                    count = sum(cycle_counts)
                    wait_until(
                        lambda count=count: sum(cycle_counts) > count or any(f.done() for f in futures), "a cycle"
                    )
        finally:
            is_finished.set()
        for future in futures:
            future.result()
    assert [cluster.get_stats(index)["io_errors"] for index in range(2)] == [0, 0]


def test_dashboard_and_alerts_use_only_exported_metrics(shared_cluster, shared_directories):
    verify_delta_cycle(*shared_directories)
    monitoring = REPOSITORY / "packaging/monitoring"
    panels = json.loads((monitoring / "grafana-dashboard.json").read_text())["panels"]
    text = json.dumps([panel["targets"] for panel in panels]) + (monitoring / "prometheus-alerts.yml").read_text()
    missing_names = set(re.findall(r"sparsefs_\w+", text))
    assert len(missing_names) > 20

    def remove_exported_names():
        for node in shared_cluster.list_nodes():
            missing_names.difference_update(re.findall(r"^\w+", shared_cluster.get_metrics_text(node["name"]), re.M))
        return not missing_names

    # Maintenance exports some metrics only after its first pass.
    wait_until(remove_exported_names, missing_names, timeout=60, interval=0.5)
