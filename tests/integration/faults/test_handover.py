"""A new process takes over a live mount, and no program notices."""

import contextlib
import errno
import fcntl
import os
import signal
import socket
import sqlite3
import subprocess

import pytest

from harness.cluster import BINARY, wait_until
from support.file_model import MIB, TIMEOUT_SECONDS, BackgroundCall, expect_errno, is_waiting_for_mount
from support.interceptors import use_intercepted_mount
from support.jobs import WRITE_DELTA, Job, apply_delta, publish_synced_file
from support.live_mounts import SHORT_TIMEOUT_CONFIG, call_in_process
from support.slot_writers import open_slot_file

OPEN_FILE = "fd = os.open(path, os.O_RDWR)"
RUN_STEPS = """
step_count, is_running = 0, True
def run_steps():
    global step_count
    while is_running: run_step(step_count); step_count += 1
from concurrent.futures import ThreadPoolExecutor
future = ThreadPoolExecutor().submit(run_steps)
"""
WAIT_FOR_STEP = "count = step_count\nwhile step_count == count and not future.done(): time.sleep(0.01)"
STOP_STEPS = "is_running = False; future.result(); open(path + '.count', 'w').write(str(step_count))"
PROGRAMS = {
    "database": """
import sqlite3
database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
database.execute('create table steps(step)')
def run_step(index): database.execute('insert into steps values (?)', [index])
""",
    "log": """
def run_step(index): subprocess.run(['flock', path + '.lock', 'sh', '-c', f'echo {index} >> "$0"', path], check=True)
""",
    "array": """
import numpy
array = numpy.memmap(path, 'uint32', 'w+', shape=(1 << 20,))
def run_step(index):
    array[:] += 1
    if index % 8 == 0: array.flush()
""",
    "renamed": """
def run_step(index):
    with open(path + '.tmp', 'w') as file: file.write(str(index) * 50_000)
    os.replace(path + '.tmp', path)
    assert open(path).read() == str(index) * 50_000
""",
}


@pytest.fixture(autouse=True)
def use_private_mount(testbed):
    testbed.use_private_mount()


def hand_over(testbed, config=None):
    old_pid = testbed.local.get_pid()
    testbed.cluster.restart(testbed.local.name, config=config)
    assert testbed.local.get_pid() != old_pid
    assert "took over the mount" in testbed.cluster.read_node_log(testbed.local.name)


def assert_refused(testbed, message, config=None):
    old_pid = testbed.local.get_pid()
    with pytest.raises(RuntimeError, match=message):
        hand_over(testbed, config)
    assert testbed.local.get_pid() == old_pid


def test_handover_keeps_unsynced_writes_and_commits_nothing(testbed):
    file, base = testbed.open_base_file()
    reader, old_contents = testbed.open_base_file(os.O_RDONLY, "removed")
    (testbed.remote / "removed").unlink()
    unlinked = testbed.open_file(testbed.local / "unlinked", os.O_RDWR | os.O_CREAT)
    unlinked.path.unlink()
    for index in range(3):
        file.write_random(index * MIB + 7, 2 * MIB)
        unlinked.write_random(index * 100, 1000)
        hand_over(testbed)
    testbed.cluster.run_with_config("gc")
    testbed.assert_history(base)
    assert reader.expected == old_contents
    for handle in (file, reader, unlinked):
        handle.assert_contents()
    file.close()
    testbed.assert_history(base, file.expected)


def test_handover_keeps_mappings_truncations_and_clones(testbed):
    base, source = testbed.publish_file(), testbed.publish_file("model.source")
    job = Job(testbed).run_statements(f"{OPEN_FILE}; os.ftruncate(fd, {2 * MIB}); os.ftruncate(fd, {3 * MIB})")
    job.run_statements(f"source = os.open(path + '.source', os.O_RDONLY); os.lseek(fd, {MIB}, os.SEEK_SET)")
    job.run_statements(f"ctypes.CDLL(None).copy_file_range(source, None, fd, None, {MIB}, 0); os.close(source)")
    job.run_statements("mapping = mmap.mmap(fd, 0); mapping[:3] = b'one'")
    (testbed.remote / "model.source").unlink()
    hand_over(testbed)
    testbed.cluster.run_with_config("gc")
    testbed.assert_history(base)
    job.run_statements("os.pwrite(fd, b'two', 3); mapping[6:9] = b'six'; mapping.flush()")
    testbed.assert_history(base, b"onetwosix" + base[9:MIB] + source[:MIB] + bytes(MIB))


def test_programs_write_through_handovers(testbed):
    jobs = [Job(testbed, name).run_statements(program + RUN_STEPS) for name, program in PROGRAMS.items()]
    for _ in range(4):
        hand_over(testbed)
        for job in jobs:
            job.run_statements(WAIT_FOR_STEP)
    for job in jobs:
        job.run_statements(STOP_STEPS).exit_process()
    counts = {name: int((testbed.cold / f"{name}.count").read_text()) for name in PROGRAMS}
    with contextlib.closing(sqlite3.connect(testbed.cold / "database")) as database:
        assert database.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert [row[0] for row in database.execute("select step from steps")] == list(range(counts["database"]))
    testbed.assert_head("".join(f"{index}\n" for index in range(counts["log"])).encode(), "log")
    testbed.assert_head(counts["array"].to_bytes(4, "little") * (1 << 20), "array")
    testbed.assert_head(str(counts["renamed"] - 1).encode() * 50_000, "renamed")


