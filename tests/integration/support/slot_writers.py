"""Concurrent writers with disjoint slots and version stamps, which give an exact oracle for every revision."""

import math
import os
import time
from array import array
from functools import partial

from harness.cluster import wait_until
from support.file_model import assert_same_bytes, generate_bytes, repeat_in_background

STAMP_STRIDE = 512  # In 8-byte words.


class SlotWriters:
    """Write n (from 1) of a writer fills its low slot if n is odd and its high slot otherwise, stamped with n."""

    def __init__(self, writer_count, slot_size):
        self.writer_count = writer_count
        self.slot_size = slot_size
        self._patterns = [generate_bytes(slot_size) for _ in range(writer_count)]
        self._start_times = [[] for _ in range(writer_count)]
        self._end_times = [[] for _ in range(writer_count)]

    def _build_slot(self, writer, stamp):
        data = bytearray(self._patterns[writer])
        stamps = memoryview(data).cast("Q")[::STAMP_STRIDE]
        stamps[:] = array("Q", [stamp]) * len(stamps)
        return data

    def _get_offset(self, writer, stamp):
        return (writer + (0 if stamp % 2 else self.writer_count)) * self.slot_size

    def build_base(self):
        return b"".join(self._build_slot(writer, 0) for writer in range(self.writer_count)) * 2

    def write_next(self, descriptor, writer):
        stamp = len(self._end_times[writer]) + 1
        data = self._build_slot(writer, stamp)
        self._start_times[writer].append(time.monotonic())
        assert os.pwrite(descriptor, data, self._get_offset(writer, stamp)) == len(data)
        self._end_times[writer].append(time.monotonic())

    def write_in_background(self, descriptor):
        return repeat_in_background(*(partial(self.write_next, descriptor, w) for w in range(self.writer_count)))

    def get_acknowledged_counts(self):
        return [len(times) for times in self._end_times]

    def wait_for_writes(self, write_count):
        """Returns once `write_count` more writes have been acknowledged."""
        target_count = sum(self.get_acknowledged_counts()) + write_count
        wait_until(lambda: sum(self.get_acknowledged_counts()) >= target_count, "more writes", interval=0.003)

    def check_revision(self, contents, minimum_counts=None):
        """Asserts that `contents` is one cut between whole writes, and returns each writer's count of writes in it."""
        assert len(contents) == 2 * self.writer_count * self.slot_size
        counts = [self._check_writer(contents, writer) for writer in range(self.writer_count)]
        assert all(map(int.__ge__, counts, minimum_counts or [])), f"has {counts} writes, expected {minimum_counts}"
        included_starts = [times[count - 1] for times, count in zip(self._start_times, counts, strict=True) if count]
        excluded_ends = [t[count] for t, count in zip(self._end_times, counts, strict=True) if count < len(t)]
        assert max(included_starts, default=0) < min(excluded_ends, default=math.inf), (
            f"write counts {counts} include a write that started after an excluded one had returned"
        )
        return counts

    def _check_writer(self, contents, writer):
        stamps = []
        for offset in (self._get_offset(writer, 1), self._get_offset(writer, 2)):
            slot = contents[offset : offset + self.slot_size]
            stamps.append(memoryview(slot).cast("Q")[0])
            assert_same_bytes(slot, self._build_slot(writer, stamps[-1]), f"torn write at offset {offset}")
        count = max(stamps)
        expected = [count, count - 1] if count % 2 else [max(count - 1, 0), count]
        assert stamps == expected, f"writer {writer} has low and high stamps {stamps}"
        return count


def open_slot_file(testbed, writer_count, slot_size):
    """Publishes the base of new writers as "model", and returns them with a local handle."""
    writers = SlotWriters(writer_count, slot_size)
    (testbed.remote / "model").write_bytes(writers.build_base())
    return writers, testbed.open_file(testbed.local / "model")
