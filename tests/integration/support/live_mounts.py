"""One test's directory on a local, a remote and a cold mount of a running cluster."""

import contextlib
import json
import multiprocessing
import os
import shutil
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import cache, cached_property
from pathlib import Path

from harness.cluster import Cluster, run_sparsefs, wait_until
from support.file_model import (
    FILE_SIZE,
    MIB,
    TIMEOUT_SECONDS,
    BackgroundCall,
    ModelFile,
    assert_same_bytes,
    generate_bytes,
    pin_cached_pages,
)

# A child closes the descriptors that it inherits, and each such close commits a writable file. Children therefore
# come from a fork server that starts before any file is open.
PROCESS_CONTEXT = multiprocessing.get_context("forkserver")
SHORT_TIMEOUT_CONFIG = {"mount.io_timeout": "4s"}


@cache
def get_process_pool():
    return ProcessPoolExecutor(4, PROCESS_CONTEXT)


def call_in_process(function, *arguments, **options):
    """Runs the call in a process that shares no descriptor with the test."""
    return get_process_pool().submit(function, *arguments, **options).result()


class IsolatedCluster(Cluster):
    """A cluster whose commands do not fork the test's process."""

    def run(self, *arguments, **options):
        return call_in_process(run_sparsefs, *arguments, binary=self.binary, **options)

    def assert_mounts_live(self):
        for mountpoint in self.mounts:
            self.get_stats(mountpoint)


class Host:
    """One mount. `host / name` is a path in the test's directory."""

    def __init__(self, cluster, node, directory_name):
        self._cluster = cluster
        self.name = node["name"]
        self.data_directory = Path(node["data_dir"])
        self.mountpoint = Path(node["mountpoint"])
        self.directory = self.mountpoint / directory_name
        self._initial_log_length = len(cluster.read_node_log(self.name))  # An earlier node may have had its name.
        self._initial_stats = self.get_stats()  # Fails unless the mount is live.

    def __truediv__(self, name):
        return self.directory / name

    def get_stats(self):
        return self._cluster.get_stats(self.mountpoint)

    def get_pid(self):
        node = self._cluster.get_node(self.name)
        assert node["running"], f"{self.name} has exited, and its PID may be reused"
        return node["pid"]

    def get_counter(self, name):
        """Returns the counter's growth during this test."""
        return self.get_stats().get(name, 0) - self._initial_stats.get(name, 0)

    def wait_for_log_message(self, message):
        wait_until(lambda: message in self._cluster.read_node_log(self.name)[self._initial_log_length :], message)

    def get_fetched_bytes(self):
        return self.get_counter("store_received_bytes") + self.get_counter("peer_received_bytes")


class ChildProcess:
    """Runs function(connection, *arguments)."""

    def __init__(self, function, *arguments):
        self.connection, child_connection = PROCESS_CONTEXT.Pipe()
        self.process = PROCESS_CONTEXT.Process(target=function, args=(child_connection, *arguments), daemon=True)
        self.process.start()
        child_connection.close()

    def kill_if_running(self):
        """The fork server reaps the child, so the PID of one that has exited may belong to any process or thread."""
        if self.process.is_alive():
            self.process.kill()

    def receive_message(self):
        assert self.connection.poll(TIMEOUT_SECONDS), "the child process sent no message"
        return self.connection.recv()

    def wait_for_exit(self):
        self.process.join(TIMEOUT_SECONDS)
        assert self.process.exitcode is not None, "the child process is still blocked"
        return self.process.exitcode