def test_handover_tears_no_running_write(testbed):
    hand_over(testbed, {"mount.staging_size": "32MiB"})
    writers, file = open_slot_file(testbed, 4, 4 * MIB)
    with writers.write_in_background(file.descriptor):
        for _ in range(3):
            hand_over(testbed)
            acknowledged_counts = writers.get_acknowledged_counts()
            os.close(os.dup(file.descriptor))
            writers.check_revision((testbed.cold / "model").read_bytes(), acknowledged_counts)
    file.close()
    writers.check_revision((testbed.cold / "model").read_bytes(), writers.get_acknowledged_counts())


def test_handover_waits_for_a_running_flush(testbed):
    file, base = testbed.open_base_file()
    file.write_random()
    with testbed.stall_call("puts", file.fsync):
        handover = BackgroundCall(hand_over, testbed)
        testbed.assert_history(base)
    handover.result()
    testbed.assert_history(base, file.expected)


@pytest.mark.parametrize("is_applied", [False, True])
def test_commit_of_unknown_outcome_applies_once_after_a_handover(testbed, is_applied):
    interceptor = use_intercepted_mount(testbed, SHORT_TIMEOUT_CONFIG)
    file, base = testbed.open_base_file()
    file.write_random()
    with interceptor.hold_commits(is_applied=is_applied), expect_errno(errno.EIO):
        file.fsync()
    hand_over(testbed)
    file.close()
    testbed.assert_history(base, file.expected)


def test_handover_follows_a_metadata_restore_at_once(testbed):
    testbed.is_cluster_reusable = False
    file, base = testbed.open_base_file(os.O_RDONLY)
    testbed.cluster.run_with_config("metadata", "backup")
    testbed.cluster.run_with_config("metadata", "restore", "--from-store", "--overwrite")
    hand_over(testbed)
    file.assert_contents()
    (testbed.local / "copy").write_bytes(base)
    testbed.assert_head(base, "copy")


def test_policies_hold_across_a_handover(testbed):
    for name in ("always", "fsync"):
        (testbed.local / name).mkdir()
        testbed.cluster.run("policy", "set", testbed.local / name, f"commit={name}")
    testbed.publish_file("fsync/first", 0)
    with (testbed.remote / "fsync/model").open("wb", buffering=0) as file:
        file.write(base := b"base")
        os.fsync(file)
    logger = Job(testbed, "always/log").run_statements("file = open(path, 'ab', 0)")
    savers = [Job(testbed, f"fsync/{name}").run_statements(WRITE_DELTA) for name in ("model", "first")]
    hand_over(testbed)
    logger.run_statements("file.write(b'row')")
    for saver in savers:
        saver.run_statements("os.close(fd)")
    wait_until(lambda: (testbed.remote / "always/log").read_bytes() == b"row", "the periodic commit")
    testbed.assert_draft(base, apply_delta(base), "fsync/model")
    testbed.assert_head(apply_delta(b""), "fsync/first")  # The last close publishes a first save.


def test_open_file_of_a_deleted_snapshot_survives_a_handover(testbed):
    base = testbed.publish_file()
    testbed.cluster.run("snapshot", "create", testbed.local.directory, "best")
    file = testbed.open_file(testbed.local / ".sparsefs/snapshots/best/model", os.O_RDONLY, base)
    (testbed.remote / "model").unlink()
    testbed.cluster.run("snapshot", "delete", testbed.local.directory, "best")
    hand_over(testbed)
    testbed.cluster.run_with_config("gc")
    file.assert_contents()


