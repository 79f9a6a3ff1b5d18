"""The faults. Each function injects one, ends it, and returns whether there is evidence that it took effect."""

import contextlib
import functools
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from checker import layout
from checker.host import run_concurrently
from checker.records import Call, get_time
from checker.testbed import IO_TIMEOUT_SECONDS, Testbed
from harness.cluster import wait_until
from harness.disk import allocate_free_space
from harness.etcd_recovery import copy_etcd_disk, run_second_etcd
from harness.proxy import Proxy

ETCD_UNREACHABLE_MESSAGE = "no etcd member in meta.endpoints answered"
ETCD_OUTAGE_MESSAGES = (ETCD_UNREACHABLE_MESSAGE, "metadata restore")
EVIDENCE_TIMEOUT_SECONDS = 30
REPAIR_TIMEOUT_SECONDS = 180


@dataclass
class Injection:
    testbed: Testbed
    generator: random.Random
    targets: list[str]  # Node names.
    seconds: float
    worker_index: int | None = None  # Set by kill_worker.

    def wait_for_evidence(self, condition: Callable[[], bool]) -> bool:
        """Waits for the duration of the fault, and longer if `condition` does not hold yet."""
        time.sleep(self.seconds)
        deadline = time.monotonic() + EVIDENCE_TIMEOUT_SECONDS
        while not condition() and time.monotonic() < deadline:
            time.sleep(0.2)
        return condition()

    def retry_during_etcd_outage(self, command: Callable[[], object]) -> None:
        """A node or a command that cannot reach etcd at its start exits after a timeout, and systemd starts it again.

        Raises every other error of `command`, and that one too unless another fault had taken etcd's quorum.
        """
        while True:
            start_time = get_time()
            try:
                command()
                return
            except RuntimeError as error:
                is_own_outage = not set(self.targets).isdisjoint(self.testbed.list_names("meta"))
                has_outage = start_time < self.testbed.etcd_outage_end_time and not is_own_outage
                if not has_outage or not any(message in str(error) for message in ETCD_OUTAGE_MESSAGES):
                    raise

    def restart_targets(self, is_cold: bool = False) -> None:
        cluster = self.testbed.cluster

        def restart_all_or_none() -> None:
            try:
                cluster.restart(*self.targets, is_cold=is_cold)
            except RuntimeError:
                for name in cluster.get_running_pids().keys() & self.targets:
                    # It may exit first, by the same timeout.
                    with contextlib.suppress(AssertionError, ProcessLookupError):
                        cluster.kill(name)
                    assert name not in cluster.get_running_pids(), f"{name} survived SIGKILL"
                raise

        self.retry_during_etcd_outage(restart_all_or_none)

    def change_node_state(self, subcommand: str, name: str) -> None:
        self.retry_during_etcd_outage(lambda: self.testbed.cluster.run_with_config("nodes", subcommand, name))

    def get_data_directory(self) -> Path:
        return Path(self.testbed.nodes[self.targets[0]]["data_dir"]).resolve()


def kill_nodes(injection: Injection) -> bool:
    for name in injection.targets:
        injection.testbed.cluster.kill(name)
    time.sleep(injection.seconds)
    injection.restart_targets()
    return True


def restart_nodes(injection: Injection) -> bool:
    cluster = injection.testbed.cluster
    old_pid = cluster.get_node(injection.targets[0])["pid"]
    injection.restart_targets(is_cold=True)
    return cluster.get_node(injection.targets[0])["pid"] != old_pid


def hand_over_mount(injection: Injection) -> bool:
    """Hands the mount over repeatedly. During another fault it may refuse, and must then go on."""
    handover_count = 0
    end_time = time.monotonic() + injection.seconds
    while time.monotonic() < end_time + (0 if handover_count else EVIDENCE_TIMEOUT_SECONDS):
        with contextlib.suppress(RuntimeError):
            injection.testbed.cluster.restart(*injection.targets)
            handover_count += 1
        assert injection.targets[0] in injection.testbed.cluster.get_running_pids(), "a handover ended the mount"
    return handover_count > 0


