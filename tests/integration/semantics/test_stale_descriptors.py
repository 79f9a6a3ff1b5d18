"""Calls beside a descriptor whose name, directory position or lock is no longer current."""

import contextlib
import ctypes
import errno
import fcntl
import os

import pytest

AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400


def replace_file(directory, contents):
    (directory / "temporary").write_bytes(contents)
    (directory / "temporary").replace(directory / "model")


def test_seekdir_returns_to_its_entry_after_an_earlier_one_was_removed(testbed):
    for index in range(1100):
        os.mknod(testbed.local / f"{index:04}")
    libc = ctypes.CDLL(None)
    libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
    libc.telldir.restype = ctypes.c_long
    stream = ctypes.c_void_p(libc.opendir(bytes(testbed.local.directory)))
    name_offset = 19  # Of d_name in struct dirent.

    def read_name():
        entry = libc.readdir(stream)
        return entry and ctypes.string_at(entry + name_offset)

    try:
        while read_name() not in (b"0000", None):
            pass
        position = ctypes.c_long(libc.telldir(stream))
        names = list(iter(read_name, None))
        (testbed.local / "0000").unlink()
        libc.seekdir(stream, position)
        assert read_name() == names[0]
    finally:
        libc.closedir(stream)


def test_only_one_of_two_hosts_removes_a_file_that_both_have_open(testbed):
    (testbed.local / "job").write_bytes(b"arguments")
    with (testbed.local / "job").open(), (testbed.remote / "job").open():
        (testbed.local / "job").unlink()
        with pytest.raises(FileNotFoundError):
            (testbed.remote / "job").unlink()


@pytest.mark.xfail(strict=True, raises=OSError, reason="the name resolves to the open file, which is gone")
def test_name_that_another_host_has_replaced_is_linked_beside_a_reader(testbed):
    (testbed.local / "model").write_bytes(b"old")
    with (testbed.local / "model").open():
        (testbed.remote / "temporary").write_bytes(b"new")
        (testbed.remote / "temporary").replace(testbed.remote / "model")
        os.link(testbed.local / "model", testbed.local / "link")
    assert (testbed.remote / "link").read_bytes() in (b"old", b"new")


def link_with_symlink_follow(source, target):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.linkat(AT_FDCWD, os.fsencode(source), AT_FDCWD, os.fsencode(target), AT_SYMLINK_FOLLOW) != 0:
        raise OSError(ctypes.get_errno(), "linkat failed")


@pytest.mark.xfail(strict=True, raises=OSError, reason="the source may be a descriptor or have other permissions")
@pytest.mark.parametrize("variant", ["AT_SYMLINK_FOLLOW", "other mode"])
def test_replaced_name_is_linked_beside_a_reader_with_any_flags_and_mode(testbed, variant):
    (testbed.local / "model").write_bytes(b"old")
    with (testbed.local / "model").open():
        replace_file(testbed.remote, b"new")
        if variant == "other mode":
            (testbed.remote / "model").chmod(0o400)
        link = os.link if variant == "other mode" else link_with_symlink_follow
        link(testbed.local / "model", testbed.local / "link")


@pytest.mark.parametrize("source", ["descriptor", "name of a writer"])
def test_link_of_an_open_file_does_not_take_its_replacement(testbed, source):
    (testbed.local / "model").write_bytes(b"old")
    with (testbed.local / "model").open("rb" if source == "descriptor" else "r+b") as file:
        replace_file(testbed.remote, b"new")
        with pytest.raises(OSError, match="Stale|linkat failed"):
            if source == "descriptor":
                link_with_symlink_follow(f"/proc/self/fd/{file.fileno()}", testbed.local / "link")
            else:
                os.link(testbed.local / "model", testbed.local / "link")
    assert not (testbed.remote / "link").exists()


def test_lock_that_a_crash_of_the_mount_lost_refuses_a_commit_through_a_new_open(start_cluster):
    cluster = start_cluster(meta=1, stores=1)
    path, remote_path = (mount / "counter" for mount in cluster.mounts)
    path.write_bytes(b"first")
    with contextlib.suppress(OSError), path.open() as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.kill("mount-0")
        cluster.restart("mount-0")
        with remote_path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"later")
        path.write_bytes(b"stale")
    assert remote_path.read_bytes() == b"later"


@pytest.mark.xfail(strict=True, raises=OSError, reason="the lookup gives the name to the replacement")
def test_stat_of_a_replacement_leaves_a_writer_its_name_with_open_visibility(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open")
    (testbed.remote / "model").write_bytes(b"old")
    with (testbed.local / "model").open("r+b") as file:
        (testbed.remote / "temporary").write_bytes(b"replacement")
        (testbed.remote / "temporary").replace(testbed.remote / "model")
        assert (testbed.local / "model").read_bytes() == b"replacement"
        file.write(b"x")
    testbed.assert_head(b"xld")


@pytest.mark.xfail(strict=True, raises=OSError, reason="the lookup gives the name to the replacement")
def test_writer_keeps_its_name_after_a_newer_revision_and_a_replacement_with_open_visibility(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open")
    (testbed.remote / "model").write_bytes(b"old")
    with (testbed.local / "model").open("r+b") as file:
        (testbed.remote / "model").write_bytes(b"newer")
        assert (testbed.local / "model").read_bytes() == b"newer"
        replace_file(testbed.remote, b"replacement")
        file.write(b"x")
    testbed.assert_head(b"xld")
    assert (testbed.local / "model").read_bytes() == b"xld"


@pytest.mark.parametrize("change", ["rename over", "overwrite", "truncate", "recreate", "rename away", "lock"])
@pytest.mark.parametrize("cause", ["open visibility", "rotation"])
def test_old_descriptor_does_not_replace_a_later_local_change_of_its_name(testbed, cause, change):
    path, remote_path = testbed.local / "model", testbed.remote / "model"
    if cause == "open visibility":
        testbed.cluster.run("policy", "set", testbed.remote / "", "visibility=open")
    remote_path.write_bytes(b"old")
    file = path.open("r+b", buffering=0)
    try:
        if cause == "rotation":
            remote_path.rename(testbed.remote / "backup")
        replace_file(testbed.remote, b"remote")
        assert path.read_bytes() == b"remote"
        if change == "rename over":
            replace_file(testbed.local, b"local")
        elif change == "overwrite":
            path.write_bytes(b"local")
        elif change == "truncate":
            os.truncate(path, 3)
        elif change == "recreate":
            path.unlink()
            path.write_bytes(b"local")
        elif change == "rename away":
            path.rename(testbed.local / "other")
            remote_path.write_bytes(b"next")
        else:
            fcntl.flock(file, fcntl.LOCK_EX)
        expected = remote_path.read_bytes()
        (testbed.remote / "backup").unlink(missing_ok=True)
        file.write(b"x")
        with pytest.raises(OSError, match=os.strerror(errno.ESTALE)):
            os.fsync(file.fileno())
    finally:
        with contextlib.suppress(OSError):
            file.close()
    assert remote_path.read_bytes() == expected
