"""Listings of several pages, which the mount reads ahead."""

import errno
import os

import pytest

PAGE_SIZE = 1024


def test_listing_of_several_pages_has_each_name_once_and_follows_a_local_removal(shared_directories):
    directory = shared_directories[0]
    names = [f"{index:05}" for index in range(2 * PAGE_SIZE + 1)]
    descriptor = os.open(directory, os.O_DIRECTORY)
    try:
        for name in names:
            os.mknod(name, dir_fd=descriptor)
    finally:
        os.close(descriptor)
    assert sorted(os.listdir(shared_directories[1])) == names
    with os.scandir(directory) as entries:
        listed = [next(entries).name]
        (directory / names.pop(PAGE_SIZE + 1)).unlink()
        listed += [entry.name for entry in entries]
    assert sorted(listed) == names


def test_acl_query_tells_ls_to_stop_asking(shared_directories):
    with pytest.raises(OSError, match=os.strerror(errno.EOPNOTSUPP)):
        os.getxattr(shared_directories[0], "system.posix_acl_access")