@contextlib.contextmanager
def _delay_uploads(injection: Injection, latency_ms: int) -> Iterator[None]:
    """Makes a worker's mount the target, and slows the store, so that many of the mount's flushes are running."""
    testbed = injection.testbed
    injection.targets = [f"mount-{injection.generator.randrange(testbed.options.worker_count)}"]
    for name in testbed.list_names("store"):
        testbed.cluster.set_faults(name, latency_ms=latency_ms)
    yield
    for name in testbed.list_names("store"):
        testbed.cluster.set_faults(name)


def hand_over_busy_mount(injection: Injection) -> bool:
    with _delay_uploads(injection, latency_ms=50):
        return hand_over_mount(injection)


def stop_busy_mount(injection: Injection) -> bool:
    """The mount serves the workloads' calls for as long as its last uploads take."""
    with _delay_uploads(injection, latency_ms=500):
        return restart_nodes(injection)


def pause_nodes(injection: Injection) -> bool:
    cluster = injection.testbed.cluster
    status_paths = [Path(f"/proc/{cluster.get_node(name)['pid']}/status") for name in injection.targets]
    for name in injection.targets:
        cluster.pause(name)
    has_fired = injection.wait_for_evidence(lambda: all("(stopped)" in path.read_text() for path in status_paths))
    for name in injection.targets:
        cluster.resume(name)
    return has_fired


def kill_worker(injection: Injection) -> bool:
    index = injection.worker_index = injection.generator.randrange(injection.testbed.options.worker_count)
    injection.testbed.kill_client(index)
    injection.testbed.start_client(index)
    return True


def _list_proxies(testbed: Testbed, name: str) -> list[Proxy]:
    if name in testbed.store_proxies:
        return [testbed.store_proxies[name]]
    if name in testbed.etcd_proxies:
        return list(testbed.etcd_proxies[name])
    return [proxies[testbed.list_names("meta").index(name)] for proxies in testbed.etcd_proxies.values()]


def partition_nodes(injection: Injection, is_done: Callable[[], bool] | None = None) -> bool:
    """Separates a store node or an etcd member from its clients, or a client from etcd, in one or both directions."""
    proxies = [proxy for name in injection.targets for proxy in _list_proxies(injection.testbed, name)]
    initial_count = sum(proxy.blocked_count for proxy in proxies)
    directions = {"reply"} if not is_done and injection.generator.random() < 0.4 else {"request", "reply"}
    for proxy in proxies:
        proxy.blocked_directions = directions
    has_fired = injection.wait_for_evidence(is_done or (lambda: sum(p.blocked_count for p in proxies) > initial_count))
    for proxy in proxies:
        proxy.blocked_directions = set()
    return has_fired


def _watch_for_timeout(testbed: Testbed) -> Callable[[], bool]:
    """Returns a function that tells whether a worker's call that began about now, or later, has given EIO."""
    start_time = get_time() - 1
    return lambda: any(call["error"] == "EIO" for call in testbed.load_worker_calls(start_time))


def outlast_timeout(injection: Injection) -> bool:
    """Partitions the targets until a call has timed out."""
    injection.seconds += IO_TIMEOUT_SECONDS
    return partition_nodes(injection, _watch_for_timeout(injection.testbed))


def hold_commit_request(injection: Injection) -> bool:
    """Delivers a commit after its flush has failed, and after the other hosts have committed again."""
    proxies = injection.testbed.etcd_proxies[
        f"mount-{injection.generator.randrange(injection.testbed.options.worker_count)}"
    ]
    initial_count = sum(proxy.commit_fault_count for proxy in proxies)
    has_timed_out = _watch_for_timeout(injection.testbed)
    for proxy in proxies:
        proxy.commit_fault = "hold_request"
    has_fired = injection.wait_for_evidence(
        lambda: sum(proxy.commit_fault_count for proxy in proxies) > initial_count and has_timed_out()
    )
    time.sleep(2)
    for proxy in proxies:
        proxy.commit_fault = None
    time.sleep(0.5)
    return has_fired


