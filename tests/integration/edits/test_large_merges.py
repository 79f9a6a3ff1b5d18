"""The limits of a merge."""

import os

import pytest

import sparsefs
from support.file_model import copy_range


@pytest.mark.xfail(strict=True, raises=OSError, reason="a merge holds at most 4,000,000 ranges in memory")
def test_ranks_merge_millions_of_small_writes(testbed):
    rank_count, write_count, stride = 32, 1 << 17, 8192
    region_size = write_count * stride
    target, clones = testbed.local / "model", [testbed.local / f"part{rank}" for rank in range(rank_count)]
    with target.open("wb") as file:
        file.truncate(rank_count * region_size)
    with (testbed.local / "writes").open("w+b", buffering=0) as source:
        source.truncate(region_size)
        for index in range(1 << 11):
            os.pwrite(source.fileno(), b"x", index * stride)
        for length in (stride << index for index in range(11, 17)):
            os.fsync(source)
            copy_range(source.fileno(), source.fileno(), length, 0, length)
        os.fsync(source)
        for rank, clone in enumerate(clones):
            sparsefs.clone(target, clone)
            with clone.open("r+b") as file:
                copy_range(source.fileno(), file.fileno(), region_size, 0, rank * region_size)
    sparsefs.merge(target, clones)
    with (testbed.cold / "model").open("rb") as file:
        assert {os.pread(file.fileno(), 1, (rank + 1) * region_size - stride) for rank in range(rank_count)} == {b"x"}
