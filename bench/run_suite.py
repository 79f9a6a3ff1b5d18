"""Measures the rooflines, SeaweedFS and sparsefs alternately, and compares sparsefs with its targets.

Only one system runs at a time, on a new directory. The exit status is 1 if a measurement failed or read a wrong byte;
a missed target is only reported.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
import time
from pathlib import Path

from bench.measurements import MEASUREMENTS, Record, Session, Sizes, describe_machine, measure_disk, measure_loopback
from bench.report import draw_chart, evaluate_targets, format_figures, format_targets
from bench.rooflines import DiscardFs, PipelineFs
from bench.systems import SeaweedFs, SparseFs, System
from bench.targets import TARGETS
from harness.processes import run_command

STORE_COUNTS = {"ec": 6, "copies": 3, "tmpfs": 6, "unstored": 6, "serialized": 6}
# The nodes of these clusters discard fragments, and repair would spend CPU time on them.
DISCARDING_SETTINGS = {
    "unstored": ["maintenance.interval=1h"],
    "serialized": ["maintenance.interval=1h", "mount.passthrough=false"],
}
ROOFLINE_SYSTEMS = ("discard", "serialized_discard", "pipeline")
REFERENCE_SYSTEMS = (*ROOFLINE_SYSTEMS, "seaweedfs")
# Too slow to repeat within the suite's time budget.
FIRST_ROUND_MEASUREMENTS = {"ec.tiny_2m", "ec.large_tree_commit"}
# Each gets a new instance of the system, because a disk may slow down once earlier data has filled its write cache.
CYCLE_MEASUREMENTS = ["cycle", "remote_cycle", "uniform_cycle"]


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    rows = list(dict.fromkeys(target.row for target in TARGETS))
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--rows", nargs="+", choices=rows, default=rows, metavar="ROW", help=f"any of {', '.join(rows)}")
    add_option("--scale", type=float, default=1, help="multiplies the 4 GiB file size and the delta counts")
    add_option("--rounds", type=int, default=3, help="how many times each system is measured")
    add_option("--build-directory", type=Path, default=Path("build"), help="supplies `sparsefs bench` and rooflines")
    add_option("--binary", type=Path, action="append", help="the sparsefs under test; repeat it to alternate several")
    add_option("--set", action="append", default=[], metavar="KEY=VALUE", help="a config value for every node")
    add_option("--weed", type=Path, default=Path(".env-peers/bin/weed"), help="the SeaweedFS program")
    add_option("--without-seaweedfs", action="store_true", help="leave the ratios to SeaweedFS unmeasured")
    add_option("--data-directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure; needs 45 GiB")
    add_option("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="needs 13 GiB")
    add_option("--output-directory", type=Path, default=Path("build/bench-results"), help="gets JSON and SVG files")
    add_option("--timeout", type=float, default=180, help="seconds for one workload")
    arguments = parser.parse_args(argument_list)
    if arguments.scale <= 0 or arguments.rounds < 1:
        parser.error("--scale and --rounds must be positive")
    arguments.programs = arguments.build_directory.absolute() / "bin"
    arguments.binary = [path.absolute() for path in arguments.binary or [arguments.programs / "sparsefs"]]
    return arguments


def create_temporary_directory(parent_directory: Path, cleanups: contextlib.ExitStack) -> Path:
    directory = tempfile.TemporaryDirectory(prefix="sparsefs-bench-", dir=parent_directory.absolute())
    return Path(cleanups.enter_context(directory))


class Suite:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.sizes = Sizes(arguments.scale)
        self.targets = [target for target in TARGETS if target.row in arguments.rows]
        self.selected_names = {name for target in self.targets for name in target.list_measurements()}
        self.selected_names |= {"discard.cycle", "discard.publish"}
        if arguments.without_seaweedfs:
            self.selected_names = {name for name in self.selected_names if not name.startswith("seaweedfs.")}
        self.errors: list[str] = []

    def start_system(self, name: str, binary: Path, cleanups: contextlib.ExitStack) -> System:
        directory = create_temporary_directory(self.arguments.data_directory, cleanups)
        if name == "discard":
            return DiscardFs(directory, cleanups, self.arguments.programs)
        if name == "serialized_discard":
            return DiscardFs(directory, cleanups, self.arguments.programs, "--serialized")
        if name == "pipeline":
            return PipelineFs(directory, cleanups, self.arguments.programs)
        if name == "seaweedfs":
            return SeaweedFs(directory, cleanups, self.arguments.weed.absolute())
        # Created before the cluster so that it is deleted after the cluster stops.
        tmpfs_directory = create_temporary_directory(self.arguments.tmpfs_directory, cleanups)
        settings = DISCARDING_SETTINGS.get(name, []) + self.arguments.set
        system = SparseFs(directory, cleanups, binary, STORE_COUNTS[name], settings)
        if name in DISCARDING_SETTINGS:
            cleanups.enter_context(system.inject_faults("--discard"))
        if name == "tmpfs":
            system.move_stores(tmpfs_directory)
        return system

    def measure_system(self, system_name: str, binary: Path, names: list[str]) -> dict[str, Record]:
        """A failed measurement is recorded in `errors`, and the remaining ones run on a new instance of the system."""
        pending_names = [name for name in names if f"{system_name}.{name}" in self.selected_names]
        records = {}
        while pending_names:
            try:
                with contextlib.ExitStack() as cleanups:
                    system = self.start_system(system_name, binary, cleanups)
                    bench_binary = self.arguments.programs / "sparsefs"
                    stores_data = system_name not in (*ROOFLINE_SYSTEMS, *DISCARDING_SETTINGS)
                    session = Session(system, bench_binary, self.sizes, self.arguments.timeout, stores_data)
                    for name in list(pending_names):
                        record = records[f"{system_name}.{name}"] = MEASUREMENTS[name](session)
                        pending_names.remove(name)
                        print(f"  {system_name}.{name}: {record['elapsed_seconds']:.2f} s", flush=True)
            except (RuntimeError, AssertionError, OSError, subprocess.TimeoutExpired) as error:
                self.errors.append(f"{system_name}.{pending_names.pop(0) if pending_names else 'cleanup'}: {error}")
                print(f"  FAILED {self.errors[-1]}", flush=True)
        return records

    def measure_rooflines(self) -> dict[str, Record]:
        with contextlib.ExitStack() as cleanups:
            directory = create_temporary_directory(self.arguments.data_directory, cleanups)
            records = {"disk": measure_disk(directory, self.sizes), "loopback": measure_loopback(self.sizes)}
        core_rates = json.loads(run_command(self.arguments.programs / "core_rates").stdout)
        records |= {name: {"bytes_per_second": rate} for name, rate in core_rates.items()}
        return {f"roofline.{name}": record for name, record in records.items()}

    def run_round(self) -> list[dict[str, Record]]:
        """Returns the records for each binary. They share the round's rooflines and reference systems."""
        rooflines = self.measure_rooflines()
        records_by_binary = [dict(rooflines) for _ in self.arguments.binary]
        other_names = [name for name in MEASUREMENTS if name not in CYCLE_MEASUREMENTS]
        for names in (*([name] for name in CYCLE_MEASUREMENTS), other_names):
            for system_name in STORE_COUNTS:
                for binary, records in zip(self.arguments.binary, records_by_binary, strict=True):
                    records |= self.measure_system(system_name, binary, names)
            for system_name in REFERENCE_SYSTEMS:
                shared_records = self.measure_system(system_name, self.arguments.binary[0], names)
                for records in records_by_binary:
                    records |= shared_records
        self.selected_names -= FIRST_ROUND_MEASUREMENTS
        return records_by_binary

    def write_report(self, binary: Path, rounds: list[dict[str, Record]], output_path: Path) -> None:
        results = evaluate_targets(self.targets, rounds)
        machine = describe_machine()
        title = f"sparsefs against its targets: {machine}"
        document = {
            "binary": str(binary),
            "machine": machine,
            "scale": self.sizes.scale,
            "settings": self.arguments.set,
        }
        document |= {"targets": results, "rounds": rounds, "errors": self.errors}
        output_path.with_suffix(".json").write_text(json.dumps(document, indent=1) + "\n")
        output_path.with_suffix(".svg").write_text(draw_chart(results, title))
        print(
            f"\n{binary}\n\n{format_figures(rounds)}\n\n{format_targets(results)}\n\nWrote {output_path}.json and .svg"
        )


def main(argument_list: list[str]) -> int:
    arguments = parse_arguments(argument_list)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    suite = Suite(arguments)
    start_time = time.monotonic()
    rounds = []
    for number in range(1, arguments.rounds + 1):
        print(f"Round {number} of {arguments.rounds}", flush=True)
        rounds.append(suite.run_round())
    for index, binary in enumerate(arguments.binary):
        output_path = arguments.output_directory / (f"results-{index}" if index else "results")
        suite.write_report(binary, [records[index] for records in rounds], output_path)
    print(
        f"Finished in {time.monotonic() - start_time:.0f} s", *[f"FAILED {error}" for error in suite.errors], sep="\n"
    )
    return 1 if suite.errors else 0
