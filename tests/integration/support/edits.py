"""Runs `sparsefs edit` and `merge`, and inspects what they leave."""

import base64
import contextlib
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

from harness.etcd_protocol import is_commit_transaction
from support.file_model import TIMEOUT_SECONDS

PACKAGE_DIRECTORY = Path(__file__).parents[3] / "python"
PYTHON_ENVIRONMENT = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY), "OMP_NUM_THREADS": "1"}


def run_edit(testbed, path, *command, replace=False, check=True):
    return testbed.cluster.run("edit", path, *(["--replace"] if replace else []), "--", *command, check=check)


def run_python_edit(testbed, path, source, *arguments, **options):
    """`source` finds the working copy in sys.argv[1]."""
    return run_edit(testbed, path, sys.executable, "-c", source, "{}", *arguments, **options)


def write_at(path, offset, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def patch_bytes(base, *writes):
    """Returns `base` after the writes (offset, data)."""
    contents = bytearray(base)
    for offset, data in writes:
        contents.extend(bytes(max(0, offset - len(contents))))
        contents[offset : offset + len(data)] = data
    return bytes(contents)


def read_tree(directory):
    """Maps the relative path of each regular file to its contents."""
    return {str(path.relative_to(directory)): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_tree(directory, files):
    for name, contents in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(contents)


def list_written_keys(body):
    """Returns the keys that an etcd transaction puts or deletes."""

    def visit(transaction):
        for operation in transaction.get("success", []):
            for kind in operation.keys() & {"request_put", "request_delete_range"}:
                yield base64.b64decode(operation[kind]["key"])
            yield from visit(operation.get("request_txn", {}))

    return list(visit(json.loads(body or b"{}")))


@contextlib.contextmanager
def run_before_update(interceptor, is_update, function):
    """Calls `function` once, before etcd gets the first request that `is_update` accepts."""
    called_event = threading.Event()

    def intercept(body, forward):
        if not called_event.is_set() and is_update(body):
            called_event.set()
            function()
        return forward()

    with interceptor.use_rule(intercept):
        yield
    assert called_event.is_set()


def is_publication(body):
    """Whether an etcd transaction is a commit, or renames the result of an edit to `model`."""
    keys = list_written_keys(body)
    is_rename = any(b"/result-" in key for key in keys) and any(key.endswith(b"/model") for key in keys)
    return is_rename or is_commit_transaction(json.loads(body or b"{}"))


class PausedEdit:
    """A `sparsefs edit` whose command waits, so that the test can use the working copy at `path`."""

    def __init__(self, testbed, target, *options):
        script = 'echo "$1"; read -r status; exit "${status:-1}"'
        command = [testbed.cluster.binary, "edit", target, *options, "--", "sh", "-c", script, "sh", "{}"]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        self.process = subprocess.Popen(command, text=True, start_new_session=True, **pipes)
        testbed.child_stack.callback(self.kill)
        line = self.process.stdout.readline()
        assert line, self.process.stderr.read()
        self.path = Path(line[:-1])

    def get_path_on(self, source_host, host):
        return host.mountpoint / self.path.relative_to(source_host.mountpoint)

    def end_command(self, status=0):
        print(status, file=self.process.stdin, flush=True)

    def wait_for_exit(self):
        """Returns the exit status, and keeps the standard error in `error`."""
        self.error = self.process.communicate(timeout=TIMEOUT_SECONDS)[1]
        return self.process.returncode

    def finish(self, status=0):
        self.end_command(status)
        return self.wait_for_exit()

    def kill(self):
        if self.process.returncode is None:
            self.process.kill()
            self.wait_for_exit()


def create_files_with_one_sequence(testbed, directory_name, files):
    """Moves them out of a working copy, whose files one transaction has created."""
    write_tree(testbed.remote / "source", files)
    directory = testbed.remote / directory_name
    directory.mkdir()
    edit = PausedEdit(testbed, testbed.remote / "source")
    paths = [(edit.path / name).rename(directory / name) for name in files]
    assert edit.finish() == 0
    assert len({testbed.cluster.get_log(path)[0]["sequence"] for path in paths}) == 1
