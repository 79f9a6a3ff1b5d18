"""`sparsefs cluster` on a machine whose processes were started before its present deployment was copied to it."""

import os

from harness.processes import read_process_fields, wait_until
from support.deployment import Deployment


def test_cluster_up_takes_no_private_mount_for_the_deployed_one(tmp_path):
    with Deployment(tmp_path, {"mount.mountpoint": "checkpoints"}) as deployment:
        machine = deployment.get_machine(21)
        machine.run_cluster_command("up", "--meta=1", "--stores=1", "--mounts=1")
        pids = list(machine.get_running_pids().values())
        deployment.deploy(meta=[1])
        deployment.start_machines([1])
        deployment.start_machines([11])
        result = machine.run_cluster_command("up", check=False)
        machine.down()
        assert result.returncode != 0 and "nothing is mounted" in result.stderr and "Mounted" not in result.stdout
        wait_until(lambda: not any(map(read_process_fields, pids)), "the exit of the private cluster")
        # The mount refuses another filesystem than the one that it served before, until this record is removed.
        (tmp_path / "machines/21/data/mount-0/filesystem.json").unlink()
        machine.run_cluster_command("up")
        assert os.path.ismount(deployment.get_mountpoint(21))


def test_cluster_status_and_down_cover_a_node_that_the_deployment_has_dropped(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.deploy(meta=[1], store=[12], mount=[])
        deployment.start_machines()
        machine = deployment.get_machine(12)
        pid = machine.get_running_pids()["maintenance-0"]
        deployment.deploy(meta=[1], store=[11, 12], mount=[])
        assert "maintenance-0 still runs" in machine.run_cluster_command("up").stderr
        assert machine.get_node("maintenance-0")["pid"] == pid
        machine.down()
        wait_until(lambda: not read_process_fields(pid), "the exit of the dropped node")
        assert [node["name"] for node in machine.list_nodes()] == ["store-0"]
