"""Permissions, where the kernel checks another inode or an older one than the mount uses, or checks none."""

import ctypes
import errno
import fcntl
import json
import mmap
import os
import re
import stat
import struct
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support.file_model import BackgroundCall, check_libc_result, libc
from support.interceptors import is_commit_transaction, use_intercepted_mount
from support.live_mounts import call_in_process
from support.restricted_mounts import OWN_PID_NAMESPACE, start_restricted_mount
from support.users import FIRST_UID, SECOND_UID, SHARED_GID, UserProcess, create_owned_file, requires_root

pytestmark = requires_root

IN_ATTRIB = 4
PRIVATE_CONTENTS = b"private contents"
CONTROL_TEXT_SIZE = 16000
QUERY_IOCTL = 1 << 30 | (16 + CONTROL_TEXT_SIZE) << 16 | 0xB7 << 8 | 1


def get_mode(path):
    """Opens the file, so that the result is not from the attribute cache."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return stat.S_IMODE(os.fstat(descriptor).st_mode)
    finally:
        os.close(descriptor)


def replace_file(path, contents, mode, uid, gid=None):
    create_owned_file(path.with_name("replacement"), contents, mode, uid, gid)
    path.with_name("replacement").rename(path)


def make_capable_prefix(capabilities):
    """The prefix of a command that runs as FIRST_UID with `capabilities`, in the syntax of setpriv."""
    command = ["setpriv", f"--reuid={FIRST_UID}", f"--regid={FIRST_UID}", "--clear-groups"]
    return [*command, f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}"]


def read_permitted_revisions(history_directory):
    paths = [history_directory / name for name in os.listdir(history_directory)]
    return sorted(path.read_bytes() for path in paths if os.access(path, os.R_OK, effective_ids=True))


def run_as_user(testbed, uid, *arguments):
    return testbed.cluster.run(*arguments, check=False, user=uid, group=uid, extra_groups=[SHARED_GID])


@pytest.mark.parametrize(
    ("mode", "uid", "gid", "is_allowed"),
    [
        (0o660, SECOND_UID, SHARED_GID, True),
        (0o660, SECOND_UID + 1, SHARED_GID, True),
        (0o640, SECOND_UID + 1, SHARED_GID, False),
        (0o622, SECOND_UID + 1, SECOND_UID + 1, False),
        (0o660, SECOND_UID, 0, False),
        (0o640, SECOND_UID, SHARED_GID, False),
        (0o664, SECOND_UID, SHARED_GID, False),
        (0o4770, SECOND_UID, SHARED_GID, False),
    ],
    ids=["equal", "group_member", "owner", "owner_as_reader", "group", "fewer_writers", "more_readers", "set_user_id"],
)
def test_commit_goes_only_to_a_replacement_that_admits_its_writers(testbed, mode, uid, gid, is_allowed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o660, SECOND_UID, SHARED_GID)
    descriptor = user.call(os.open, testbed.local / "model", os.O_RDWR)
    replace_file(testbed.remote / "model", PRIVATE_CONTENTS, mode, uid, gid)
    user.call(os.pwrite, descriptor, b"new", 0)
    assert user.get_errno(os.fsync, descriptor) == (0 if is_allowed else errno.ESTALE)
    assert user.get_errno(os.fchmod, descriptor, 0o4777) == errno.EPERM
    user.try_call(os.close, descriptor)
    testbed.assert_head(b"new" if is_allowed else PRIVATE_CONTENTS)
    assert get_mode(testbed.cold / "model") == mode


@pytest.mark.parametrize("uid", [0, FIRST_UID])
def test_reader_of_a_replaced_private_file_fails_no_later_save(testbed, uid):
    user = UserProcess(testbed, uid)
    create_owned_file(testbed.remote / "model", b"old", 0o600, FIRST_UID)
    testbed.open_file(testbed.local / "model", os.O_RDONLY)
    replace_file(testbed.remote / "model", b"other", 0o664, SECOND_UID, SHARED_GID)
    user.call(Path.write_bytes, testbed.local / "model", b"new")
    testbed.assert_head(b"new")


def test_path_descriptor_does_not_open_a_later_private_revision(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o644, SECOND_UID)
    descriptor = user.call(os.open, testbed.local / "model", os.O_PATH)
    (testbed.remote / "model").chmod(0o600)
    (testbed.remote / "model").write_bytes(PRIVATE_CONTENTS)
    replace_file(testbed.remote / "model", b"new", 0o600, SECOND_UID)
    assert user.get_errno(Path.read_bytes, Path(f"/proc/self/fd/{descriptor}")) == errno.EACCES


def test_commit_is_judged_by_the_permissions_at_its_open(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o644, FIRST_UID)
    descriptor = user.call(os.open, testbed.local / "model", os.O_RDWR)
    os.chown(testbed.local / "model", 0, 0)
    replace_file(testbed.remote / "model", PRIVATE_CONTENTS, 0o644, 0)
    user.call(os.pwrite, descriptor, b"new", 0)
    assert user.get_errno(os.fsync, descriptor) == errno.ESTALE
    testbed.assert_head(PRIVATE_CONTENTS)


def test_chown_of_the_replacement_does_not_admit_its_former_owner(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o644, FIRST_UID)
    descriptor = user.call(os.open, testbed.local / "model", os.O_RDWR)
    user.call(os.pwrite, descriptor, b"new", 0)
    replace_file(testbed.remote / "model", b"second", 0o644, FIRST_UID)
    os.chown(testbed.local / "model", 0, 0)
    replace_file(testbed.remote / "model", PRIVATE_CONTENTS, 0o644, 0)
    assert user.get_errno(os.fsync, descriptor) == errno.ESTALE
    testbed.assert_head(PRIVATE_CONTENTS)


def test_truncation_clears_set_id_bits_of_a_mode_that_another_host_has_just_changed(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o4777, 0)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY)
    (testbed.remote / "program").chmod(0o4776)
    user.call(os.ftruncate, descriptor, 1)
    assert get_mode(testbed.cold / "program") == 0o776


def test_touch_by_root_reaches_the_replacement_of_another_user(testbed):
    create_owned_file(testbed.remote / "model", b"old", 0o600, 0)
    testbed.open_file(testbed.local / "model", os.O_RDONLY)
    replace_file(testbed.remote / "model", b"new", 0o644, FIRST_UID)
    os.utime(testbed.open_file(testbed.local / "model", os.O_WRONLY).descriptor, (5, 5))
    assert (testbed.cold / "model").stat().st_mtime == 5


def test_draft_does_not_enter_the_history_of_another_user(testbed):
    testbed.cluster.run("policy", "set", testbed.remote.directory, "conflict=refuse")
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o600, FIRST_UID)
    descriptor = user.call(os.open, testbed.local / "model", os.O_RDWR)
    (testbed.remote / "model").unlink()
    create_owned_file(testbed.remote / "model", b"other", 0o600, SECOND_UID)
    user.call(os.pwrite, descriptor, PRIVATE_CONTENTS, 0)
    assert user.get_errno(os.close, descriptor) == errno.ESTALE
    wait_until(lambda: sum(map(testbed.local.get_counter, ("saved_drafts", "lost_drafts"))), "the end of the draft")
    testbed.assert_history(b"other")


@pytest.mark.parametrize("operation", ["unlink", "rename_from", "rename_onto"])
def test_open_file_does_not_bypass_a_sticky_directory(testbed, operation):
    testbed.remote.directory.chmod(0o1777)
    user = UserProcess(testbed, FIRST_UID)
    path, other_path = testbed.local / "model", testbed.local / "other"
    for name in ("model", "other"):
        create_owned_file(testbed.remote / name, b"own", 0o644, FIRST_UID)
    user.call(os.open, path, os.O_RDONLY)
    replace_file(testbed.remote / "model", PRIVATE_CONTENTS, 0o600, SECOND_UID)
    calls = {
        "unlink": (os.unlink, path),
        "rename_from": (os.rename, path, other_path),
        "rename_onto": (os.rename, other_path, path),
    }
    assert user.get_errno(*calls[operation]) in (errno.EACCES, errno.EPERM)
    testbed.assert_head(PRIVATE_CONTENTS)
    user.call(os.rename, other_path, testbed.local / "renamed")
    user.call(os.unlink, testbed.local / "renamed")


@pytest.mark.parametrize("create", [Path.touch, Path.mkdir])
def test_former_owner_cannot_change_attributes(testbed, create):
    user = UserProcess(testbed, FIRST_UID)
    path = testbed.remote / "entry"
    create(path)
    os.chown(path, FIRST_UID, FIRST_UID)
    descriptor = user.call(os.open, testbed.local / "entry", os.O_RDONLY)
    user.call(os.fchmod, descriptor, 0o755)
    os.chown(path, 0, 0)
    path.chmod(0o700)
    assert user.get_errno(os.fchmod, descriptor, 0o4777) == errno.EPERM
    assert user.get_errno(os.fchown, descriptor, FIRST_UID, -1) == errno.EPERM
    assert user.get_errno(os.utime, descriptor, (1, 1)) == errno.EPERM
    attributes = (testbed.cold / "entry").stat()
    assert (attributes.st_uid, stat.S_IMODE(attributes.st_mode)) == (0, 0o700)


def test_writer_clears_set_id_bits_and_does_not_restore_an_older_mode(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o6777, 0)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY)
    (testbed.remote / "program").chmod(0o6750)
    user.call(os.write, descriptor, b"new")
    user.call(os.close, descriptor)
    assert get_mode(testbed.cold / "program") == 0o750


def run_in_user_namespace(connection, path):
    """Becomes root of a user namespace once the parent has written its maps."""
    os.unshare(os.CLONE_NEWUSER)
    connection.send(os.getpid())
    connection.recv()
    os.setgid(0)
    os.setuid(0)
    os.chmod(path / "model", 0o600)
    os.utime(path / "model", (1, 1))
    os.chown(path / "model", 1, 0)
    os.unlink(path / "other")


def test_root_of_a_user_namespace_acts_for_its_users(testbed):
    testbed.remote.directory.chmod(0o1777)
    for name in ("model", "other"):
        create_owned_file(testbed.remote / name, b"old", 0o644, SECOND_UID)
    child = testbed.start_process(run_in_user_namespace, testbed.local.directory)
    process_id = child.receive_message()
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{process_id}/{name}").write_text(f"0 {FIRST_UID} 2")
    child.connection.send(None)
    assert child.wait_for_exit() == 0
    assert (os.listdir(testbed.cold.directory), get_mode(testbed.cold / "model")) == (["model"], 0o600)


@pytest.mark.parametrize("has_second_link", [False, True])
@pytest.mark.parametrize("replacement_uid", [FIRST_UID, SECOND_UID])
def test_replaced_revisions_keep_their_permissions(testbed, replacement_uid, has_second_link):
    reader, owner = UserProcess(testbed, FIRST_UID), UserProcess(testbed, SECOND_UID)
    path = testbed.local / "model"
    create_owned_file(path, b"earlier contents", 0o644, SECOND_UID)
    replace_file(path, PRIVATE_CONTENTS, 0o600, SECOND_UID)
    for index in range(2):
        if has_second_link:
            (testbed.local / f"link-{index}").hardlink_to(path)
        replace_file(path, b"public %d" % index, 0o666, replacement_uid)
    history_directory = testbed.remote / ".sparsefs/revisions/model"
    assert reader.call(read_permitted_revisions, history_directory) == [b"public 0", b"public 1"]
    assert len(owner.call(read_permitted_revisions, history_directory)) == 4
    assert "may not read" in run_as_user(testbed, FIRST_UID, "restore", path, "head~2").stderr
    testbed.assert_head(b"public 1")
    assert run_as_user(testbed, SECOND_UID, "restore", path, "head~2").returncode == 0
    testbed.assert_head(PRIVATE_CONTENTS)


def find_barrier_prefix(mountpoint, own_path):
    """Returns the part of a barrier's alias before the node ID, as inotify shows it."""
    watch_descriptor = check_libc_result(libc.inotify_init1(os.O_NONBLOCK))
    check_libc_result(libc.inotify_add_watch(watch_descriptor, bytes(mountpoint), IN_ATTRIB))
    descriptor = os.open(own_path, os.O_WRONLY)
    writer = threading.Thread(target=os.write, args=(descriptor, b"new"))
    writer.start()
    writer.join()
    os.close(descriptor)
    events = wait_until(lambda: read_events(watch_descriptor), "the event of the barrier")
    return re.search(rb"\.sparsefs-barrier-[0-9a-f]+-", events)[0].decode()


