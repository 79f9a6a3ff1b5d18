"""With commit=fsync, a job closes a new file unsynced, publishes that draft, and then appends to the file."""

import os
import random
import time
from pathlib import Path

from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.workloads import job_files

PROGRESS_KIND = "publish"
POLICY = ["commit=fsync"]  # Each job inherits it.

audit = job_files.audit


def create_files(path: Path, worker_count: int) -> None:
    """Each job creates its own."""


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    draft_size, size = sorted(generator.sample(range(1, job_files.MAX_FILE_BYTES), 2))
    method = generator.choice(["fsync", "link", "rename", "directory rename"])
    directories = {"src_dir_fd": directory, "dst_dir_fd": directory}
    with job_files.Job(host, directory) as job:
        job.set_policy("drafts", generator.choice([[], ["conflict=refuse"]]))
        path = {"fsync": job.path, "directory rename": f"{job.id}.tmp/model"}.get(method, f"{job.path}.tmp")
        with job.record_call("create"):
            if method == "directory rename":
                os.rename(str(job.id), f"{job.id}.tmp", **directories)
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644, dir_fd=directory)
        try:
            with job.record_call("write"):
                job.write_range(descriptor, 0, draft_size)
        finally:
            job.close_unchecked(descriptor)
        time.sleep(generator.choice([0, 1]))  # A fault may begin while only the draft has the bytes.
        if method == "fsync" or generator.random() < 0.5:
            descriptor = job.open_file(os.O_RDONLY, path)  # This handle must follow the publication.
        with job.record_call("publish", method=method, length=draft_size):
            if method == "fsync":
                os.fsync(descriptor)
            elif method == "directory rename":
                os.rename(f"{job.id}.tmp", str(job.id), **directories)
            else:
                (os.link if method == "link" else os.rename)(path, job.path, **directories)
        descriptor = job.open_file(os.O_WRONLY | os.O_APPEND)
        with job.record_call("append"):
            job.write_range(descriptor, draft_size, size)  # O_APPEND overrides the offset.
        with job.record_call("publish", method="fsync", length=size, is_complete=True):
            os.fsync(descriptor)


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    job_files.check_publications("draft-publication", calls, clock_skew, report)
