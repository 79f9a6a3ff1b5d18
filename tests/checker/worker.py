"""The main workload of one host: random multi-threaded sessions on the hot files, with every call recorded.

A session spans from the first open of a file on the host to its last close. Its first write puts a marker in cell 0,
which attributes each revision to one session. Mutations that do not commute never run concurrently on one host, so
the expected content is exact; everything else races.
"""

import contextlib
import errno
import math
import os
import random
import subprocess
import threading
import time
import zlib
from collections.abc import Callable, Iterator

from checker import layout
from checker.content import CELL_BYTES, CELLS_PER_MIB, MAX_FILE_CELLS, decode_cells, decode_first_stamp, encode_cells
from checker.host import Host, run_concurrently
from checker.records import get_time
from checker.system_calls import copy_range

THREADS_PER_SESSION = 4
MAX_THINK_SECONDS = 0.08


class RangeLock:
    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._held: set[tuple[int, float]] = set()

    @contextlib.contextmanager
    def lock_range(self, start: int, end: float) -> Iterator[None]:
        with self._condition:
            self._condition.wait_for(lambda: all(end <= low or high <= start for low, high in self._held))
            self._held.add((start, end))
        try:
            yield
        finally:
            with self._condition:
                self._held.remove((start, end))
                self._condition.notify_all()


# A forked child holds the descriptors of all sessions, so no session may end while one runs. The index is a session ID.
FORK_LOCK = RangeLock()


class CommitBudget:
    """The number of commits that this host may start on one file before the auditor completes another pass."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._remaining = 0
        self._pass_number = 0

    def update_pass(self, pass_number: int) -> None:
        with self._lock:
            if pass_number > self._pass_number:
                self._pass_number, self._remaining = pass_number, layout.COMMITS_PER_PASS

    def try_acquire(self, count: int = 1, reserve: int = 1) -> bool:
        with self._lock:
            if self._remaining < count + reserve:
                return False
            self._remaining -= count
            return True


def choose_length(generator: random.Random) -> int:
    """Returns 8 B to 4 KiB, up to 256 KiB, or more than the kernel's 1 MiB request size."""
    low, high = generator.choices([(1, 4), (1, 512), (512, 32768), (CELLS_PER_MIB, 5 * CELLS_PER_MIB)], [4, 8, 7, 1])[0]
    return generator.randint(low, high)


def choose_range(generator: random.Random, length: int) -> tuple[int, int]:
    """Returns a range that excludes cell 0: uniform, in a hot region, or at a 1 MiB boundary."""
    start = generator.choice(
        [
            generator.randrange(MAX_FILE_CELLS),
            generator.randrange(MAX_FILE_CELLS),
            4 * CELLS_PER_MIB + generator.randint(-4096, 4096),
            generator.randint(1, 9) * CELLS_PER_MIB - generator.choice([0, 1, length]),
        ]
    )
    start = max(1, min(start, MAX_FILE_CELLS - length))
    return start, start + length