def read_events(watch_descriptor):
    buffer = ctypes.create_string_buffer(4096)
    return buffer.raw if libc.read(watch_descriptor, buffer, len(buffer)) > 0 else None


def test_barrier_alias_resolves_only_for_the_helper(testbed):
    testbed.use_private_mount()  # Its node IDs are small.
    user = UserProcess(testbed, FIRST_UID)
    (testbed.local / "private").mkdir(0o700)
    create_owned_file(testbed.local / "private/model", PRIVATE_CONTENTS, 0o644, 0)
    create_owned_file(testbed.local / "own", b"", 0o644, FIRST_UID)
    testbed.open_file(testbed.local / "private/model", os.O_RDONLY)
    prefix = user.call(find_barrier_prefix, testbed.local.mountpoint, testbed.local / "own")
    for directory in (testbed.local.mountpoint, testbed.local.directory):
        assert {user.get_errno(Path.read_bytes, directory / f"{prefix}{index}") for index in range(32)} == {
            errno.ENOENT
        }


def send_query(path, query):
    text = json.dumps(query).encode()
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, QUERY_IOCTL, bytearray(struct.pack(f"QQ{CONTROL_TEXT_SIZE}s", 0, len(text), text)))
    finally:
        os.close(descriptor)


def test_read_only_bind_mount_refuses_changes_of_policies_and_snapshots(testbed, tmp_path):
    cluster, directory = testbed.cluster, testbed.local.directory
    cluster.run("snapshot", "create", directory, "kept")
    call_in_process(subprocess.run, ["mount", "--bind", "-o", "ro", directory, tmp_path], check=True)
    try:
        for arguments in (
            ("policy", "set", tmp_path, "keep_revisions=1"),
            ("snapshot", "create", tmp_path, "new"),
            ("snapshot", "delete", tmp_path, "kept"),
        ):
            assert "Read-only file system" in cluster.run(*arguments, check=False).stderr
        for fields in ({}, {"write_token": "0" * 32}):
            send_query(tmp_path, {"command": "set_policy", "values": {"keep_revisions": "1"}, **fields})
        assert json.loads(cluster.run("policy", "show", tmp_path, "--json").stdout)["keep_revisions"] is None
        assert os.listdir(tmp_path / ".sparsefs/snapshots") == ["kept"]
    finally:
        call_in_process(subprocess.run, ["umount", tmp_path], check=True)
        cluster.run("snapshot", "delete", directory, "kept", check=False)


