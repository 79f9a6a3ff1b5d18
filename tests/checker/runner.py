"""One complete check on one machine: cluster, workload, faults, recovery, final audit and analysis."""

import contextlib
import functools
import itertools
import random
import re
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path

from checker import layout
from checker.analysis import analyze_directory
from checker.faults import Fault, Injection, corrupt_disk, read_recent_revisions, wait_for_success
from checker.host import run_concurrently
from checker.records import FAULT_INJECTOR_INDEX, Recorder, get_time
from checker.report import Report
from checker.testbed import Testbed, TestbedOptions
from checker.workloads import SESSION_WORKLOAD, WORKLOADS
from harness.cluster import wait_until

CONCURRENT_FAULT_COUNT = 2
INITIAL_FAULT_SECONDS = 2
LOCAL_CLOCK_SKEW_SECONDS = 0.02
SHORT_FAULT_SECONDS = [0.2, 1, 2, 3]
LONG_FAULT_SECONDS = [0.2, 0.5, 1, 2, 3, 5, 12]  # The longest exceeds mount.io_timeout.
MAINTENANCE_LOG_PATTERNS = {
    "collections that deleted data": "collection marked",
    "compaction batches": r"compacted \d+ windows",
    "repair passes that wrote data": "repair rebuilt",
}


class FaultScheduler:
    """Injects each of `faults` once in a seeded order, and repeats that until `duration` has passed."""

    def __init__(self, testbed: Testbed, faults: list[Fault], fault_seconds: list[float], duration: float):
        self._testbed = testbed
        self._recorder = Recorder(testbed.options.output_directory / "faults.jsonl", FAULT_INJECTOR_INDEX)
        self._role_locks = {role: threading.Lock() for role in ("maintenance", "meta", "mount", "store")}
        self._schedule_lock = threading.Lock()
        self._initial_faults = [fault for fault in faults if fault.is_initial]
        shuffled_faults = [fault for fault in faults if not fault.is_initial]
        self._schedule = self._generate_schedule(shuffled_faults, fault_seconds, time.monotonic() + duration)
        self._has_failed = False
        self._corrupted_names: set[str] = set()  # Store nodes whose bit rot may still be undetected.

    def _generate_schedule(
        self, faults: list[Fault], fault_seconds: list[float], deadline: float
    ) -> Iterator[tuple[Fault, Injection]]:
        generator = random.Random(self._testbed.options.seed)
        for round_index in itertools.count() if faults else ():
            for fault in generator.sample(faults, len(faults)):
                if self._has_failed or (round_index > 0 and time.monotonic() > deadline):
                    return
                names = self._testbed.list_names(*fault.roles)
                targets = generator.sample(names, fault.target_count or len(names))
                seconds = generator.choice(fault_seconds)
                yield fault, Injection(self._testbed, random.Random(generator.random()), targets, seconds)

    def _wait_for_redundancy(self, fault: Fault, targets: list[str]) -> None:
        """`status` knows only the bit rot that has been read. `fsck` reads all of it, before it could be loss m + 1."""
        if "store" in fault.roles:
            if len(self._corrupted_names.union(targets)) > self._testbed.options.parity_fragments:
                wait_for_success(self._testbed, "fsck")
                self._corrupted_names.clear()
            if fault.inject is corrupt_disk:
                self._corrupted_names.update(targets)
        wait_for_success(self._testbed, "status")

    def _inject_fault(self, fault: Fault, injection: Injection) -> None:
        with contextlib.ExitStack() as locks:
            for role, lock in self._role_locks.items():
                if fault.excludes_faults_of(role):
                    locks.enter_context(lock)
            # A restart that is part of the fault would hide an earlier crash.
            for name in self._testbed.list_exited_nodes():
                assert self._testbed.nodes[name]["role"] not in fault.roles, f"{name} exited without being stopped"
            if fault.is_destructive:
                self._wait_for_redundancy(fault, injection.targets)
            if fault.removes_etcd_quorum:
                locks.enter_context(self._testbed.record_etcd_outage())
            with self._recorder.record_call("fault", name=fault.name, targets=injection.targets) as result:
                result["has_fired"] = fault.inject(injection)
                result.update(targets=injection.targets, worker_index=injection.worker_index)
                if fault.is_destructive and "store" in fault.roles:
                    result.update(read_recent_revisions(self._testbed))

    def _inject_faults(self) -> None:
        while True:
            with self._schedule_lock:
                fault, injection = next(self._schedule, (None, None))
            if not fault:
                return
            time.sleep(injection.generator.uniform(0.5, injection.seconds + 2))
            try:
                self._inject_fault(fault, injection)
            except BaseException:
                self._has_failed = True
                raise

    def run(self) -> None:
        generator = random.Random(self._testbed.options.seed)
        for fault in self._initial_faults:
            self._inject_fault(fault, Injection(self._testbed, generator, [], INITIAL_FAULT_SECONDS))
            time.sleep(INITIAL_FAULT_SECONDS)  # The calls that it affected return before the next fault.
        run_concurrently([self._inject_faults] * CONCURRENT_FAULT_COUNT)


