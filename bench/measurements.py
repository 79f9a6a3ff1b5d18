"""The measurements of the suite. Each returns a flat record, such as {"flush_seconds": 0.2}."""

import json
import os
import platform
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from bench.systems import LOOPBACK, Mount, System, run_on_mount
from harness.processes import get_cpu_seconds, get_peak_memory_bytes, reset_peak_memory, run_command

Record = dict[str, Any]

MIB = 1 << 20
GIB = 1 << 30
REMOTE_LATENCY_SECONDS = 0.02
REMOTE_LATENCY = f"--latency-ms={round(REMOTE_LATENCY_SECONDS * 1000)}"
REMOTE_PROFILE = (REMOTE_LATENCY, "--error-rate=0.01")
BASE_FILE = "base.bin"
LARGE_FILE = "large.bin"
SPARSE_FILE = "sparse.bin"
UNIFORM_FILE_ARGUMENTS = ("--sparse", "--size=800GiB", "--hot-percent=0")


@dataclass(frozen=True)
class Sizes:
    scale: float

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    @property
    def file_size(self) -> int:
        return max(64, self.scale_count(4096)) * MIB


def describe_machine() -> str:
    """Virtual machines give several processor generations one model name, and their rates differ twofold."""
    lines = [line.partition(":") for line in Path("/proc/cpuinfo").read_text().splitlines()]
    fields = {name.strip(): value.strip() for name, _, value in lines}
    processor = f"{fields.get('model name')} (family {fields.get('cpu family')}, model {fields.get('model')})"
    return f"{os.cpu_count()} cores of {processor}, Linux {platform.release()}"


def measure_disk(directory: Path, sizes: Sizes) -> Record:
    job_count = 8
    options = ["--name=roofline", "--rw=write", "--bs=4M", "--direct=1", "--end_fsync=1", "--refill_buffers"]
    options += ["--ioengine=libaio", "--iodepth=4", "--iomem=malloc"]
    options += [f"--numjobs={job_count}", f"--size={sizes.file_size // job_count}", "--group_reporting", "--unlink=1"]
    # A colon separates directories in fio's option.
    escaped_directory = str(directory).replace(":", "\\:")
    options += [f"--directory={escaped_directory}", "--output-format=json"]
    # Buffers in huge pages, as the store nodes have, can double the result.
    output = run_command("env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1", "fio", *options).stdout
    return {"bytes_per_second": json.loads(output)["jobs"][0]["write"]["bw_bytes"]}


def measure_loopback(sizes: Sizes) -> Record:
    """Times one TCP stream without TLS."""
    block_count = sizes.file_size // MIB

    def send_blocks(address: tuple[str, int]) -> None:
        block = bytes(MIB)
        with socket.create_connection(address) as sender:
            for _ in range(block_count):
                sender.sendall(block)

    with socket.create_server((LOOPBACK, 0)) as listener, ThreadPoolExecutor() as executor:
        sending = executor.submit(send_blocks, listener.getsockname())
        buffer = bytearray(MIB)
        with listener.accept()[0] as receiver:
            start_time = time.monotonic()
            while receiver.recv_into(buffer):
                pass
            elapsed_seconds = time.monotonic() - start_time
        sending.result()
    return {"bytes_per_second": block_count * MIB / elapsed_seconds}


def flatten_record(record: Record) -> Record:
    """Turns {"commit_seconds": {"p99": 1}} into {"p99_commit_seconds": 1}."""
    flat_record = {key: value for key, value in record.items() if not isinstance(value, dict)}
    for key, value in record.items():
        if isinstance(value, dict):
            flat_record |= {f"{name}_{key}": figure for name, figure in value.items()}
    return flat_record


