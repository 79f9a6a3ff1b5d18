"""The file, the outer inode and the backing inode agree about size, pages and credentials."""

import os

from support.file_model import KIB, MIB, Mapping


def test_stores_reach_a_range_that_both_hosts_have_written(testbed):
    offset, length = 4 * MIB, 64 * KIB
    expected = bytearray(testbed.publish_file(size=8 * MIB))
    assert (testbed.local / "model").read_bytes() == expected
    for host in (testbed.local, testbed.remote):
        file = testbed.open_file(host / "model", os.O_RDWR, expected)
        file.write_random(offset, length)
        file.close()
    file = testbed.open_file(testbed.local / "model", os.O_RDWR | os.O_DSYNC, expected)
    file.write_random(offset, length)  # This fills whole pages with no read.
    with Mapping(file.descriptor, len(expected)) as mapping:
        mapping.store_random(expected, offset, length)
        mapping.msync()
    testbed.assert_head(expected)
