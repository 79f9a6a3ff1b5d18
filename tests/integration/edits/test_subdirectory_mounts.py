"""An edit of the directory that another host has as its `mount.subdirectory`."""

import pytest

from harness.processes import wait_until

VISIBILITY_TIMEOUT_SECONDS = 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount resolves mount.subdirectory only at its start")
def test_subdirectory_mount_follows_an_edit_of_its_root(testbed):
    models = testbed.remote / "models"
    models.mkdir()
    (models / "model").write_bytes(b"old")
    host = testbed.add_host({"mount.subdirectory": models.relative_to(testbed.remote.mountpoint)})
    testbed.cluster.run("edit", models, "--", "sh", "-c", "printf new > {}/model")
    wait_until(
        lambda: (host.mountpoint / "model").read_bytes() == b"new", "the edit", timeout=VISIBILITY_TIMEOUT_SECONDS
    )
