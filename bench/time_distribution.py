"""Times how a revision reaches many hosts, and what serving them costs a host that runs cycles. Needs root, ip and tc.

Every reader compares every byte. A link time is the bytes that a host must move over the rate of its link.
"""

import argparse
import contextlib
import json
import mmap
import multiprocessing
import os
import random
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from bench.measurements import MIB
from bench.read_support import Samples, print_samples
from bench.run_suite import create_temporary_directory
from harness.cluster import BINARY, Config
from harness.corrupting_proxy import CorruptingProxy
from harness.network_cluster import NetworkCluster, run_batch
from harness.processes import run_command, wait_until

FILE_SIZE = 8192 * MIB
SLOT_SIZE = 32 * MIB  # Each delta is in a slot of its own.
# All nodes share one machine's memory and cores.
CONFIG = {"mount.reserved_memory_size": 0, "cache.size": "256MiB", "store_node.io_thread_count": 2}
PROXY_PORT = 7000

type Figures = dict[str, float]


@dataclass(frozen=True)
class Revision:
    name: str
    deltas: dict[int, bytes]  # By offset.

    def count_bytes(self) -> int:
        return sum(map(len, self.deltas.values()))


@dataclass(frozen=True)
class Pattern:
    thread_count: int = 8
    uses_mmap: bool = False
    delay_seconds: float = 0
    is_shuffled: bool = False


def read_revision(path: Path, revision: Revision, pattern: Pattern, start_time: float, results: Connection) -> None:
    """Runs in a process of its own, and sends the seconds from the start until it has compared the last byte."""
    time.sleep(max(0, start_time + pattern.delay_seconds - time.monotonic()))
    deltas = sorted(revision.deltas.items())
    if pattern.is_shuffled:
        random.Random(os.getpid()).shuffle(deltas)
    descriptor = os.open(path / revision.name, os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) if pattern.uses_mmap else None

    def check_delta(offset: int, expected: bytes) -> bool:
        return expected == (
            mapping[offset : offset + len(expected)] if mapping else os.pread(descriptor, len(expected), offset)
        )

    with ThreadPoolExecutor(pattern.thread_count) as executor:
        is_equal = all(executor.map(check_delta, *zip(*deltas, strict=True)))
    results.send(time.monotonic() - start_time if is_equal else "wrong bytes")


