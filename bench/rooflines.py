"""Starts the FUSE daemons of bench/roofline, which store nothing."""

import contextlib
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

from bench.systems import LOOPBACK, Mount, System

SINK_COUNT = 6


class DiscardFs(System):
    def __init__(self, directory: Path, cleanups: contextlib.ExitStack, programs: Path, *arguments: str) -> None:
        super().__init__(directory, cleanups)
        self.program = programs / "discard_fs"
        self.arguments = arguments

    def open_mount(self) -> contextlib.AbstractContextManager[Mount]:
        return self.run_mount_process(lambda path: [self.program, path, *self.arguments])


class PipelineFs(System):
    """Its sinks count as the store nodes."""

    def __init__(
        self,
        directory: Path,
        cleanups: contextlib.ExitStack,
        programs: Path,
        options: Sequence[str] = (),
        sink_options: Sequence[str] = (),
    ) -> None:
        super().__init__(directory, cleanups)
        self.programs = programs
        self.options = options
        self.sink_options = sink_options
        self.addresses_by_pid = dict(self.start_sink() for _ in range(SINK_COUNT))

    def start_sink(self) -> tuple[int, str]:
        with socket.create_server((LOOPBACK, 0), backlog=socket.SOMAXCONN) as listener:
            # As a store node on loopback does.
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
            sink = self.cleanups.enter_context(
                subprocess.Popen([self.programs / "pipeline_sink", *self.sink_options], stdin=listener.fileno())
            )
            self.cleanups.callback(sink.kill)
            return sink.pid, f"{LOOPBACK}:{listener.getsockname()[1]}"

    def list_store_pids(self) -> list[int]:
        return list(self.addresses_by_pid)

    def open_mount(self) -> contextlib.AbstractContextManager[Mount]:
        return self.run_mount_process(
            lambda path: [self.programs / "pipeline_fs", path, *self.addresses_by_pid.values(), *self.options]
        )
