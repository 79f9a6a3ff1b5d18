"""An edit, a clone or a merge neither reveals nor commits what its user may not read or write."""

import errno
import os
import stat

import pytest

import sparsefs
from support.jobs import Job
from support.users import FIRST_UID, SECOND_UID, SHARED_GID, UserProcess, create_owned_file, requires_root

pytestmark = requires_root


@pytest.fixture
def user(testbed):
    testbed.remote.directory.chmod(0o777)
    testbed.local.directory.chmod(0o777)
    return UserProcess(testbed, FIRST_UID)


def save_file(path):
    with sparsefs.edit(path) as copy:
        copy.write_bytes(b"new")


def save_private_copy(path, source):
    with sparsefs.edit(path, source=source) as copy:
        copy.chmod(0o600)
        os.setxattr(copy, "user.step", b"2")


def merge_with_origin(target, clone, sequence):
    clone.write_bytes(b"guess")
    with sparsefs._protocol.open_handle(clone) as descriptor:
        query = {"command": "edit", "action": "set_origin", "inode": target.stat().st_ino, "sequence": sequence}
        sparsefs._protocol.send_query(descriptor, query, clone)
    sparsefs.merge(target, [clone], replace=True)


@pytest.mark.parametrize(
    ("gid", "mode", "parent_mode", "expected"),
    [
        (SHARED_GID, 0o660, 0o777, (SHARED_GID, 0o660)),
        (SECOND_UID, 0o664, 0o777, (FIRST_UID, 0o644)),
        (SECOND_UID, 0o664, 0o2777, (0, 0o644)),
    ],
    ids=["member", "other group", "set-group-ID parent"],
)
def test_clone_gives_no_group_more_access(testbed, user, gid, mode, parent_mode, expected):
    testbed.local.directory.chmod(parent_mode)
    create_owned_file(testbed.local / "model", b"old", mode, SECOND_UID, gid)
    user.call(sparsefs.clone, testbed.local / "model", testbed.local / "clone")
    attributes = (testbed.cold / "clone").stat()
    assert (attributes.st_gid, stat.S_IMODE(attributes.st_mode)) == expected


def test_edit_from_a_source_publishes_a_change_to_the_attributes_of_that_source(testbed, user):
    path, source = testbed.local / "model", testbed.local / "private"
    create_owned_file(path, b"public", 0o644, FIRST_UID)
    create_owned_file(source, b"secret", 0o600, FIRST_UID)
    os.setxattr(source, "user.step", b"2")
    user.call(save_private_copy, path, source)
    testbed.assert_head(b"secret")
    assert stat.S_IMODE((testbed.cold / "model").stat().st_mode) == 0o600
    assert os.getxattr(testbed.cold / "model", "user.step") == b"2"


def test_merge_refuses_an_origin_that_its_user_may_not_read(testbed, user):
    path = testbed.local / "model"
    create_owned_file(path, b"secret", 0o600, 0)
    sequence = sparsefs.log(path)[0].sequence
    create_owned_file(testbed.local / "next", b"public", 0o666, 0)
    (testbed.local / "next").replace(path)
    assert user.get_errno(merge_with_origin, path, testbed.local / "part", sequence) == errno.EACCES
    testbed.assert_head(b"public")


@pytest.mark.parametrize(("is_clone", "mode"), [(False, 0o644), (False, 0o666), (True, 0o644)])
def test_refused_merge_commits_no_write_of_a_running_job(testbed, user, is_clone, mode):
    own, model = testbed.local / "own", testbed.local / "model"
    create_owned_file(own, b"old", 0o644, FIRST_UID)
    sparsefs.clone(own, model) if is_clone else model.write_bytes(b"old")
    model.chmod(mode)
    os.chown(model, 0, 0)
    Job(testbed).run_statements("os.write(os.open(path, os.O_WRONLY), b'N')")
    assert user.get_errno(sparsefs.merge, own, [model]) == (errno.EIO if is_clone else errno.EINVAL)
    testbed.assert_head(b"old")


def test_file_in_a_directory_that_cannot_be_listed_can_be_edited(testbed, user):
    create_owned_file(testbed.local / "model", b"old", 0o600, FIRST_UID)
    testbed.local.directory.chmod(0o711)
    user.call(save_file, testbed.local / "model")
    testbed.assert_head(b"new")
    assert user.get_errno(save_file, testbed.local / "missing") == errno.EACCES
