"""An edit lets a user do what that user could do in place, and nothing more."""

import contextlib
import errno
import os

import pytest

import sparsefs
from harness.cluster import run_command
from support.edits import read_tree, write_at, write_tree
from support.file_model import expect_errno
from support.users import FIRST_UID, SECOND_UID, SHARED_GID, UserProcess, create_owned_file, requires_root

pytestmark = requires_root


def edit_file(path, name=".", replace=False):
    with sparsefs.edit(path, replace=replace) as copy:
        (copy / name).write_bytes(b"new")


def revoke_during_edit(path):
    with sparsefs.edit(path) as copy:
        copy.write_bytes(b"new")
        os.seteuid(0)
        path.chmod(0o644)
        os.seteuid(FIRST_UID)


def send_action(lease_path, action):
    directory = lease_path.parent
    with sparsefs._protocol.open_handle(directory.parents[1]) as descriptor:
        request = {"command": "edit", "action": action, "edit": int(directory.name.removeprefix("edit-"), 16)}
        sparsefs._protocol.send_query(descriptor, request, directory)


@pytest.fixture
def user(testbed):
    return UserProcess(testbed, FIRST_UID)


@pytest.mark.parametrize(("mode", "error_number"), [(0o660, 0), (0o640, errno.EACCES), (0o620, errno.EACCES)])
def test_file_needs_read_and_write_permission_and_keeps_its_owner(testbed, user, mode, error_number):
    path = testbed.local / "model"
    create_owned_file(path, b"old", mode, SECOND_UID, SHARED_GID)
    assert user.get_errno(edit_file, path) == error_number
    testbed.assert_head(b"old" if error_number else b"new")
    assert (path.stat().st_uid, path.stat().st_mode & 0o7777) == (SECOND_UID, mode)


def test_permission_is_checked_again_at_the_publication(testbed, user):
    create_owned_file(testbed.local / "model", b"old", 0o666, SECOND_UID)
    assert user.get_errno(revoke_during_edit, testbed.local / "model") == errno.EACCES
    testbed.assert_history(b"old")


def test_edit_clears_the_set_user_id_bit(testbed, user):
    create_owned_file(testbed.local / "model", b"old", 0o4777, SECOND_UID)
    user.call(edit_file, testbed.local / "model")
    assert (testbed.cold / "model").stat().st_mode & 0o7777 == 0o777


def test_new_path_needs_a_writable_parent_and_gets_its_group(testbed, user):
    assert user.get_errno(edit_file, testbed.local / "model") == errno.EACCES
    os.chown(testbed.local.directory, 0, SHARED_GID)
    testbed.local.directory.chmod(0o2775)
    user.call(edit_file, testbed.local / "model")
    attributes = (testbed.cold / "model").stat()
    assert (attributes.st_uid, attributes.st_gid) == (FIRST_UID, SHARED_GID)


def test_directory_needs_the_permissions_of_a_rename_and_of_each_write(testbed, user):
    tree = testbed.local / "tree"
    write_tree(tree, {"shared": b"old", "protected": b"old"})
    for path, mode in [(tree, 0o777), (tree / "shared", 0o666), (tree / "protected", 0o600)]:
        path.chmod(mode)
    for parent_mode in [0o755, 0o1777, 0o777]:  # Not writable; sticky; with an unreadable file.
        testbed.local.directory.chmod(parent_mode)
        assert user.get_errno(edit_file, tree, "shared", True) == errno.EACCES
        (tree / "protected").chmod(0o600 if parent_mode == 0o1777 else 0o644)
    assert user.get_errno(edit_file, tree, "protected") == errno.EACCES
    user.call(edit_file, tree, "shared")
    assert read_tree(testbed.cold / "tree") == {"shared": b"new", "protected": b"old"}
    assert {path.stat().st_uid for path in [tree, *tree.iterdir()]} == {0}
    assert user.get_errno(os.listdir, tree / ".sparsefs/previous") == errno.ENOENT


def test_merge_and_clone_need_permission_on_every_source(testbed, user):
    testbed.local.directory.chmod(0o777)
    path, clone = testbed.local / "model", testbed.local / "private/clone"
    create_owned_file(path, b"public", 0o666, SECOND_UID)
    clone.parent.mkdir()
    sparsefs.clone(path, clone)
    write_at(clone, 0, b"secret")
    for directory_mode, file_mode in [(0o755, 0o600), (0o744, 0o644), (0o700, 0o644)]:
        clone.parent.chmod(directory_mode)
        clone.chmod(file_mode)
        assert user.get_errno(sparsefs.merge, path, [clone]) == errno.EACCES
        assert user.get_errno(sparsefs.clone, clone.parent, testbed.local / "copy") == errno.EACCES
    testbed.assert_history(b"public")
    clone.parent.chmod(0o755)
    user.call(sparsefs.merge, path, [clone])
    user.call(sparsefs.clone, clone.parent, testbed.local / "copy")
    testbed.assert_history(b"public", b"secret")
    assert (testbed.cold / "copy/clone").stat().st_uid == FIRST_UID


