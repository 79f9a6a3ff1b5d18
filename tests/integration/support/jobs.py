"""Writer processes that a test drives statement by statement, and ends."""

import json
import os
import signal
import subprocess
import sys

from support.file_model import MIB, TIMEOUT_SECONDS, Mapping, assert_same_bytes

JOB_PROGRAM = """
import ctypes, fcntl, json, mmap, os, signal, subprocess, sys, threading, time
path = sys.argv[1]
for line in sys.stdin:
    result = None
    try:
        exec(json.loads(line))
    except OSError as error:
        result = error.errno
    print(json.dumps(result), flush=True)
"""
WRITE_DELTA = f"fd = os.open(path, os.O_RDWR); os.pwrite(fd, b'x' * {MIB}, 0)"


class Job:
    """A process that runs the Python statements sent to it, with `path` defined."""

    def __init__(self, testbed, name="model", prefix=()):
        command = [*prefix, sys.executable, "-c", JOB_PROGRAM, testbed.local / name]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        testbed.child_stack.enter_context(self.process)
        testbed.child_stack.callback(self.process.kill)

    def send_statements(self, statements):
        print(json.dumps(statements), file=self.process.stdin, flush=True)

    def run_statements(self, statements, expected=None):
        """`expected` is the value that the statements leave in `result`, or the errno that they raise."""
        self.send_statements(statements)
        assert json.loads(self.process.stdout.readline()) == expected
        return self

    def kill_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        assert self.process.wait(TIMEOUT_SECONDS) == -signal_number

    def exit_process(self):
        self.send_statements("os._exit(0)")
        assert self.process.wait(TIMEOUT_SECONDS) == 0


def apply_delta(base, delta=b"x" * MIB, offset=0):
    return base[:offset] + delta + base[offset + len(delta) :]


def assert_unpublished(testbed, base, draft):
    """New opens on both hosts get `base`, and `draft` is in the history."""
    assert_same_bytes((testbed.local / "model").read_bytes(), base, "new open on the writer's host")
    testbed.assert_draft(base, draft)


def sync_path(path):
    """Does what `sync FILE` does."""
    with path.open("rb") as file:
        os.fsync(file.fileno())


def write_unpublished_file(path, contents):
    """With `commit=fsync`, leaves a first save that only a rename, a link or an fsync publishes.

    Its stores follow the close, so the mount cannot know whether their process was killed.
    """
    with path.open("w+b") as file:
        file.truncate(len(contents))
        mapping = Mapping(file.fileno(), len(contents))
    with mapping:
        mapping.store(0, contents)


def publish_synced_file(testbed):
    contents = testbed.publish_file()
    sync_path(testbed.remote / "model")
    return contents