def test_handover_keeps_locks_and_their_waiters(testbed):
    base = testbed.publish_file()
    holder = Job(testbed).run_statements(f"{OPEN_FILE}; fcntl.lockf(fd, fcntl.LOCK_EX, 10); os.pwrite(fd, b'A', 0)")
    waiter, interrupted = (Job(testbed).run_statements(OPEN_FILE) for _ in range(2))
    interrupted.run_statements("signal.signal(signal.SIGUSR1, lambda *_: os.close(-1))")
    for job in (waiter, interrupted):
        job.send_statements("fcntl.lockf(fd, fcntl.LOCK_EX, 10); result = os.pread(fd, 2, 0).decode()")
        wait_until(lambda job=job: is_waiting_for_mount(job.process.pid), "the lock request to block")
    hand_over(testbed)
    hand_over(testbed)
    remote_file = testbed.open_file(testbed.remote / "model")
    with expect_errno(errno.EAGAIN):
        fcntl.lockf(remote_file.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    interrupted.process.send_signal(signal.SIGUSR1)
    assert int(interrupted.process.stdout.readline()) == errno.EBADF
    holder.run_statements("os.pwrite(fd, b'B', 1); fcntl.lockf(fd, fcntl.LOCK_UN, 10)")
    assert waiter.process.stdout.readline() == '"AB"\n'
    testbed.assert_history(base, apply_delta(base, b"AB"))
    waiter.exit_process()
    BackgroundCall(fcntl.lockf, remote_file.descriptor, fcntl.LOCK_EX).result()


def test_handover_keeps_the_position_in_a_directory(testbed):
    names = [f"{index:03}{'x' * 200}" for index in range(150)]
    for name in names:
        (testbed.remote / name).symlink_to("target")
    with os.scandir(testbed.local.directory) as entries:
        first_name = next(entries).name
        (testbed.remote / first_name).unlink()
        hand_over(testbed)
        assert [first_name, *(entry.name for entry in entries)] == names


def test_writer_that_is_killed_after_a_handover_leaves_a_draft(testbed):
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements(WRITE_DELTA)
    hand_over(testbed)
    job.kill_process()
    testbed.assert_draft(base, apply_delta(base))


def test_handover_keeps_abandoned_changes_and_their_error(testbed):
    base = publish_synced_file(testbed)
    survivor = Job(testbed).run_statements(OPEN_FILE)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    hand_over(testbed)
    survivor.run_statements("result = os.pread(fd, 1, 0).decode()", "x").run_statements("os.close(fd)", errno.EIO)
    testbed.assert_draft(base, apply_delta(base))
    hand_over(testbed)
    survivor.run_statements(f"{OPEN_FILE}; os.fsync(fd)", errno.EIO).run_statements("os.fsync(fd)")


def test_stores_of_an_orphan_stay_out_of_a_save_after_a_handover(testbed):
    base = publish_synced_file(testbed)
    orphan = Job(testbed).run_statements(f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); mapping[0] = 1")
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY, apply_delta(base, b"new"))
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    saver = Job(testbed).run_statements(f"{OPEN_FILE}; mapping = mmap.mmap(fd, 0); mapping[:3] = b'new'")
    hand_over(testbed)
    orphan.run_statements("os.pwrite(fd, b'old', 0)", errno.EIO)
    orphan.send_statements("mapping[5:8] = b'old'; os._exit(0)")
    orphan.process.wait(TIMEOUT_SECONDS)
    saver.run_statements("mapping.flush()")
    reader.assert_contents()
    testbed.assert_head(reader.expected)


@pytest.mark.parametrize(
    ("config", "message"),
    [({"mount.read_only": True}, "mount.read_only differs"), ({"mount.subdirectory": "absent"}, "not a directory")],
)
def test_old_process_goes_on_if_the_new_one_cannot_start(testbed, config, message):
    file, base = testbed.open_base_file()
    file.write_random()
    assert_refused(testbed, message, config)
    file.close()
    testbed.assert_history(base, file.expected)


def test_handover_is_refused_while_unsynced_writes_cannot_be_uploaded(testbed):
    hand_over(testbed, {"mount.handover_timeout": "1s"})
    file, base = testbed.open_base_file()
    with testbed.stall_store("puts"):
        file.write_random()
        assert_refused(testbed, "the upload of unsynced writes did not end")
        file.write_random()
    file.close()
    testbed.assert_history(base, file.expected)


@pytest.mark.parametrize("failure", ["exit", "error", "hang"])
def test_old_process_goes_on_if_the_new_one_fails_with_the_state(testbed, failure):
    file, base = testbed.open_base_file()
    file.write_random()
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        with contextlib.chdir(testbed.local.data_directory):
            client.connect("handover.socket")
        client.send(b"transfer")
        version, descriptors, _, _ = socket.recv_fds(client, 100, 16)
        for descriptor in descriptors:
            os.close(descriptor)
        assert version == b"sparsefs mount state 2"
        write = BackgroundCall(file.write_random).wait_until_blocked()
        if failure == "error":
            client.send(b"the state is unknown")
        if failure == "exit":
            client.close()
        write.result()
    file.write_random()
    hand_over(testbed)
    file.close()
    testbed.assert_history(base, file.expected)


def test_reload_names_the_new_main_process_to_systemd(testbed):
    file, base = testbed.open_base_file()
    file.write_random()
    with open(f"/proc/{testbed.local.get_pid()}/cmdline") as command_line:
        command = [BINARY, *command_line.read().split("\0")[1:-1], "--reload"]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("")
        environment = {**os.environ, "NOTIFY_SOCKET": "@" + manager.getsockname()[1:].decode()}
        assert call_in_process(subprocess.run, [*command, "--read-only"], env=environment).returncode == 1
        call_in_process(subprocess.run, command, env=environment, check=True)
        new_pid = int(manager.recv(100, socket.MSG_DONTWAIT).removeprefix(b"MAINPID="))
    try:
        wait_until(lambda: testbed.local.name not in testbed.cluster.get_running_pids(), "the old process to exit")
        file.close()
        testbed.assert_history(base, file.expected)
    finally:
        testbed.cluster.terminate_untracked_process(new_pid)
        wait_until(lambda: not testbed.local.mountpoint.is_mount(), "the new process to unmount")