@dataclass
class Session:
    """Runs `sparsefs bench` on one started system. Every workload gets a new mount, and so does its verification."""

    system: System
    bench_binary: Path
    sizes: Sizes
    timeout: float
    stores_data: bool = True

    def run_workload(self, workload: str, file_name: str, *arguments: str, mount: Mount) -> Record:
        command = [str(self.bench_binary), "bench", str(mount.path), f"--workload={workload}", f"--file={file_name}"]
        reset_peak_memory(mount.pid)
        initial_cpu_seconds = get_cpu_seconds(mount.pid)
        store_pids = self.system.list_store_pids()
        initial_node_cpu_seconds = sum(map(get_cpu_seconds, store_pids))
        report = json.loads(run_on_mount([*command, "--cycles=1", "--json", *arguments], mount, self.timeout))
        record = flatten_record(report["cycles"][0] if "cycles" in report else report.get(workload, report))
        moved_bytes = record.get("written_bytes") or record["read_bytes"]
        record["digest"] = report["digest"]
        record["mount_cpu_seconds_per_gib"] = (get_cpu_seconds(mount.pid) - initial_cpu_seconds) * GIB / moved_bytes
        if store_pids:
            node_cpu_seconds = sum(map(get_cpu_seconds, store_pids)) - initial_node_cpu_seconds
            record["node_cpu_seconds_per_gib"] = node_cpu_seconds * GIB / moved_bytes
        record["mount_peak_memory_bytes"] = get_peak_memory_bytes(mount.pid)
        if "store_sent_bytes" in record:
            record["sent_bytes_per_second"] = record["store_sent_bytes"] / record["elapsed_seconds"]
            record["received_bytes"] = record["store_received_bytes"] + record["peer_received_bytes"]
        return record

    def run_cold(self, workload: str, file_name: str, *arguments: str, faults: tuple[str, ...] = ()) -> Record:
        with self.system.open_mount() as mount:
            if workload == "cycle" and self.stores_data:
                # A host's mount outlives its cycles, so first connections and first page faults are not timed.
                warm_up_arguments = [argument for argument in arguments if not argument.startswith("--count=")]
                warm_up_arguments.append(f"--count={self.sizes.scale_count(60)}")
                self.run_workload(workload, file_name, *warm_up_arguments, mount=mount)
            if not faults:
                return self.run_workload(workload, file_name, *arguments, mount=mount)
            with self.system.inject_faults(*faults):
                return self.run_workload(workload, file_name, *arguments, mount=mount)

    def verify_file(self, file_name: str, record: Record) -> Record:
        """Checks the revision that `record` describes, and returns `record`."""
        if self.stores_data:
            skips_holes = self.system.reports_holes and file_name in (LARGE_FILE, SPARSE_FILE)
            hole_arguments = ["--skip-holes"] if skips_holes else []
            self.run_cold("verify", file_name, f"--digest={record['digest']}", *hole_arguments)
        return record

    def run_and_verify(self, workload: str, file_name: str, *arguments: str, faults: tuple[str, ...] = ()) -> Record:
        return self.verify_file(file_name, self.run_cold(workload, file_name, *arguments, faults=faults))

    @cached_property
    def publish_record(self) -> Record:
        return self.run_cold("publish", BASE_FILE, f"--size={self.sizes.file_size}")

    def get_base_file(self) -> str:
        """Publishes the file on first use."""
        assert self.publish_record
        return BASE_FILE

    def measure_read(self, workload: str, faults: tuple[str, ...] = ()) -> Record:
        return self.run_cold(workload, self.get_base_file(), faults=faults)

    def measure_random_reads(self) -> Record:
        """The injected latency makes round trips countable. The first run caches the tree."""
        file_name = self.get_base_file()
        with self.system.open_mount() as mount:
            self.run_workload("random-read", file_name, "--count=64", mount=mount)
            with self.system.inject_faults(REMOTE_LATENCY):
                record = self.run_workload("random-read", file_name, "--count=100", mount=mount)
        record["round_trip_count"] = record["p50_latency_seconds"] // REMOTE_LATENCY_SECONDS
        record["per_read_bytes"] = record["received_bytes"] / 100
        return record

    def measure_deltas(self, workload: str, count: int, *arguments: str) -> Record:
        count_argument = f"--count={self.sizes.scale_count(count)}"
        return self.run_and_verify(workload, self.get_base_file(), count_argument, *arguments)

    def measure_sparse_cycle(self, faults: tuple[str, ...] = ()) -> Record:
        """The file is ten times the bytes written, so that few deltas overlap, as in a large checkpoint."""
        arguments = ["--sparse", f"--size={10 * self.sizes.file_size}", f"--count={self.sizes.scale_count(500)}"]
        return self.run_and_verify("cycle", SPARSE_FILE, *arguments, faults=faults)

    def measure_uniform_cycle(self) -> Record:
        """For systems that store nothing. Few deltas overlap, so each system processes nearly every byte."""
        with self.system.open_mount() as mount:
            for file_name, count in (("warm-up.bin", 500), (SPARSE_FILE, 1500)):
                count_argument = f"--count={self.sizes.scale_count(count)}"
                record = self.run_workload("cycle", file_name, *UNIFORM_FILE_ARGUMENTS, count_argument, mount=mount)
        return record

    def measure_tiny_writes(self, count: int) -> Record:
        arguments = ["--sparse", f"--size={self.sizes.file_size}", f"--count={self.sizes.scale_count(count)}"]
        return self.run_and_verify("tiny", f"tiny-{count}.bin", *arguments)

    def measure_large_tree_commits(self) -> Record:
        """A sparse 800 GiB file gets as many extents as an aged dense one has."""
        extent_count = self.sizes.scale_count(350_000)
        arguments = ["--sparse", "--size=800GiB", "--max-delta=64", "--hot-percent=0", f"--count={extent_count}"]
        self.run_cold("tiny", LARGE_FILE, *arguments)
        return self.run_and_verify("commit", LARGE_FILE)


# In execution order: reads come before the edits that age the base file.
MEASUREMENTS: dict[str, Callable[[Session], Record]] = {
    "publish": lambda session: session.verify_file(BASE_FILE, session.publish_record),
    "read": lambda session: session.measure_read("read"),
    "remote_read": lambda session: session.measure_read("read", REMOTE_PROFILE),
    "mmap": lambda session: session.measure_read("mmap"),
    "random_read": Session.measure_random_reads,
    "rewrite": lambda session: session.measure_deltas("rewrite", 5),
    "dense_cycle": lambda session: session.measure_deltas("cycle", 500),
    "paced": lambda session: session.measure_deltas("cycle", 120, "--rate=256MiB"),
    "read_modify_write": lambda session: session.measure_deltas("read-modify-write", 120),
    "commit": lambda session: session.run_and_verify("commit", session.get_base_file()),
    "large_tree_commit": Session.measure_large_tree_commits,
    "cycle": Session.measure_sparse_cycle,
    "uniform_cycle": Session.measure_uniform_cycle,
    "remote_cycle": lambda session: session.measure_sparse_cycle(REMOTE_PROFILE),
    "tiny": lambda session: session.measure_tiny_writes(200_000),
    "tiny_2m": lambda session: session.measure_tiny_writes(2_000_000),
}