def pause_lock_holder(injection: Injection) -> bool:
    """Pauses a mount between a lock call and its commit, until another host has taken the lock over."""
    testbed, cluster = injection.testbed, injection.testbed.cluster
    indexes = range(testbed.options.worker_count)
    index = injection.generator.choice(indexes)

    def is_holding_lock() -> bool:
        last_call = testbed.load_calls("locks", index, get_time() - 1)[-1:]
        return any(call["kind"] == "lock" and not call["error"] for call in last_call)

    def has_other_host_updated() -> bool:
        calls = [call for other in indexes for call in testbed.load_calls("locks", other, pause_time)]
        return any(call["kind"] == "update" and not call["error"] for call in calls)

    wait_until(is_holding_lock, f"a lock call of worker {index}", timeout=REPAIR_TIMEOUT_SECONDS, interval=0.01)
    cluster.pause(f"mount-{index}")
    pause_time = get_time()
    has_fired = injection.wait_for_evidence(has_other_host_updated)
    cluster.resume(f"mount-{index}")
    return has_fired


def fence_host(injection: Injection) -> bool:
    def count_fenced_hosts() -> int:
        return injection.testbed.cluster.read_node_log("maintenance-0").lower().count("fenced")

    initial_count = count_fenced_hosts()
    injection.seconds += 20  # Exceeds fence_timeout by a collection, which deletes what the host had uploaded.
    return partition_nodes(injection, lambda: count_fenced_hosts() > initial_count)


def _inject_commit_fault(injection: Injection, kind: str) -> bool:
    testbed = injection.testbed
    proxies = [
        proxy for index in range(testbed.options.worker_count) for proxy in testbed.etcd_proxies[f"mount-{index}"]
    ]
    initial_count = sum(proxy.commit_fault_count for proxy in proxies)
    for proxy in proxies:
        proxy.commit_fault = kind
    has_fired = injection.wait_for_evidence(lambda: sum(p.commit_fault_count for p in proxies) > initial_count)
    for proxy in proxies:
        proxy.commit_fault = None
    return has_fired


def drop_commit_replies(injection: Injection) -> bool:
    return _inject_commit_fault(injection, "drop_reply")


def delay_commit_requests(injection: Injection) -> bool:
    return _inject_commit_fault(injection, "delay_request")


def _inject_store_fault(injection: Injection, kind: str, **faults: float) -> bool:
    cluster = injection.testbed.cluster

    initial_count = cluster.count_injected_faults(kind, injection.targets)
    for name in injection.targets:
        cluster.set_faults(name, **faults)
    has_fired = injection.wait_for_evidence(
        lambda: cluster.count_injected_faults(kind, injection.targets) > initial_count
    )
    for name in injection.targets:
        cluster.set_faults(name)
    return has_fired


def corrupt_payloads(injection: Injection) -> bool:
    return _inject_store_fault(injection, "corrupt", corrupt_rate=injection.generator.choice([0.1, 0.5, 1]))


def fail_requests(injection: Injection) -> bool:
    return _inject_store_fault(injection, "error", error_rate=injection.generator.choice([0.1, 0.5, 1]), latency_ms=20)


def fill_disks(injection: Injection) -> bool:
    has_fired = False
    with contextlib.ExitStack() as stack:
        fillers = [stack.enter_context(injection.testbed.disks[name].open_filler_file()) for name in injection.targets]
        deadline = time.monotonic() + injection.seconds
        while time.monotonic() < deadline:
            has_fired |= all([allocate_free_space(filler) for filler in fillers])
            time.sleep(0.05)
    return has_fired


def cut_power(injection: Injection) -> bool:
    cluster, disks = injection.testbed.cluster, injection.testbed.disks
    for name in injection.targets:
        cluster.pause(name)
    for name in injection.targets:
        disks[name].cut_power()
    for name in injection.targets:
        cluster.kill(name)
        disks[name].restore_power()
    time.sleep(injection.seconds)
    injection.restart_targets()
    return True


def wait_for_success(testbed: Testbed, subcommand: str) -> None:
    """Repeats `sparsefs status` or `sparsefs fsck`, and keeps its last output."""

    def has_succeeded() -> bool:
        result = testbed.cluster.run_with_config(subcommand, check=False)
        (testbed.options.output_directory / f"{subcommand}.txt").write_text(result.stdout + result.stderr)
        return result.returncode == 0

    wait_until(has_succeeded, f"`sparsefs {subcommand}` to succeed", REPAIR_TIMEOUT_SECONDS, interval=0.2)


