"""Tests the report of where a cycle's time goes."""

import json
import sys

import pytest

from harness.cluster import REPOSITORY
from harness.processes import run_command

LINK_ARGUMENTS = ["--link-mbit-s=8", "--wire-ratio=1"]  # 1,000,000 bytes a second.
SECOND = 1_000_000


def run_benchmark(*arguments):
    """Returns the cells of each table row by its first one."""
    output = run_command(sys.executable, "-m", "bench", *arguments, cwd=REPOSITORY).stdout
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in output.splitlines() if line.startswith("|")]
    tables = {}
    for name, *cells in rows:
        tables.setdefault(name, []).append(cells)
    return tables


def make_cycle(host_index, log_seconds):
    """Computes for 1 s in its writes, sends at half the link's rate for 2 s, and then waits for the log."""
    end = (3 + log_seconds) * SECOND
    samples = {
        "duration": [SECOND, 2 * SECOND, log_seconds * SECOND],
        "mount_cpu_time": [4 * SECOND, 0, 0],
        "generator_cpu_time": [0, 0, 0],
        "disk_busy_time": [0, 0, 0],
        "sent_bytes": [0, 10**6, 0],
    }
    timeline = {
        "phase_ends": {"open": 0, "header read": 0, "writes": SECOND, "fsync": end, "close": end},
        "samples": samples,
        "write_calls": [SECOND],
        "metrics": {"flush_commit_seconds_sum": log_seconds, "log_confirmation_seconds_sum": log_seconds},
    }
    record = {"workload": "fleet", "file": "f", "host_index": host_index, "written_bytes": 10**6, "dirty_bytes": 10**6}
    return record | {"start_time": 100, "elapsed_seconds": 3 + log_seconds, "timeline": timeline}


def test_report_divides_the_time_up_to_the_90th_percentile_and_explains_the_tail(tmp_path):
    buckets = {"0.001": 0, "0.002": 98, "0.004": 98, "0.008": 100, "inf": 100}
    metrics = {f"store_put_seconds_bucket:{bound}": count for bound, count in buckets.items()}
    metrics |= {"store_put_seconds_count": 100, "store_put_seconds_sum": 0.2}
    sample = {"time": 101, "cpu_share": 0.5, "disk_share": 0.25, "received_mbit_s": 1, "sent_mbit_s": 2}
    machine = {"workload": "machine", "role": "host", "metrics": metrics}
    machine["samples"] = [sample, sample | {"time": 110, "cpu_share": 1}]
    records = [make_cycle(index, log_seconds) for index, log_seconds in enumerate([1] * 8 + [2, 12])]
    path = tmp_path / "records.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in [*records, machine]))

    rows = run_benchmark("merge-fleet", "--timeline", *LINK_ARGUMENTS, path)

    assert rows["Cycle over its link time"] == [["4.00", "5.00", "15.00", "15.00"]]
    assert rows["upload drain"] == [["3.000", "3.000", "3.000", "2.000", "2.000", "2.000"]]
    assert rows["log wait"] == [["4.000", "5.000", "15.000", "1.000", "12.000", "12.000"]]
    assert rows["sending"] == rows["computing"] == rows["waiting: puts"] == [["1.000", "23.8%"]]
    assert rows["waiting: the metadata log"] == [["1.200", "28.6%"], ["2", "1", "1.00", "11.00", "0", "2"]]
    assert rows["Chunk put (host)"] == [["100", "2.0", "≤ 2", "≤ 8"]]
    assert rows["1 host"] == [["50%; 50%", "25%; 25%", "1; 1", "2; 2"]]


def test_host_benchmark_accounts_for_the_whole_cycle_of_a_live_mount(tmp_path):
    rows = run_benchmark("host", "--count=8", "--cycles=1", f"--data-directory={tmp_path}")

    cycle_seconds = float(rows["Open until close returns, s"][0][0])
    activities = [name for name in rows if name in ("sending", "computing", "disk") or name.startswith("waiting")]
    assert sum(float(rows[name][0][0]) for name in activities) == pytest.approx(cycle_seconds, rel=0.2, abs=0.05)
    assert float(rows["sending"][0][0]) > 0
    assert float(rows["log wait"][0][3]) + float(rows["etcd commit"][0][3]) > 0
    assert rows["`write` call"][0][0] == "8"
    assert int(rows["Chunk put (local)"][0][0]) > 0
