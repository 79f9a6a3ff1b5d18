"""`sparsefs bench` is the oracle of every benchmark, so these tests check that it detects wrong data."""

import json
import os
import re
import subprocess
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import REPOSITORY, run_sparsefs
from harness.processes import run_command

MIB = 1 << 20
FILE_SIZE = 16 * MIB + 13
SMALL_CYCLES = [f"--size={FILE_SIZE}", "--max-delta=1MiB", "--min-delta=1000", "--count=40", "--cycles=2"]


def run_bench(*arguments):
    return [json.loads(line) for line in run_sparsefs("bench", *arguments, "--json").stdout.splitlines()]


def get_failure_message(*arguments):
    result = run_sparsefs("bench", *arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def flip_byte(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def merge_fleet_records(records, directory, *arguments):
    path = directory / "records.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    command = [sys.executable, "-m", "bench", "merge-fleet", path, *arguments]
    result = subprocess.run(command, capture_output=True, cwd=REPOSITORY)
    return result.returncode, json.loads(result.stdout)


@pytest.mark.parametrize("workload", ["cycle", "read-modify-write", "tiny", "commit", "publish", "rewrite"])
@pytest.mark.parametrize("creation_arguments", [[], ["--sparse"], ["--data=bf16"]])
def test_write_workload_verifies_and_removes_its_file(tmp_path, workload, creation_arguments):
    [report] = run_bench(tmp_path, tmp_path, f"--workload={workload}", *SMALL_CYCLES, *creation_arguments)
    assert report["verify"]["read_bytes"] == FILE_SIZE
    assert list(tmp_path.iterdir()) == []


def test_overlapping_deltas_give_the_same_file_with_any_thread_count(tmp_path):
    for thread_count in (1, 32):
        [report] = run_bench(tmp_path, *SMALL_CYCLES, "--seed=7", f"--threads={thread_count}", f"--file={thread_count}")
        assert report["summary"]["dirty_bytes"] < 0.8 * report["summary"]["written_bytes"]
    assert (tmp_path / "1").read_bytes() == (tmp_path / "32").read_bytes()


@pytest.mark.parametrize(("data_kind", "min_ratio"), [("random", 1), ("bf16", 0.75)])
def test_data_is_not_repeated_in_a_file_or_by_a_second_run_with_the_same_seed(tmp_path, data_kind, min_ratio):
    payloads = []
    for _ in range(2):
        run_bench(tmp_path, *SMALL_CYCLES, "--seed=7", "--file=f", f"--data={data_kind}")
        payloads.append((tmp_path / "f").read_bytes()[MIB:])
    assert payloads[0] != payloads[1]
    assert len(zlib.compress(payloads[1], 1)) >= min_ratio * len(payloads[1])
    blocks = [payloads[1][offset : offset + 64] for offset in range(0, len(payloads[1]), 64)]
    assert len(set(blocks)) == len(blocks)


def test_file_of_both_data_kinds_verifies_without_an_argument(tmp_path):
    for data_kind in ("random", "bf16", "random"):
        run_bench(tmp_path, *SMALL_CYCLES, "--file=f", f"--data={data_kind}")
    assert run_bench(tmp_path, "--file=f", "--workload=verify")[0]["data"] == "mixed"


@pytest.mark.parametrize("offset", [MIB - 1, MIB, 9 * MIB + 5, FILE_SIZE - 1])
@pytest.mark.parametrize("arguments", [["--workload=verify"], ["--workload=mmap"], ["--workload=read", "--skip-holes"]])
def test_one_wrong_byte_is_reported_with_its_offset(tmp_path, offset, arguments):
    run_bench(tmp_path, f"--size={FILE_SIZE}", "--max-delta=1MiB", "--count=1", "--sparse", "--file=f")
    run_bench(tmp_path, "--file=f", *arguments)
    flip_byte(tmp_path / "f", offset)
    assert f"wrong byte at offset {offset}:" in get_failure_message(tmp_path, "--file=f", *arguments)


@pytest.mark.parametrize("workload", ["random-read", "read-modify-write"])
def test_partial_reads_detect_lost_data(tmp_path, workload):
    run_bench(tmp_path, *SMALL_CYCLES, "--file=f")
    os.truncate(tmp_path / "f", MIB)
    os.truncate(tmp_path / "f", FILE_SIZE)
    assert "wrong byte" in get_failure_message(tmp_path, "--file=f", f"--workload={workload}", *SMALL_CYCLES)


def test_wrong_size_corrupt_table_and_stale_revision_are_reported(tmp_path):
    verify_arguments = [tmp_path, "--file=f", "--workload=verify", "--visibility-timeout=100ms"]
    run_bench(tmp_path, *SMALL_CYCLES, "--file=f")
    old_contents = (tmp_path / "f").read_bytes()
    [report] = run_bench(tmp_path, *SMALL_CYCLES, "--file=f")
    run_bench(*verify_arguments, f"--digest={report['digest']}")
    (tmp_path / "f").write_bytes(old_contents)
    assert f"expected {report['digest']}" in get_failure_message(*verify_arguments, f"--digest={report['digest']}")
    flip_byte(tmp_path / "f", 40)
    assert "step table" in get_failure_message(*verify_arguments)
    os.truncate(tmp_path / "f", FILE_SIZE + 1)
    assert "file size" in get_failure_message(*verify_arguments)


@pytest.mark.parametrize("workload", ["cycle", "publish", "rewrite"])
def test_foreign_file_is_left_unchanged(tmp_path, workload):
    contents = os.urandom(2 * MIB)
    (tmp_path / "f").write_bytes(contents)
    get_failure_message(tmp_path, *SMALL_CYCLES, "--file=f", f"--workload={workload}")
    assert (tmp_path / "f").read_bytes() == contents


@pytest.mark.parametrize(
    ("argument", "message"),
    [
        ("--workload=none", "--workload none"),
        ("--data=fp4", "--data fp4"),
        ("--threads=0", "--threads"),
        ("--size=1MiB", "--size"),
        ("--size=8MiB", "do not fit"),
        ("--host-index=1", "--host-index"),
        ("--mount-pid=2000000000", "process 2000000000"),
        ("--workload=verify", "needs --file"),
    ],
)
def test_bad_argument_is_named(tmp_path, argument, message):
    assert message in get_failure_message(tmp_path, argument)
    assert list(tmp_path.iterdir()) == []


def test_cycles_on_sparsefs_make_one_revision_each_and_report_traffic(shared_cluster, shared_directories):
    [report] = run_bench(*shared_directories, *SMALL_CYCLES, "--file=f", "--verify-every-cycle")
    assert report["verified"]
    assert report["summary"]["store_sent_bytes"] >= shared_cluster.default_copy_count * report["summary"]["dirty_bytes"]
    assert len(shared_cluster.get_log(shared_directories[1] / "f")) >= 3


def test_fleet_on_hot_files_verifies_and_a_lost_commit_is_reported(shared_directories, tmp_path):
    def run_on_all_hosts(workload, *arguments):
        def run_host(index):
            host_arguments = [f"--host-index={index}", "--host-count=2", "--hot-files=1", "--hot-file-percent=50"]
            return run_bench(shared_directories[index], f"--workload={workload}", *host_arguments, *arguments)

        with ThreadPoolExecutor() as executor:
            return [record for records in executor.map(run_host, range(2)) for record in records]

    setup_records = run_on_all_hosts("fleet-setup", f"--size={FILE_SIZE}", "--data=bf16")
    cycles = run_on_all_hosts("fleet", "--max-delta=100KiB", "--count=8", "--cycles=24", f"--start-time={time.time()}")
    verifications = run_on_all_hosts("fleet-verify")
    exit_status, summary = merge_fleet_records(cycles + verifications, tmp_path)
    assert (exit_status, summary["cycles"]["count"], summary["fleet-verify"]["count"]) == (0, 48, 3)

    initial_digests = {record["file"]: record["digest"] for record in setup_records}
    stale_verifications = [record | {"digest": initial_digests[record["file"]]} for record in verifications]
    exit_status, summary = merge_fleet_records(cycles + stale_verifications, tmp_path)
    assert (exit_status, len(summary["violations"])) == (1, 3)


def test_merge_divides_each_cycle_time_by_its_own_link_time(tmp_path):
    cycle = {"workload": "fleet", "file": "f", "start_time": 0, "written_bytes": 10**9, "data": "bf16"}
    records = [
        cycle | {"host_index": index, "dirty_bytes": dirty_bytes, "elapsed_seconds": 3}
        for index, dirty_bytes in enumerate([10**8, 2 * 10**8, 0])
    ]
    _, summary = merge_fleet_records(records, tmp_path, "--link-mbit-s=1000", "--wire-ratio=1.25")
    assert summary["cycles"]["link_time_ratio"] == pytest.approx({"p50": 1.5, "p99": 3, "max": 3})


def test_cycle_benchmark_reports_the_cpu_time_of_mount_and_nodes(tmp_path):
    options = ["--count=12", "--rounds=1", f"--data-directory={tmp_path}", f"--tmpfs-directory={tmp_path}"]
    output = run_command(sys.executable, "-m", "bench", "cycle", *options, cwd=REPOSITORY).stdout
    rows = re.findall(r"^(\w+) .* GiB/s; CPU s/GiB: mount ([\d.]+), nodes ([\d.]+)$", output, re.MULTILINE)
    assert [row[0] for row in rows] == ["discard", "tmpfs"]
    assert all(float(cpu_seconds) > 0 for row in rows for cpu_seconds in row[1:])