def read_recent_revisions(testbed: Testbed) -> Call:
    """Reads every third recent revision of each edited file from the store, before trimming can hide a lost chunk."""
    readable_paths, unreadable_paths = [], []

    def read_history(history: Path) -> None:
        for path in sorted(history.glob("*"), key=lambda path: -int(path.name))[:30:3]:
            try:
                layout.read_file(path)
                readable_paths.append(path)
            except FileNotFoundError:
                continue  # The file was renamed or the revision trimmed.
            except OSError as error:
                unreadable_paths.append(f"{history.name}/{path.name} ({error.strerror})")
                return

    with testbed.cluster.open_cold_mount({"cache.use_peers": False, "mount.io_timeout": "30s"}) as mountpoint:
        directory = mountpoint / layout.WORK_DIRECTORY
        histories = [directory / ".sparsefs/revisions" / name for names in layout.HOT_FILES.values() for name in names]
        histories += [directory / "edits/.sparsefs/revisions" / name for name in os.listdir(directory / "edits")]
        run_concurrently([functools.partial(read_history, history) for history in histories])
    assert readable_paths or unreadable_paths, "the cold mount lists no revision"
    return {"readable_count": len(readable_paths), "unreadable_paths": unreadable_paths}


def _replace_disks(
    injection: Injection, replacements: Mapping[str, Path] | None = None, stopped_names: Sequence[str] = ()
) -> bool:
    """Kills the targets, replaces their data, and starts them together with `stopped_names`."""
    testbed = injection.testbed
    for name in {*injection.targets, *stopped_names} & testbed.cluster.get_running_pids().keys():
        testbed.cluster.kill(name)
    for name in injection.targets:
        directory = Path(testbed.nodes[name]["data_dir"]).resolve()
        shutil.rmtree(directory)
        if replacements:
            shutil.move(replacements[name], directory)
        else:
            directory.mkdir(mode=0o700)
        if name in testbed.disks:
            testbed.disks[name].sync_filesystem()
    testbed.cluster.restart(*injection.targets, *stopped_names)
    return True


def erase_disk(injection: Injection) -> bool:
    return _replace_disks(injection)


def erase_disks_after_outage(injection: Injection) -> bool:
    """A chunk acknowledged while other nodes were down or slow must survive the loss of the targets."""
    testbed = injection.testbed
    other_names = [name for name in testbed.list_names("store") if name not in injection.targets]
    start_outage = injection.generator.choice(
        [testbed.cluster.kill, testbed.cluster.pause, lambda name: testbed.cluster.set_faults(name, latency_ms=3000)]
    )
    # More than m nodes stay reachable.
    stopped_names = injection.generator.sample(other_names, min(2, len(other_names) - 1))
    for name in stopped_names:
        start_outage(name)
    time.sleep(injection.seconds + 3)
    return _replace_disks(injection, stopped_names=stopped_names)


def restore_old_disk(injection: Injection) -> bool:
    directory = injection.get_data_directory()
    snapshot = directory.with_name(directory.name + ".snapshot")
    injection.testbed.cluster.pause(injection.targets[0])
    subprocess.run(["cp", "-a", directory, snapshot], check=True)
    injection.testbed.cluster.resume(injection.targets[0])
    time.sleep(injection.seconds + 2)
    return _replace_disks(injection, {injection.targets[0]: snapshot})


def _recover_metadata(injection: Injection) -> bool:
    time.sleep(injection.seconds)
    return "every confirmed" in injection.testbed.cluster.run_with_config("metadata", "restore", "--from-store").stdout


def erase_etcd_disks(injection: Injection) -> bool:
    return _replace_disks(injection) and _recover_metadata(injection)


def _wait_for_confirmed_commit(testbed: Testbed) -> None:
    start_time = get_time()
    wait_until(
        lambda: any(call["kind"] == "fsync" and not call["error"] for call in testbed.load_worker_calls(start_time)),
        "a successful fsync",
        REPAIR_TIMEOUT_SECONDS,
    )


def restore_old_etcd_disks(injection: Injection) -> bool:
    """Every member goes back, so that none can tell."""
    testbed = injection.testbed
    with tempfile.TemporaryDirectory(dir=testbed.options.cluster_directory) as directory:
        disks = {name: copy_etcd_disk(testbed.cluster, name, Path(directory, name)) for name in injection.targets}
        time.sleep(injection.seconds + 2)
        _wait_for_confirmed_commit(testbed)
        _replace_disks(injection, disks)
    return _recover_metadata(injection)