def wait_for_commits(testbed: Testbed) -> None:
    """Waits until every worker has completed a new writing session on every file, and a step of each workload."""
    start_time = get_time()

    def has_committed(workload: str, index: int) -> bool:
        testbed.assert_processes_running()
        calls = testbed.load_calls(workload, index, start_time)
        if workload != SESSION_WORKLOAD:
            return any(call["kind"] == WORKLOADS[workload].PROGRESS_KIND and not call["error"] for call in calls)
        sessions = {call["session"] for call in calls if call["kind"] == "write" and not call["error"]}
        files = {c["file"] for c in calls if c.get("is_last") and not c["error"] and c["session"] in sessions}
        return files == set(layout.HOT_FILES)

    for workload, index in itertools.product(testbed.options.workloads, range(testbed.options.worker_count)):
        condition = functools.partial(has_committed, workload, index)
        wait_until(condition, f"progress of {workload} on worker {index}", timeout=180, interval=0.5)


def run_workload(testbed: Testbed, faults: list[Fault], fault_seconds: list[float], duration: float) -> None:
    for index in range(testbed.options.worker_count + 1):
        testbed.start_client(index)
    wait_for_commits(testbed)
    if faults:
        FaultScheduler(testbed, faults, fault_seconds, duration).run()
    else:
        time.sleep(duration)
    wait_for_commits(testbed)


def run_final_audit(testbed: Testbed) -> None:
    auditor_index = testbed.options.worker_count
    testbed.stop_clients(range(auditor_index))
    testbed.stop_clients(range(auditor_index, auditor_index + 1))
    # Restarts discard every cache, so the final audit reads from the store.
    testbed.cluster.restart(*testbed.list_names("mount"), is_cold=True)
    testbed.start_client(auditor_index, "--final")
    testbed.wait_for_client(auditor_index)
    wait_for_success(testbed, "fsck")


def count_maintenance_work(log_directory: Path) -> dict[str, int]:
    log = "".join(path.read_text() for path in log_directory.glob("maintenance-*"))
    return {name: len(re.findall(pattern, log)) for name, pattern in MAINTENANCE_LOG_PATTERNS.items()}


def run_check(options: TestbedOptions, faults: list[Fault], fault_seconds: list[float], duration: float) -> Report:
    """Leaves the records, the node logs and report.txt in options.output_directory, which must not exist."""
    options.output_directory.mkdir(parents=True)
    failures = []
    with Testbed(options) as testbed:
        testbed.start_cluster()
        for step in (lambda: run_workload(testbed, faults, fault_seconds, duration), lambda: run_final_audit(testbed)):
            try:
                step()
            except Exception:
                failures.append(traceback.format_exc())
    report = analyze_directory(options.output_directory, LOCAL_CLOCK_SKEW_SECONDS)
    report.counts.update(count_maintenance_work(options.output_directory / "logs"))
    for failure in failures:
        report.add_violation("progress", f"the run is incomplete, which can cause other violations:\n{failure}")
    for name in sorted({fault.name for fault in faults}):
        if not failures and not report.counts[f"faults {name}"]:
            report.add_violation("coverage", f"fault {name} never took effect")
    (options.output_directory / "report.txt").write_text(report.format_text() + "\n")
    return report
