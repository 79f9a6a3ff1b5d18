"""The harness signals only its own processes."""

import os
from multiprocessing.connection import wait

from support.live_mounts import ChildProcess


def test_teardown_sends_no_signal_to_a_child_that_has_exited(monkeypatch):
    child = ChildProcess(id)
    assert wait([child.process.sentinel], timeout=120)
    signals = []
    monkeypatch.setattr(os, "kill", lambda *arguments: signals.append(arguments))
    child.kill_if_running()
    assert signals == []
