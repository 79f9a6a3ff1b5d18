"""Record files: one JSON line when a call begins and one when it returns, so a killed process leaves a valid record."""

import contextlib
import errno
import itertools
import json
import math
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Call = dict[str, Any]

# A call ID is also the stamp of a write: 6 bits of process index and 26 bits of counter.
_COUNTER_BITS = 26
AUDITOR_INDEX = 62
FAULT_INJECTOR_INDEX = 63
RECENT_RECORD_BYTES = 2**19

_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns Unix time that is monotonic within this process."""
    return time.monotonic() + _CLOCK_OFFSET


def get_process_index(call_id: int) -> int:
    return call_id >> _COUNTER_BITS


def _read_lines(path: Path, max_byte_count: int | None) -> list[bytes]:
    """Returns the lines at the end of `path`, of which the first may be incomplete."""
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - max_byte_count) if max_byte_count else 0)
        return file.read().splitlines()[1:]
    return []


def load_calls(path: Path, start_time: float = 0) -> list[Call]:
    """Returns all calls, or those in the last RECENT_RECORD_BYTES that began after `start_time`.

    One that never returned has end=inf and error="UNFINISHED".
    """
    calls: dict[int, Call] = {}
    for line in _read_lines(path, RECENT_RECORD_BYTES if start_time else None):
        try:
            record = json.loads(line)
        except ValueError:
            continue  # The line is being written, or SIGKILL truncated it.
        if "kind" in record and record["start"] > start_time:
            calls[record["id"]] = {"end": math.inf, "error": "UNFINISHED", **record}
        elif record["id"] in calls:
            calls[record["id"]].update(record)
    return list(calls.values())


class Recorder:
    """Thread-safe. Appends to an existing file and continues its call IDs."""

    def __init__(self, path: Path, process_index: int):
        path.parent.mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        os.write(self._descriptor, b"\n")
        self._process_index = process_index
        self.skip_used_ids()

    def skip_used_ids(self) -> None:
        """Continues after the IDs of every earlier process that wrote to the file, such as a forked child."""
        used_id_bound = os.fstat(self._descriptor).st_size // 64  # Every ID accounts for more than 64 bytes.
        self._ids = itertools.count((self._process_index << _COUNTER_BITS) + used_id_bound + 1)

    def _append(self, record: Call) -> None:
        os.write(self._descriptor, json.dumps(record, separators=(",", ":")).encode() + b"\n")

    def allocate_id(self) -> int:
        return next(self._ids)

    @contextlib.contextmanager
    def record_call(self, kind: str, **arguments: Any) -> Iterator[Call]:
        """Records the enclosed call and any OSError that it raises. The body adds results to the yielded dict."""
        result: Call = {"id": arguments.pop("id", None) or self.allocate_id(), "error": None}
        self._append({"id": result["id"], "kind": kind, "start": get_time(), **arguments})
        result["start"] = get_time()
        try:
            yield result
        except OSError as error:
            result["error"] = errno.errorcode[error.errno] if error.errno else str(error)
            raise
        finally:
            result.setdefault("end", get_time())
            self._append(result)
