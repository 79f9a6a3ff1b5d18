"""Command line of the history checker: PYTHONPATH=.:tests python3 -m checker --help"""

import argparse
import re
import signal
import sys
import tempfile
import threading
from pathlib import Path

from checker import layout
from checker.analysis import Report, analyze_directory
from checker.auditor import run_auditor
from checker.records import AUDITOR_INDEX, Recorder
from checker.worker import Host, run_worker


def create_host(arguments: argparse.Namespace, name: str, index: int) -> Host:
    host = Host(arguments.mountpoint, Recorder(arguments.output / f"{name}.jsonl", index), threading.Event())
    signal.signal(signal.SIGTERM, lambda *_: host.stop_event.set())
    return host


def set_up_files(arguments: argparse.Namespace) -> None:
    layout.create_files(arguments.mountpoint)
    print(f"maintenance.keep_revisions must be at least {layout.get_required_retention(arguments.workers)}")


def start_worker(arguments: argparse.Namespace) -> None:
    run_worker(create_host(arguments, f"worker-{arguments.index}", arguments.index), arguments.seed)


def start_auditor(arguments: argparse.Namespace) -> None:
    run_auditor(create_host(arguments, "auditor", AUDITOR_INDEX), arguments.program, arguments.final)


def exit_with_report(report: Report) -> None:
    print(report.format_text())
    sys.exit(1 if report.violations else 0)


def analyze_records(arguments: argparse.Namespace) -> None:
    exit_with_report(analyze_directory(arguments.output, arguments.clock_skew))


def run_locally(arguments: argparse.Namespace) -> None:
    # Only this subcommand needs the harness.
    from checker.faults import ALL_FAULTS, PRIVATE_DISK_FAULTS, S3_FAULTS
    from checker.runner import LONG_FAULT_SECONDS, run_check
    from checker.testbed import TestbedOptions

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    faults = ALL_FAULTS
    if arguments.backend == "s3":
        faults = S3_FAULTS + [fault for fault in faults if "store" not in fault.roles and fault not in S3_FAULTS]
    faults = [fault for fault in faults if re.search(arguments.faults, fault.name)]
    with tempfile.TemporaryDirectory(prefix="sparsefs-check-") as directory:
        options = TestbedOptions(arguments.program.absolute(), arguments.output.absolute(), Path(directory))
        options.seed, options.worker_count = arguments.seed, arguments.workers
        options.backend = arguments.backend
        options.data_fragments, options.parity_fragments = map(int, arguments.redundancy.split("+"))
        options.has_private_disks = any(fault in PRIVATE_DISK_FAULTS for fault in faults)
        exit_with_report(run_check(options, faults, LONG_FAULT_SECONDS, arguments.duration))


OPTIONS = {
    "--mountpoint": {"type": Path, "required": True},
    "--output": {"type": Path, "required": True, "help": "directory of the record files"},
    "--program": {"type": Path, "default": Path("build/bin/sparsefs"), "help": "the sparsefs executable"},
    "--index": {"type": int, "required": True, "choices": range(AUDITOR_INDEX), "metavar": "N", "help": "unique"},
    "--seed": {"default": "1"},
    "--workers": {"type": int, "default": 3, "help": "number of writing hosts"},
    "--final": {"action": "store_true", "help": "read every retained revision once, then exit"},
    "--clock-skew": {"type": float, "default": 0.1, "help": "bound on the machines' clock difference, in seconds"},
    "--duration": {"type": float, "default": 1800, "help": "minimum seconds of faults; each fault runs at least once"},
    "--faults": {"default": "", "help": "regular expression that selects faults by name"},
    "--backend": {"default": "nodes", "choices": ["nodes", "s3"], "help": "s3 starts a MinIO server"},
    "--redundancy": {"default": "1+2", "help": "data+parity fragments"},
}
SUBCOMMANDS = {
    "run": (
        run_locally,
        "run a whole check on a local cluster",
        "output program seed workers duration faults redundancy backend",
    ),
    "setup": (set_up_files, "create the files, once for a cluster", "mountpoint workers"),
    "work": (start_worker, "run one host's workload until SIGTERM", "mountpoint output index seed"),
    "audit": (start_auditor, "record every revision until SIGTERM", "mountpoint output program final"),
    "analyze": (analyze_records, "check all record files below a directory", "output clock-skew"),
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="checker", description="History checker for sparsefs.")
    subparsers = parser.add_subparsers(required=True)
    for name, (function, description, option_names) in SUBCOMMANDS.items():
        subparser = subparsers.add_parser(name, help=description)
        subparser.set_defaults(function=function)
        for option_name in option_names.split():
            subparser.add_argument(f"--{option_name}", **OPTIONS[f"--{option_name}"])
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
