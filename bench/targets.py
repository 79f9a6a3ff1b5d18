"""The performance targets. A figure is named SYSTEM.MEASUREMENT.FIELD."""

from dataclasses import dataclass

from bench.measurements import GIB, Record

DISK = "roofline.disk.bytes_per_second"


@dataclass(frozen=True)
class Target:
    """A bound on `numerator`, or on its ratio to `denominator`."""

    row: str
    label: str
    numerator: str
    denominator: str | None
    is_minimum: bool
    bound: float
    unit: float = 1

    def list_measurements(self) -> list[str]:
        return [name.rpartition(".")[0] for name in (self.numerator, self.denominator) if name]

    def evaluate(self, records: dict[str, Record]) -> float | None:
        """Returns None if `records`, keyed by SYSTEM.MEASUREMENT, lacks an operand."""
        if not all(name in records for name in self.list_measurements()):
            return None

        def get_figure(name: str) -> float:
            measurement, _, field = name.rpartition(".")
            return float(records[measurement][field])

        return get_figure(self.numerator) / (get_figure(self.denominator) if self.denominator else self.unit)

    def compute_score(self, value: float) -> float:
        """Returns a ratio that is at least 1 if `value` meets the target."""
        return value / self.bound if self.is_minimum else self.bound / max(value, self.bound / 1000)


def require_at_least(
    row: str, label: str, bound: float, numerator: str, denominator: str | None = None, unit: float = 1
) -> Target:
    return Target(row, label, numerator, denominator, True, bound, unit)


def require_at_most(
    row: str, label: str, bound: float, numerator: str, denominator: str | None = None, unit: float = 1
) -> Target:
    return Target(row, label, numerator, denominator, False, bound, unit)


# Disk utilization counts the bytes sent to the store nodes: they include the redundancy, and exclude bytes that were
# overwritten before their upload.
TARGETS = [
    require_at_least("cycle-ec", "Cycle, 4+2: store writes / disk", 0.85, "ec.cycle.sent_bytes_per_second", DISK),
    require_at_least(
        "cycle-ec", "Cycle, 4+2: speed / SeaweedFS", 4, "ec.cycle.bytes_per_second", "seaweedfs.cycle.bytes_per_second"
    ),
    require_at_least(
        "cycle-copies", "Cycle, 3 copies: store writes / disk", 0.85, "copies.cycle.sent_bytes_per_second", DISK
    ),
    require_at_least(
        "cycle-copies", "Cycle, 3 copies: speed / SeaweedFS", 2,
        "copies.cycle.bytes_per_second", "seaweedfs.cycle.bytes_per_second",
    ),
    require_at_least(
        "cycle-dense", "Cycle, 4+2, dense file: store writes / disk", 0.85, "ec.dense_cycle.sent_bytes_per_second", DISK
    ),
    require_at_least("cycle-tmpfs", "Cycle, store on tmpfs: GiB/s", 3, "tmpfs.cycle.bytes_per_second", unit=GIB),
    require_at_least(
        "pipeline", "Cycle: speed / pipeline", 0.75,
        "unstored.uniform_cycle.bytes_per_second", "pipeline.uniform_cycle.bytes_per_second",
    ),
    require_at_most(
        "pipeline", "Cycle: mount CPU / pipeline", 1.3,
        "unstored.uniform_cycle.mount_cpu_seconds_per_gib", "pipeline.uniform_cycle.mount_cpu_seconds_per_gib",
    ),
    require_at_most(
        "pipeline", "Cycle: nodes' CPU / pipeline", 1.4,
        "unstored.uniform_cycle.node_cpu_seconds_per_gib", "pipeline.uniform_cycle.node_cpu_seconds_per_gib",
    ),
    require_at_least(
        "serialized", "Serialized cycle: speed / discarding daemon", 0.9,
        "serialized.uniform_cycle.bytes_per_second", "serialized_discard.uniform_cycle.bytes_per_second",
    ),
    require_at_most(
        "cycle-remote", "Cycle, remote profile: time / local", 1.15,
        "ec.cycle.bytes_per_second", "ec.remote_cycle.bytes_per_second",
    ),
    require_at_most("paced", "fsync after writing at 256 MiB/s: s", 0.3, "ec.paced.flush_seconds"),
    require_at_most(
        "tiny", "200,000 tiny writes: time / discarding daemon", 2,
        "ec.tiny.elapsed_seconds", "discard.tiny.elapsed_seconds",
    ),
    require_at_most("tiny", "200,000 tiny writes: fsync s", 1, "ec.tiny.flush_seconds"),
    require_at_most(
        "tiny-2m", "2,000,000 tiny writes: time / 200,000", 12, "ec.tiny_2m.elapsed_seconds", "ec.tiny.elapsed_seconds"
    ),
    require_at_most("tiny-2m", "2,000,000 tiny writes: mount GiB", 1, "ec.tiny_2m.mount_peak_memory_bytes", unit=GIB),
    require_at_most("commit", "4 KiB commit: p99 ms", 20, "ec.commit.p99_commit_seconds", unit=0.001),
    require_at_most(
        "commit", "4 KiB commit, 800 GiB tree: p99 ms", 20, "ec.large_tree_commit.p99_commit_seconds", unit=0.001
    ),
    require_at_least("publish", "Publish: store writes / disk", 0.85, "ec.publish.sent_bytes_per_second", DISK),
    require_at_most(
        "rewrite", "Rewrite, 1% changed: upload / first upload", 0.1,
        "ec.rewrite.store_sent_bytes", "ec.publish.store_sent_bytes",
    ),
    require_at_least(
        "read", "Cold read: speed / SeaweedFS", 2, "ec.read.bytes_per_second", "seaweedfs.read.bytes_per_second"
    ),
    require_at_least(
        "read", "Cold read, remote profile: speed / local", 0.8,
        "ec.remote_read.bytes_per_second", "ec.read.bytes_per_second",
    ),
    require_at_most(
        "read-modify-write", "Read-modify-write: downloaded / read", 1.2,
        "ec.read_modify_write.received_bytes", "ec.read_modify_write.read_bytes",
    ),
    require_at_least("mmap", "Cold mmap: speed / read", 0.5, "ec.mmap.bytes_per_second", "ec.read.bytes_per_second"),
    require_at_most("random-read", "Random 4 KiB read: median round trips", 1, "ec.random_read.round_trip_count"),
    require_at_most("random-read", "Random 4 KiB read: KiB fetched", 128, "ec.random_read.per_read_bytes", unit=1024),
]  # fmt: skip
