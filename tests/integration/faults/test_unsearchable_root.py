"""A mount whose user may not search its root (journal/bugs/unsearchable-root-fails-every-close.md)."""

import errno
import os
import stat

import pytest

from support.file_model import BackgroundCall
from support.restricted_mounts import make_capability_prefix, start_restricted_mount
from support.users import FIRST_UID, SECOND_UID, UserProcess, requires_root

pytestmark = requires_root


def make_private(directory):
    os.chown(directory, FIRST_UID, FIRST_UID)
    directory.chmod(0o700)


def start_mount(testbed):
    """Returns the root, which is the test's directory."""
    directory = testbed.remote.directory
    (directory / "model").touch()
    (directory / directory.name).mkdir()  # start_restricted_mount() waits for this path.
    prefix = make_capability_prefix("dac_override", "dac_read_search")
    return start_restricted_mount(testbed, prefix, {"mount.subdirectory": directory.name}).parent


def save_from_another_thread(testbed, path, contents):
    file = testbed.open_file(path, os.O_WRONLY)
    BackgroundCall(file.write, 0, contents).result()
    file.close()


@pytest.mark.parametrize("is_private_at_start", [False, True])
def test_close_commits_although_the_root_is_unsearchable(testbed, is_private_at_start):
    if is_private_at_start:
        make_private(testbed.remote.directory)
    root = start_mount(testbed)
    make_private(root)
    save_from_another_thread(testbed, root / "model", b"new")
    testbed.assert_head(b"new")


def collect_results(root):
    """Returns the modes of `root`, and the errnos of a lookup in it, until its mtime is 0."""
    modes, error_numbers = set(), set()
    while (attributes := os.stat(root)).st_mtime != 0:
        modes.add(stat.S_IMODE(attributes.st_mode))
        try:
            os.stat(root / "model")
            error_numbers.add(0)
        except OSError as error:
            error_numbers.add(error.errno)
    return modes, error_numbers


def test_closes_change_no_other_user_access_to_the_root(testbed):
    root = start_mount(testbed)
    make_private(root)
    users = [UserProcess(testbed, uid) for uid in (FIRST_UID, SECOND_UID)]
    calls = [BackgroundCall(user.call, collect_results, root) for user in users]
    try:
        for index in range(100):
            save_from_another_thread(testbed, root / "model", b"%03d" % index)
    finally:
        os.utime(root, (0, 0))
    assert [call.result() for call in calls] == [({0o700}, {0}), ({0o700}, {errno.EACCES})]
    testbed.assert_head(b"099")
