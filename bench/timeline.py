"""Reports where the time of delta cycles went, as Markdown. docs/benchmarking.md defines each figure.

The input is the cycles of `sparsefs bench --json --mount-pid`, and the records of `bench/monitor_machine.py`.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

Record = dict[str, Any]

MICROSECOND = 1e-6
# Each phase in order, and what a host waits for in it while it neither sends, computes nor uses its disk.
PHASE_WAITS = {
    "start": "waiting: the previous cycle, or a late start",
    "open": "waiting: etcd, in open",
    "header read": "waiting: the header read",
    "writes": "waiting: puts",
    "upload drain": "waiting: puts",
    "tree": "waiting: the tree's gets and puts",
    "etcd commit": "waiting: etcd, in the commit",
    "log wait": "waiting: the metadata log",
    "close": "waiting: close",
}
ACTIVITIES = ["sending", "computing", "disk", *dict.fromkeys(PHASE_WAITS.values())]
REQUEST_HISTOGRAMS = {
    "store_put_seconds": "Chunk put",
    "store_put_window_seconds": "- behind the host's other puts",
    "store_put_hedge_wait_seconds": "- before a hedge or retry",
    "store_put_connect_seconds": "- connecting",
    "store_put_node_queue_seconds": "- in the node's queue",
    "store_put_transfer_seconds": "- network and the node's disk",
    "node_write_seconds": "Durable write of a fragment",
    "store_get_seconds": "Chunk get",
    "etcd_transaction_seconds": "etcd transaction",
    "log_confirmation_seconds": "Log confirmation",
    "anchor_swap_seconds": "Anchor swap",
}
EVENT_COUNTERS = (
    "store_hedges",
    "store_retries",
    "store_degraded_puts",
    "etcd_retries",
    "commit_waits",
    "spilled_bytes",
)


@dataclass(frozen=True)
class Hardware:
    link_bytes_per_second: float
    wire_ratio: float
    store_bytes_per_second: float | None = None  # Of all store nodes together.


@dataclass(frozen=True)
class Interval:
    """Part of a cycle. `end` counts from the cycle's due time, and `shares` add up to 1."""

    end: float
    duration: float
    shares: dict[str, float]


@dataclass(frozen=True)
class Cycle:
    record: Record
    link_seconds: float
    phase_ends: dict[str, float]  # Seconds since the due time.
    intervals: list[Interval]

    @property
    def end(self) -> float:
        return self.phase_ends["close"]

    def get_phase_seconds(self) -> dict[str, float]:
        ends = list(self.phase_ends.values())
        return {name: end - start for name, start, end in zip(self.phase_ends, [0, *ends], ends, strict=False)}

    def get_activity_seconds(self, cutoff: float = math.inf) -> dict[str, float]:
        seconds = dict.fromkeys(ACTIVITIES, 0.0)
        for interval in self.intervals:
            duration = max(0.0, interval.duration - max(0.0, interval.end - cutoff))
            for activity, share in interval.shares.items():
                seconds[activity] += share * duration
        return seconds

    def get_causes(self) -> dict[str, float]:
        """Divides the time to send into the part that the cycle's size explains, and the rest."""
        seconds = self.get_activity_seconds()
        sending_seconds = seconds.pop("sending")
        return {"more work": self.link_seconds, "bytes sent again": sending_seconds - self.link_seconds} | seconds


def get_percentile(samples: Iterable[float], percent: float) -> float:
    """By nearest rank."""
    ordered = sorted(samples)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1]


def find_phase_ends(record: Record) -> dict[str, float]:
    """The mount's metrics divide the fsync, whose last parts are the tree, the etcd commit and the log wait."""
    delay = max(0.0, record["start_time"] - record.get("due_time", record["start_time"]))
    ends = {name: delay + end * MICROSECOND for name, end in record["timeline"]["phase_ends"].items()}
    metrics = record["timeline"]["metrics"]
    commit_start = max(ends["writes"], ends["fsync"] - metrics.get("flush_commit_seconds_sum", 0))
    ends |= {
        "start": delay,
        "upload drain": max(ends["writes"], commit_start - metrics.get("flush_compose_seconds_sum", 0)),
        "tree": commit_start,
        "etcd commit": max(commit_start, ends["fsync"] - metrics.get("log_confirmation_seconds_sum", 0)),
        "log wait": ends["fsync"],
    }
    return {name: ends[name] for name in PHASE_WAITS}


