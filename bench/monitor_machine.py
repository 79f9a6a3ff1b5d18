"""Observes one machine of a fleet until SIGTERM, then prints one JSON record for `merge-fleet --timeline`.

The record has the machine's use of CPU, disk and network in each second, and the increase of its processes' metrics.
This file also runs by itself, with only the standard library.
"""

import argparse
import json
import re
import signal
import socket
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 1
SCRAPE_TIMEOUT_SECONDS = 10
STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
METRIC_PATTERN = re.compile(r"^sparsefs_(\w+_(?:total|sum|count|bucket))(\{.*\})? (\S+)$", re.MULTILINE)
BUCKET_PATTERN = re.compile(r'le="([^"]+)"')


def scrape_metrics(address: str) -> dict[str, float] | None:
    """Returns the counters, summed over their labels, with each bucket as NAME_bucket:UPPER_BOUND."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=SCRAPE_TIMEOUT_SECONDS) as response:
            text = response.read().decode()
    except OSError:
        return None
    metrics: dict[str, float] = {}
    for name, labels, value in METRIC_PATTERN.findall(text):
        bucket = BUCKET_PATTERN.search(labels)
        key = f"{name}:{float(bucket[1]):g}" if bucket else name
        metrics[key] = metrics.get(key, 0) + float(value)
    return metrics


def read_counters(interface: str) -> dict[str, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    disks = [path.parent for path in Path("/sys/block").glob("*/device")]
    interfaces = dict(line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    traffic = next(fields.split() for name, fields in interfaces.items() if name.strip() == interface)
    return {
        "time": time.time(),
        "busy_ticks": sum(ticks) - ticks[3] - ticks[4],
        "ticks": sum(ticks),
        "disk_seconds": sum(int((disk / "stat").read_text().split()[9]) for disk in disks) / 1000 / max(1, len(disks)),
        "received_bytes": int(traffic[0]),
        "sent_bytes": int(traffic[8]),
    }


def sample_until_stopped(interface: str) -> list[dict[str, float]]:
    samples = []
    previous = read_counters(interface)
    while signal.sigtimedwait(STOP_SIGNALS, SAMPLE_INTERVAL_SECONDS) is None:
        current = read_counters(interface)
        increase = {key: current[key] - previous[key] for key in current}
        samples.append(
            {
                "time": round(current["time"], 2),
                "cpu_share": round(increase["busy_ticks"] / max(1, increase["ticks"]), 3),
                "disk_share": round(increase["disk_seconds"] / increase["time"], 3),
                "received_mbit_s": round(increase["received_bytes"] * 8e-6 / increase["time"], 1),
                "sent_mbit_s": round(increase["sent_bytes"] * 8e-6 / increase["time"], 1),
            }
        )
        previous = current
    return samples


def main(argument_list: list[str]) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses", nargs="*", metavar="HOST:PORT", help="the metrics port of each process")
    parser.add_argument("--role", required=True, help="the report groups the machines by it")
    parser.add_argument("--name", default=socket.gethostname(), help="the machine's name in the report")
    parser.add_argument("--interface", required=True, help="the network interface of the cluster's traffic")
    arguments = parser.parse_args(argument_list)
    if not re.search(rf"^ *{re.escape(arguments.interface)}:", Path("/proc/net/dev").read_text(), re.MULTILINE):
        parser.error(f"--interface {arguments.interface} does not exist")
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    initial_metrics = {address: scrape_metrics(address) for address in arguments.addresses}
    samples = sample_until_stopped(arguments.interface)
    increases: Counter[str] = Counter()
    silent_addresses = []
    for address, initial in initial_metrics.items():
        final = scrape_metrics(address)
        if initial is None or final is None:
            silent_addresses.append(address)
        else:
            increases.update({key: value - initial.get(key, 0) for key, value in final.items()})
    record = {"workload": "machine", "role": arguments.role, "name": arguments.name, "samples": samples}
    print(json.dumps(record | {"metrics": +increases, "silent_addresses": silent_addresses}))
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
