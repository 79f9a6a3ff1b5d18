"""The erasure code that `deploy` and `cluster up` choose, for a new cluster and for an existing one."""

import json
import tomllib

from harness.cluster import REPOSITORY, run_sparsefs


def deploy_store_machines(output_directory, count, disk_count=1):
    """Returns the chosen k and m, and the error output."""
    hosts = "--set=deploy.store_hosts=" + json.dumps([f"store-[01-{count:02}].example.com"] * disk_count)
    config_path = REPOSITORY / "packaging/deployment.toml"
    result = run_sparsefs("deploy", "--config", config_path, "--output", output_directory, hosts)
    store = tomllib.loads((output_directory / "hosts/store-01.example.com/sparsefs.toml").read_text())["store"]
    return store["data_fragments"], store["parity_fragments"], result.stderr


def test_only_a_new_deployment_of_thirty_machines_gets_the_wide_code(tmp_path):
    assert deploy_store_machines(tmp_path / "new", 30) == (12, 3, "")
    assert deploy_store_machines(tmp_path / "grown", 29) == (4, 2, "")
    assert deploy_store_machines(tmp_path / "grown", 30) == (4, 2, "")


def test_single_store_machine_keeps_copies_on_its_disks(tmp_path):
    assert deploy_store_machines(tmp_path / "one", 1, disk_count=3) == (1, 2, "")
    assert deploy_store_machines(tmp_path / "two", 2, disk_count=3) == (1, 1, "")


def test_deploy_reports_that_copies_will_be_converted(tmp_path):
    assert deploy_store_machines(tmp_path, 3) == (1, 2, "")
    *code, message = deploy_store_machines(tmp_path, 6)
    assert code == [4, 2] and "from 1+2 to 4+2, and repair will convert the stored data" in message