def fork_recovery(injection: Injection) -> bool:
    """A copy of a member's disk becomes a second cluster and takes the log over. The first then takes it back."""
    testbed = injection.testbed
    with tempfile.TemporaryDirectory(dir=testbed.options.cluster_directory) as directory:
        disk = copy_etcd_disk(testbed.cluster, injection.targets[0], Path(directory, "etcd"))
        _wait_for_confirmed_commit(testbed)
        with run_second_etcd(testbed.cluster, disk, is_survivor=True) as arguments:
            keep = f"--keep={testbed.options.create_config()['maintenance.keep_revisions']}"
            testbed.cluster.run_with_config("gc", keep, *arguments, check=False)  # Only a bucket obeys it.
            return _recover_metadata(injection)


def corrupt_disk(injection: Injection) -> bool:
    """Inverts bytes in the large files of a running node. Zeros are skipped, since they are mostly unused space."""
    corrupted_count = 0
    for path in injection.get_data_directory().rglob("*"):
        if path.is_file() and (size := path.stat().st_size) > 2**20:
            with path.open("r+b", buffering=0) as file:
                for offset in injection.generator.sample(range(size), 16):
                    if any(byte := os.pread(file.fileno(), 1, offset)):
                        corrupted_count += os.pwrite(file.fileno(), bytes([byte[0] ^ 0xFF]), offset)
    return corrupted_count > 0


def drain_node(injection: Injection) -> bool:
    injection.change_node_state("drain", injection.targets[0])
    time.sleep(injection.seconds + 4)
    injection.change_node_state("activate", injection.targets[0])
    return True


def add_and_remove_node(injection: Injection) -> bool:
    cluster = injection.testbed.cluster
    name = cluster.add_node("store")["name"]
    time.sleep(injection.seconds + 2)
    injection.change_node_state("drain", name)
    wait_until(
        lambda: cluster.run_with_config("nodes", "remove", name, check=False).returncode == 0,
        f"{name} to drain",
        REPAIR_TIMEOUT_SECONDS,
        interval=1,
    )
    cluster.kill(name)
    return True


def collect_concurrently(injection: Injection) -> bool:
    """Runs a second collector beside maintenance."""
    keep = f"--keep={injection.testbed.options.create_config()['maintenance.keep_revisions']}"
    return injection.testbed.cluster.run_with_config("gc", keep, check=False).returncode == 0


def _disturb_log_writer(injection: Injection, signal_number: int) -> bool:
    """Signals the supervisor with the primary log service. Its etcd ends with it, but does not pause with it."""
    cluster, names = injection.testbed.cluster, injection.testbed.list_names("meta")

    def find_primary() -> str | None:
        return next((name for name in names if cluster.get_metric(name, "log_service_is_primary")), None)

    def count_other_appends() -> float:
        return sum(cluster.get_metric(name, "log_appends_total") for name in names if name not in injection.targets)

    injection.targets = [wait_until(find_primary, "a primary log service", REPAIR_TIMEOUT_SECONDS)]
    initial_count = count_other_appends()
    if signal_number == signal.SIGKILL:
        cluster.kill(injection.targets[0])
    else:
        cluster.send_signal(injection.targets[0], signal_number)
    has_fired = injection.wait_for_evidence(lambda: count_other_appends() > initial_count)
    if signal_number == signal.SIGKILL:
        injection.restart_targets()
    else:
        cluster.send_signal(injection.targets[0], signal.SIGCONT)
    return has_fired


def kill_log_writer(injection: Injection) -> bool:
    return _disturb_log_writer(injection, signal.SIGKILL)


def pause_log_writer(injection: Injection) -> bool:
    return _disturb_log_writer(injection, signal.SIGSTOP)


