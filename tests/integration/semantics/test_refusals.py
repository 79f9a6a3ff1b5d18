"""Calls that sparsefs refuses: each gives its documented errno and changes nothing."""

import errno
import os

from support.file_model import check_libc_result, expect_errno, libc

MAX_FILE_SIZE = 1 << 50
FALLOC_FL_COLLAPSE_RANGE = 8
FALLOC_FL_INSERT_RANGE = 32
RENAME_WHITEOUT = 4
AT_FDCWD = -100


def test_file_size_is_limited(testbed):
    file, base = testbed.open_base_file(size=1000)
    with expect_errno(errno.EFBIG):
        os.pwrite(file.descriptor, b"x", MAX_FILE_SIZE)
    with expect_errno(errno.EFBIG):
        os.ftruncate(file.descriptor, MAX_FILE_SIZE + 1)
    with expect_errno(errno.EFBIG):
        check_libc_result(libc.fallocate(file.descriptor, 0, MAX_FILE_SIZE, 1))
    file.fsync()
    testbed.assert_history(base)
    os.pwrite(file.descriptor, b"x", MAX_FILE_SIZE - 1)
    file.close()
    assert testbed.open_file(testbed.cold / "model").read(MAX_FILE_SIZE - 2, 10) == b"\0x"


def test_name_length_is_limited(testbed):
    (testbed.local / ("n" * 255)).touch()
    with expect_errno(errno.ENAMETOOLONG):
        (testbed.local / ("n" * 256)).touch()
    assert os.listdir(testbed.remote.directory) == ["n" * 255]


def test_unsupported_calls_are_refused(testbed):
    file, base = testbed.open_base_file()
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(file.path, "system.name", b"value")
    with expect_errno(errno.EOPNOTSUPP):
        os.getxattr(file.path, "system.name")
    for mode in (FALLOC_FL_COLLAPSE_RANGE, FALLOC_FL_INSERT_RANGE):
        with expect_errno(errno.EOPNOTSUPP):
            check_libc_result(libc.fallocate(file.descriptor, mode, 0, 4096))
    with expect_errno(errno.EOPNOTSUPP):
        os.open(testbed.local.directory, os.O_TMPFILE | os.O_RDWR)
    with expect_errno(errno.EINVAL):
        check_libc_result(
            libc.renameat2(AT_FDCWD, bytes(file.path), AT_FDCWD, bytes(file.path) + b"2", RENAME_WHITEOUT)
        )
    file.close()
    testbed.assert_history(base)


def test_history_is_read_only(testbed):
    base = testbed.publish_file(size=1000)
    (revision_path,) = (testbed.local / ".sparsefs/revisions/model").iterdir()
    for change in [
        lambda: revision_path.write_bytes(b"x"),
        lambda: os.truncate(revision_path, 0),
        revision_path.unlink,
        lambda: (testbed.local / ".sparsefs/new").touch(),
    ]:
        with expect_errno(errno.EROFS, errno.EACCES):
            change()
    with expect_errno(errno.EEXIST):
        (testbed.local / ".sparsefs").mkdir()
    testbed.assert_history(base)


def test_read_only_mount_refuses_changes(testbed):
    testbed.use_private_mount({"mount.read_only": True})
    file, base = testbed.open_base_file(os.O_RDONLY, size=1000)
    file.assert_contents()
    for change in [lambda: file.path.write_bytes(b"x"), file.path.unlink, (testbed.local / "new").mkdir]:
        with expect_errno(errno.EROFS):
            change()
    testbed.assert_history(base)
