"""Reports where the time of one host's delta cycle goes, at full size and with store nodes that discard.

Each cycle writes deltas of 1 to 16 MiB from 32 threads into one sparse 800 GiB file, with 12+3. The nodes run on this
machine and take part of its cores. No link limits the mount: --link-mbit-s only gives the limit and the sending share.
"""

import argparse
import contextlib
import json
import subprocess
import sys
from pathlib import Path

from bench.measurements import describe_machine
from bench.run_suite import create_temporary_directory
from bench.systems import Mount, SparseFs, run_on_mount
from bench.timeline import Hardware, format_timeline
from harness.cluster import BINARY, REPOSITORY

STORE_COUNT = 15
WIRE_RATIO = 1.296
SETTINGS = [
    "store.data_fragments=12",
    "store.parity_fragments=3",
    "mount.reserved_memory_size=512MiB",  # The default, which `cluster up` replaces.
    "maintenance.interval=1h",  # Repair would spend CPU time on the discarded fragments.
]


def main(argument_list: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--binary", type=Path, default=BINARY, help="the sparsefs under test")
    add_option("--bench-binary", type=Path, default=BINARY, help="supplies `sparsefs bench`")
    add_option("--count", type=int, default=3000, help="deltas per cycle; 3000 are 25 GiB")
    add_option("--cycles", type=int, default=3, help="all count, also the first")
    add_option("--link-mbit-s", type=float, default=100_000, help="the link rate of the host to compare with")
    add_option("--data-directory", type=Path, default=Path("/var/tmp"), help="for staging files and etcd")
    add_option("--timeout", type=float, default=600, help="seconds for all cycles")
    arguments = parser.parse_args(argument_list)
    if min(arguments.count, arguments.cycles, arguments.link_mbit_s) <= 0:
        parser.error("--count, --cycles and --link-mbit-s must be positive")
    with contextlib.ExitStack() as cleanups:
        directory = create_temporary_directory(arguments.data_directory, cleanups)
        system = SparseFs(directory, cleanups, arguments.binary.absolute(), STORE_COUNT, SETTINGS)
        cleanups.enter_context(system.inject_faults("--discard"))
        nodes = system.cluster.list_nodes()
        mount = next(node for node in nodes if node["role"] == "mount")
        addresses = [node["metrics_address"] for node in nodes if node["role"] in ("mount", "store")]
        command = [sys.executable, "-m", "bench", "monitor", "--role=local", "--interface=lo", *addresses]
        monitor = cleanups.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, cwd=REPOSITORY))
        cleanups.callback(monitor.terminate)
        command = [str(arguments.bench_binary.absolute()), "bench", mount["mountpoint"], f"--mount-pid={mount['pid']}"]
        command += ["--json", "--sparse", "--size=800GiB", f"--count={arguments.count}", f"--cycles={arguments.cycles}"]
        report = json.loads(run_on_mount(command, Mount(Path(mount["mountpoint"]), mount["pid"]), arguments.timeout))
        monitor.terminate()
        records = [*report["cycles"], json.loads(monitor.communicate()[0])]
    print(describe_machine(), end="\n\n")
    print(format_timeline(records, Hardware(arguments.link_mbit_s * 1e6 / 8, WIRE_RATIO)))
    return 0