@pytest.mark.parametrize("view", [".", "revisions", "snapshots", "revisions/model"])
def test_view_follows_a_later_chmod(testbed, view):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o644, 0)
    name = "model" if view == "revisions/model" else "."
    user.call(os.chdir, testbed.local / ".sparsefs" / view)
    user.call(os.listdir)
    (testbed.local / name).chmod(0o700)
    assert user.get_errno(os.listdir) == errno.EACCES
    (testbed.local / name).chmod(0o755)
    user.call(os.listdir)
    (testbed.remote / name).chmod(0o700)
    wait_until(lambda: user.get_errno(os.listdir) == errno.EACCES, "the remote chmod to apply", timeout=10)


def test_history_commands_check_the_permissions_of_a_replacement(testbed):
    path = testbed.local / "model"
    create_owned_file(testbed.remote / "model", b"old", 0o644, FIRST_UID)
    testbed.open_file(path, os.O_RDONLY)
    replace_file(testbed.remote / "model", b"public", 0o644, SECOND_UID)
    assert run_as_user(testbed, FIRST_UID, "log", path).returncode == 0
    assert "refuses uid" in run_as_user(testbed, FIRST_UID, "restore", path, "head~1").stderr
    replace_file(testbed.remote / "model", PRIVATE_CONTENTS, 0o600, SECOND_UID)
    assert "refuses uid" in run_as_user(testbed, FIRST_UID, "log", path).stderr
    testbed.assert_head(PRIVATE_CONTENTS)


