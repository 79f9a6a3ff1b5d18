"""Merges the output of `sparsefs bench --json` from many hosts into percentiles and throughput, printed as JSON.

Figures that span hosts (throughput, visibility) are only as accurate as the hosts' clocks. The exit status is 1 if a
host reported an error or a verified file is not at a revision that the cycles can have left.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from typing import Any

from bench.timeline import Hardware, Record, format_timeline, get_percentile

READ_WORKLOADS = ("read", "mmap", "verify")


def summarize_samples(samples: list[float]) -> Record:
    return {f"p{percent}": get_percentile(samples, percent) for percent in (50, 99)} | {"max": max(samples)}


def get_end_time(record: Record) -> float:
    return float(record["start_time"] + record["elapsed_seconds"])


def summarize_records(records: list[Record], volume_key: str) -> Record:
    summary: Record = {"count": len(records), "host_count": len({record["host_index"] for record in records})}
    summary["data"] = ", ".join(sorted({record.get("data", "random") for record in records}))
    for key in dict.fromkeys(key for record in records for key in record):
        values = [record[key] for record in records if key in record]
        if key.endswith("_seconds"):
            summary[key] = summarize_samples(values)
        elif key.endswith("_bytes"):
            summary[key] = sum(values)
    wall_seconds = max(map(get_end_time, records)) - min(record["start_time"] for record in records)
    summary |= {"wall_seconds": wall_seconds, "bytes_per_second": summary[volume_key] / wall_seconds}
    host_rates = [
        sum(record[volume_key] for record in group) / sum(record["elapsed_seconds"] for record in group)
        for group in group_records(records, "host_index").values()
    ]
    return summary | {"host_bytes_per_second": {"min": min(host_rates), "max": max(host_rates)}}


def group_records(records: list[Record], key: str) -> defaultdict[Any, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record[key]].append(record)
    return groups


def measure_visibility(cycles: list[Record], sightings: list[Record]) -> list[float]:
    """Returns, for each watcher and each commit after its first poll, the delay until it saw that or a later step."""
    delays = []
    cycles_by_file = group_records(cycles, "file")
    for host_sightings in group_records(sightings, "host_index").values():
        for file_name, file_sightings in group_records(host_sightings, "file").items():
            first_time = min(sighting["visible_time"] for sighting in file_sightings)
            for cycle in cycles_by_file[file_name]:
                times = [item["visible_time"] for item in file_sightings if item["step_count"] >= cycle["step_count"]]
                if times and get_end_time(cycle) >= first_time:
                    delays.append(max(0.0, min(times) - get_end_time(cycle)))
    return delays


def find_violations(cycles: list[Record], verifications: list[Record], failures: list[Record]) -> list[str]:
    """A file is self-consistent at any revision, so only the writers' records reveal a lost commit.

    Verification follows the last cycle. A failed cycle may have committed, so its file is exempt.
    """
    violations = []
    cycles_by_file = group_records(cycles, "file")
    for file_name, file_cycles in cycles_by_file.items():
        if len(group_records(file_cycles, "host_index")) == 1 and not any(f["file"] == file_name for f in failures):
            ordered = sorted(file_cycles, key=get_end_time)
            for previous, cycle in zip(ordered, ordered[1:], strict=False):
                if cycle["base_digest"] != previous["digest"]:
                    violations.append(f"{file_name}: the commit with digest {previous['digest']} was lost")
    for verification in verifications:
        file_name = verification["file"]
        if cycles_by_file[file_name] and not any(failure["file"] == file_name for failure in failures):
            groups = group_records(cycles_by_file[file_name], "host_index").values()
            if verification["digest"] not in {max(group, key=get_end_time)["digest"] for group in groups}:
                violations.append(f"{file_name}: digest {verification['digest']} is not any host's last commit")
    return violations


def compare_with_link_time(cycles: list[Record], link_seconds_per_byte: float) -> Record:
    """A cycle's link time is the time to send its `dirty_bytes` once. A cycle that changed nothing has none."""
    times = [
        (cycle["elapsed_seconds"], cycle["dirty_bytes"] * link_seconds_per_byte)
        for cycle in cycles
        if cycle.get("dirty_bytes", 0) > 0
    ]
    if not times:
        return {}
    return {
        "link_seconds": summarize_samples([link_seconds for _, link_seconds in times]),
        "link_time_ratio": summarize_samples([seconds / link_seconds for seconds, link_seconds in times]),
    }


def merge_records(records: list[Record], link_seconds_per_byte: float | None = None) -> Record:
    failures = [record for record in records if "error" in record]
    by_workload = group_records([record for record in records if "error" not in record], "workload")
    cycles = by_workload["fleet"]
    summary: Record = {}
    if cycles:
        summary["cycles"] = summarize_records(cycles, "written_bytes")
        if link_seconds_per_byte:
            summary["cycles"] |= compare_with_link_time(cycles, link_seconds_per_byte)
    for workload in (*READ_WORKLOADS, "fleet-verify"):
        if by_workload[workload]:
            summary[workload] = summarize_records(by_workload[workload], "read_bytes")
    if delays := measure_visibility(cycles, by_workload["fleet-watch"]):
        summary["visibility"] = {"count": len(delays), "delay_seconds": summarize_samples(delays)}
    return summary | {"errors": failures, "violations": find_violations(cycles, by_workload["fleet-verify"], failures)}


def main(argument_list: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="FILE", help="JSON lines, in one directory per machine")
    parser.add_argument("--link-mbit-s", type=float, help="each host's link rate; adds cycle time / link time")
    parser.add_argument("--wire-ratio", type=float, default=0, help="bytes sent per dirty byte, without retries")
    parser.add_argument("--store-mbit-s", type=float, help="the rate of all store nodes together, for --timeline")
    parser.add_argument("--timeline", action="store_true", help="print where the time went, as Markdown")
    arguments = parser.parse_args(argument_list)
    if arguments.timeline and arguments.link_mbit_s is None:
        parser.error("--timeline needs --link-mbit-s and --wire-ratio")
    if arguments.store_mbit_s is not None and arguments.store_mbit_s <= 0:
        parser.error("--store-mbit-s must be positive")
    link_seconds_per_byte = None
    if arguments.link_mbit_s is not None:
        if arguments.link_mbit_s <= 0 or arguments.wire_ratio <= 0:
            parser.error("--link-mbit-s and --wire-ratio must both be positive")
        link_seconds_per_byte = arguments.wire_ratio * 8 / (arguments.link_mbit_s * 1e6)
    records = [
        {"machine": path.parent.name} | json.loads(line)
        for path in arguments.paths
        for line in path.read_text().splitlines()
    ]
    summary = merge_records(records, link_seconds_per_byte)
    if arguments.timeline:
        if not any("timeline" in record or record["workload"] == "machine" for record in records):
            parser.error("--timeline needs cycles of `sparsefs bench --mount-pid`, or records of machines")
        store_bytes_per_second = arguments.store_mbit_s and arguments.store_mbit_s * 1e6 / 8
        hardware = Hardware(arguments.link_mbit_s * 1e6 / 8, arguments.wire_ratio, store_bytes_per_second)
        print(format_timeline(records, hardware))
        verified_count = summary.get("fleet-verify", {}).get("count", 0)
        print(f"\n{len(summary['errors'])} errors, {len(summary['violations'])} violations,", end=" ")
        print(f"{verified_count} files verified.")
    else:
        print(json.dumps(summary, indent=1))
    return 1 if summary["errors"] or summary["violations"] else 0