class Session:
    def __init__(self, host: Host, directory: int, file: str, budget: CommitBudget):
        self._host = host
        self._directory = directory
        self._file = file
        self._budget = budget
        self._id = host.recorder.allocate_id()
        self._range_lock = RangeLock()
        self._descriptor = -1
        self._has_written = False
        self._has_failed_mutation = False
        self._error_count = 0

    def run(self, generator: random.Random, is_writer: bool) -> None:
        operation_count = generator.choice([0, 2, 5, 10, 10, 20, 60])
        flags = os.O_RDWR if is_writer or generator.random() < 0.3 else os.O_RDONLY
        with self._open_handle(flags, is_first=True) as self._descriptor:
            operations = {self._read: 30, self._stat: 5, self._read_through_new_handle: 4}
            if generator.random() < 0.5:
                self._read(generator)
            if is_writer:
                self._write_range(self._descriptor, 0, 1)
                self._has_written = True
                operations |= {
                    self._write: 40,
                    self._overwrite_repeatedly: 1,
                    self._truncate: 1.5,
                    self._flush: 3,
                    self._write_during_flush: 4,
                    self._write_synchronously: 1,
                    self._write_through_new_handle: 1,
                    self._fork: 1,
                    self._rename: 0.3,
                    self._publish_copy: 0.3,
                }
            else:
                operations[self._fsync_read_only_handle] = 1
            generators = [random.Random(generator.random()) for _ in range(THREADS_PER_SESSION if is_writer else 1)]
            run_concurrently([lambda g=g: self._run_operations(g, operations, operation_count) for g in generators])

    def _run_operations(self, generator: random.Random, operations: dict[Callable, float], count: int) -> None:
        for operation in generator.choices(list(operations), list(operations.values()), k=count):
            if self._error_count > 4 or self._host.stop_event.wait(generator.uniform(0, MAX_THINK_SECONDS)):
                return
            try:
                operation(generator)
            except OSError:
                self._error_count += 1

    def _record(self, kind: str, **arguments: object) -> contextlib.AbstractContextManager:
        if arguments.get("is_flush") and (kind != "close" or self._has_written):
            arguments["reports_discard"] = True
        return self._host.recorder.record_call(kind, file=self._file, session=self._id, **arguments)

    def _open_any_name(self, flags: int) -> int:
        """A concurrent rename can make every name fail once, and a cached lookup can for 1 s."""
        names = layout.HOT_FILES[self._file]
        for _ in range(40 if len(names) > 1 else 1):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    return os.open(name, flags, dir_fd=self._directory)
            time.sleep(0.1)
        raise OSError(errno.ENOENT, f"none of {names} exists")

    @contextlib.contextmanager
    def _open_handle(self, flags: int, is_first: bool = False) -> Iterator[int]:
        with self._record("open" if is_first else "reopen"):
            descriptor = self._open_any_name(flags)
        try:
            yield descriptor
        finally:
            with FORK_LOCK.lock_range(self._id, self._id + 1) if is_first else contextlib.nullcontext():
                with self._record("close", is_flush=bool(flags & os.O_RDWR), is_last=is_first):
                    os.close(descriptor)

    @contextlib.contextmanager
    def _lock_for_mutation(self, start: int, end: int) -> Iterator[None]:
        """The effect of a failed mutation is unknown, so no later one is issued in the session."""
        with self._range_lock.lock_range(start, end):
            if self._has_failed_mutation:
                raise OSError(errno.ECANCELED, "an earlier mutation failed")
            try:
                yield
            except OSError:
                self._has_failed_mutation = True
                raise

    def _write_range(
        self, descriptor: int, start: int, end: int, is_flush: bool = False, started: threading.Event | None = None
    ) -> None:
        stamp = self._host.recorder.allocate_id()
        data = encode_cells(start, end, stamp)
        with self._lock_for_mutation(start, end):
            with self._record("write", id=stamp, range=(start, end), is_flush=is_flush) as result:
                if started:
                    started.set()
                result["byte_count"] = os.pwrite(descriptor, data, start * CELL_BYTES)
            if result["byte_count"] < len(data):
                raise OSError(errno.EIO, "short write")

    def _write(self, generator: random.Random) -> None:
        self._write_range(self._descriptor, *choose_range(generator, choose_length(generator)))

    def _overwrite_repeatedly(self, generator: random.Random) -> None:
        """Writes enough to seal a layer without a flush, and replaces its bytes while they wait for their upload."""
        for _ in range(8):
            length = generator.randint(2 * CELLS_PER_MIB, 5 * CELLS_PER_MIB)
            self._write_range(self._descriptor, *choose_range(generator, length))

    def _write_through_new_handle(self, generator: random.Random) -> None:
        if self._budget.try_acquire():
            with self._open_handle(os.O_RDWR) as descriptor:
                self._write_range(descriptor, *choose_range(generator, choose_length(generator)))

    def _write_synchronously(self, generator: random.Random) -> None:
        if self._budget.try_acquire(2):
            with self._open_handle(os.O_RDWR | os.O_DSYNC) as descriptor:
                self._write_range(descriptor, *choose_range(generator, choose_length(generator)), is_flush=True)

    def _write_during_flush(self, generator: random.Random) -> None:
        """Starts a flush while a write that the kernel splits into several requests is running."""
        if not self._budget.try_acquire():
            return
        started = threading.Event()
        start, end = choose_range(generator, generator.randint(2 * CELLS_PER_MIB, 5 * CELLS_PER_MIB))
        flush = generator.choice([self._close_duplicate] * 3 + [self._fsync])
        delay = generator.uniform(0, 0.002)

        def write_range() -> None:
            try:
                self._write_range(self._descriptor, start, end, started=started)
            finally:
                started.set()

        def flush_after_start() -> None:
            started.wait()
            time.sleep(delay)
            flush(self._descriptor)

        run_concurrently([flush_after_start, write_range])

    def _truncate(self, generator: random.Random) -> None:
        size = generator.randint(1 if generator.random() < 0.2 else MAX_FILE_CELLS // 2, MAX_FILE_CELLS)
        with self._lock_for_mutation(0, MAX_FILE_CELLS), self._record("truncate", size=size):
            os.ftruncate(self._descriptor, size * CELL_BYTES)

    def _fsync(self, descriptor: int) -> None:
        with self._record("fsync", is_flush=True):
            os.fsync(descriptor)

    def _close_duplicate(self, descriptor: int) -> None:
        with self._record("close", is_flush=True, is_last=False):
            os.close(os.dup(descriptor))

    def _fsync_read_only_handle(self, _: random.Random) -> None:
        with self._open_handle(os.O_RDONLY) as descriptor:
            self._fsync(descriptor)

    def _flush(self, generator: random.Random) -> None:
        if not self._budget.try_acquire():
            return
        if generator.random() < 0.2:
            self._fsync_read_only_handle(generator)
        else:
            generator.choice([self._fsync, self._close_duplicate])(self._descriptor)

    def _read_range(self, descriptor: int, start: int, end: int) -> None:
        with self._record("read", range=(start, end), is_new_handle=descriptor != self._descriptor) as result:
            data = layout.read_cells(descriptor, start, end)
            result.update(end=get_time(), extents=decode_cells(data, start))

    def _read(self, generator: random.Random) -> None:
        if generator.random() < 0.1:
            self._read_range(self._descriptor, 0, choose_length(generator))
        else:
            self._read_range(self._descriptor, *choose_range(generator, choose_length(generator)))

    def _read_through_new_handle(self, generator: random.Random) -> None:
        with self._open_handle(os.O_RDONLY) as descriptor:
            self._read_range(descriptor, *choose_range(generator, choose_length(generator)))

    def _stat(self, _: random.Random) -> None:
        with self._record("stat") as result:
            result["byte_count"] = os.fstat(self._descriptor).st_size

    def _fork(self, generator: random.Random) -> None:
        """The child closes the descriptors itself or at its exec, and neither is a flush."""
        with FORK_LOCK.lock_range(0, math.inf), self._record("fork"):
            subprocess.run(["true"], check=True, close_fds=generator.random() < 0.5)

    def _rename(self, generator: random.Random) -> None:
        names = layout.HOT_FILES[self._file]
        if len(names) > 1:
            with self._record("rename", reports_discard=False), contextlib.suppress(FileNotFoundError):
                os.rename(*generator.sample(names, 2), src_dir_fd=self._directory, dst_dir_fd=self._directory)

    def _copy_to(self, name: str, stamp: int) -> int:
        """Copies the open file to a new file `name`, puts `stamp` in its cell 0 and returns its checksum."""
        with self._record("create"):
            target = os.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=self._directory)
        try:
            with self._record("read", range=(0, MAX_FILE_CELLS)) as result:
                copy_range(self._descriptor, target, 0, 0, MAX_FILE_CELLS * CELL_BYTES)
                data = layout.read_cells(target)
                result["extents"] = decode_cells(data, 0)
            header = encode_cells(0, 1, stamp)
            with self._record("write_copy"):
                os.pwrite(target, header, 0)
        finally:
            with self._record("close_copy"):
                os.close(target)
        return zlib.crc32(header + data[CELL_BYTES:])

    def _publish_copy(self, _: random.Random) -> None:
        if not self._budget.try_acquire():
            return
        stamp = self._host.recorder.allocate_id()
        name = f"copy-{stamp}"
        try:
            checksum = self._copy_to(name, stamp)
            with self._record("publish", id=stamp, checksum=checksum):
                os.rename(name, layout.PUBLISHED_NAME, src_dir_fd=self._directory, dst_dir_fd=self._directory)
        except OSError:
            os.unlink(name, dir_fd=self._directory)
            raise


