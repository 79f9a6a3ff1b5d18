"""Each host publishes increasing IDs at a deep path of its own, and reads all hosts' paths as a data loader would.

Only a thread with that many lookups has its paths prefetched.
"""

import bisect
import contextlib
import os
import random
import time
from array import array
from collections import defaultdict
from pathlib import Path

from checker import layout
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call, get_process_index
from checker.report import Report

PROGRESS_KIND = "read_id"


def create_files(path: Path, worker_count: int) -> None:
    for index in range(worker_count):
        (path / str(index)).mkdir()


def _publish_id(host: Host, directory: int, method: str) -> None:
    directories = {"src_dir_fd": directory, "dst_dir_fd": directory}
    latest = f"{host.index}/latest"
    with host.recorder.record_call("publish_id", expected_errors=["ENOENT"], reports_discard=False) as result:
        data, temporary = array("Q", [result["id"]]).tobytes(), f"{host.index}/{result['id']}"
        if method == "overwrite":
            with open(os.open(f"{latest}/model", os.O_WRONLY, dir_fd=directory), "wb", buffering=0) as file:
                file.write(data)
        elif method == "replace_file":
            layout.create_file(temporary, directory, data)
            os.rename(temporary, f"{latest}/model", **directories)
        else:
            os.mkdir(temporary, dir_fd=directory)
            layout.create_file(f"{temporary}/model", directory, data)
            with contextlib.suppress(FileNotFoundError):
                os.rename(latest, f"{temporary}-previous", **directories)
            os.rename(temporary, latest, **directories)


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    with host.recorder.record_call("list"):
        names = layout.list_directory(directory)
    for _ in range(20):
        with contextlib.suppress(FileNotFoundError):
            if generator.random() < 0.15:
                _publish_id(host, directory, generator.choice(["overwrite", "replace_file", "replace_directory"]))
            with host.recorder.record_call("read_id", expected_errors=["ENOENT"]) as result:
                result["host_index"] = int(generator.choice(names))
                data = layout.read_file(f"{result['host_index']}/latest/model", directory)
                result["published_id"] = int.from_bytes(data, "little")
        time.sleep(generator.choice([0, 0.05]))


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    """The workers make every read."""


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    publications = {call["id"]: call for call in calls if call["kind"] == "publish_id"}
    acknowledged_ids = defaultdict(list)
    for call_id in sorted(call_id for call_id, call in publications.items() if not call["error"]):
        acknowledged_ids[get_process_index(call_id)].append(call_id)
    for read in (call for call in calls if call["kind"] == "read_id" and not call["error"]):
        source, ids = publications.get(read["published_id"]), acknowledged_ids[read["host_index"]]
        if not source or get_process_index(source["id"]) != read["host_index"]:
            report.add_violation("exact-read", f"read {read['id']} returned an ID that its path never had")
        elif not source["error"] and source["id"] < ids[-1]:  # A failed rename may apply at any later time.
            successor = publications[ids[bisect.bisect_right(ids, source["id"])]]
            if successor["end"] + clock_skew < read["start"]:
                report.add_violation("close-to-open", f"read {read['id']} missed publication {successor['id']}")