def split_into_intervals(samples: Record, phase_ends: dict[str, float], hardware: Hardware) -> list[Interval]:
    """Each activity takes its busy share of the time that the earlier ones have left."""
    start = phase_ends["start"]
    intervals = [Interval(start, start, {PHASE_WAITS["start"]: 1})]
    for index, microseconds in enumerate(samples["duration"]):
        duration = max(1, microseconds) * MICROSECOND
        busy_seconds = {
            "sending": samples["sent_bytes"][index] / hardware.link_bytes_per_second,
            "computing": (samples["mount_cpu_time"][index] + samples["generator_cpu_time"][index]) * MICROSECOND,
            "disk": samples["disk_busy_time"][index] * MICROSECOND,
        }
        shares: dict[str, float] = {}
        for activity, seconds in busy_seconds.items():
            shares[activity] = (1 - sum(shares.values())) * min(1, seconds / duration)
        sample_end = start + duration
        for phase, phase_end in phase_ends.items():
            end = min(phase_end, sample_end)
            if end > start:
                intervals.append(Interval(end, end - start, shares | {PHASE_WAITS[phase]: 1 - sum(shares.values())}))
                start = end
        start = sample_end
    return intervals


def analyze_cycle(record: Record, hardware: Hardware) -> Cycle:
    phase_ends = find_phase_ends(record)
    link_seconds = record["dirty_bytes"] * hardware.wire_ratio / hardware.link_bytes_per_second
    return Cycle(
        record, link_seconds, phase_ends, split_into_intervals(record["timeline"]["samples"], phase_ends, hardware)
    )


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join("| " + " | ".join(map(str, line)) + " |" for line in lines)


def format_percentiles(samples: list[float], percents: Sequence[int], digits: int = 3) -> list[str]:
    return [f"{get_percentile(samples, percent):.{digits}f}" for percent in percents]


def format_limits(cycles: list[Cycle], hardware: Hardware) -> str:
    series = {
        "Open until close returns, s": [cycle.record["elapsed_seconds"] for cycle in cycles],
        "Link time, s": [cycle.link_seconds for cycle in cycles],
        "Cycle over its link time": [cycle.record["elapsed_seconds"] / cycle.link_seconds for cycle in cycles],
    }
    rows = [[name, *format_percentiles(samples, (50, 90, 99, 100), 2)] for name, samples in series.items()]
    text = format_table([f"{len(cycles)} cycles", "p50", "p90", "p99", "Slowest"], rows)
    if hardware.store_bytes_per_second:
        due_times = [cycle.record["start_time"] - cycle.phase_ends["start"] for cycle in cycles]
        seconds = max(due + cycle.end for due, cycle in zip(due_times, cycles, strict=True)) - min(due_times)
        wire_bytes = sum(cycle.link_seconds for cycle in cycles) * hardware.link_bytes_per_second
        text += (
            f"\n\nThe run took {seconds:.1f} s. The store needs {wire_bytes / hardware.store_bytes_per_second:.1f} s."
        )
    return text


def format_phases(cycles: list[Cycle]) -> str:
    durations = [cycle.get_phase_seconds() for cycle in cycles]
    rows = [
        [
            phase,
            *format_percentiles([cycle.phase_ends[phase] for cycle in cycles], (50, 90, 100)),
            *format_percentiles([seconds[phase] for seconds in durations], (50, 99, 100)),
        ]
        for phase in PHASE_WAITS
    ]
    return format_table(["Phase, s", "Half had finished", "90%", "The last", "Duration: p50", "p99", "Longest"], rows)


def format_activities(cycles: list[Cycle], cutoff: float) -> str:
    seconds = [cycle.get_activity_seconds(cutoff) for cycle in cycles]
    means = {activity: statistics.mean(item[activity] for item in seconds) for activity in ACTIVITIES}
    rows = [[activity, f"{mean:.3f}", f"{mean / sum(means.values()):.1%}"] for activity, mean in means.items()]
    samples = [cycle.record["timeline"]["samples"] for cycle in cycles]
    totals = {name: sum(sum(item[name]) for item in samples) for name in samples[0]}
    return (
        format_table([f"Hosts, in the first {cutoff:.2f} s", "Mean, s", "Share"], rows)
        + f"\n\nDuring a cycle, the mount used {totals['mount_cpu_time'] / totals['duration']:.2f} cores"
        + f" and the load generator {totals['generator_cpu_time'] / totals['duration']:.2f}."
    )


