"""Measures the delta cycle of sparsefs, s3fs and rclone alternately on one MinIO server, and counts their requests.

Each system publishes a file, runs the same cycles on a new mount, and verifies every byte on a third. A time ends when
the data is in the bucket.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bench.measurements import BASE_FILE, GIB, MIB, Record, Session, Sizes
from bench.systems import Mount, SparseFs, System
from harness.minio_server import ACCESS_KEY, BUCKET, REGION, SECRET_KEY, MinioServer
from harness.processes import fetch_text, wait_until

SYSTEM_NAMES = ("sparsefs", "s3fs", "rclone")
SERVER_METRICS = {
    "request_count": "minio_api_requests_total",
    "uploaded_bytes": "minio_api_requests_traffic_received_bytes",
    "downloaded_bytes": "minio_api_requests_traffic_sent_bytes",
}


class S3Fs(System):
    def __init__(self, directory: Path, cleanups: contextlib.ExitStack, program: Path, minio: MinioServer) -> None:
        super().__init__(directory, cleanups)
        self.program = program
        self.options = f"url={minio.endpoint},endpoint={REGION},use_path_request_style,tmpdir={directory}"

    def open_mount(self) -> contextlib.AbstractContextManager[Mount]:
        return self.run_mount_process(lambda path: [self.program, BUCKET, path, "-f", "-o", self.options])


class Rclone(System):
    def __init__(self, directory: Path, cleanups: contextlib.ExitStack, program: Path, minio: MinioServer) -> None:
        super().__init__(directory, cleanups)
        self.program = program
        self.flags = ["--s3-provider=Minio", f"--s3-endpoint={minio.endpoint}", f"--s3-region={REGION}"]
        self.flags += [f"--s3-access-key-id={ACCESS_KEY}", f"--s3-secret-access-key={SECRET_KEY}"]
        self.flags += [f"--config={os.devnull}", "--vfs-cache-mode=full", "--vfs-write-back=0s"]

    @contextlib.contextmanager
    def open_mount(self) -> Iterator[Mount]:
        with tempfile.TemporaryDirectory(prefix="cache-", dir=self.directory) as cache:
            flags = [*self.flags, f"--cache-dir={cache}"]
            with self.run_mount_process(lambda path: [self.program, "mount", f":s3:{BUCKET}", path, *flags]) as mount:
                yield mount

    def wait_for_upload(self) -> None:
        """Neither fsync nor close waits for it."""

        def is_clean() -> bool:
            paths = list(self.directory.glob(f"cache-*/vfsMeta/**/{BASE_FILE}"))
            return bool(paths) and all('"Dirty": false' in path.read_text() for path in paths)

        wait_until(is_clean, "rclone's upload")


def read_server_counters(minio: MinioServer) -> dict[str, float]:
    text = fetch_text(f"{minio.endpoint}/minio/metrics/v3/api/requests")
    return {
        name: sum(map(float, re.findall(rf"^{metric}\{{.*\}} (\S+)$", text, re.MULTILINE)))
        for name, metric in SERVER_METRICS.items()
    }


def measure_workload(session: Session, minio: MinioServer, mount: Mount, workload: str, *arguments: str) -> Record:
    initial_counters = read_server_counters(minio)
    record = session.run_workload(workload, BASE_FILE, *arguments, mount=mount)
    if isinstance(session.system, Rclone) and workload != "verify":
        start_time = time.monotonic()
        session.system.wait_for_upload()
        record["elapsed_seconds"] += time.monotonic() - start_time
    print(f"  {type(session.system).__name__} {workload}: {record['elapsed_seconds']:.2f} s", flush=True)
    return record | {name: value - initial_counters[name] for name, value in read_server_counters(minio).items()}


def measure_system(name: str, arguments: argparse.Namespace, minio: MinioServer, seed: int) -> dict[str, Record]:
    with contextlib.ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory)))
        system: System
        if name == "sparsefs":
            settings = [f"{key}={str(value).lower()}" for key, value in minio.create_config().items()]
            # Collection would add its requests to those of the cycle.
            system = SparseFs(directory, cleanups, arguments.binary, 0, [*settings, "maintenance.interval=1h"])
        else:
            system = (S3Fs if name == "s3fs" else Rclone)(directory, cleanups, arguments.peer_directory / name, minio)
        session = Session(system, arguments.binary, Sizes(1), timeout=600)
        records = {}
        with system.open_mount() as mount:
            records["publish"] = measure_workload(session, minio, mount, "publish", f"--size={arguments.size * MIB}")
        with system.open_mount() as mount:
            for index, step in enumerate(["first cycle", "second cycle"]):
                cycle_arguments = [f"--count={arguments.deltas}", f"--seed={2 * seed + index}"]
                records[step] = measure_workload(session, minio, mount, "cycle", *cycle_arguments)
        with system.open_mount() as mount:
            digest_argument = f"--digest={records['second cycle']['digest']}"
            records["cold read"] = measure_workload(session, minio, mount, "verify", digest_argument)
    for key in minio.list_objects():
        minio.send_request("DELETE", key)
    return records


def print_table(rounds: list[dict[str, dict[str, Record]]]) -> None:
    print("| Step | System | Seconds, median (range) | Speed / s3fs | Requests / GiB | Sent / B | Fetched / B |")
    print("|---|---|---|---|---|---|---|")
    for step in rounds[0]["sparsefs"]:
        for name in SYSTEM_NAMES:
            records = [systems[name][step] for systems in rounds]
            seconds = [record["elapsed_seconds"] for record in records]
            ratios = [row["s3fs"][step]["elapsed_seconds"] / row[name][step]["elapsed_seconds"] for row in rounds]
            byte_count = sum(record.get("written_bytes") or record["read_bytes"] for record in records)
            request_rate, sent_rate, fetched_rate = (
                sum(record[counter] for record in records) / byte_count for counter in SERVER_METRICS
            )
            print(
                f"| {step} | {name} | {statistics.median(seconds):.2f} ({min(seconds):.2f}-{max(seconds):.2f})"
                f" | {statistics.median(ratios):.1f} ({min(ratios):.1f}-{max(ratios):.1f})"
                f" | {request_rate * GIB:.0f} | {sent_rate:.2f} | {fetched_rate:.2f} |"
            )


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=4096, help="the file size in MiB")
    parser.add_argument("--deltas", type=int, default=120, help="deltas of 1 to 16 MiB in each cycle")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--binary", type=os.path.abspath, default="build/bin/sparsefs")
    parser.add_argument("--peer-directory", type=Path, required=True, help="absolute; holds s3fs and rclone")
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="needs 4 times --size")
    parser.add_argument("--output", type=Path, default=Path("build/bench-s3.json"))
    arguments = parser.parse_args(argument_list)
    arguments.data_directory = arguments.data_directory.absolute()
    rounds = []
    with MinioServer(arguments.data_directory) as minio:
        for number in range(1, arguments.rounds + 1):
            rounds.append({name: measure_system(name, arguments, minio, seed=number) for name in SYSTEM_NAMES})
            print(f"Finished round {number}; load average {os.getloadavg()[0]:.0f}", flush=True)
    arguments.output.write_text(json.dumps(rounds, indent=1) + "\n")
    print_table(rounds)
