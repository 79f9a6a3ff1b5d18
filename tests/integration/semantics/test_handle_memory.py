"""The memory that a user's handles and queries take from a mount."""

import json
import os
import re
from pathlib import Path

from support.file_model import MIB, copy_range, run_concurrently
from support.sanitizers import assert_memory_below

SYMLINK_COUNT = 1100
HANDLE_COUNT = 100
PAGE_SIZE = 4096
RANGE_COUNT = 1 << 20
# Without a bound, each test takes over 450 MiB.
MAX_MEMORY_GROWTH = 250 * MIB


def get_peak_memory(host):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{host.get_pid()}/status").read_text())[1]) << 10


def test_directory_handles_share_a_memory_limit(testbed):
    names = [f"{index:04}" for index in range(SYMLINK_COUNT)]
    run_concurrently(
        lambda first: [os.symlink("x" * 4095, testbed.remote / name) for name in names[first::4]], range(4)
    )
    for index in range(3):
        (testbed.remote / "model").write_bytes(b"%d" % index)
    testbed.use_private_mount({"mount.reserved_memory_size": 0})
    initial_memory = get_peak_memory(testbed.local)
    for _ in range(HANDLE_COUNT):
        entries = testbed.child_stack.enter_context(os.scandir(testbed.local.directory))
        next(entries)
    assert_memory_below(get_peak_memory(testbed.local) - initial_memory, MAX_MEMORY_GROWTH)
    assert [entry.name for entry in entries] == [*names[1:], "model"]
    assert os.listdir(testbed.local / ".sparsefs/revisions") == ["model"]
    assert len(os.listdir(testbed.local / ".sparsefs/revisions/model")) == 3
    assert len(os.readlink(testbed.local / names[0])) == 4095


def test_diff_of_many_ranges_takes_bounded_memory(testbed):
    pattern = testbed.open_file(testbed.remote / "pattern", os.O_RDWR | os.O_CREAT)
    for offset in range(1, PAGE_SIZE, 2):
        pattern.write(offset, b"x")
    pattern.fsync()
    file = testbed.open_file(testbed.remote / "model", os.O_WRONLY | os.O_CREAT)
    file.truncate(2 * RANGE_COUNT - 1)
    file.fsync()
    for offset in range(0, 2 * RANGE_COUNT, PAGE_SIZE):
        copy_range(pattern.descriptor, file.descriptor, PAGE_SIZE, 0, offset)
    file.truncate(2 * RANGE_COUNT + 10)
    file.close()
    testbed.use_private_mount({"mount.reserved_memory_size": 0})
    initial_memory = get_peak_memory(testbed.local)
    ranges = json.loads(testbed.cluster.run("diff", testbed.local / "model", "--json").stdout)
    assert_memory_below(get_peak_memory(testbed.local) - initial_memory, MAX_MEMORY_GROWTH)
    assert ranges.pop() == {"offset": 2 * RANGE_COUNT - 1, "length": 11}
    is_equal = ranges == [{"offset": offset, "length": 1} for offset in range(1, 2 * RANGE_COUNT - 1, 2)]
    assert is_equal
