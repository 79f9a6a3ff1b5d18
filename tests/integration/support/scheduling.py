"""Makes the scheduler preempt a process at arbitrary points, also on an idle machine."""

import os
import time
from pathlib import Path

import pytest

requires_full_preemption = pytest.mark.skipif(
    "preempt=full" not in Path("/proc/cmdline").read_text().split(), reason="needs a kernel with preempt=full"
)


def use_shared_cpu(niceness=0):
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    os.nice(niceness)


def load_shared_cpu(connection):
    """Preempts the nicer callers of use_shared_cpu() about once a millisecond, until it is killed."""
    use_shared_cpu()
    while True:
        deadline = time.monotonic() + 0.001
        while time.monotonic() < deadline:
            pass
        time.sleep(0.0001)
