"""Measures the longest call of each kind during a fault, under load. Needs root.

Twelve store nodes in four racks hold 4+2, and the writers use 55% of their links. Prints a line of JSON per fault.
For an outage, `recovery` is the time from the nodes' return until the last blocked call has ended.
"""

import argparse
import json
import os
import signal
import socket
import time
import tomllib
from collections.abc import Callable

from bench.fleet_load import READER_HOST, WRITERS, FleetLoad, add_cluster_arguments, compute_percentile, start_cluster
from harness.network_cluster import NetworkCluster
from harness.processes import wait_until

STORE_MBIT = 300
WARMUP_SECONDS = 4
CALL_KINDS = ("open", "write", "fsync", "cycle", "small_fsync", "cold_read")


class Faults:
    """Each public method applies one fault for about `seconds`, and undoes it."""

    def __init__(self, cluster: NetworkCluster, seconds: float) -> None:
        self._cluster, self._seconds = cluster, seconds
        self._fault_count = 0

    def _select_store(self) -> str:
        """Rotates, so that no fault meets the penalties of the one before it."""
        self._fault_count += 1
        names = self._cluster.list_names("store")
        return names[self._fault_count % len(names)]

    def _select_rack(self) -> list[str]:
        rack = self._cluster.racks[self._select_store()]
        return [name for name, other in self._cluster.racks.items() if other == rack]

    def _hold_fault(self, names: list[str], apply: Callable[[str], object], undo: Callable[[str], object]) -> None:
        for name in names:
            apply(name)
        time.sleep(self._seconds)
        for name in names:
            undo(name)

    def _is_listening(self, name: str) -> bool:
        address = tomllib.loads(self._cluster.get_config_path(name).read_text())["store_node"]["listen_address"]
        with socket.socket() as connection:
            return connection.connect_ex((self._cluster.addresses[name], int(address.rpartition(":")[2]))) == 0

    def _cut_power(self, names: list[str]) -> None:
        def power_off(name: str) -> None:
            self._cluster.cut_link(name)
            self._cluster.kill_node(name)

        self._hold_fault(names, power_off, self._cluster.reset_link)
        for name in names:
            self._cluster.start_node(name)
        wait_until(lambda: all(map(self._is_listening, names)), "the nodes' ports")

    def none(self) -> None:
        time.sleep(self._seconds)

    def kill_store(self) -> None:
        self._hold_fault([self._select_store()], self._cluster.kill_node, self._cluster.start_node)

    def freeze_store(self) -> None:
        self._hold_fault(
            [self._select_store()],
            lambda name: self._cluster.signal_node(name, signal.SIGSTOP),
            lambda name: self._cluster.signal_node(name, signal.SIGCONT),
        )

    def hang_disk(self) -> None:
        self._hold_fault(
            [self._select_store()],
            lambda name: self._cluster.inject_faults(name, "--stall-puts", "--stall-gets"),
            self._cluster.inject_faults,
        )

    def restart_stores(self) -> None:
        deadline = time.monotonic() + self._seconds
        while time.monotonic() < deadline:
            name = self._select_store()
            self._cluster.stop_node(name)
            self._cluster.start_node(name)
            time.sleep(2)

    def slow_down_rack(self) -> None:
        self._hold_fault(
            self._select_rack(), lambda name: self._cluster.limit_link(name, STORE_MBIT // 10), self._cluster.reset_link
        )

    def hide_rack(self) -> None:
        """From one writer and the reader. Maintenance still reaches it, so it is not on the down list."""
        rack = self._select_rack()
        self._hold_fault(
            [WRITERS[0], READER_HOST],
            lambda name: self._cluster.set_reachability(name, rack, is_reachable=False),
            lambda name: self._cluster.set_reachability(name, rack, is_reachable=True),
        )

    def power_off_rack(self) -> None:
        self._cut_power(self._select_rack())

    def power_off_store(self) -> None:
        self._cut_power(self._cluster.list_names("store"))


FAULT_NAMES = [name.replace("_", "-") for name in vars(Faults) if not name.startswith("_")]
OUTAGE_NAMES = {"power-off-store"}


def count_hedges(cluster: NetworkCluster) -> int:
    return round(sum(cluster.get_metric(name, "store_hedges_total") for name in WRITERS))


def measure_fault(load: FleetLoad, faults: Faults, name: str) -> dict[str, object]:
    initial_hedge_count = count_hedges(load.cluster)
    start = time.monotonic()
    getattr(faults, name.replace("-", "_"))()
    end = time.monotonic()
    load.wait_for_calls(end)
    report: dict[str, object] = {"fault": name, "hedges": count_hedges(load.cluster) - initial_hedge_count}
    if name in OUTAGE_NAMES:
        blocked_calls = load.list_calls(end, end)
        for kind in ("cycle", "small_cycle", "cold_read"):
            report[f"{kind}_recovery"] = round(max(call.end for call in blocked_calls if call.kind == kind) - end, 2)
        return report
    report |= {kind: compute_percentile(load.list_durations(kind, start, end), 100) for kind in CALL_KINDS}
    return report | {"cycle_p50": compute_percentile(load.list_durations("cycle", start, end), 50)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", choices=FAULT_NAMES, metavar="FAULT", help=f"of {', '.join(FAULT_NAMES)}")
    parser.add_argument("--seconds", type=float, default=12, help="of each fault")
    parser.add_argument("--pause", type=float, default=WARMUP_SECONDS, help="seconds before each fault")
    add_cluster_arguments(parser)
    arguments = parser.parse_args()
    with start_cluster(arguments, 12, 4, STORE_MBIT) as cluster, FleetLoad(cluster) as load:
        faults = Faults(cluster, arguments.seconds)
        for name in arguments.faults or FAULT_NAMES:
            time.sleep(arguments.pause)
            print(json.dumps(measure_fault(load, faults, name) | {"load": round(os.getloadavg()[0])}), flush=True)


if __name__ == "__main__":
    main()
