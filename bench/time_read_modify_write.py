"""Times a cold read-modify-write cycle on a mount behind a full-duplex link of limited rate. Needs root, ip and tc.

The cluster and the mount each run in a private network namespace, joined by a veth pair. The link time is that of the
download or of the upload, whichever is longer. A cycle that only writes as many deltas is timed for comparison.
"""

import argparse
import contextlib
import os
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from bench.measurements import BASE_FILE, MIB, REMOTE_PROFILE
from bench.read_support import Samples, add_cluster_options, print_samples, start_session
from bench.systems import Mount, SparseFs
from harness.processes import run_command

CLUSTER_ADDRESS, MOUNT_ADDRESS = "192.0.2.1", "192.0.2.2"


class Link:
    """Moves this process into a new network namespace, whose loopback addresses the mount's namespace can reach."""

    def __init__(self, cleanups: contextlib.ExitStack) -> None:
        os.unshare(os.CLONE_NEWNET)
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        cleanups.callback(os.close, descriptor)
        namespace_path = f"/proc/{os.getpid()}/fd/{descriptor}"
        os.unshare(os.CLONE_NEWNET)
        self.mount_prefix = ["nsenter", f"--net={namespace_path}"]
        run_command("ip", "link", "set", "lo", "up")
        run_command("ip", "link", "add", "veth0", "type", "veth", "peer", "name", "veth0", "netns", namespace_path)
        for prefix, address in (([], CLUSTER_ADDRESS), (self.mount_prefix, MOUNT_ADDRESS)):
            run_command(*prefix, "tee", "/proc/sys/net/ipv4/conf/veth0/route_localnet", input="1")
            run_command(*prefix, "ip", "address", "add", f"{address}/24", "dev", "veth0")
            run_command(*prefix, "ip", "link", "set", "veth0", "mtu", 9000, "up")
        run_command(*self.mount_prefix, "ip", "route", "add", "127.0.0.0/8", "via", CLUSTER_ADDRESS)

    def set_rate(self, megabits_per_second: int) -> None:
        limits = ["rate", f"{megabits_per_second}mbit", "burst", "1mb", "latency", "20ms"]
        for prefix in ([], self.mount_prefix):
            run_command(*prefix, "tc", "qdisc", "replace", "dev", "veth0", "root", "tbf", *limits)

    @contextlib.contextmanager
    def open_mount(self, system: SparseFs) -> Iterator[Mount]:
        with tempfile.TemporaryDirectory(dir=system.directory) as data_directory:

            def make_command(path: Path) -> list[object]:
                settings = [
                    f"mount.mountpoint={path}",
                    f"mount.data_directory={data_directory}",
                    "cache.use_peers=false",
                ]
                options = [f"--config={system.cluster.config_path}", *(f"--set={setting}" for setting in settings)]
                return [*self.mount_prefix, system.binary, "mount", *options]

            with system.run_mount_process(make_command) as mount:
                yield mount


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_options(parser)
    parser.add_argument("--mbit", type=int, nargs="+", default=[1000, 5000], help="rates of the link, each way")
    parser.add_argument("--count", type=int, default=120, help="deltas per cycle for each 1000 Mbit/s")
    parser.add_argument("--size-mib", type=int, default=4096, help="of the file")
    parser.add_argument("--threads", type=int, default=32, help="concurrent deltas")
    parser.add_argument("--remote", action="store_true", help="20 ms of latency and 1%% errors on each store request")
    arguments = parser.parse_args(argument_list)
    if os.geteuid() != 0:
        parser.error("network namespaces need root")
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    with contextlib.ExitStack() as cleanups:
        link = Link(cleanups)
        system, session = start_session(arguments, arguments.binary, cleanups)
        session.run_and_verify("publish", BASE_FILE, f"--size={arguments.size_mib * MIB}")
        if arguments.remote:
            cleanups.enter_context(system.inject_faults(*REMOTE_PROFILE))
        for rate in arguments.mbit * arguments.rounds:
            link.set_rate(rate)
            options = [f"--count={max(1, arguments.count * rate // 1000)}", f"--threads={arguments.threads}"]
            for workload in ("read-modify-write", "cycle"):
                with link.open_mount(system) as mount:
                    record = session.run_workload(workload, BASE_FILE, *options, mount=mount)
                link_seconds = max(record["received_bytes"], record["store_sent_bytes"]) * 8 / (rate * 1e6)
                samples[f"{rate} Mbit/s"][f"{workload} s"].append(record["elapsed_seconds"])
                samples[f"{rate} Mbit/s"][f"{workload} over link time"].append(record["elapsed_seconds"] / link_seconds)
        session.verify_file(BASE_FILE, record)
    print_samples(samples)