def test_another_user_cannot_reach_an_edit(testbed, user):
    create_owned_file(testbed.local / "model", b"old", 0o666, SECOND_UID)
    with sparsefs.edit(testbed.local / "model") as copy:
        lease_path = copy.parents[1] / "lease"
        for path in [copy, lease_path, copy.parents[1] / "base"]:
            assert user.get_errno(os.open, path, os.O_RDONLY) == errno.EACCES
        for action in ["publish", "end", "add_clones", "start_from"]:
            assert user.get_errno(send_action, lease_path, action) == errno.EACCES


def test_read_only_bind_mount_refuses_an_edit(testbed, tmp_path):
    (testbed.local / "model").write_bytes(b"old")
    run_command("mount", "--bind", "-o", "ro", testbed.local.directory, tmp_path)
    testbed.child_stack.callback(run_command, "umount", tmp_path)
    with expect_errno(errno.EROFS):
        edit_file(tmp_path / "model")
    testbed.assert_history(b"old")


@pytest.fixture
def snapshot(testbed):
    """A snapshot of the public file `run/nested/model`, as a path on the local host."""
    directory = testbed.remote / "run"
    write_tree(directory, {"nested/model": b"weights"})
    testbed.cluster.run("snapshot", "create", directory, "best")
    yield testbed.local / "run/.sparsefs/snapshots/best"
    testbed.cluster.run("snapshot", "delete", directory, "best")


@pytest.mark.parametrize("name", ["nested", "nested/model"])
def test_clone_of_a_snapshot_obeys_a_later_chmod(testbed, user, snapshot, name):
    testbed.local.directory.chmod(0o777)
    user.call(sparsefs.clone, snapshot, testbed.local / "public")
    (testbed.remote / "run" / name).chmod(0o700)
    assert user.get_errno(sparsefs.clone, snapshot, testbed.local / "private") == errno.EACCES


@pytest.mark.parametrize("name", ["nested", "nested/model"])
@pytest.mark.parametrize("edit_count", [1, 2], ids=["previous state", "collected state"])
def test_chmod_after_an_edit_of_the_directory_applies_to_its_snapshots(testbed, user, snapshot, name, edit_count):
    for _ in range(edit_count):
        edit_file(testbed.remote / "run", "nested/model")
    testbed.cluster.run_with_config("gc")
    assert user.call((snapshot / "nested/model").read_bytes) == b"weights"
    (testbed.remote / "run" / name).chmod(0o700)
    assert user.get_errno((snapshot / "nested/model").read_bytes) == errno.EACCES


def test_chmod_after_an_edit_and_a_rename_of_the_directory_applies_to_its_snapshots(testbed, user, snapshot):
    edit_file(testbed.remote / "run", "nested/model")
    moved = (testbed.local / "run").rename(testbed.local / "moved")
    path = moved / snapshot.relative_to(snapshot.parents[2]) / "nested/model"
    assert user.call(path.read_bytes) == b"weights"
    (moved / "nested/model").chmod(0o700)
    error_number = user.get_errno(path.read_bytes)
    moved.rename(testbed.local / "run")
    assert error_number == errno.EACCES


def move_into_failed_edit(path):
    with contextlib.suppress(InterruptedError), sparsefs.edit(path.with_name("new")) as copy:
        path.rename(copy)
        raise InterruptedError


def replace_by_empty_directory(path):
    path.with_name("empty").mkdir()
    with sparsefs.edit(path, source=path.with_name("empty")):
        pass


def replace_protected_file(path):
    write_tree(path.with_name("forged"), {"protected/model": b"forgery"})
    with sparsefs.edit(path, source=path.with_name("forged")):
        pass


def move_protected_directory(path):
    with sparsefs.edit(path) as copy:
        (copy / "protected").rename(copy / "renamed")


@pytest.mark.parametrize(
    ("change", "error_number"),
    [
        (move_into_failed_edit, errno.EXDEV),
        (replace_by_empty_directory, errno.EACCES),
        (replace_protected_file, errno.EACCES),
        (move_protected_directory, 0),
    ],
)
def test_edit_removes_no_file_that_its_user_could_not_remove(testbed, user, change, error_number):
    tree = testbed.local / "tree"
    write_tree(tree, {"protected/model": b"weights"})
    for path in (tree, tree.parent):
        path.chmod(0o777)
    assert user.get_errno(os.unlink, tree / "protected/model") == errno.EACCES
    assert user.get_errno(change, tree) == error_number
    testbed.cluster.run_with_config("gc")
    assert list(read_tree(testbed.remote / "tree").values()) == [b"weights"]


def change_mode(path):
    with sparsefs.edit(path) as copy:
        copy.write_bytes(b"new")
        copy.chmod(0o777)


def test_only_the_owner_publishes_a_mode(testbed, user):
    create_owned_file(testbed.local / "model", b"old", 0o660, SECOND_UID, SHARED_GID)
    assert user.get_errno(change_mode, testbed.local / "model") == errno.EACCES
    testbed.assert_head(b"old")
