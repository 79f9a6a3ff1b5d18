"""The anchor under the commits of real mounts. The unit tests check its calls for linearizability."""

import json
import shutil
from pathlib import Path

import pytest

from harness.cluster import Cluster, wait_until
from support.cold_files import publish_file
from support.maintenance_support import assert_committed, replace_disks


def get_status(cluster):
    return json.loads(cluster.run_with_config("status", "--json", check=False).stdout)


def wait_for_members(cluster):
    """Returns the anchor's members once `status` succeeds."""
    return wait_until(lambda: (status := get_status(cluster))["healthy"] and status, "status")["anchor"]["members"]


def assert_commit_succeeds(cluster, name):
    assert_committed(cluster, name, publish_file(cluster.mounts[0] / name, 4096))


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_commits_continue_without_two_members(fault):
    with Cluster(stores=6, meta=1, mounts=1, maintenance=0, backend="nodes") as cluster:
        anchor = get_status(cluster)["anchor"]
        assert (len(anchor["members"]), anchor["tolerated_failure_count"]) == (5, 2)
        for name in anchor["members"][:2]:
            getattr(cluster, fault)(name)
        publish_file(cluster.mounts[0] / "first", 4096)
        assert_commit_succeeds(cluster, "second")


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_commits_continue_without_two_of_four_nodes(fault):
    with Cluster(stores=4, meta=1, mounts=1, backend="nodes") as cluster:
        for name in wait_for_members(cluster)[:2]:
            getattr(cluster, fault)(name)
        assert_commit_succeeds(cluster, "model")


def test_status_fails_until_an_erased_member_is_replaced():
    with Cluster(stores=3, meta=1, mounts=1, backend="nodes") as cluster:
        for name in wait_for_members(cluster):
            cluster.kill("maintenance-0")
            cluster.kill(name)
            shutil.rmtree(Path(cluster.get_node(name)["data_dir"]))
            cluster.restart(name)
            assert f"The anchor lacks its member {name}: it has another disk." in get_status(cluster)["problems"]
            assert_commit_succeeds(cluster, name)
            cluster.restart("maintenance-0")
            assert len(wait_for_members(cluster)) == 3


def test_log_starts_again_after_two_of_three_disks_are_replaced_at_once():
    with Cluster(stores=3, meta=1, mounts=1, backend="nodes") as cluster:
        contents = publish_file(cluster.mounts[0] / "before", 4096)
        wait_for_members(cluster)
        replace_disks(cluster, "store-0", "store-1")
        publish_file(cluster.mounts[0] / "after", 4096)
        assert len(wait_for_members(cluster)) == 3
        assert_committed(cluster, "before", contents)


def test_anchor_follows_added_and_removed_nodes():
    with Cluster(stores=3, meta=1, mounts=1, backend="nodes") as cluster:
        original_names = wait_for_members(cluster)
        added_names = [cluster.add_node("store")["name"] for _ in range(3)]
        assert len(wait_for_members(cluster)) == 5
        for name in original_names:
            cluster.run_with_config("nodes", "drain", name)
        for name in original_names:
            wait_until(
                lambda name=name: cluster.run_with_config("nodes", "remove", name, check=False).returncode == 0,
                f"the removal of {name}",
            )
            cluster.kill(name)
        assert_commit_succeeds(cluster, "model")
        assert wait_for_members(cluster) == added_names


def test_bucket_that_ignores_if_match_gets_no_anchor(start_s3_cluster, proxy):
    def ignore_condition(request):
        if request.method == "PUT" and "if-match" in {name.lower() for name in request.headers}:
            return 200, b"", {"ETag": '"1"'}

    proxy.intercept = ignore_condition
    cluster = start_s3_cluster(mounts=1)
    assert_commit_succeeds(cluster, "model")
    assert get_status(cluster)["format"]["version"] == 4
    assert not any(request.method == "PUT" and request.target.endswith("/anchor") for request in proxy.requests)


def test_commit_succeeds_if_the_reply_to_the_anchors_put_is_lost(start_s3_cluster, proxy):
    cluster = start_s3_cluster(mounts=1)
    statuses = []

    def lose_reply(request):
        if request.method == "PUT" and request.target.endswith("/anchor"):
            statuses.append(proxy.forward_request(request)[0])
            return 503, b""

    proxy.intercept = lose_reply
    assert_commit_succeeds(cluster, "model")
    assert 200 in statuses
