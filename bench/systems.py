"""Starts and stops the filesystems that the suite measures."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.processes import fetch_text, run_command, wait_until

LOOPBACK = "127.0.0.1"


class BenchError(RuntimeError):
    pass


@dataclass(frozen=True)
class Mount:
    path: Path
    pid: int


class System(ABC):
    """A filesystem under `directory`. Each started part registers its cleanup on `cleanups`."""

    reports_holes = False  # Whether SEEK_DATA and SEEK_HOLE are exact.

    def __init__(self, directory: Path, cleanups: contextlib.ExitStack) -> None:
        self.directory = directory
        self.cleanups = cleanups

    @abstractmethod
    def open_mount(self) -> contextlib.AbstractContextManager[Mount]:
        """Starts a mount with an empty cache."""

    def list_store_pids(self) -> list[int]:
        return []

    def inject_faults(self, *arguments: str) -> contextlib.AbstractContextManager[None]:
        raise NotImplementedError(f"{type(self).__name__} has no fault injection")

    @contextlib.contextmanager
    def run_process(self, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
        with (self.directory / "processes.log").open("ab") as log_file:
            command = [str(argument) for argument in arguments]
            process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, cwd=self.directory, start_new_session=True
            )
        try:
            yield process
        finally:
            process.kill()
            process.wait()

    @contextlib.contextmanager
    def run_mount_process(self, make_command: Callable[[Path], list[object]]) -> Iterator[Mount]:
        path = Path(tempfile.mkdtemp(prefix="mount-", dir=self.directory))
        try:
            with self.run_process(*make_command(path)) as process:
                wait_until(lambda: process.poll() is not None or path.is_mount(), f"the mount at {path}")
                if process.poll() is not None:
                    raise BenchError(f"the mount exited: {(self.directory / 'processes.log').read_text()[-1000:]}")
                yield Mount(path, process.pid)
        finally:
            unmount_command = ["umount", "--lazy"] if os.geteuid() == 0 else ["fusermount3", "-uz"]
            subprocess.run([*unmount_command, path], capture_output=True)


class SparseFs(System):
    reports_holes = True

    def __init__(
        self, directory: Path, cleanups: contextlib.ExitStack, binary: Path, store_count: int, settings: list[str]
    ) -> None:
        super().__init__(directory, cleanups)
        self.binary = binary
        config = dict(text.split("=", 1) for text in settings)
        cluster = Cluster(
            directory / "cluster", stores=store_count, mounts=1, config=config, binary=binary, backend="nodes"
        )
        self.cluster = cleanups.enter_context(cluster)

    def list_store_pids(self) -> list[int]:
        return [pid for name, pid in self.cluster.get_running_pids().items() if name.startswith("store-")]

    def move_stores(self, parent_directory: Path) -> None:
        """Moves only the store nodes' data, so that staging files and etcd stay on the disk."""
        nodes = self.cluster.list_nodes()
        self.cluster.down()
        for node in nodes:
            if node["role"] == "store":
                Path(node["data_dir"]).symlink_to(shutil.move(node["data_dir"], parent_directory / node["name"]))
        self.cluster.up()

    @contextlib.contextmanager
    def open_mount(self, settings: Sequence[str] = ()) -> Iterator[Mount]:
        node = self.cluster.add_node("mount", dict(text.split("=", 1) for text in settings))
        yield Mount(Path(node["mountpoint"]), node["pid"])
        self.cluster.run_cluster_command("remove", node["name"])
        shutil.rmtree(node["data_dir"])

    @contextlib.contextmanager
    def inject_faults(self, *arguments: str) -> Iterator[None]:
        self.cluster.run_cluster_command("fault", *arguments)
        yield
        self.cluster.run_cluster_command("fault")


def find_free_ports(port_count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server((LOOPBACK, 0))).getsockname()[1] for _ in range(port_count)]


def fetch_json(port: int, path: str) -> Any:
    """Returns None until the server answers with success."""
    with contextlib.suppress(OSError):
        return json.loads(fetch_text(f"http://{LOOPBACK}:{port}{path}", {"Accept": "application/json"}))
    return None


class SeaweedFs(System):
    """One master, three volume servers that each hold a copy, and one filer, on loopback."""

    def __init__(self, directory: Path, cleanups: contextlib.ExitStack, weed: Path) -> None:
        super().__init__(directory, cleanups)
        self.weed = weed
        self.free_ports = find_free_ports(10)
        master_port, master = self.start_server(
            "master", "master", "-mdir", "-peers=none", "-telemetry=false", "-defaultReplication=002"
        )
        wait_until(lambda: (fetch_json(master_port, "/cluster/status") or {}).get("IsLeader"), "the SeaweedFS master")
        for index in range(3):
            self.start_server("volume", f"volume-{index}", "-dir", f"-master={master}", "-max=100")
        filer_port, self.filer = self.start_server(
            "filer", "filer", "-defaultStoreDir", f"-master={master}", f"-localSocket={directory}/filer.sock"
        )
        # Writes fail with EIO while the master creates volumes on demand.
        wait_until(lambda: fetch_json(master_port, "/vol/grow?count=16&replication=002"), "SeaweedFS volumes")
        wait_until(lambda: fetch_json(filer_port, "/"), "the SeaweedFS filer")

    def start_server(self, role: str, name: str, directory_flag: str, *arguments: str) -> tuple[int, str]:
        """Returns the HTTP port, and the address in SeaweedFS's host:port.grpc_port form."""
        data_directory = self.directory / name
        data_directory.mkdir()
        # The mount never asks the servers to sync, so only synchronous directories make its fsync durable.
        run_command("chattr", "+S", data_directory)
        port, grpc_port = self.free_ports.pop(), self.free_ports.pop()
        flags = [f"-ip={LOOPBACK}", f"-ip.bind={LOOPBACK}", f"-port={port}", f"-port.grpc={grpc_port}"]
        flags += [f"{directory_flag}={data_directory}", *arguments]
        self.cleanups.enter_context(self.run_process(self.weed, role, *flags))
        return port, f"{LOOPBACK}:{port}.{grpc_port}"

    @contextlib.contextmanager
    def open_mount(self) -> Iterator[Mount]:
        with tempfile.TemporaryDirectory(prefix="cache-", dir=self.directory) as cache:
            flags = [f"-filer={self.filer}", f"-cacheDir={cache}", f"-localSocket={cache}/mount.sock"]
            with self.run_mount_process(lambda path: [self.weed, "mount", f"-dir={path}", *flags]) as mount:
                yield mount


def run_on_mount(command: list[str], mount: Mount, timeout: float) -> str:
    """Runs `command`. A timeout or an interrupt kills the mount too: a caller blocked in it cannot exit otherwise."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, errors="replace") as process:
        try:
            output, error_output = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired as error:
            raise BenchError(str(error)) from error
        finally:
            if process.poll() is None:
                process.kill()
                os.kill(mount.pid, signal.SIGKILL)
    if process.returncode != 0:
        raise BenchError(f"{command} exited with {process.returncode}: {error_output.strip()}")
    return output
