"""Runs each workload of a host in a process of its own, so that none inherits another's descriptors or locks."""

import contextlib
import fcntl
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from checker import layout
from checker.auditor import FINAL_AUDIT_TIMEOUT_SECONDS, run_auditor
from checker.host import Host
from checker.records import AUDITOR_INDEX, Recorder
from checker.system_calls import exit_with_parent
from checker.worker import run_worker
from checker.workloads import SESSION_WORKLOAD, WORKLOADS, drafts, policies

AUDIT_INTERVAL_SECONDS = 0.5


def get_record_path(output_directory: Path, workload: str, index: int) -> Path:
    return output_directory / f"{workload}-{'auditor' if index == AUDITOR_INDEX else index}.jsonl"


def create_files(mountpoint: Path, worker_count: int, program: Path) -> None:
    directory = mountpoint / layout.WORK_DIRECTORY
    for name, workload in WORKLOADS.items():
        (directory / name).mkdir(parents=True)
        workload.create_files(directory / name, worker_count)
    for name, settings in policies.POLICIES.items():
        subprocess.check_output([program, "policy", "set", directory / "policies" / name, *settings])
    subprocess.check_output([program, "policy", "set", directory / "drafts", *drafts.POLICY])
    layout.create_hot_files(directory)


def run_workload(host: Host, workload: str, seed: str) -> None:
    # On separate machines a worker can start before `setup` has created its last file.
    while not os.path.exists(host.mountpoint / layout.WORK_DIRECTORY / layout.PUBLISHED_NAME):
        if host.stop_event.is_set():
            return
        time.sleep(0.2)
    if workload == SESSION_WORKLOAD:
        run_worker(host, seed)
        return
    generator = random.Random(f"{seed}/{host.index}/{workload}")
    while not host.stop_event.is_set():
        with contextlib.suppress(OSError), host.open_directory(workload) as directory:
            WORKLOADS[workload].run_iteration(host, directory, generator)
        time.sleep(generator.uniform(0, 0.4))


def audit_workload(host: Host, workload: str, is_final: bool) -> None:
    if workload == SESSION_WORKLOAD:
        run_auditor(host, is_final)
        return
    audited: set[object] = set()
    deadline = time.monotonic() + FINAL_AUDIT_TIMEOUT_SECONDS
    while not host.stop_event.is_set() and (not is_final or time.monotonic() < deadline):
        with contextlib.suppress(OSError), host.open_directory(workload) as directory:
            WORKLOADS[workload].audit(host, directory, audited, is_final)
            if is_final:
                with host.recorder.record_call("final_audit"):
                    return
        time.sleep(AUDIT_INTERVAL_SECONDS)


@dataclass
class Supervisor:
    """SIGTERM stops the processes after their running calls. SIGKILL kills them too."""

    mountpoint: Path
    output_directory: Path
    index: int
    program: Path

    def __post_init__(self) -> None:
        self._pid = os.getpid()
        # The signal handler sets this, so a main thread must not hold its lock: it may call is_set(), but not wait().
        self._stop_event = threading.Event()

    def _run_child(self, function: Callable[[Host, str], None], workload: str) -> None:
        exit_with_parent(self._pid)
        path = get_record_path(self.output_directory, workload, self.index)
        with path.open("ab") as record_file:
            fcntl.flock(record_file, fcntl.LOCK_EX)  # Waits until a killed predecessor has closed its files.
            recorder = Recorder(path, self.index)
            function(Host(self.mountpoint, self.index, recorder, self._stop_event, self.program), workload)

    def run_processes(self, function: Callable[[Host, str], None], workloads: list[str]) -> None:
        """Calls function(host, workload) for each of `workloads`, and exits with 1 if one of the calls failed."""
        self.output_directory.mkdir(parents=True, exist_ok=True)
        signal.signal(signal.SIGTERM, lambda *_: self._stop_event.set())
        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=self._run_child, args=(function, workload)) for workload in workloads]
        for process in processes:
            process.start()
        while any(process.is_alive() for process in processes):
            if self._stop_event.is_set() or any(process.exitcode for process in processes):
                for process in processes:
                    process.terminate()
                break
            time.sleep(0.1)
        for process in processes:
            process.join()
        sys.exit(any(process.exitcode for process in processes))
