"""Each host removes files that it and the other hosts have open. The handles must work while collection runs."""

import contextlib
import errno
import os
import random
import time
from pathlib import Path

from checker import layout
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call, get_process_index
from checker.report import Report
from checker.workloads.editor import describe_mismatch

PROGRESS_KIND = "use_removed"
FILE_BYTES = 300_000


def create_files(path: Path, worker_count: int) -> None:
    """Each iteration creates its own file."""


def _generate_content(file_id: int) -> bytes:
    return random.Random(file_id).randbytes(FILE_BYTES)


def _remove_file(host: Host, directory: int, name: str) -> None:
    with host.recorder.record_call("remove", name=name):
        os.unlink(name, dir_fd=directory)


def _list_files(host: Host, directory: int) -> dict[str, int]:
    """Returns each name, which is `partial-ID` or `complete-ID`, with its ID."""
    with host.recorder.record_call("list") as result:
        result["names"] = layout.list_directory(directory)
    return {name: int(name.partition("-")[2]) for name in result["names"]}


def _use_removed_file(host: Host, descriptor: int, file_id: int) -> None:
    with host.recorder.record_call("use_removed", session=file_id) as result:
        if os.pwrite(descriptor, b"changed", 1000) < len(b"changed"):
            raise OSError(errno.EIO, "short write")
        os.fsync(descriptor)
        expected = bytearray(_generate_content(file_id))
        expected[1000:1007] = b"changed"
        result["mismatch"] = describe_mismatch(expected, layout.read_cells(descriptor))


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    file_id = host.recorder.allocate_id()
    name = f"complete-{file_id}"
    with contextlib.ExitStack() as cleanup:
        with host.recorder.record_call("open", session=file_id):
            layout.create_file(f"partial-{file_id}", directory, _generate_content(file_id))
            os.rename(f"partial-{file_id}", name, src_dir_fd=directory, dst_dir_fd=directory)
            descriptor = os.open(name, os.O_RDWR, dir_fd=directory)
            cleanup.callback(os.close, descriptor)
        time.sleep(generator.uniform(0, 4))
        remote_descriptors = {}
        for other_name, other_id in _list_files(host, directory).items():
            if get_process_index(other_id) == host.index:
                _remove_file(host, directory, other_name)  # Includes what a killed predecessor left.
            elif other_name.startswith("complete-"):
                with contextlib.suppress(FileNotFoundError):
                    with host.recorder.record_call("open_remote", name=other_name, expected_errors=["ENOENT"]):
                        remote_descriptors[other_id] = os.open(other_name, os.O_RDONLY, dir_fd=directory)
                    cleanup.callback(os.close, remote_descriptors[other_id])
        time.sleep(generator.uniform(0, 8))  # Up to four collections.
        _use_removed_file(host, descriptor, file_id)
        for other_id, other_descriptor in remote_descriptors.items():
            with host.recorder.record_call("read_remote", session=file_id) as result:
                result["mismatch"] = describe_mismatch(_generate_content(other_id), layout.read_cells(other_descriptor))


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    _list_files(host, directory)


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    """A host has none of the files open when it lists or opens those of other hosts."""
    removal_times = {call["name"]: call["end"] for call in calls if call["kind"] == "remove" and not call["error"]}
    for call in (call for call in calls if call["kind"] in ("list", "open_remote") and not call["error"]):
        for name in call["names"] if call["kind"] == "list" else [call["name"]]:
            # Only an open must resolve the path as it is now. A listing may be a second old.
            tolerance = clock_skew + (call["kind"] == "list")
            if removal_times.get(name, call["start"]) + tolerance < call["start"]:
                report.add_violation("removal", f"{call['kind']} {call['id']} found {name} after its removal")
