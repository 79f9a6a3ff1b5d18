"""Self-identifying file data, and its run-length representation.

A file is an array of 8-byte cells. A write fills each of its cells with its unique stamp and the cell's own index, so
any data read back names the write that produced it and the offset it was written to. The stamp selects one of three
codes for the index, so that writes differ in how they compress. A cell is that code XOR the stamp, and then the code.
All offsets and sizes in the checker are in cells.
"""

import bisect
import random
from array import array
from collections.abc import Iterable, Iterator

from harness.sample_data import HIGH_BYTE_TABLE

CELL_BYTES = 8
CELLS_PER_MIB = 2**20 // CELL_BYTES
MAX_FILE_CELLS = 10 * CELLS_PER_MIB
ZERO_STAMP = 0
GARBAGE_STAMP = -1  # Bytes that no write produced at this offset.

Extent = tuple[int, int, int]  # start, end, stamp


def _xor_bytes(left: bytes | array, right: bytes | array) -> bytes:
    return (int.from_bytes(left) ^ int.from_bytes(right)).to_bytes(memoryview(left).nbytes)


def _build_index_codes() -> list[bytes]:
    """Returns tables of a distinct 4-byte code for each cell: counters, incompressible words and fp32 weights."""
    generator = random.Random(0)
    counters = array("I", range(1, MAX_FILE_CELLS + 1)).tobytes()
    words = bytearray(counters)
    for plane in (1, 2):
        words[plane::4] = _xor_bytes(counters[plane::4], counters[::4].translate(generator.randbytes(256)))
    words[3::4] = generator.randbytes(MAX_FILE_CELLS)
    weights = words.copy()
    weights[3::4] = words[3::4].translate(HIGH_BYTE_TABLE)
    return [counters, bytes(words), bytes(weights)]


_INDEX_CODES = _build_index_codes()


def encode_cells(start: int, end: int, stamp: int) -> bytes:
    if stamp == ZERO_STAMP:
        return bytes((end - start) * CELL_BYTES)
    codes = _INDEX_CODES[stamp % len(_INDEX_CODES)][4 * start : 4 * end]
    words = array("I", bytes(2 * len(codes)))
    words[0::2] = array("I", _xor_bytes(codes, array("I", [stamp]) * (len(codes) // 4)))
    words[1::2] = array("I", codes)
    return words.tobytes()


def decode_first_stamp(data: bytes) -> int:
    return int.from_bytes(data[:4], "little") ^ int.from_bytes(data[4:CELL_BYTES], "little")


def _find_run_end(stamp_bytes: bytes, index: int) -> int:
    """Returns the first index after `index` with a different 4-byte stamp, by exponential search."""
    stamp = stamp_bytes[4 * index : 4 * index + 4]
    step = 1
    while stamp_bytes.startswith(stamp * step, 4 * index):
        index += step
        step *= 2
    while step := step // 2:
        if stamp_bytes.startswith(stamp * step, 4 * index):
            index += step
    return index


def decode_cells(data: bytes, start: int) -> list[Extent]:
    """Returns the extents of `data`, which was read at cell `start`. Every byte is verified."""
    cell_count = len(data) // CELL_BYTES
    words = array("I", data[: cell_count * CELL_BYTES])
    stamp_bytes = _xor_bytes(words[0::2], words[1::2])
    stamps = array("I", stamp_bytes)
    extents: list[Extent] = []
    index = 0
    while index < cell_count:
        end = _find_run_end(stamp_bytes, index)
        expected = encode_cells(start + index, start + end, stamps[index])
        if len(expected) != (end - index) * CELL_BYTES or not data.startswith(expected, index * CELL_BYTES):
            return [*extents, (start + index, start + cell_count, GARBAGE_STAMP)]
        extents.append((start + index, start + end, stamps[index]))
        index = end
    if len(data) % CELL_BYTES:
        extents.append((start + cell_count, start + cell_count + 1, GARBAGE_STAMP))
    return extents


class Content:
    """The content of a whole file, as contiguous extents from cell 0."""

    def __init__(self, extents: Iterable[Extent] = ()):
        self._extents = [(start, end, stamp) for start, end, stamp in extents]

    @property
    def size(self) -> int:
        return self._extents[-1][1] if self._extents else 0

    def copy(self) -> "Content":
        content = Content()
        content._extents = self._extents.copy()
        return content

    def iterate_extents(self, start: int = 0, end: int | None = None) -> Iterator[Extent]:
        """Yields the extents clipped to [start, end) and to the file size."""
        end = self.size if end is None else end
        index = bisect.bisect_right(self._extents, start, key=lambda extent: extent[1])
        while start < end and index < len(self._extents):
            _, extent_end, stamp = self._extents[index]
            yield start, min(extent_end, end), stamp
            start = extent_end
            index += 1

    def truncate(self, size: int) -> None:
        if size > self.size:
            self._extents.append((self.size, size, ZERO_STAMP))
        else:
            self._extents = list(self.iterate_extents(0, size))

    def write(self, start: int, end: int, stamp: int) -> None:
        if end > self.size:
            self.truncate(end)
        first = bisect.bisect_right(self._extents, start, key=lambda extent: extent[1])
        last = bisect.bisect_left(self._extents, end, key=lambda extent: extent[1])
        head, tail = self._extents[first], self._extents[last]
        replacement = [(head[0], start, head[2]), (start, end, stamp), (end, tail[1], tail[2])]
        self._extents[first : last + 1] = [extent for extent in replacement if extent[0] < extent[1]]

    def find_differences(self, observed: Iterable[Extent]) -> Iterator[tuple[int, int, int, int]]:
        """Yields (start, end, expected stamp, observed stamp). Cells past the file size count as zeros."""
        for start, end, stamp in observed:
            for piece_start, piece_end, expected in self.iterate_extents(start, end):
                if expected != stamp:
                    yield piece_start, piece_end, expected, stamp
            if end > self.size and stamp != ZERO_STAMP:
                yield max(start, self.size), end, ZERO_STAMP, stamp
