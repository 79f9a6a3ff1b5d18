"""The revisions of a file, and their differences."""

import errno
import os
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple

from sparsefs._paths import run_on_current_file
from sparsefs._protocol import StrPath, send_query


@dataclass(frozen=True)
class Revision:
    """An entry of a file's history. `sequence` names it for good, whereas compaction changes the ID `revision`."""

    sequence: int
    revision: str
    size: int
    host: str
    time: datetime
    was_head: bool
    """False for a draft."""
    is_synced: bool
    author: dict[str, Any] | None


class ByteRange(NamedTuple):
    offset: int
    length: int


def log(path: StrPath) -> list[Revision]:
    """Returns the retained revisions of the file `path`, newest first."""
    entries = run_on_current_file(path, lambda descriptor: send_query(descriptor, {"command": "log"}, path))
    return [
        Revision(
            sequence=entry["sequence"],
            revision=entry["revision"],
            size=entry["size"],
            host=entry["host"],
            time=datetime.fromisoformat(entry["time"].replace("Z", "+00:00")),
            was_head=entry["was_head"],
            is_synced=entry.get("is_synced", True),
            author=entry.get("author"),
        )
        for entry in entries
    ]


def diff(path: StrPath, from_sequence: int | None = None, to_sequence: int | None = None) -> list[ByteRange]:
    """Returns the ranges in which two revisions of `path` may differ, and reads no data.

    `to_sequence` defaults to the head, and `from_sequence` to the head before `to_sequence`.
    """
    if from_sequence is None or to_sequence is None:
        heads = [entry.sequence for entry in log(path) if entry.was_head or entry.sequence == to_sequence]
        try:
            to_sequence = heads[0] if to_sequence is None else to_sequence
            from_sequence = heads[heads.index(to_sequence) + 1] if from_sequence is None else from_sequence
        except (IndexError, ValueError):
            message = f"No retained revision precedes to_sequence={to_sequence}"
            raise FileNotFoundError(errno.ENOENT, message, os.fsdecode(path)) from None

    def read_ranges(descriptor: int) -> list[ByteRange]:
        ranges: list[ByteRange] = []
        while True:
            offset = sum(ranges[-1]) if ranges else 0
            request = {"command": "diff", "from": from_sequence, "to": to_sequence, "offset": offset}
            page = send_query(descriptor, request, path)
            # A mount of 0.3.0 ignores the offset, and returns every range each time.
            if not page or page[0]["offset"] < offset:
                return ranges
            ranges += [ByteRange(entry["offset"], entry["length"]) for entry in page]

    return run_on_current_file(path, read_ranges)
