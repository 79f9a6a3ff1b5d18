"""The `testbed` fixture."""

import pytest

from support.live_mounts import IsolatedCluster, Testbed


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
    cluster = idle_clusters.pop() if idle_clusters else IsolatedCluster(maintenance=0).__enter__()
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
