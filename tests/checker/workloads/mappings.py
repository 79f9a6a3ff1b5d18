"""A job fills a file from its start, mostly through a shared mapping, while other processes call stat on it."""

import contextlib
import fcntl
import functools
import itertools
import os
import random
import signal
import time
from pathlib import Path

from checker import layout
from checker.child_processes import start_child, wait_for_children
from checker.errors import FaultLog
from checker.host import Host
from checker.records import Call
from checker.report import Report
from checker.system_calls import FALLOC_FL_ZERO_RANGE, SharedMapping, allocate_range
from checker.workloads import job_files
from checker.workloads.editor import check_count

PROGRESS_KIND = "publish"
POLICY_CHOICES = [[], [], ["commit=always"], ["commit=fsync"]]
STAT_PROCESS_COUNT = 2

audit = job_files.audit


def create_files(path: Path, worker_count: int) -> None:
    """Each job creates its own."""


def _poll_attributes(path: str, directory: int) -> None:
    os.nice(19)  # A preempted caller makes the kernel apply an outdated size.
    while True:
        with contextlib.suppress(OSError):
            os.stat(path, dir_fd=directory)
        time.sleep(0.005)


def _extend_file(descriptor: int, start: int, end: int, method: str) -> None:
    if method == "pwrite":
        check_count(os.pwrite(descriptor, bytes(end - start), start), end - start)
    elif method == "ftruncate":
        os.ftruncate(descriptor, end)
    else:
        allocate_range(descriptor, FALLOC_FL_ZERO_RANGE, start, end - start)


def _sync_with_retry(job: job_files.Job, mapping: SharedMapping, length: int) -> None:
    """The kernel marks a page clean when its writeback fails, so only the mount can make the second msync fail."""
    with contextlib.suppress(OSError), job.record_call("publish", method="msync", length=length):
        return mapping.sync()
    with job.record_call("publish", method="repeated msync", length=length):
        mapping.sync()


def _initialize_file(job: job_files.Job, descriptor: int, mapping: SharedMapping, generator: random.Random) -> None:
    """Caches one page, and then zeroes the file in each way, so that the stores meet pages in every state."""
    size = len(mapping.view)
    with job.record_call("store", range=[0, 1]):
        job.store_range(mapping, 0, 1)
    for method in generator.sample(["fallocate", "pwrite"], 2):
        with job.record_call("zero", method=method):
            _extend_file(descriptor, 0, size, method)


def _fill_file(job: job_files.Job, descriptor: int, mapping: SharedMapping, generator: random.Random) -> None:
    size = len(mapping.view)
    is_large = size > job_files.MAX_FILE_BYTES
    is_growing = not is_large and generator.random() < 0.5
    write_probability = generator.choice([0, 0, 0.2])  # With 0, only the kernel knows that the file has changes.
    if not is_growing:
        with job.record_call("extend"):
            os.ftruncate(descriptor, size)
    if is_large:
        _initialize_file(job, descriptor, mapping, generator)
    for start, end in itertools.pairwise([0, *sorted(generator.sample(range(1, size), 40)), size]):
        if is_growing:
            with job.record_call("extend"):
                _extend_file(descriptor, start, end, generator.choice(["pwrite", "pwrite", "ftruncate", "fallocate"]))
        is_store = generator.random() >= write_probability
        with job.record_call("store" if is_store else "write", range=[start, end]):
            job.store_range(mapping, start, end) if is_store else job.write_range(descriptor, start, end)
        if generator.random() < 0.1:
            time.sleep(generator.choice([0, 0.3]))  # A fault may begin while pages are dirty.
            _sync_with_retry(job, mapping, end)


def run_iteration(host: Host, directory: int, generator: random.Random) -> None:
    is_large = generator.random() < 0.25
    size = job_files.MAX_LARGE_FILE_BYTES if is_large else generator.randint(2**13, job_files.MAX_FILE_BYTES)
    sync_flag = generator.choice([0, os.O_DSYNC] if is_large else [0, 0, 0, os.O_DSYNC])
    method = generator.choice(["msync", "fsync", "unlock", "rename"])
    with job_files.Job(host, directory) as job:
        job.set_policy("mappings", generator.choice(POLICY_CHOICES))
        path = f"{job.path}.tmp" if method == "rename" else job.path
        if method == "rename":
            with job.record_call("create_target"):  # Only a rename over a file is a flush.
                layout.create_file(job.path, directory, b"")
        for _ in range(STAT_PROCESS_COUNT):
            pid = start_child(functools.partial(_poll_attributes, path, directory))
            job.callback(wait_for_children, [pid])
            job.callback(os.kill, pid, signal.SIGKILL)
        descriptor = job.open_file(os.O_RDWR | os.O_CREAT | sync_flag, path)
        if method == "unlock":
            job.error_fields = {"fault_errors": ["ESTALE"]}  # The host may lose the lock.
            with job.record_call("lock"):
                fcntl.flock(descriptor, fcntl.LOCK_EX)
        with job.record_call("mmap"):
            mapping = SharedMapping(descriptor, size)
        job.callback(mapping.unmap)
        _fill_file(job, descriptor, mapping, generator)
        flush_functions = {
            "msync": mapping.sync,
            "fsync": lambda: os.fsync(descriptor),
            "unlock": lambda: fcntl.flock(descriptor, fcntl.LOCK_UN),
            "rename": lambda: os.rename(path, job.path, src_dir_fd=directory, dst_dir_fd=directory),
        }
        time.sleep(generator.choice([0, 0.5]))
        with job.record_call("publish", method=method, length=size, is_complete=True):
            flush_functions[method]()


def check_calls(calls: list[Call], faults: FaultLog, clock_skew: float, report: Report) -> None:
    job_files.check_publications("mapped-stores", calls, clock_skew, report)
