"""Each host writes a temporary file, ignores the result of its close, and renames it over a checkpoint of its own.

So do `torch.save` before `os.replace`, and `command > tmp && mv tmp model`. Only the rename can report a failed commit.
"""

import contextlib
import math
import os
import random
from collections import defaultdict
from pathlib import Path

from checker import layout
from checker.child_processes import start_child, wait_for_children
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.workloads.editor import check_count, compute_checksum

PROGRESS_KIND = "replace"
INITIAL_CONTENT = b"initial"


def create_files(path: Path, worker_count: int) -> None:
    for index in range(worker_count):
        (path / f"model-{index}").write_bytes(INITIAL_CONTENT)


def _read_checkpoint(host: Host, directory: int, name: str) -> None:
    with host.recorder.record_call("read_checkpoint", name=name) as result:
        data = layout.read_file(name, directory)
        result.update(size=len(data), checksum=compute_checksum(data))


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    session = host.recorder.allocate_id()
    name, temporary_name = f"model-{host.index}", f"{session}.tmp"
    data = random.Random(session).randbytes(generator.choice([16, 5000, 300_000]))

    def close_unchecked(descriptor: int) -> None:
        with contextlib.suppress(OSError), host.recorder.record_call("close_unchecked", session=session):
            os.close(descriptor)

    def write_file() -> None:
        descriptor = os.open(temporary_name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644, dir_fd=directory)
        cleanup.callback(close_unchecked, descriptor)  # A child exits without it.
        check_count(os.write(descriptor, data), len(data))

    with contextlib.ExitStack() as cleanup, host.recorder.record_call("open", session=session):
        write_file() if generator.random() < 0.7 else wait_for_children([start_child(write_file)])
    with host.recorder.record_call("replace", session=session, name=name, checksum=compute_checksum(data)):
        os.rename(temporary_name, name, src_dir_fd=directory, dst_dir_fd=directory)
    _read_checkpoint(host, directory, name)


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    for name in layout.list_directory(directory):
        if not name.endswith(".tmp"):
            _read_checkpoint(host, directory, name)


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    intervals = {}  # By name and checksum: when the name may have had that content.
    replacement_times: dict[str, float] = defaultdict(lambda: math.inf)
    for call in (call for call in reversed(calls) if call["kind"] == "replace"):
        # A failed rename may apply at any later time.
        end_time = math.inf if call["error"] else replacement_times[call["name"]]
        intervals[call["name"], call["checksum"]] = call["start"], end_time
        if not call["error"]:
            replacement_times[call["name"]] = call["end"]
    for read in (call for call in calls if call["kind"] == "read_checkpoint" and not call["error"]):
        name = read["name"]
        intervals[name, compute_checksum(INITIAL_CONTENT)] = -math.inf, replacement_times[name]
        start_time, end_time = intervals.get((name, read["checksum"]), (math.inf, math.inf))
        if read["end"] + clock_skew < start_time:
            description = f"read {read['id']} of {name} returned {read['size']} bytes that are no renamed save"
            report.add_violation("whole-save", description)
        elif end_time + clock_skew < read["start"]:
            report.add_violation("close-to-open", f"saves: read {read['id']} of {name} returned a replaced save")