def run_sessions(host: Host, file: str, budget: CommitBudget, generator: random.Random) -> None:
    while not host.stop_event.wait(generator.choice([0, 0, 0.02, 0.1])):
        is_writer = generator.random() < 0.85 and budget.try_acquire(reserve=0)
        try:
            with host.open_directory() as directory:
                Session(host, directory, file, budget).run(generator, is_writer)
        except OSError:
            host.stop_event.wait(0.2)


def poll_auditor_progress(host: Host, budgets: dict[str, CommitBudget]) -> None:
    while not host.stop_event.wait(0.2):
        for file, budget in budgets.items():
            with contextlib.suppress(OSError):
                path = host.mountpoint / layout.WORK_DIRECTORY / layout.get_progress_name(file)
                budget.update_pass(int.from_bytes(layout.read_file(path), "little"))


def poll_published_file(host: Host) -> None:
    while not host.stop_event.wait(1):
        with contextlib.suppress(OSError), host.open_directory() as directory:
            with host.recorder.record_call("read_published") as result:
                data = layout.read_file(layout.PUBLISHED_NAME, directory)
                result.update(stamp=decode_first_stamp(data), checksum=zlib.crc32(data))


def run_worker(host: Host, seed: str) -> None:
    budgets = {file: CommitBudget() for file in layout.HOT_FILES}
    host.run_loops(
        [lambda: poll_auditor_progress(host, budgets), lambda: poll_published_file(host)]
        + [lambda f=file: run_sessions(host, f, budgets[f], random.Random(f"{seed}/{f}")) for file in budgets]
    )
