"""Measures the CPU time of an idle cluster with many files, which are written directly into etcd.

Every file is a clone of one small file. Collection marks each clone by itself, so it reads as many tree nodes as for
distinct files, but the store holds few fragments. The long-run figure adds one collection per idle pause and one
backup per hour to the steady use.
"""

import argparse
import base64
import contextlib
import http.client
import json
import os
import random
import ssl
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import batched
from pathlib import Path
from typing import Any

from harness.cluster import BINARY, Cluster
from harness.processes import get_cpu_seconds, get_peak_memory_bytes, list_child_pids, wait_until

LOADER_COUNT = 8
MAX_OPERATION_COUNT = 125
TIMEOUT_SECONDS = 7200
BACKUP_INTERVAL_SECONDS = 3600


def parse_arguments(argument_list: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="where the cluster is created")
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--idle-seconds", type=float, default=60)
    return parser.parse_args(argument_list)


def encode_base64(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class EtcdGateway:
    def __init__(self, address: str, tls_files: dict[str, Path]) -> None:
        context = ssl.create_default_context(cafile=tls_files["ca_file"])
        context.load_cert_chain(tls_files["certificate_file"], tls_files["key_file"])
        self.connection = http.client.HTTPSConnection(address, context=context, timeout=60)

    def send_request(self, target: str, request: dict[str, Any]) -> Any:
        self.connection.request("POST", f"/v3/kv/{target}", json.dumps(request))
        response = self.connection.getresponse()
        if response.status != 200:
            raise OSError(f"{target} returned {response.status}: {response.read()!r}")
        return json.load(response)

    def read_keys(self, prefix: str) -> dict[str, str]:
        reply = self.send_request("range", {"key": encode_base64(prefix), "range_end": encode_base64(prefix + "~")})
        return {base64.b64decode(kv["key"]).decode(): base64.b64decode(kv["value"]).decode() for kv in reply["kvs"]}


def generate_clone_keys(template: dict[str, str], template_id: int, indexes: range) -> Iterator[tuple[str, str]]:
    for index in indexes:
        inode_id = 1 << 61 | random.Random(index).getrandbits(61)
        for key, value in template.items():
            key = key.replace(f"{template_id:016x}", f"{inode_id:016x}").replace("/template", f"/file-{index}")
            yield key, value.replace(str(template_id), str(inode_id))


def load_clones(
    address: str, tls_files: dict[str, Path], template: dict[str, str], template_id: int, indexes: range
) -> None:
    gateway = EtcdGateway(address, tls_files)
    for batch in batched(generate_clone_keys(template, template_id, indexes), MAX_OPERATION_COUNT):
        puts = [{"request_put": {"key": encode_base64(key), "value": encode_base64(value)}} for key, value in batch]
        gateway.send_request("txn", {"success": puts})


def load_files(cluster: Cluster, file_count: int) -> None:
    (cluster.mounts[0] / "template").write_bytes(b"contents")
    address, tls_files = cluster.get_node("meta-0")["address"], cluster.get_tls_files()
    gateway = EtcdGateway(address, tls_files)
    template = gateway.read_keys("sparsefs/entry/")
    (template_id,) = (json.loads(value)["inode"] for value in template.values())
    for table in ("inode", "history"):
        template |= gateway.read_keys(f"sparsefs/{table}/{template_id:016x}/")
    with ProcessPoolExecutor(LOADER_COUNT) as pool:
        shards = [range(index, file_count, LOADER_COUNT) for index in range(LOADER_COUNT)]
        for load in [pool.submit(load_clones, address, tls_files, template, template_id, shard) for shard in shards]:
            load.result()
    assert (cluster.mounts[1] / f"file-{file_count - 1}").read_bytes() == b"contents"


def measure_cpu(cluster: Cluster, action: Callable[[], object]) -> dict[str, float]:
    """Returns the duration of `action`, and the CPU time of every node and of finished commands meanwhile."""

    def sum_cpu_seconds() -> float:
        node_pids = cluster.get_running_pids().values()
        pids = [pid for node_pid in node_pids for pid in [node_pid, *list_child_pids(node_pid)]]
        return sum(map(get_cpu_seconds, pids)) + os.times().children_user + os.times().children_system

    start_cpu_seconds, start_time = sum_cpu_seconds(), time.monotonic()
    action()
    seconds = time.monotonic() - start_time
    return {"seconds": round(seconds, 1), "cpu_seconds": round(sum_cpu_seconds() - start_cpu_seconds, 2)}


def main(argument_list: list[str]) -> None:
    arguments = parse_arguments(argument_list)
    with contextlib.ExitStack() as cleanups:
        directory = Path(cleanups.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        cluster = cleanups.enter_context(Cluster(directory / "cluster", maintenance=0, binary=arguments.binary))
        load_files(cluster, arguments.files)

        def run_first_pass(task: str, config: dict[str, object]) -> None:
            name = cluster.add_node("maintenance", config)["name"]
            metric = f'maintenance_passes_total{{task="{task}"}}'
            wait_until(lambda: cluster.get_metric(name, metric), task, TIMEOUT_SECONDS, 1)

        backup = measure_cpu(cluster, lambda: cluster.run_with_config("metadata", "backup", timeout=TIMEOUT_SECONDS))
        collection = measure_cpu(cluster, lambda: run_first_pass("collection", {"maintenance.backup_interval": "0s"}))
        time.sleep(10)
        idle = measure_cpu(cluster, lambda: time.sleep(arguments.idle_seconds))
        pause_seconds = cluster.get_metric("maintenance-0", "collection_idle_pause_seconds")
        steady_cores = idle["cpu_seconds"] / idle["seconds"]
        periodic_cores = collection["cpu_seconds"] / pause_seconds + backup["cpu_seconds"] / BACKUP_INTERVAL_SECONDS
        report = {
            "files": arguments.files,
            "collection": collection,
            "collection_idle_pause_seconds": pause_seconds,
            "backup": backup,
            "maintenance_peak_mib": get_peak_memory_bytes(cluster.get_running_pids()["maintenance-0"]) >> 20,
            "steady_cores": round(steady_cores, 3),
            "long_run_cores": round(steady_cores + periodic_cores, 3),
        }
        print(json.dumps(report))
