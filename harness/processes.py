"""Runs commands, waits for conditions, and reads what /proc says about a process."""

import os
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

STATE_FIELD, PARENT_FIELD, USER_TIME_FIELD, SYSTEM_TIME_FIELD = 3, 4, 14, 15
THREAD_COUNT_FIELD, START_TIME_FIELD = 20, 22


def run_command(
    *arguments: object, check: bool = True, timeout: float = 300, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Captures the output. With `check`, a failure raises RuntimeError with that output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, errors="surrogateescape", timeout=timeout, **options)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result


def wait_until[T](
    condition: Callable[[], T], description: str = "the condition", timeout: float = 120, interval: float = 0.05
) -> T:
    """Polls `condition` and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting for {description}"
        time.sleep(interval)
    return result


def fetch_text(url: str, headers: dict[str, str] | None = None) -> str:
    """Ignores the proxy variables of the environment."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, headers=headers or {}), timeout=60) as response:
        return str(response.read().decode())


def read_process_fields(pid: int) -> dict[int, str]:
    """Returns the fields of proc_pid_stat(5) by number, from field 3 on; empty if there is no such process."""
    try:
        return dict(enumerate(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode().split(), 3))
    except (FileNotFoundError, ProcessLookupError):
        return {}


def is_process_running(pid: int, start_time: str | None) -> bool:
    """`start_time` is the process's START_TIME_FIELD, which tells it from a later one with the same `pid`."""
    fields = read_process_fields(pid)
    if not fields or fields[START_TIME_FIELD] != start_time:
        return False
    return fields[STATE_FIELD] not in "ZX" or int(fields[THREAD_COUNT_FIELD]) > 1


def list_child_pids(pid: int) -> list[int]:
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    return [candidate for candidate in pids if read_process_fields(candidate).get(PARENT_FIELD) == str(pid)]


def get_cpu_seconds(pid: int) -> float:
    fields = read_process_fields(pid)
    return (int(fields[USER_TIME_FIELD]) + int(fields[SYSTEM_TIME_FIELD])) / os.sysconf("SC_CLK_TCK")


def get_memory_bytes(pid: int, field: str = "VmRSS") -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition(f"{field}:")[2].split()[0]) * 1024


def get_peak_memory_bytes(pid: int) -> int:
    return get_memory_bytes(pid, "VmHWM")


def reset_peak_memory(pid: int) -> None:
    Path(f"/proc/{pid}/clear_refs").write_text("5")