def test_restore_by_another_user_clears_set_id_bits(testbed):
    path = testbed.local / "program"
    path.write_bytes(b"old")
    create_owned_file(path, b"new", 0o6777, 0)
    assert run_as_user(testbed, FIRST_UID, "restore", path, "head~1").returncode == 0
    assert get_mode(testbed.cold / "program") == 0o777


def test_write_clears_a_set_id_bit_that_another_host_has_set(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o777, 0)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY)
    (testbed.remote / "program").chmod(0o4777)
    user.call(os.write, descriptor, b"new")
    user.call(os.close, descriptor)
    assert get_mode(testbed.cold / "program") == 0o777


def read_beside_closed_mapping(path, remote_path):
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with path.open("rb") as file:
        address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), ctypes.c_long(0))
    mapped_contents = ctypes.string_at(address, 3)
    remote_path.write_bytes(b"new")
    return mapped_contents, path.read_bytes()


def test_closed_mapping_of_another_user_hides_no_commit(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o666, 0)
    assert user.call(read_beside_closed_mapping, testbed.local / "model", testbed.remote / "model") == (b"old", b"new")


def test_commit_clears_a_set_id_bit_that_is_set_while_it_runs(testbed):
    interceptor = use_intercepted_mount(testbed)
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o777, 0)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY)
    user.call(os.write, descriptor, b"new")
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        close = BackgroundCall(user.call, os.close, descriptor)
        wait_for_commit()
        (testbed.remote / "program").chmod(0o4777)
    close.result()
    testbed.assert_head(b"new", "program")
    assert get_mode(testbed.cold / "program") == 0o777


