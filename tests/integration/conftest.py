import contextlib
import tempfile
import threading
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.minio_server import install_test_credentials

pytest_plugins = ["support.etcd_members", "support.live_mount_fixtures", "support.s3_fixtures"]

CLUSTERS_KEY = pytest.StashKey[list[Cluster]]()
WATCHDOG_DELAY_SECONDS = 5


def pytest_configure(config):
    config.addinivalue_line("markers", "format_4: the clusters of start_cluster have no metadata log")
    install_test_credentials()


def list_clusters(item):
    fixtures = [value for value in (getattr(item, "funcargs", None) or {}).values() if isinstance(value, Cluster)]
    return list(dict.fromkeys(item.stash.get(CLUSTERS_KEY, []) + fixtures))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Attaches the node logs of the test's clusters to a failure."""
    report = yield
    if report.failed:
        report.sections += [
            (f"node logs in {cluster.directory}", cluster.format_logs()) for cluster in list_clusters(item)
        ]
    return report


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    """Kills the clusters of a test that timed out: no signal handler runs in a thread that waits for a hung mount."""
    marker = item.get_closest_marker("timeout")
    timeout = float(marker.args[0] if marker else item.config.getoption("timeout") or item.config.getini("timeout"))
    watchdog = threading.Timer(
        timeout + WATCHDOG_DELAY_SECONDS, lambda: [cluster.kill_all() for cluster in list_clusters(item)]
    )
    watchdog.start()
    try:
        return (yield)
    finally:
        watchdog.cancel()


@pytest.fixture(scope="session")
def session_cluster():
    with Cluster() as cluster:
        yield cluster


@pytest.fixture
def shared_cluster(session_cluster):
    """A default cluster that later tests reuse: inject no faults, stop no nodes, and use unique file names."""
    session_cluster.assert_mounts_live()
    yield session_cluster
    session_cluster.assert_mounts_live()


@pytest.fixture
def shared_directories(shared_cluster):
    """One new, empty directory of the shared cluster, as a path on each of its two mounts."""
    name = Path(tempfile.mkdtemp(dir=shared_cluster.mounts[0])).name
    (shared_cluster.mounts[0] / name).chmod(0o755)
    return [mountpoint / name for mountpoint in shared_cluster.mounts]


@pytest.fixture
def start_cluster(request):
    """A function that starts a private cluster from Cluster's arguments. The cluster is destroyed after the test."""

    def start(*arguments, **options):
        cluster = Cluster(*arguments, **options)
        request.node.stash.setdefault(CLUSTERS_KEY, []).append(cluster)
        request.addfinalizer(cluster.destroy)
        cluster.up()
        if request.node.get_closest_marker("format_4"):
            from support.format_4 import hold_format_4  # It imports a plugin, which pytest must load first.

            minio = cluster.minio or (request.getfixturevalue("minio") if "s3" in cluster.read_config() else None)
            stack.enter_context(hold_format_4(cluster, minio))
        return cluster

    with contextlib.ExitStack() as stack:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """A private default cluster: 3 store nodes, 2 mounts, 3 etcd members and maintenance."""
    return start_cluster()
