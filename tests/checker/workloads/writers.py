"""Several processes of one host overwrite a part of one file each, and their parent syncs it.

No process checks its close, and some are killed after their write. The parent's fsync must fail or confirm every part.
"""

import contextlib
import functools
import itertools
import os
import random
import signal
import time
from pathlib import Path

from checker.child_processes import start_child, wait_for_children
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.system_calls import SharedMapping
from checker.workloads import job_files
from checker.workloads.editor import HEADER_BYTES, check_count

PROGRESS_KIND = "publish"
POLICY_CHOICES = [[], [], [], ["commit=always"], ["commit=fsync", "conflict=refuse"], ["visibility=open"]]

audit = job_files.audit


def create_files(path: Path, worker_count: int) -> None:
    """Each job creates its own."""


def _write_part(job: job_files.Job, inherited_descriptor: int | None, part: Call) -> None:
    time.sleep(part["open_delay"])
    descriptor = inherited_descriptor
    if part["interface"] != "inherited" or descriptor is None:
        flags = {"mapping": os.O_RDWR, "synchronous": os.O_WRONLY | os.O_DSYNC}.get(part["interface"], os.O_WRONLY)
        descriptor = os.open(job.path, flags, dir_fd=job.directory)
    start, end = part["range"]
    if part["interface"] == "mapping":
        job.store_range(SharedMapping(descriptor, end), start, end)
    else:
        job.write_range(descriptor, start, end)
    time.sleep(part["close_delay"])
    if part["termination"] == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    elif part["termination"] == "close":
        with contextlib.suppress(OSError):
            os.close(descriptor)


def _choose_parts(generator: random.Random, size: int) -> list[Call]:
    offsets = sorted(generator.sample(range(HEADER_BYTES + 1, size), generator.randint(1, 3)))
    return [
        {
            "range": byte_range,
            "interface": generator.choice(["pwrite", "inherited", "mapping", "synchronous"]),
            "termination": generator.choices(["close", "exit", "kill"], [3, 2, 1])[0],
            "open_delay": generator.choice([0, 0, 0.2]),
            "close_delay": generator.choice([0, 0, 0.2]),
        }
        for byte_range in itertools.pairwise([HEADER_BYTES, *offsets, size])
    ]


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    size = generator.randint(2**13, job_files.MAX_FILE_BYTES)
    parts, policy = _choose_parts(generator, size), generator.choice(POLICY_CHOICES)
    with job_files.Job(host, directory) as job:
        job.set_policy("writers", policy)
        with job.record_call("create_base"), contextlib.ExitStack() as cleanup:
            descriptor = os.open(job.path, os.O_WRONLY | os.O_CREAT, 0o644, dir_fd=directory)
            cleanup.callback(os.close, descriptor)
            check_count(os.write(descriptor, generator.randbytes(size)), size)
            os.fsync(descriptor)
        descriptor = job.open_file(os.O_RDWR) if "commit=fsync" in policy or generator.random() < 0.5 else None
        if any(part["termination"] == "kill" for part in parts) and "commit=always" not in policy:
            job.error_fields = {"expected_errors": ["EIO"]}
        with job.record_call("write_parts", parts=parts, policy=policy):
            wait_for_children([start_child(functools.partial(_write_part, job, descriptor, part)) for part in parts])
        if descriptor is None:
            descriptor = job.open_file(os.O_RDWR)
        with job.record_call("write_header"):
            job.write_range(descriptor, 0, HEADER_BYTES)
        if generator.random() < 0.5:
            job.close_unchecked(os.dup(descriptor))  # As ndarray.tofile does.
        with job.record_call("publish", method="fsync", length=size, is_complete=True):
            os.fsync(descriptor)


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    job_files.check_publications("shared-save", calls, clock_skew, report)