class Testbed:
    __test__ = False  # Not a pytest class.

    def __init__(self, cluster):
        self.cluster = cluster
        self.is_cluster_reusable = True
        self.exit_stack = contextlib.ExitStack()  # Unwinds after the private mounts have stopped.
        self.child_stack = contextlib.ExitStack()  # Unwinds before the files are closed.
        self._has_faults = False
        self._files = []
        self._children = []
        self._private_mounts = []
        self._directory_name = Path(tempfile.mkdtemp(dir=cluster.mounts[1])).name
        self.local, self.remote = (Host(cluster, node, self._directory_name) for node in cluster.list_nodes("mount"))
        self.remote.directory.chmod(0o755)

    def add_host(self, config=None):
        node = self.cluster.add_node("mount", config)
        self._private_mounts.append(node)
        return Host(self.cluster, node, self._directory_name)

    def use_private_mount(self, config=None):
        """Replaces the local host with a new one, which the test may configure, signal and restart."""
        self.local = self.add_host(config)

    @cached_property
    def cold(self):
        """A mount that starts with empty caches at its first use, and never writes."""
        return self.add_host()

    def publish_file(self, name="model", size=FILE_SIZE):
        """Commits new contents, as one revision, from the remote host."""
        contents = generate_bytes(size)
        (self.remote / name).write_bytes(contents)
        return contents

    def open_file(self, path, flags=os.O_RDWR, expected=b""):
        """A bytearray `expected` is shared with the caller; bytes are copied."""
        self._files.append(ModelFile(path, flags, bytearray(expected) if isinstance(expected, bytes) else expected))
        return self._files[-1]

    def open_base_file(self, flags=os.O_RDWR, name="model", size=FILE_SIZE):
        """Publishes a file and opens it, cold, on the local host. Returns the handle and the published bytes."""
        base = self.publish_file(name, size)
        return self.open_file(self.local / name, flags, base), base

    def pin_cached_pages(self, name="model"):
        """Keeps a file that the local host has just read in its page cache, until the test ends."""
        fetched_bytes = self.local.get_fetched_bytes()
        pin_cached_pages(self.local / name, self.exit_stack)
        assert self.local.get_fetched_bytes() - fetched_bytes < 8 * MIB, f"{name} was not cached"

    def start_process(self, function, *arguments):
        self._children.append(ChildProcess(function, *arguments))
        return self._children[-1]

    def get_log(self, name="model"):
        """Returns the history, oldest first."""
        return self.cluster.get_log(self.cold / name)[::-1]

    def read_history(self, name="model"):
        """Yields the contents of every revision, oldest first, as the cold host reads them."""
        path = self.cold / name
        for entry in self.get_log(name):
            yield (path.parent / ".sparsefs/revisions" / path.name / str(entry["sequence"])).read_bytes()

    def assert_head(self, expected, name="model"):
        assert_same_bytes((self.cold / name).read_bytes(), expected, f"head of {name}")

    def assert_history(self, *expected_revisions, name="model"):
        """The file has exactly these revisions, oldest first, and the last is its head."""
        self.assert_head(expected_revisions[-1], name)
        log = self.get_log(name)
        assert len(log) == len(expected_revisions), json.dumps(log, indent=1)
        for index, actual in enumerate(self.read_history(name)):
            assert_same_bytes(actual, expected_revisions[index], f"revision {index} of {name}")

    def assert_draft(self, expected_head, expected_draft, name="model"):
        """Waits until the newest revision is a draft."""
        wait_until(lambda: not self.get_log(name)[-1]["was_head"], f"a draft of {name}")
        self.assert_head(expected_head, name)
        assert_same_bytes(list(self.read_history(name))[-1], expected_draft, f"draft of {name}")

    def set_faults(self, **faults):
        self._has_faults = bool(faults)
        self.cluster.set_faults(**faults)

    def count_injected_faults(self, kind=""):
        return self.cluster.count_injected_faults(kind)

    @contextlib.contextmanager
    def inject_faults(self, **faults):
        """Yields a function that waits until a fault has hit a request. The block cannot end before one has."""
        initial_count = self.count_injected_faults()
        self.set_faults(**faults)

        def wait_for_fault():
            wait_until(lambda: self.count_injected_faults() > initial_count, f"a request to meet {faults}")

        yield wait_for_fault
        wait_for_fault()
        self.set_faults()

    @contextlib.contextmanager
    def stall_store(self, request_kind):
        """Holds all "puts" or "gets" during the block, and yields as inject_faults does."""
        initial_count = self.count_injected_faults("stall")
        self._has_faults = True
        self.cluster.run_cluster_command("fault", f"--stall-{request_kind}")

        def wait_for_stall():
            wait_until(lambda: self.count_injected_faults("stall") > initial_count, f"stalled {request_kind}")

        yield wait_for_stall
        wait_for_stall()
        self.set_faults()

    @contextlib.contextmanager
    def stall_call(self, request_kind, function, *arguments):
        """Runs the block while the store holds a request of the call, then releases it and waits for the call."""
        with self.stall_store(request_kind) as wait_for_stall:
            call = BackgroundCall(function, *arguments).wait_until_blocked()
            wait_for_stall()
            yield call
        call.result()

    def kill_nodes(self, *names):
        self.is_cluster_reusable = False
        for name in names:
            self.cluster.kill(name)

    def close_files(self):
        self.child_stack.close()
        for child in self._children:
            child.kill_if_running()
        for file in self._files:
            with contextlib.suppress(OSError):
                file.close()

    def restore_cluster(self):
        if self._has_faults:
            self.set_faults()
        BackgroundCall(self.close_files).result()
        for node in self._private_mounts:
            self.cluster.run_cluster_command("remove", node["name"])
            # The next mount of that name would inherit its discards.
            shutil.rmtree(node["data_dir"], ignore_errors=True)
        self.cluster.assert_mounts_live()
        # A late commit or draft would change the counters of the next test.
        mount_count = len(self.cluster.mounts)
        wait_until(
            lambda: not any(self.cluster.get_stats(index).get("open_files") for index in range(mount_count)),
            "the end of the background commits",
        )
        shutil.rmtree(self.remote.directory)
        self.cluster.run_with_config("gc")
