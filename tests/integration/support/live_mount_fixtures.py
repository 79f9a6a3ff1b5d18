"""The `testbed` fixture."""

import os

import pytest

from support.live_mounts import IsolatedCluster, Testbed

# Of store nodes and of etcd members. An emulated guest is too slow for three of each.
SERVER_COUNT = int(os.environ.get("SPARSEFS_TEST_SERVER_COUNT", 3))


@pytest.fixture(scope="session")
def idle_clusters():
    clusters = []
    yield clusters
    for cluster in clusters:
        cluster.destroy()


@pytest.fixture
def testbed(request, idle_clusters):
    """Has a cluster to itself, which the next test reuses unless this one fails or kills its nodes.

    It has no maintenance node, so every revision stays readable and only the test's own requests meet injected faults.
    """
    if not idle_clusters:
        idle_clusters.append(IsolatedCluster(stores=SERVER_COUNT, meta=SERVER_COUNT, maintenance=0).__enter__())
    cluster = idle_clusters.pop()
    failure_count = request.session.testsfailed
    testbed = None
    try:
        testbed = Testbed(cluster)
        yield testbed
        if request.session.testsfailed == failure_count and testbed.is_cluster_reusable:
            testbed.restore_cluster()
            idle_clusters.append(cluster)
    finally:
        if cluster not in idle_clusters:
            cluster.print_logs("mount-*")
            cluster.destroy()
        if testbed:
            testbed.close_files()
            testbed.exit_stack.close()