class Fleet:
    """The first mount writes, with no link limit and no peers. The others are the readers."""

    def __init__(self, arguments: argparse.Namespace, cleanups: contextlib.ExitStack) -> None:
        directory = create_temporary_directory(arguments.tmpfs_directory, cleanups)
        counts = {"meta": 1, "store": 6, "mount": arguments.hosts + 1, "maintenance": 1}
        config = CONFIG | dict(setting.split("=", 1) for setting in arguments.set)
        cluster = NetworkCluster(arguments.binary, directory, counts, 6, {"mount": arguments.mbit}, config)
        self.cluster = cleanups.enter_context(cluster)
        self.writer, *self.readers = cluster.list_names("mount")
        self.mbit, self.delta_bytes = arguments.mbit, arguments.delta_mib * MIB
        self.random = random.Random(arguments.seed)
        cluster.limit_link(self.writer, None)
        cluster.stop_node(self.writer)
        self.restart_mount(self.writer, {"cache.use_peers": False})

    def restart_mount(self, host: str, config: Config | None = None) -> None:
        path = self.cluster.get_mountpoint(host)
        self.cluster.kill_node(host)
        while run_command("umount", "--lazy", "--force", path, check=False).returncode == 0:
            continue
        self.cluster.start_node(host, config)
        wait_until(lambda: self.cluster.is_mounted(host), f"the mount of {host}")

    def limit_uplink(self, host: str, mbit: float) -> None:
        with self.cluster.enter_namespace(host):
            run_batch("tc", f"qdisc replace dev eth0 root tbf rate {mbit}mbit burst 256k latency 50ms")

    def get_stats(self, host: str) -> dict[str, float]:
        return dict(json.loads(self.cluster.run("stats", self.cluster.get_mountpoint(host), "--json").stdout))

    def compute_link_seconds(self, byte_count: float) -> float:
        return float(byte_count * 8 / (self.mbit * 1e6))

    def make_deltas(self, byte_count: int) -> dict[int, bytes]:
        deltas: dict[int, bytes] = {}
        for slot in self.random.sample(range(FILE_SIZE // SLOT_SIZE), FILE_SIZE // SLOT_SIZE):
            if length := min(self.random.randint(MIB, 16 * MIB), byte_count - sum(map(len, deltas.values()))):
                deltas[slot * SLOT_SIZE + self.random.randrange(SLOT_SIZE - length)] = os.urandom(length)
        return deltas

    def write_revision(self, host: str, deltas: dict[int, bytes]) -> tuple[Revision, float]:
        """Returns the seconds of the cycle too."""
        revision = Revision(f"file-{self.random.getrandbits(64):x}", deltas)
        path = self.cluster.get_mountpoint(host) / revision.name
        with open(path, "wb") as file:
            file.truncate(max(offset + len(data) for offset, data in deltas.items()))
        start_time = time.monotonic()
        with open(path, "r+b", buffering=0) as file, ThreadPoolExecutor(32) as executor:
            counts = executor.map(lambda offset: os.pwrite(file.fileno(), deltas[offset], offset), deltas)
            assert sum(counts) == revision.count_bytes()
            os.fsync(file.fileno())
        return revision, time.monotonic() - start_time

    def publish_deltas(self) -> Revision:
        return self.write_revision(self.writer, self.make_deltas(self.delta_bytes))[0]

    def publish_dense_file(self) -> Revision:
        deltas = {offset: os.urandom(4 * MIB) for offset in range(0, self.delta_bytes, 4 * MIB)}
        return self.write_revision(self.writer, deltas)[0]

    @contextlib.contextmanager
    def start_reads(self, revision: Revision, reads: list[tuple[str, Pattern]]) -> Iterator[Callable[[int], float]]:
        """Yields, when the reads begin, a function that waits for the read with an index and returns its seconds."""
        context = multiprocessing.get_context("fork")
        start_time = time.monotonic() + 0.2 + 0.03 * len(reads)
        processes, receivers = [], []
        for host, pattern in reads:
            receiver, sender = context.Pipe(duplex=False)
            arguments = (self.cluster.get_mountpoint(host), revision, pattern, start_time, sender)
            processes.append(context.Process(target=read_revision, args=arguments))
            processes[-1].start()
            sender.close()
            receivers.append(receiver)
        time.sleep(max(0, start_time - time.monotonic()))
        try:
            yield lambda index: float(receivers[index].recv())
        finally:
            for process in processes:
                process.kill()

    def time_read(self, revision: Revision, host: str, pattern: Pattern) -> float:
        with self.start_reads(revision, [(host, pattern)]) as wait_for_read:
            return wait_for_read(0)

    def distribute(
        self, revision: Revision, patterns: list[Pattern], victim_signal: int | None = None, victim_index: int = 0
    ) -> Figures:
        """The reader at `victim_index` gets `victim_signal` after a third of the link time, and does not count."""
        hosts = self.readers[: len(patterns)]
        counted = [index for index in range(len(hosts)) if victim_signal is None or index != victim_index]
        before = [self.get_stats(hosts[index]) for index in counted]
        link_seconds = self.compute_link_seconds(revision.count_bytes())
        with self.start_reads(revision, list(zip(hosts, patterns, strict=True))) as wait_for_read:
            if victim_signal:
                time.sleep(link_seconds / 3)
                self.cluster.signal_node(hosts[victim_index], victim_signal)
            seconds = sorted(map(wait_for_read, counted))
        after = [self.get_stats(hosts[index]) for index in counted]
        if victim_signal:
            self.restart_mount(hosts[victim_index])

        def list_changes(name: str) -> list[float]:
            return [new.get(name, 0) - old.get(name, 0) for old, new in zip(before, after, strict=True)]

        return {
            "slowest over link time": seconds[-1] / link_seconds,
            "fastest": seconds[0] / link_seconds,
            "store copies": sum(list_changes("store_received_bytes")) / revision.count_bytes(),
            "largest upload": max(list_changes("peer_sent_bytes")) / revision.count_bytes(),
            "lookups per host": sum(list_changes("peer_lookups")) / len(counted),
            "source failures": sum(list_changes("peer_source_failures")),
            "refusals": sum(list_changes("peer_refusals")),
            "exclusions": sum(list_changes("peer_exclusions")),
        }

    def distribute_deltas(self, pattern: Pattern) -> Figures:
        return self.distribute(self.publish_deltas(), [pattern] * len(self.readers))

    def measure_uneven_readers(self) -> Figures:
        """Readers have 1 to 32 threads, and start within a tenth of the link time."""
        max_delay = self.compute_link_seconds(self.delta_bytes) / 10
        thread_counts = self.random.choices([1, 2, 8, 32], k=len(self.readers))
        patterns = [Pattern(count, delay_seconds=self.random.uniform(0, max_delay)) for count in thread_counts]
        return self.distribute(self.publish_deltas(), patterns)

    def measure_slow_uplinks(self, divisor: int) -> Figures:
        """An eighth of the readers have that part of their uplink."""
        slow_hosts = self.random.sample(self.readers, max(1, len(self.readers) // 8))
        for host in slow_hosts:
            self.limit_uplink(host, self.mbit / divisor)
        figures = self.distribute_deltas(Pattern())
        for host in slow_hosts:
            self.cluster.reset_link(host)
        return figures

    def measure_signal(self, signal_number: int) -> Figures:
        victim_index = self.random.randrange(len(self.readers))
        return self.distribute(self.publish_deltas(), [Pattern()] * len(self.readers), signal_number, victim_index)

    def measure_corrupt_peer(self) -> Figures:
        """One reader starts first, and a proxy changes a byte of each large response that it sends."""
        host = self.readers[0]
        address = self.cluster.addresses[host]
        config = {"cache.peer_listen_address": f"127.0.0.1:{PROXY_PORT}"}
        self.restart_mount(host, config | {"cache.peer_advertise_address": f"{address}:{PROXY_PORT}"})
        with self.cluster.enter_namespace(host):
            proxy = CorruptingProxy(
                (address, PROXY_PORT), ("127.0.0.1", PROXY_PORT), self.cluster.get_config_path(host)
            )
        with proxy:
            patterns = [Pattern(), *[Pattern(delay_seconds=0.05)] * (len(self.readers) - 1)]
            figures = self.distribute(self.publish_deltas(), patterns)
        self.restart_mount(host)
        return figures | {"corrupted responses": proxy.corruption_count}

    def measure_serving_host(self) -> Figures:
        """The only holder of a file runs three cycles while up to four hosts read that file."""
        holder, *others = self.readers[-5:]
        revision, scan = self.publish_dense_file(), Pattern(thread_count=1)
        self.time_read(revision, holder, scan)
        cycles = [self.make_deltas(self.delta_bytes // 4) for _ in range(3)]
        written, ratios = [], []

        def run_cycles() -> None:
            time.sleep(1)
            for deltas in cycles:
                sent_bytes = self.get_stats(holder)["store_sent_bytes"]
                cycle, seconds = self.write_revision(holder, deltas)
                sent_bytes = self.get_stats(holder)["store_sent_bytes"] - sent_bytes
                ratios.append(seconds / self.compute_link_seconds(min(sent_bytes, 1.5 * cycle.count_bytes())))
                written.append(cycle)
                time.sleep(0.3)

        with self.start_reads(revision, [(host, scan) for host in others]) as wait_for_read:
            run_cycles()
            read_seconds = max(map(wait_for_read, range(len(others))))
        for cycle in written:
            self.time_read(cycle, self.writer, Pattern())
        read_ratio = read_seconds / self.compute_link_seconds(revision.count_bytes())
        return {"slowest cycle over link time": max(ratios), "slowest read over link time": read_ratio}

    def measure_bad_holder(self, is_frozen: bool) -> Figures:
        """One host reads a file whose only holder is frozen, or has a tenth of its link."""
        holder, reader = self.readers[-2:]
        revision, scan = self.publish_dense_file(), Pattern(thread_count=1)
        self.time_read(revision, holder, scan)
        if is_frozen:
            self.cluster.signal_node(holder, signal.SIGSTOP)
        else:
            self.cluster.limit_link(holder, self.mbit // 10)
        seconds = self.time_read(revision, reader, scan)
        self.cluster.signal_node(holder, signal.SIGCONT)
        self.cluster.reset_link(holder)
        return {"read over link time": seconds / self.compute_link_seconds(revision.count_bytes())}


SCENARIOS: dict[str, Callable[[Fleet], Figures]] = {
    "alone": lambda fleet: fleet.distribute(fleet.publish_deltas(), [Pattern()]),
    "deltas": lambda fleet: fleet.distribute_deltas(Pattern()),
    "one-thread": lambda fleet: fleet.distribute_deltas(Pattern(thread_count=1)),
    "mmap": lambda fleet: fleet.distribute_deltas(Pattern(thread_count=1, uses_mmap=True)),
    "shuffled": lambda fleet: fleet.distribute_deltas(Pattern(is_shuffled=True)),
    "scan": lambda fleet: fleet.distribute(fleet.publish_dense_file(), [Pattern(thread_count=1)] * len(fleet.readers)),
    "uneven": Fleet.measure_uneven_readers,
    "serving": Fleet.measure_serving_host,
    "frozen-holder": lambda fleet: fleet.measure_bad_holder(is_frozen=True),
    "slow-holder": lambda fleet: fleet.measure_bad_holder(is_frozen=False),
    "half-uplinks": lambda fleet: fleet.measure_slow_uplinks(2),
    "sixth-uplinks": lambda fleet: fleet.measure_slow_uplinks(6),
    "frozen": lambda fleet: fleet.measure_signal(signal.SIGSTOP),
    "killed": lambda fleet: fleet.measure_signal(signal.SIGKILL),
    "corrupt": Fleet.measure_corrupt_peer,
}


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("scenarios", nargs="*", choices=SCENARIOS, help="default: all, in this order, on the same mounts")
    add_option("--binary", type=Path, default=BINARY, help="the sparsefs under test")
    add_option("--hosts", type=int, choices=range(2, 1001), metavar="2..1000", default=32, help="readers")
    add_option("--mbit", type=int, default=200, help="the rate of each link, each way")
    add_option("--delta-mib", type=int, choices=range(4, 1025), metavar="4..1024", default=256, help="of a revision")
    add_option("--rounds", type=int, default=1, help="repetitions")
    add_option("--seed", type=int, help="of the offsets and of the faulty hosts; the data is always new")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="a config value for every node")
    add_option("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="for the store and the disk tiers")
    arguments = parser.parse_args(argument_list)
    if os.geteuid() != 0:
        parser.error("network namespaces need root")
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as cleanups:
        fleet = Fleet(arguments, cleanups)
        for name in (arguments.scenarios or list(SCENARIOS)) * arguments.rounds:
            for figure, value in SCENARIOS[name](fleet).items():
                samples[name][figure].append(value)
    print_samples(samples)
