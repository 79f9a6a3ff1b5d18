"""A deployed cluster on one machine, in which each node has a network namespace and a link of limited rate.

It needs root, and moves the calling thread into a private network namespace, which holds the bridge.
"""

import contextlib
import json
import os
import signal
import subprocess
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from subprocess import CompletedProcess
from typing import Any, Self

from harness.cluster import Config, format_overrides, parse_metric
from harness.processes import fetch_text, run_command, wait_until

ROLE_SECTIONS = {"meta": "meta_node", "store": "store_node", "mount": "mount", "maintenance": None}
BRIDGE_ADDRESS = "10.77.255.1/16"
UNUSED_MAC_ADDRESS = "02:00:00:00:00:01"
MTU = 9000


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def run_batch(program: str, *lines: str) -> None:
    run_command(program, "-batch", "-", input="\n".join(lines) + "\n")


class NetworkCluster:
    """Nodes are named ROLE-INDEX. `link_mbit` has the link rate of each role that is limited."""

    def __init__(
        self,
        binary: Path,
        directory: Path,
        counts: Mapping[str, int],
        rack_count: int,
        link_mbit: Mapping[str, int],
        config: Config,
    ) -> None:
        self.binary, self.directory, self.link_mbit, self.config = binary.absolute(), directory, link_mbit, config
        self.addresses = {
            f"{role}-{index}": f"10.77.{subnet}.{index + 1}"
            for subnet, role in enumerate(ROLE_SECTIONS)
            for index in range(counts[role])
        }
        self.racks = {name: f"rack{index % rack_count}" for index, name in enumerate(self.list_names("store"))}
        self.namespaces: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as cleanups:
            cleanups.push(self)
            self.create_network()
            self.write_configs()
            for name in self.addresses:
                self.start_node(name)
            config_path = self.get_config_path("mount-0")
            if config_path.with_name("format-request").exists():  # Before release 0.5.0, a mount does this.
                self.run("format", "--config", config_path, "--if-requested")
            wait_until(lambda: all(map(self.is_mounted, self.list_names("mount"))), "mounts")
            self.wait_until_healthy()
            cleanups.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        for name in self.processes:
            self.kill_node(name)
        for name in self.list_names("mount"):
            while run_command("umount", "--lazy", "--force", self.get_mountpoint(name), check=False).returncode == 0:
                continue
        for descriptor in self.namespaces.values():
            os.close(descriptor)

    def list_names(self, role: str) -> list[str]:
        return [name for name in self.addresses if name.startswith(f"{role}-")]

    def get_mountpoint(self, name: str) -> Path:
        return self.directory / "mnt" / name

    def is_mounted(self, name: str) -> bool:
        if self.processes[name].poll() is not None:
            raise RuntimeError(f"{name} has exited: {self.get_log_path(name).read_text()}")
        return self.get_mountpoint(name).is_mount()

    def get_config_path(self, name: str) -> Path:
        return self.directory / "deploy/hosts" / self.addresses[name] / f"{name.partition('-')[0]}-0.toml"

    def get_log_path(self, name: str) -> Path:
        return self.directory / f"{name}.log"

    @contextlib.contextmanager
    def enter_namespace(self, name: str) -> Iterator[None]:
        """Processes that the calling thread starts meanwhile run on that node's machine."""
        os.setns(self.namespaces[name], os.CLONE_NEWNET)
        try:
            yield
        finally:
            os.setns(self.namespaces["bridge"], os.CLONE_NEWNET)

    def create_network(self) -> None:
        for name in [*self.addresses, "bridge"]:
            os.unshare(os.CLONE_NEWNET)
            self.namespaces[name] = open_current_namespace()
        run_batch(
            "ip",
            "link set lo up",
            f"link add name switch mtu {MTU} up type bridge",
            f"address add {BRIDGE_ADDRESS} dev switch",
        )
        for name, address in self.addresses.items():
            namespace_path = f"/proc/{os.getpid()}/fd/{self.namespaces[name]}"
            run_batch(
                "ip",
                f"link add name {name} mtu {MTU} type veth peer name eth0 mtu {MTU} netns {namespace_path}",
                f"link set {name} master switch up",
            )
            with self.enter_namespace(name):
                run_batch("ip", "link set lo up", f"address add {address}/16 dev eth0", "link set eth0 up")
            self.reset_link(name)

    def set_queue_discipline(self, name: str, discipline: str) -> None:
        run_batch("tc", f"qdisc replace dev {name} root {discipline}")
        with self.enter_namespace(name):
            run_batch("tc", f"qdisc replace dev eth0 root {discipline}")

    def limit_link(self, name: str, mbit: int | None) -> None:
        """Each direction queues 50 ms. None removes the limit."""
        self.set_queue_discipline(name, f"tbf rate {mbit}mbit burst 256k latency 50ms" if mbit else "pfifo limit 10000")

    def reset_link(self, name: str) -> None:
        self.limit_link(name, self.link_mbit.get(name.partition("-")[0]))

    def cut_link(self, name: str) -> None:
        self.set_queue_discipline(name, "pfifo limit 0")

    def set_reachability(self, source: str, targets: list[str], is_reachable: bool) -> None:
        """Without it, the packets from `source` to `targets` are lost, with no error."""
        action, suffix = ("delete", "") if is_reachable else ("replace", f"lladdr {UNUSED_MAC_ADDRESS} nud permanent")
        run_batch("bridge", f"fdb replace {UNUSED_MAC_ADDRESS} dev switch self local")  # Prevents flooding.
        with self.enter_namespace(source):
            run_batch("ip", *[f"neighbour {action} {self.addresses[name]} dev eth0 {suffix}" for name in targets])

    def count_received_bytes(self, name: str) -> int:
        lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
        return next(int(line.split()[9]) for line in lines if line.split()[0] == f"{name}:")

    def write_configs(self) -> None:
        hosts = {
            name: f"{self.racks[name]}/{address}" if name in self.racks else address
            for name, address in self.addresses.items()
        }
        lines = [
            f"{role}_hosts = {json.dumps([hosts[name] for name in self.list_names(role)])}" for role in ROLE_SECTIONS
        ]
        path = self.directory / "deploy.toml"
        path.write_text("\n".join(["[deploy]", *lines, "[mount]", 'mountpoint = "/unused"', ""]))
        self.run("deploy", "--config", path, "--output", self.directory / "deploy", *format_overrides(self.config))

    def start_node(self, name: str, config: Config | None = None) -> None:
        """`config` applies to this start alone."""
        role = name.partition("-")[0]
        paths = {f"{section}.data_directory": self.directory / name for section in [ROLE_SECTIONS[role]] if section}
        if role == "mount":
            paths["mount.mountpoint"] = self.get_mountpoint(name)
        for path in paths.values():
            with contextlib.suppress(FileExistsError):
                path.mkdir(parents=True)
        overrides = format_overrides({**paths, **(config or {})})
        with self.get_log_path(name).open("a") as log, self.enter_namespace(name):
            self.processes[name] = subprocess.Popen(
                [self.binary, role, "--config", self.get_config_path(name), *overrides],
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | {"GOMAXPROCS": "4"},
            )

    def signal_node(self, name: str, signal_number: int) -> None:
        """Signals the node's children too, such as etcd."""
        if self.processes[name].poll() is None:
            os.killpg(self.processes[name].pid, signal_number)

    def kill_node(self, name: str) -> None:
        self.signal_node(name, signal.SIGKILL)
        self.processes[name].wait()

    def stop_node(self, name: str) -> None:
        """Stops the node as a service manager does."""
        self.processes[name].terminate()
        self.processes[name].wait(120)

    def inject_faults(self, name: str, *arguments: str) -> None:
        self.run("cluster", "fault", "--dir", self.get_config_path(name).parent, "--node", "store-0", *arguments)

    def run(self, *arguments: object, check: bool = True) -> CompletedProcess[str]:
        return run_command(self.binary, *arguments, check=check)

    def run_with_config(self, *arguments: object, check: bool = True) -> CompletedProcess[str]:
        return self.run(*arguments, "--config", self.get_config_path("meta-0").with_name("sparsefs.toml"), check=check)

    def get_status(self) -> Any:
        return json.loads(self.run_with_config("status", "--json", check=False).stdout or "{}")

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.get_status().get("healthy"), "a healthy cluster", interval=1)

    def get_metric(self, name: str, metric: str) -> float:
        address = tomllib.loads(self.get_config_path(name).read_text())["metrics"]["listen_address"]
        return parse_metric(fetch_text(f"http://{address}/metrics"), metric)