def kill_minio(injection: Injection) -> bool:
    injection.testbed.cluster.minio.kill()
    time.sleep(injection.seconds)
    injection.testbed.cluster.minio.start()
    return True


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Injection], bool]
    roles: tuple[str, ...]  # The targets have these roles. Faults that share a role do not overlap.
    target_count: int | None = 1  # None: all.
    # Destroys data, so it starts only after `sparsefs status` has succeeded, and while no other server has a fault.
    is_destructive: bool = False
    # Overlaps no fault of an etcd member, since the end of its partition would unblock the same proxies.
    needs_etcd_proxies: bool = False
    # Runs once, alone, and before the shuffled faults, whose recovery time would excuse its errors.
    is_initial: bool = False

    def excludes_faults_of(self, role: str) -> bool:
        is_server = role != "mount"
        return role in self.roles or (self.is_destructive and is_server) or (self.needs_etcd_proxies and role == "meta")

    @property
    def removes_etcd_quorum(self) -> bool:
        return "meta" in self.roles and self.target_count != 1

    @property
    def name(self) -> str:
        return f"{self.inject.__name__}:{'+'.join(self.roles)}:{self.target_count or 'all'}"


INITIAL_FAULTS = [Fault(inject, ("mount",), is_initial=True) for inject in (hand_over_busy_mount, stop_busy_mount)]
RECOVERY_FAULTS = [
    Fault(inject, ("meta",), None, is_destructive=True)
    for inject in (erase_etcd_disks, restore_old_etcd_disks, fork_recovery)
]
SHORT_RUN_FAULTS = [
    *INITIAL_FAULTS,
    Fault(drop_commit_replies, ("mount",)),
    Fault(kill_nodes, ("store",)),
    Fault(kill_nodes, ("mount",)),
    Fault(hand_over_mount, ("mount",)),
    Fault(kill_nodes, ("meta",)),
    Fault(corrupt_payloads, ("store",), None),
    Fault(partition_nodes, ("mount",)),
    Fault(pause_nodes, ("meta",)),
    Fault(delay_commit_requests, ("mount",)),
    Fault(kill_nodes, ("maintenance",)),
    Fault(pause_nodes, ("mount",)),
    Fault(kill_worker, ("mount",)),
    Fault(outlast_timeout, ("store",), None),
    Fault(erase_disk, ("store",), 2, is_destructive=True),
    Fault(pause_log_writer, ("meta",)),
]
S3_FAULTS = [
    Fault(kill_minio, ("store",), None),
    Fault(kill_nodes, ("mount",)),
    Fault(drop_commit_replies, ("mount",)),
    Fault(collect_concurrently, ("maintenance",)),
]
PRIVATE_DISK_FAULTS = [
    *(Fault(cut_power, (role,), count) for role in ("store", "meta", "mount") for count in (1, None)),
    Fault(cut_power, ("store", "meta", "mount"), None),
    *(Fault(fill_disks, (role,), count) for role in ("store", "mount") for count in (1, None)),
]
ALL_FAULTS = [
    *INITIAL_FAULTS,
    *(
        Fault(inject, (role,), count)
        for inject in (kill_nodes, pause_nodes, partition_nodes)
        for role, counts in (("store", (1, 2, None)), ("meta", (1, 2, None)), ("mount", (1, 2)), ("maintenance", (1,)))
        for count in counts
    ),
    *(Fault(restart_nodes, (role,)) for role in ("store", "meta", "mount")),
    *(Fault(inject, ("store",), count) for inject in (corrupt_payloads, fail_requests) for count in (1, None)),
    *(Fault(inject, ("mount",)) for inject in (drop_commit_replies, delay_commit_requests, kill_worker) * 2),
    *(Fault(inject, ("mount",), needs_etcd_proxies=True) for inject in (fence_host, hold_commit_request)),
    Fault(pause_lock_holder, ("mount",)),
    *[Fault(hand_over_mount, ("mount",))] * 3,
    *(Fault(outlast_timeout, (role,), None) for role in ("store", "meta")),
    *(Fault(inject, ("store",), 2, is_destructive=True) for inject in (erase_disk, erase_disks_after_outage)),
    *(
        Fault(inject, (role,), is_destructive=True)
        for inject in (erase_disk, restore_old_disk)
        for role in ("store", "meta")
    ),
    *(Fault(inject, ("meta",)) for inject in (kill_log_writer, pause_log_writer)),
    Fault(corrupt_disk, ("store",), is_destructive=True),
    Fault(drain_node, ("store",)),
    Fault(add_and_remove_node, ("store",)),
    Fault(collect_concurrently, ("maintenance",)),
    *RECOVERY_FAULTS,
    *PRIVATE_DISK_FAULTS,
]
