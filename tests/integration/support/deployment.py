"""The output of `sparsefs deploy`, with one loopback address and one directory for each numbered machine."""

import json
import os
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, format_overrides, run_sparsefs, wait_until
from support.etcd_members import OTHER_ETCD_PROGRAM


class Deployment:
    """As a context manager, it stops every machine at the end, and prints their logs after a failure."""

    def __init__(self, directory, config=None):
        self.directory = directory
        self.network = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
        self.config = {"deploy.data_directory": "data", "mount.mountpoint": "mnt", "mount.reserved_memory_size": 0}
        if OTHER_ETCD_PROGRAM:
            self.config["meta_node.etcd_program"] = OTHER_ETCD_PROGRAM
        self.config.update(config or {})
        self.machines = []

    def __enter__(self):
        return self

    def __exit__(self, exception_type, *_):
        for path in sorted(self.directory.glob("machines/*")):
            machine = Cluster(path, backend="nodes")
            if exception_type:
                print(f"=== machine {path.name}\n{machine.format_logs()}")
            machine.destroy()

    def get_host(self, number):
        return f"{self.network}.{number}"

    def get_machine(self, number):
        return Cluster(self.directory / "machines" / str(number), backend="nodes")

    def get_member_directory(self, number):
        return self.get_machine(number).directory / "data/meta-0"

    def get_mountpoint(self, number):
        return self.get_machine(number).directory / self.config["mount.mountpoint"]

    def deploy(self, meta, store=(11,), mount=(21,)):
        """Runs `sparsefs deploy`, and copies each machine's directory over the one that it has."""
        lists = {"meta": meta, "store": store, "mount": mount}
        config = {f"deploy.{role}_hosts": list(map(self.get_host, numbers)) for role, numbers in lists.items()}
        (self.directory / "deployment.toml").touch()
        arguments = ["--config", self.directory / "deployment.toml", "--output", self.directory / "output"]
        run_sparsefs("deploy", *arguments, *format_overrides(self.config | config))
        self.machines = sorted({*meta, *store, *mount})
        for number in self.machines:
            source = self.directory / "output/hosts" / self.get_host(number)
            shutil.copytree(source, self.get_machine(number).directory, dirs_exist_ok=True)

    def run_on_machines(self, numbers, *arguments, **options):
        with ThreadPoolExecutor(len(numbers)) as pool:
            return list(
                pool.map(lambda number: self.get_machine(number).run_cluster_command(*arguments, **options), numbers)
            )

    def start_machines(self, numbers=None):
        self.run_on_machines(numbers or self.machines, "up")

    def restart_members(self, numbers):
        results = self.run_on_machines(numbers, "restart", "meta-0", check=False)
        assert [result.stderr for result in results if result.returncode != 0] == []

    def kill_members(self, numbers):
        """Stops the members at nearly the same instant."""
        machines = list(map(self.get_machine, numbers))
        for pid in [machine.get_running_pids()["meta-0"] for machine in machines]:
            os.killpg(pid, signal.SIGKILL)
        wait_until(lambda: not any("meta-0" in machine.get_running_pids() for machine in machines))

    def count_in_member_logs(self, numbers, text):
        return sum(self.get_machine(number).read_node_log("meta-0").count(text) for number in numbers)

    def run_with_config(self, *arguments, **options):
        return self.get_machine(self.machines[-1]).run_with_config(*arguments, **options)

    def get_status(self):
        return json.loads(self.run_with_config("status", "--json", check=False).stdout)

    def wait_until_healthy(self):
        return wait_until(lambda: (status := self.get_status())["healthy"] and status, "a healthy status", interval=0.5)