def test_attribute_changes_of_another_host_do_not_repeat_a_commit(testbed):
    interceptor = use_intercepted_mount(testbed)
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "model", b"old", 0o666, 0)
    descriptor = user.call(os.open, testbed.local / "model", os.O_WRONLY)
    user.call(os.write, descriptor, b"new")
    change_count = 0
    max_change_count = 5

    def change_attributes_before_commit(body, forward):
        nonlocal change_count
        if is_commit_transaction(json.loads(body or b"{}")) and change_count < max_change_count:
            change_count += 1
            os.setxattr(testbed.remote / "model", "user.step", str(change_count).encode())
        return forward()

    with interceptor.use_rule(change_attributes_before_commit):
        user.call(os.fsync, descriptor)
    assert 0 < change_count < max_change_count
    testbed.assert_head(b"new")


def test_set_id_bit_that_follows_the_last_write_survives_the_close(testbed):
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o777, SECOND_UID)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY)
    user.call(os.write, descriptor, b"new")
    (testbed.local / "program").chmod(0o4777)
    user.call(os.close, descriptor)
    assert get_mode(testbed.cold / "program") == 0o4777


def test_copy_by_a_user_with_capabilities_keeps_the_set_id_bit(testbed):
    create_owned_file(testbed.local / "program", b"new", 0o4755, SECOND_UID)
    command = make_capable_prefix("+chown,+fowner,+fsetid,+dac_override")
    subprocess.run([*command, "cp", "-p", testbed.local / "program", testbed.local / "copy"], check=True)
    assert get_mode(testbed.cold / "copy") == 0o4755