def format_tail(cycles: list[Cycle], cutoff: float) -> str:
    """A cycle's cause is the activity that exceeds its median by the most seconds."""
    all_causes = [cycle.get_causes() for cycle in cycles]
    medians = {name: statistics.median(causes[name] for causes in all_causes) for name in all_causes[0]}
    groups: defaultdict[str, list[tuple[Cycle, float]]] = defaultdict(list)
    for cycle, causes in zip(cycles, all_causes, strict=True):
        if cycle.end >= cutoff:
            excess, name = max((causes[name] - medians[name], name) for name in medians)
            groups[name].append((cycle, excess))
    slowest_cutoff = get_percentile((cycle.end for cycle in cycles), 99)
    rows = [
        [
            name,
            len(group),
            sum(cycle.end >= slowest_cutoff for cycle, _ in group),
            *format_percentiles([excess for _, excess in group], (50, 100), 2),
            sum("-hot-" in cycle.record.get("file", "") for cycle, _ in group),
            Counter(cycle.record.get("machine") for cycle, _ in group).most_common(1)[0][1],
        ]
        for name, group in sorted(groups.items(), key=lambda item: -len(item[1]))
    ]
    header = ["Why the last 10% were last", "Cycles", "Of the last 1%", "Excess, s: p50", "Largest", "On a hot file"]
    return format_table([*header, "Most on one machine"], rows)


def find_bucket_bounds(metrics: Counter[str], name: str, percents: Sequence[int]) -> list[str]:
    """Returns the upper bound, in milliseconds, of the histogram's bucket that has each percentile."""
    counts = {float(key.split(":")[1]): count for key, count in metrics.items() if key.startswith(f"{name}_bucket:")}
    total_count = counts[math.inf]
    bounds = [min(bound for bound in counts if counts[bound] * 100 >= total_count * percent) for percent in percents]
    return [f"≤ {bound * 1000:g}" for bound in bounds]


def format_requests(cycles: list[Cycle], machines: list[Record]) -> str:
    rows = []
    if calls := [call / 1000 for cycle in cycles for call in cycle.record["timeline"]["write_calls"]]:
        rows.append(
            ["`write` call", len(calls), f"{statistics.mean(calls):.1f}", *format_percentiles(calls, (50, 99), 1)]
        )
    events = []
    for role in dict.fromkeys(machine["role"] for machine in machines):
        metrics: Counter[str] = sum(
            (Counter(machine["metrics"]) for machine in machines if machine["role"] == role), Counter()
        )
        for name, label in REQUEST_HISTOGRAMS.items():
            if count := int(metrics[f"{name}_count"]):
                mean = f"{metrics[f'{name}_sum'] * 1000 / count:.1f}"
                rows.append([f"{label} ({role})", count, mean, *find_bucket_bounds(metrics, name, (50, 99))])
        events += [f"{name} {count:.0f} ({role})" for name in EVENT_COUNTERS if (count := metrics[f"{name}_total"])]
    table = format_table(["Single requests, ms", "Count", "Mean", "p50", "p99"], rows)
    return table + (f"\n\nEvents: {', '.join(events)}." if events else "")


def format_machines(machines: list[Record], start_time: float, end_time: float) -> str:
    keys = {"cpu_share": ".0%", "disk_share": ".0%", "received_mbit_s": ".0f", "sent_mbit_s": ".0f"}
    means_by_role: defaultdict[str, list[dict[str, float]]] = defaultdict(list)
    for machine in machines:
        if samples := [sample for sample in machine["samples"] if start_time < sample["time"] <= end_time + 1]:
            means_by_role[machine["role"]].append({key: statistics.mean(item[key] for item in samples) for key in keys})
    rows = []
    for role, means in means_by_role.items():
        columns = [([mean[key] for mean in means], style) for key, style in keys.items()]
        cells = [f"{statistics.median(values):{style}}; {max(values):{style}}" for values, style in columns]
        rows.append([f"{len(means)} {role}", *cells])
    return format_table(["Machines: median; busiest", "CPU", "Disk", "Mbit/s in", "Mbit/s out"], rows)


def format_timeline(records: list[Record], hardware: Hardware) -> str:
    """`records` must have a cycle with a timeline, or a machine."""
    cycles = [analyze_cycle(record, hardware) for record in records if "timeline" in record]
    machines = [record for record in records if record.get("workload") == "machine"]
    sections = []
    if cycles:
        cutoff = get_percentile((cycle.end for cycle in cycles), 90)
        sections += [format_limits(cycles, hardware), format_phases(cycles)]
        sections += [format_activities(cycles, cutoff), format_tail(cycles, cutoff)]
    sections.append(format_requests(cycles, machines))
    timed_records = [record for record in records if "start_time" in record]
    if machines and timed_records:
        end_time = get_percentile((record["start_time"] + record["elapsed_seconds"] for record in timed_records), 90)
        sections.append(format_machines(machines, min(record["start_time"] for record in timed_records), end_time))
    return "\n\n".join(sections)
