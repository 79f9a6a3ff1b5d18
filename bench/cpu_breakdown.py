"""Splits the CPU time and the scheduling delays of running processes by stage and by thread name."""

import contextlib
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

SAMPLE_HERTZ = 499
# The first match in a sample's call stack, as `perf script` prints it, names the stage. `\A.*` is the innermost frame.
STAGE_PATTERNS = {
    "hash": r"\A.*(blake3|\[unknown\] \(\S*/(sparsefs|pipeline)[^/]*\))",  # Its assembly code has no symbol sizes.
    "parity+crc": r"\A.*libisal",
    "aes": r"\A.*libcrypto",
    "copy": r"\A.*(memmove|memcpy|memset|libssl).*\(/",
    "codec": r"\A.*sparsefs::format::(N_|.*(block|compress|checksums|pages))",
    "fault": r"exc_page_fault",
    "switch": r" (__)?schedule | try_to_wake_up ",
    "fuse": r" fuse_(dev|file)_",
    "softirq": r" (handle_softirqs|__do_softirq) ",
    "tcp": r" (tcp_\w+|sock_\w+|splice_\w+|\w+vmsplice) ",
    "kernel": r"\A.*kernel.kallsyms",
}


@contextlib.contextmanager
def sample_stages(pids_by_name: dict[str, list[int]]) -> Iterator[dict[str, dict[str, float]]]:
    """After the block, the result has the CPU seconds of each stage for each group of processes. Needs perf."""
    stage_seconds: dict[str, dict[str, float]] = {name: defaultdict(float) for name in pids_by_name}
    names = {pid: name for name, pids in pids_by_name.items() for pid in pids}
    with tempfile.TemporaryDirectory() as directory:
        path = os.environ.get("SPARSEFS_PROFILE_FILE", f"{directory}/perf.data")
        command = ["perf", "record", "-q", "-a", "-g", "-e", "cpu-clock", "-F", str(SAMPLE_HERTZ), "-o", path]
        with subprocess.Popen(command) as perf:
            time.sleep(1)
            try:
                yield stage_seconds
            finally:
                perf.send_signal(signal.SIGINT)
        command = ["perf", "script", "-i", path, "-F", "pid,ip,sym,dso", "--no-inline"]
        command.append(f"--pid={','.join(map(str, names))}")
        samples = subprocess.run(command, capture_output=True, errors="replace", check=True).stdout
    for sample in filter(None, map(str.strip, samples.split("\n\n"))):
        pid, _, stack = sample.partition("\n")
        stage = next((name for name, pattern in STAGE_PATTERNS.items() if re.search(pattern, stack)), "user")
        stage_seconds[names[int(pid)]][stage] += 1 / SAMPLE_HERTZ


def read_thread_times(pids: list[int]) -> dict[str, float]:
    """Returns the seconds that the live threads of each name have run ("NAME:run") and waited for a core."""
    seconds: dict[str, float] = defaultdict(float)
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()):
        with contextlib.suppress(OSError):
            name = (task / "comm").read_text().strip()
            for kind, nanoseconds in zip(("run", "wait"), (task / "schedstat").read_text().split(), strict=False):
                seconds[f"{name}:{kind}"] += int(nanoseconds) / 1e9
    return seconds


def read_idle_seconds() -> float:
    """Returns the idle time of all cores together."""
    fields = Path("/proc/stat").read_text().split(maxsplit=6)
    return (int(fields[4]) + int(fields[5])) / os.sysconf("SC_CLK_TCK")
