"""The files, the audit and the oracle of the workloads in which each job writes one new file, `JOB_ID/model`.

The job's ID gives the expected bytes. A successful `publish` call confirms the first `length` of them, which the job
never changes again. If it has `is_complete`, it also confirms that size.
"""

import contextlib
import errno
import json
import os
import random
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Iterator

from checker import layout
from checker.host import Host
from checker.records import Call, get_process_index
from checker.report import Report
from checker.system_calls import SharedMapping
from checker.workloads.editor import check_count

MAX_FILE_BYTES = 2**19
MAX_LARGE_FILE_BYTES = 2**20 + 2**18  # Spans two of the 1 MiB ranges in which a mount tracks cached pages.
RETAINED_JOB_COUNT = 20  # For each host.
_NONZERO_TRANSLATION = bytes.maketrans(b"\0", b"\1")


def generate_content(job_id: int) -> bytes:
    """Has no zero, so every byte differs from a hole."""
    return random.Random(job_id).randbytes(MAX_LARGE_FILE_BYTES).translate(_NONZERO_TRANSLATION)


class Job(contextlib.ExitStack):
    """Creates the job's directory. The exit closes the descriptors of `open_file`, and ignores their errors."""

    def __init__(self, host: Host, directory: int):
        super().__init__()
        self._host = host
        self.directory = directory
        self.id = host.recorder.allocate_id()
        self.path = f"{self.id}/model"
        self.content = generate_content(self.id)
        self.error_fields: dict[str, list[str]] = {}  # The `expected_errors` and `fault_errors` of later calls.
        self._remove_old_jobs()
        with self.record_call("open"):
            os.mkdir(str(self.id), dir_fd=directory)

    def _remove_old_jobs(self) -> None:
        with self._host.recorder.record_call("list"):
            names = {int(name.removesuffix(".tmp")): name for name in layout.list_directory(self.directory)}
        own_ids = sorted(job_id for job_id in names if get_process_index(job_id) == self._host.index)
        for job_id in own_ids[:-RETAINED_JOB_COUNT]:
            # An unlink that failed earlier may apply meanwhile.
            with self._host.recorder.record_call("remove_job", job_id=job_id, fault_errors=["ENOENT"]):
                shutil.rmtree(names[job_id], dir_fd=self.directory)

    @contextlib.contextmanager
    def record_call(self, kind: str, **arguments: object) -> Iterator[Call]:
        with self._host.recorder.record_call(kind, session=self.id, **self.error_fields, **arguments) as result:
            yield result

    def set_policy(self, workload: str, settings: list[str]) -> None:
        if settings:
            with self.record_call("set_policy"):
                self._host.run_program("policy", "set", self._host.get_path(f"{workload}/{self.id}"), *settings)

    def open_file(self, flags: int, path: str | None = None) -> int:
        with self.record_call("open_file"):
            descriptor = os.open(path or self.path, flags, 0o644, dir_fd=self.directory)
        self.callback(self.close_unchecked, descriptor)
        return descriptor

    def close_unchecked(self, descriptor: int) -> None:
        with contextlib.suppress(OSError), self.record_call("close_unchecked"):
            os.close(descriptor)

    def write_range(self, descriptor: int, start: int, end: int) -> None:
        check_count(os.pwrite(descriptor, self.content[start:end], start), end - start)

    def store_range(self, mapping: SharedMapping, start: int, end: int) -> None:
        """The kernel makes the stores, so that a failed page fault gives EIO and not SIGBUS."""
        with tempfile.TemporaryFile() as source:
            self.write_range(source.fileno(), start, end)
            try:
                check_count(os.preadv(source.fileno(), [mapping.view[start:end]], start), end - start)
            except OSError as error:
                raise OSError(errno.EIO, "page fault failed") if error.errno == errno.EFAULT else error from None


def _has_fsync_policy(host: Host, descriptor: int) -> bool:
    path = os.readlink(f"/proc/self/fd/{descriptor}")
    return json.loads(host.run_program("policy", "show", path, "--json"))["commit"] == "fsync"


def _read_head(host: Host, path: str, directory: int) -> bytes:
    """With `commit=fsync`, a file whose first save is unpublished has an empty head, of which a read gives EIO."""
    descriptor = os.open(path, os.O_RDONLY, dir_fd=directory)
    try:
        return layout.read_cells(descriptor)
    except OSError as error:
        if error.errno != errno.EIO or os.fstat(descriptor).st_size > 0 or not _has_fsync_policy(host, descriptor):
            raise
        return b""
    finally:
        os.close(descriptor)


def _read_job_file(host: Host, job_id: int, directory: int) -> tuple[bytes, bool]:
    """Also returns whether the bytes are those of `model.tmp`, which the job has not renamed over an empty `model`."""
    if data := _read_head(host, f"{job_id}/model", directory):
        return data, False
    try:
        return _read_head(host, f"{job_id}/model.tmp", directory), True
    except FileNotFoundError:
        return _read_head(host, f"{job_id}/model", directory), False


def audit(host: Host, directory: int, audited: set[object], is_final: bool) -> None:
    """Reads the file of each job once its host has begun another."""
    job_ids = sorted(int(name) for name in layout.list_directory(directory) if name.isdigit())
    newest_ids = {get_process_index(job_id): job_id for job_id in job_ids}
    for job_id in job_ids:
        if job_id in audited or (job_id in newest_ids.values() and not is_final):
            continue
        with contextlib.suppress(FileNotFoundError), host.recorder.record_call("read_job", job_id=job_id) as result:
            data, result["is_temporary"] = _read_job_file(host, job_id, directory)
            expected = generate_content(job_id)
            prefix = data if expected.startswith(data) else os.path.commonprefix([data, expected])
            result.update(size=len(data), correct_length=len(prefix))
        audited.add(job_id)


def check_publications(rule: str, calls: list[Call], clock_skew: float, report: Report) -> None:
    publications = defaultdict(list)
    for call in calls:
        if call["kind"] == "publish" and not call["error"]:
            publications[call["session"]].append(call)
    unread_ids = publications.keys() - {call["job_id"] for call in calls if call["kind"] == "remove_job"}
    for read in (call for call in calls if call["kind"] == "read_job" and not call["error"]):
        unread_ids.discard(read["job_id"])
        for call in [call for call in publications[read["job_id"]] if call["end"] + clock_skew < read["start"]][-1:]:
            report.counts[f"{rule}: reads of confirmed files"] += 1
            if call["method"] == "rename" and read["is_temporary"]:
                report.add_violation(rule, f"read {read['id']} found the source of rename {call['id']}")
            if read["correct_length"] < call["length"] or (call.get("is_complete") and read["size"] != call["length"]):
                report.add_violation(
                    rule,
                    f"{call['method']} {call['id']} confirmed {call['length']} bytes of job {read['job_id']}, but "
                    f"read {read['id']} got {read['size']}, of which the first {read['correct_length']} are correct",
                )
    for job_id in sorted(unread_ids):
        report.add_violation(rule, f"the confirmed file of job {job_id} is missing")
