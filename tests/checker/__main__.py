"""Command line of the history checker: PYTHONPATH=.:tests python3 -m checker --help"""

import argparse
import re
import signal
import sys
import tempfile
from pathlib import Path

from checker import layout
from checker.analysis import analyze_directory
from checker.processes import Supervisor, audit_workload, create_files, run_workload
from checker.records import AUDITOR_INDEX
from checker.report import Report
from checker.workloads import WORKLOAD_NAMES


def set_up_files(arguments: argparse.Namespace) -> None:
    create_files(arguments.mountpoint, arguments.workers, arguments.program)
    print(f"maintenance.keep_revisions must be at least {layout.get_required_retention(arguments.workers)}")


def start_worker(arguments: argparse.Namespace) -> None:
    supervisor = Supervisor(arguments.mountpoint, arguments.output, arguments.index, arguments.program)
    supervisor.run_processes(lambda host, name: run_workload(host, name, arguments.seed), arguments.workloads)


def start_auditor(arguments: argparse.Namespace) -> None:
    supervisor = Supervisor(arguments.mountpoint, arguments.output, AUDITOR_INDEX, arguments.program)
    supervisor.run_processes(lambda host, name: audit_workload(host, name, arguments.final), arguments.workloads)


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
        options.backend, options.workloads = arguments.backend, arguments.workloads
        options.data_fragments, options.parity_fragments = map(int, arguments.redundancy.split("+"))
        options.store_count = arguments.stores
        options.has_private_disks = any(fault in PRIVATE_DISK_FAULTS for fault in faults)
        exit_with_report(run_check(options, faults, LONG_FAULT_SECONDS, arguments.duration))


OPTIONS = {
    "--mountpoint": {"type": Path, "required": True},
    "--output": {"type": Path, "required": True, "help": "directory of the record files"},
    "--program": {"type": Path, "default": Path("build/bin/sparsefs"), "help": "the sparsefs executable"},
    "--index": {"type": int, "required": True, "choices": range(AUDITOR_INDEX), "metavar": "N", "help": "from 0"},
    "--workloads": {"nargs": "+", "default": WORKLOAD_NAMES, "choices": WORKLOAD_NAMES},
    "--seed": {"default": "1"},
    "--workers": {"type": int, "default": 3, "help": "number of writing hosts"},
    "--final": {"action": "store_true", "help": "read every retained revision once, then exit"},
    "--clock-skew": {"type": float, "default": 0.1, "help": "bound on the machines' clock difference, in seconds"},
    "--duration": {"type": float, "default": 1800, "help": "minimum seconds of faults; each fault runs at least once"},
    "--faults": {"default": "", "help": "regular expression that selects faults by name"},
    "--backend": {"default": "nodes", "choices": ["nodes", "s3"], "help": "s3 starts a MinIO server"},
    "--redundancy": {"default": "1+2", "help": "data+parity fragments"},
    "--stores": {"type": int, "help": "number of store nodes; by default one more than the fragments"},
}
SUBCOMMANDS = {
    "run": (
        run_locally,
        "run a whole check on a local cluster",
        "output program seed workers duration faults redundancy stores backend workloads",
    ),
    "setup": (set_up_files, "create the files, once for a cluster", "mountpoint program workers"),
    "work": (start_worker, "run one host's workloads until SIGTERM", "mountpoint output program index seed workloads"),
    "audit": (start_auditor, "record every revision until SIGTERM", "mountpoint output program final workloads"),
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
