"""All hosts rotate a directory, a file and a symbolic link named `latest-*`, and write through those names.

Each file starts with the ID of its generation, which writers write back. A rotated generation never returns.
"""

import contextlib
import os
import random
import time
from array import array
from collections import Counter
from pathlib import Path

from checker import layout
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report

PROGRESS_KIND = "write_latest"
# For each type of name, the suffix that leads from it to the file.
FILE_SUFFIXES = {"directory": "/model", "file": "", "symlink": "/model"}


def create_files(path: Path, worker_count: int) -> None:
    """A writer publishes a generation whenever it finds none."""


def _publish_generation(host: Host, directory: int, name_type: str) -> None:
    with host.recorder.record_call("publish_generation", expected_errors=["EEXIST", "ENOTEMPTY"]) as result:
        source, target = f"generation-{result['id']}", f"latest-{name_type}"
        os.mkdir(source, dir_fd=directory)
        layout.create_file(f"{source}/model", directory, array("Q", [result["id"], 0]).tobytes())
        if name_type == "directory":
            os.rename(source, target, src_dir_fd=directory, dst_dir_fd=directory)
        elif name_type == "file":
            os.link(f"{source}/model", target, src_dir_fd=directory, dst_dir_fd=directory)
        else:
            os.symlink(source, target, dir_fd=directory)


def _rotate(host: Host, directory: int, name_type: str) -> None:
    time.sleep(-time.time() % 0.5)  # Hosts that rotate at about the same time then race.
    with host.recorder.record_call("rotate", name_type=name_type, expected_errors=["ENOENT"]) as result:
        result["reports_discard"] = False
        target = f"rotated-{name_type}-{result['id']}"
        os.rename(f"latest-{name_type}", target, src_dir_fd=directory, dst_dir_fd=directory)


def _write_latest(host: Host, directory: int, name_type: str) -> None:
    path = f"latest-{name_type}{FILE_SUFFIXES[name_type]}"
    with host.recorder.record_call("write_latest", expected_errors=["ENOENT"], reports_discard=False) as result:
        descriptor = os.open(path, os.O_RDWR, dir_fd=directory)
        try:
            result["generation"] = array("Q", os.pread(descriptor, 8, 0))[0]
            os.pwrite(descriptor, array("Q", [result["generation"], result["id"]]).tobytes(), 0)
        finally:
            os.close(descriptor)


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    name_type = generator.choice(list(FILE_SUFFIXES))
    if generator.random() < 0.2:
        _rotate(host, directory, name_type)
    for _ in range(3):  # The kernel caches the names from the first write.
        try:
            _write_latest(host, directory, name_type)
        except FileNotFoundError:
            with contextlib.suppress(FileExistsError):
                _publish_generation(host, directory, name_type)
        time.sleep(generator.uniform(0, 0.3))


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    if is_final:
        with host.recorder.record_call("read_rotated") as result:
            result["files"] = []  # ID of the rotation, generation, ID of the last write.
            for name in layout.list_directory(directory):
                if name.startswith("rotated-"):
                    _, name_type, rotation_id = name.split("-")
                    data = layout.read_file(name + FILE_SUFFIXES[name_type], directory)
                    result["files"].append([int(rotation_id), *array("Q", data.ljust(16, b"\0"))])


def _check_rotated_files(calls: list[Call], files: list[list[int]], clock_skew: float, report: Report) -> None:
    generations = {rotation_id: generation for rotation_id, generation, _ in files}
    for generation, count in Counter(generations.values()).items():
        if count > 1:
            report.add_violation("rotation", f"generation {generation} is under {count} rotated names")
    rotation_times = {}
    for call in (call for call in calls if call["kind"] == "rotate"):
        if call["error"] in (None, "ENOENT") and (call["id"] in generations) != (call["error"] is None):
            report.add_violation("rotation", f"the target of rename {call['id']} contradicts its result")
        elif not call["error"]:
            rotation_times[generations[call["id"]]] = call["end"]
    writes = {call["id"]: call for call in calls if call["kind"] == "write_latest"}
    for write in writes.values():
        if rotation_times.get(write.get("generation"), write["start"]) + clock_skew < write["start"]:
            report.add_violation("rotation", f"write {write['id']} opened rotated generation {write['generation']}")
    written_generations = {write["generation"] for write in writes.values() if not write["error"]}
    for _, generation, write_id in files:
        if write_id == 0 and generation in written_generations:
            report.add_violation("flush-commits", f"rotated generation {generation} lacks an acknowledged write")


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    for read in (call for call in calls if call["kind"] == "read_rotated" and not call["error"]):
        _check_rotated_files(
            [call for call in calls if call["start"] < read["start"]], read["files"], clock_skew, report
        )
