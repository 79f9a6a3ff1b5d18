"""The losses that `status` permits follow from the codes of the stored chunks and of the running hosts."""

import json

import pytest

from harness.cluster import format_overrides, run_sparsefs, wait_until
from support.cold_files import MIB, publish_file
from support.deployment import Deployment
from support.etcd_members import run_status
from support.maintenance_support import assert_committed, replace_disks, run_fsck

CONFIG = {"maintenance.interval": "1s"}


def has_problem(cluster, text):
    return any(text in problem for problem in run_status(cluster)["problems"])


def test_chunks_with_fewer_parity_fragments_fail_status_and_fsck_until_they_are_converted(start_cluster):
    cluster = start_cluster(stores=2, mounts=1, meta=1, maintenance=0, config=CONFIG)
    cluster.skip_test_if_store_nodes_are_absent()
    contents = publish_file(cluster.mounts[0] / "file", 8 * MIB)
    cluster.run_cluster_command("up", "--stores=6")
    assert has_problem(cluster, "fewer parity fragments")
    assert run_fsck(cluster)

    cluster.add_node("maintenance")
    wait_until(lambda: run_status(cluster)["healthy"], "a healthy status", interval=0.5)
    assert not run_fsck(cluster)
    cluster.kill("maintenance-0")
    replace_disks(cluster, "store-0", "store-1")
    assert_committed(cluster, "file", contents)


def test_running_nodes_write_the_new_code_after_growth(start_cluster):
    cluster = start_cluster(stores=1, mounts=1, meta=1, config=CONFIG)
    cluster.skip_test_if_store_nodes_are_absent()
    cluster.run_cluster_command("up", "--stores=3")
    assert not has_problem(cluster, "Host ")
    cluster.kill("maintenance-0")
    contents = publish_file(cluster.mounts[0] / "file", 8 * MIB)
    nodes = json.loads(cluster.run_with_config("nodes", "list", "--json").stdout)["nodes"]
    assert all(node["used_bytes"] >= len(contents) for node in nodes)
    replace_disks(cluster, "store-0", "store-1")
    assert_committed(cluster, "file", contents)

    pids = cluster.get_running_pids()
    cluster.up()
    assert cluster.get_running_pids().items() >= pids.items()


def test_status_names_a_host_that_writes_fewer_parity_fragments(start_cluster):
    cluster = start_cluster(mounts=1, meta=1)
    cluster.skip_test_if_store_nodes_are_absent()
    cluster.add_mount({"store.parity_fragments": 1})
    wait_until(lambda: has_problem(cluster, "Host mount-1 writes 1 parity fragments"), "the problem", timeout=60)
    cluster.restart("mount-1", config={"store.parity_fragments": 2})
    wait_until(lambda: run_status(cluster)["healthy"], "a healthy status", interval=0.5)


def test_status_promises_no_rack_while_chunks_of_a_wider_code_are_stored(tmp_path):
    with Deployment(tmp_path, CONFIG) as deployment:
        deployment.deploy(meta=[1], store=[11] * 6)
        deployment.start_machines()
        publish_file(deployment.get_mountpoint(21) / "file", 8 * MIB)
        deployment.deploy(meta=[1], store=[11] * 6 + [12] * 6)
        deployment.start_machines()
        assert not deployment.wait_until_healthy()["has_enough_racks"]
        assert "too few for the earlier code" in deployment.run_with_config("status", check=False).stdout


def test_cluster_up_refuses_settings_on_a_deployed_machine(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.deploy(meta=[1], store=[1], mount=[])
        machine = deployment.get_machine(1)
        config = machine.read_config()
        result = machine.run_cluster_command("up", "--set=store.parity_fragments=3", check=False)
        assert result.returncode != 0 and "`sparsefs deploy` wrote this directory" in result.stderr
        assert machine.read_config() == config and not machine.get_running_pids()


@pytest.mark.parametrize(
    ("store_hosts", "config", "is_refused"),
    [
        (["a/host-[1-3]"] * 3, {}, True),
        (["a/host-[1-3]", "b/host-[4-6]"] * 3, {}, True),
        (["a/host-[1-3]", "b/host-[1-3]", "c/host-[1-3]"], {}, True),
        (["a/host-[1-3]"] * 3, {"deploy.allow_machine_dependence": True}, False),
        (["a/host-[1-3]"] * 2, {}, False),
        (["host-[1-3]"] * 3, {}, False),
        (["a/host-1"] * 6, {}, False),
        (["a/host-[1-2]", "b/host-[3-4]", "c/host-[5-6]"] * 3, {}, False),
    ],
)
def test_deploy_refuses_racks_that_let_a_chunk_depend_on_one_machine(tmp_path, store_hosts, config, is_refused):
    settings = format_overrides({"deploy.meta_hosts": ["meta"], "deploy.store_hosts": store_hosts, **config})
    result = run_sparsefs("deploy", "--config=/dev/null", "--output", tmp_path, *settings, check=False)
    assert (result.returncode != 0) == is_refused, result.stderr
    assert ("the loss of host-1 would destroy data" in result.stderr) == is_refused
    assert (not list(tmp_path.iterdir())) == is_refused


def test_drain_is_refused_while_stored_chunks_need_every_node(start_cluster):
    cluster = start_cluster(meta=1, mounts=1, maintenance=0, backend="nodes")
    publish_file(cluster.mounts[0] / "model", MIB)
    arguments = ["nodes", "drain", "store-0", "--set=store.parity_fragments=1"]
    assert "its stored chunks needs more" in cluster.run_with_config(*arguments, check=False).stderr
    cluster.add_node("store")
    cluster.run_with_config(*arguments)