@pytest.mark.parametrize("host", ["local", "remote"])
@pytest.mark.parametrize(
    ("capability", "statement", "is_permitted"),
    [
        ("dac_read_search", 'cat "$0"', True),
        ("dac_read_search", 'echo row >>"$0"', False),
        ("dac_override", 'cat "$0"', True),
        ("dac_override", 'echo row >>"$0"', True),
        ("kill", 'cat "$0"', False),
    ],
)
def test_capability_overrides_a_mode_that_changed_beside_a_writer(testbed, capability, statement, is_permitted, host):
    path = testbed.local / "log"
    create_owned_file(path, b"row", 0o644, SECOND_UID)
    with path.open("ab"):
        (getattr(testbed, host) / "log").chmod(0o600)
        wait_until(lambda: stat.S_IMODE(path.stat().st_mode) == 0o600, "the new mode")
        result = subprocess.run([*make_capable_prefix(f"+{capability}"), "sh", "-c", statement, path], check=False)
    assert (result.returncode == 0) == is_permitted


HIDDEN_GROUPS_ARE_IGNORED = pytest.mark.xfail(
    strict=True, raises=subprocess.CalledProcessError, reason="journal/bugs/capable-reader-gets-eacces-after-chmod.md"
)


@pytest.mark.parametrize("host", ["local", pytest.param("remote", marks=HIDDEN_GROUPS_ARE_IGNORED)])
def test_hidden_member_reads_a_file_whose_group_changed_beside_a_writer(testbed, host):
    create_owned_file(testbed.remote / "log", b"row", 0o640, SECOND_UID)
    path = start_restricted_mount(testbed, OWN_PID_NAMESPACE, {"mount.allow_hidden_writers": True}) / "log"
    with path.open("ab"):
        os.chown(path if host == "local" else testbed.remote / "log", -1, SHARED_GID)
        wait_until(lambda: path.stat().st_gid == SHARED_GID, "the new group")
        command = ["setpriv", f"--reuid={FIRST_UID}", f"--regid={FIRST_UID}", f"--groups={SHARED_GID}", "cat", path]
        assert subprocess.check_output(command) == b"row"


@HIDDEN_GROUPS_ARE_IGNORED
def test_capability_of_a_hidden_process_overrides_a_mode_that_another_host_changed_beside_a_writer(testbed):
    create_owned_file(testbed.remote / "log", b"row", 0o644, SECOND_UID)
    path = start_restricted_mount(testbed, OWN_PID_NAMESPACE, {"mount.allow_hidden_writers": True}) / "log"
    with path.open("ab"):
        (testbed.remote / "log").chmod(0o600)
        wait_until(lambda: stat.S_IMODE(path.stat().st_mode) == 0o600, "the new mode")
        assert subprocess.check_output([*make_capable_prefix("+dac_read_search"), "cat", path]) == b"row"


def test_write_clears_a_set_id_bit_that_another_host_has_set_while_etcd_is_slow(testbed):
    interceptor = use_intercepted_mount(testbed)
    user = UserProcess(testbed, FIRST_UID)
    create_owned_file(testbed.remote / "program", b"old", 0o777, 0)
    descriptor = user.call(os.open, testbed.local / "program", os.O_WRONLY)
    (testbed.remote / "program").chmod(0o4777)
    user.call(os.write, descriptor, b"new")

    def delay_request(body, forward):
        time.sleep(1.2)
        return forward()

    with interceptor.use_rule(delay_request):
        user.call(os.close, descriptor)
    assert get_mode(testbed.cold / "program") == 0o777
