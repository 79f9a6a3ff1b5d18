"""What every workload and auditor process has: a mount, a record file and a stop event."""

import contextlib
import errno
import json
import os
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from checker import layout
from checker.records import Call, Recorder


def run_concurrently(functions: list[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(functions)) as executor:
        for future in [executor.submit(function) for function in functions]:
            future.result()


@dataclass
class Host:
    mountpoint: Path
    index: int
    recorder: Recorder
    stop_event: threading.Event
    program: Path

    def run_loops(self, loops: list[Callable[[], None]]) -> None:
        """Runs `loops` concurrently. An exception in one stops all, so that the process exits with it."""

        def run_loop(loop: Callable[[], None]) -> None:
            try:
                loop()
            except Exception:
                self.stop_event.set()
                raise

        run_concurrently([lambda loop=loop: run_loop(loop) for loop in loops])

    @contextlib.contextmanager
    def open_directory(self, subdirectory: str = ".") -> Iterator[int]:
        with self.recorder.record_call("open_directory"):
            directory = layout.open_work_directory(self.mountpoint, subdirectory)
        try:
            yield directory
        finally:
            os.close(directory)

    def get_path(self, name: str) -> Path:
        return self.mountpoint / layout.WORK_DIRECTORY / name

    def run_program(self, *arguments: object, failure_errno: int = errno.EIO) -> str:
        process = subprocess.run([self.program, *map(str, arguments)], capture_output=True, text=True, check=False)
        if process.returncode != 0:
            raise OSError(failure_errno, process.stderr)
        return process.stdout

    def query_program(self, *arguments: object) -> list[Call]:
        return json.loads(self.run_program(*arguments, "--json", failure_errno=errno.EAGAIN))

    def list_history(self, name: str) -> list[Call]:
        """Returns the entries of `sparsefs log`, newest first. `name` is relative to the work directory."""
        return self.query_program("log", self.get_path(name))
