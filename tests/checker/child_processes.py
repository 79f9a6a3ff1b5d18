"""Forked parts of a job. They write no records: the parent records their result."""

import errno
import os
import signal
import traceback
from collections.abc import Callable

from checker.system_calls import exit_with_parent

CRASH_EXIT_CODE = 255


def start_child(function: Callable[[], object]) -> int:
    """Returns the PID of a process that calls `function`, and exits with 0 or with the errno of its OSError."""
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    exit_code = CRASH_EXIT_CODE
    try:
        exit_with_parent(parent_pid)
        function()
        exit_code = 0
    except OSError as error:
        exit_code = error.errno
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def wait_for_children(pids: list[int]) -> None:
    """Raises the OSError of the first child that had one. SIGKILL is no error."""
    for exit_code in [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids]:
        if exit_code in errno.errorcode:
            raise OSError(exit_code, os.strerror(exit_code))
        assert exit_code in (0, -signal.SIGKILL), f"a child exited with {exit_code}"
