"""Records every revision of the hot files, through a mount that no worker uses."""

import contextlib
import errno
import os
import random
import time

from checker import layout
from checker.content import decode_cells
from checker.host import Host
from checker.records import Call

FINAL_AUDIT_TIMEOUT_SECONDS = 90


class FileAuditor:
    def __init__(self, host: Host, file: str):
        self._host = host
        self._file = file
        self._directory = host.mountpoint / layout.WORK_DIRECTORY
        self._names = list(layout.HOT_FILES[file])  # The name that was last found comes first.
        self._audited: dict[int, Call] = {}

    def _list_history(self) -> list[Call]:
        with self._host.recorder.record_call("list_history", file=self._file) as result:
            for name in list(self._names):
                with contextlib.suppress(BlockingIOError):
                    entries = self._host.list_history(name)
                    result["sequences"] = [entry["sequence"] for entry in entries if entry["was_head"]]
                    result["draft_sequences"] = [entry["sequence"] for entry in entries if not entry["was_head"]]
                    result["synced_sequences"] = [entry["sequence"] for entry in entries if entry["is_synced"]]
                    result["new_entries"] = [e for e in entries if self._audited.get(e["sequence"]) != e]
                    return entries
                self._names.reverse()
            raise OSError(errno.EAGAIN, f"`sparsefs log` failed for each of {self._names}")

    def _read_revision(self, entry: Call) -> None:
        path = self._directory / ".sparsefs" / "revisions" / self._names[0] / str(entry["sequence"])
        with self._host.recorder.record_call("read_revision", file=self._file, sequence=entry["sequence"]) as result:
            result["extents"] = decode_cells(layout.read_file(path), 0)
        self._audited[entry["sequence"]] = entry

    def _audit_new_revisions(self) -> list[Call]:
        entries = self._list_history()
        for entry in reversed(entries):
            if self._audited.get(entry["sequence"]) != entry:
                self._read_revision(entry)
        return entries

    def _publish_progress(self) -> None:
        descriptor = os.open(self._directory / layout.get_progress_name(self._file), os.O_WRONLY)
        try:
            os.write(descriptor, time.time_ns().to_bytes(8, "little"))
        finally:
            os.close(descriptor)

    def audit_continuously(self) -> None:
        while not self._host.stop_event.wait(0.2):
            with contextlib.suppress(OSError):
                entries = self._audit_new_revisions()
                self._publish_progress()
                if entries:
                    self._read_revision(random.choice(entries))

    def audit_retained_revisions(self) -> None:
        deadline = time.monotonic() + FINAL_AUDIT_TIMEOUT_SECONDS
        with contextlib.suppress(OSError), self._host.recorder.record_call("final_audit", file=self._file):
            while True:
                try:
                    self._audit_new_revisions()
                    return
                except OSError:
                    if time.monotonic() > deadline:
                        raise
                    time.sleep(0.5)


def run_auditor(host: Host, is_final: bool) -> None:
    """Audits until the stop event, or, if `is_final`, reads every retained revision once."""
    auditors = [FileAuditor(host, file) for file in layout.HOT_FILES]
    host.run_loops([a.audit_retained_revisions if is_final else a.audit_continuously for a in auditors])
