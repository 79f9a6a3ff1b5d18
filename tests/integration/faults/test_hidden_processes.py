"""Jobs whose state the mount cannot read, or reads wrongly. Each expected failure has a file in journal/bugs."""

import contextlib
import errno
import mmap
import os
import re
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import wait_until
from support import raw_calls
from support.file_model import (
    ATTRIBUTE_CACHE_SECONDS,
    KERNEL_VERSION,
    MIB,
    TIMEOUT_SECONDS,
    BackgroundCall,
    Mapping,
    get_errno,
    requires_shared_mappings,
)
from support.interceptors import use_intercepted_mount
from support.jobs import Job, sync_path
from support.live_mounts import call_in_process
from support.restricted_mounts import (
    OWN_PID_NAMESPACE,
    make_capability_prefix,
    make_mount_command,
    start_restricted_mount,
)
from support.sanitizers import exhausts_descriptors
from support.users import FIRST_UID, UserProcess, requires_root

# The connector is listed only in the host's network namespace, and serves only its PID and user namespaces.
HAS_PROCESS_CONNECTOR = Path("/proc/net/connector").exists() and all(
    os.stat(f"/proc/self/ns/{name}").st_ino == inode for name, inode in [("pid", 0xEFFFFFFC), ("user", 0xEFFFFFFD)]
)
needs_process_connector = pytest.mark.xfail(
    KERNEL_VERSION < (6, 15) and not HAS_PROCESS_CONNECTOR,
    strict=False,
    raises=(AssertionError, OSError),
    reason="the mount cannot read the status of a reaped process",
)

pytestmark = requires_root

SIZE = 8192
WITHOUT_PTRACE = make_capability_prefix("sys_ptrace")
# A new instance of procfs in a private mount namespace. The group 0 would otherwise be exempt.
HIDDEN_PIDS = ["unshare", "--mount", "sh", "-c", 'mount -t proc -o hidepid=2,gid=1 proc /proc && exec "$@"', "sh"]


def mark_open_bug(reason, is_race=False):
    return pytest.mark.xfail(strict=not is_race, raises=AssertionError, reason=reason)


def publish_checkpoint(testbed, size=SIZE):
    contents = testbed.publish_file(size=size)
    (testbed.remote / "model").chmod(0o666)
    sync_path(testbed.remote / "model")
    return contents


def assert_edit_is_draft(testbed, base):
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft of the edit")
    testbed.assert_head(base)


def edit_and_wait(connection, directory):
    os.chdir(directory)
    os.setuid(FIRST_UID)
    os.write(os.open("model", os.O_WRONLY), b"half")
    connection.send("written")
    connection.recv()
    os._exit(0)


def start_waiting_editor(testbed, directory):
    job = testbed.start_process(edit_and_wait, directory)
    job.receive_message()
    return job


def start_hidepid_mount(testbed):
    command, mountpoint = make_mount_command(testbed, [*HIDDEN_PIDS, *WITHOUT_PTRACE])
    mount = testbed.exit_stack.enter_context(subprocess.Popen(command))
    testbed.exit_stack.callback(mount.terminate)
    directory = Path(f"/proc/{mount.pid}/root{mountpoint}") / testbed.local.directory.name
    wait_until(directory.exists, "the mount")
    return directory


@pytest.mark.parametrize(
    ("prefix", "cause"),
    [(OWN_PID_NAMESPACE, "it is outside"), (WITHOUT_PTRACE, "may not trace it"), (None, "as under hidepid")],
    ids=["pid_namespace", "untraceable", "hidepid"],
)
def test_hidden_process_may_write_only_with_commit_fsync(testbed, capfd, prefix, cause):
    base = publish_checkpoint(testbed)
    (testbed.remote / "synced").mkdir()
    testbed.cluster.run("policy", "set", testbed.remote / "synced", "commit=fsync")
    for name in ("", "synced"):
        (testbed.remote / name).chmod(0o777)
    directory = start_restricted_mount(testbed, prefix) if prefix else start_hidepid_mount(testbed)
    job = Job(testbed, directory).run_statements(f"os.chdir(path); os.setuid({FIRST_UID})")
    for flags in (os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_RDONLY | os.O_TRUNC):
        job.run_statements(f"os.open('model', {flags})", errno.EACCES)
    job.run_statements("open('new', 'w')", errno.EACCES)
    assert not (testbed.remote / "new").exists()
    testbed.assert_history(base)
    job.run_statements("result = len(open('model', 'rb').read())", SIZE)
    assert re.search(f"refused write access.*{cause}.*commit=fsync.*allow_hidden_writers", capfd.readouterr().err)
    for contents in (b"first", b"second"):
        job.run_statements(f"with open('synced/model', 'wb', 0) as file: file.write({contents}); os.fsync(file)")
        testbed.assert_head(contents, "synced/model")


@pytest.mark.parametrize("thread_count", [0, 4])
@pytest.mark.parametrize("signal_number", [signal.SIGABRT, signal.SIGKILL])
def test_death_of_an_untraceable_job_of_the_mount_user_commits_no_edit(testbed, signal_number, thread_count):
    """The signal goes to one thread, as that of cgroup.kill does."""
    base = publish_checkpoint(testbed)
    job = Job(testbed, start_restricted_mount(testbed, WITHOUT_PTRACE) / "model", ["prlimit", "--core=0"])
    job.run_statements(f"for _ in range({thread_count}): threading.Thread(target=signal.pause).start()")
    job.run_statements("os.write(os.open(path, os.O_WRONLY), b'half')")
    job.send_statements(f"signal.pthread_kill(threading.get_ident(), {signal_number})")
    assert_edit_is_draft(testbed, base)


def exit_from_another_thread(job, thread_count=0):
    job.run_statements(f"for _ in range({thread_count}): threading.Thread(target=signal.pause).start()")
    job.send_statements("threading.Timer(0.1, os._exit, [0]).start(); signal.pause()")
    assert job.process.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(
    ("thread_count", "statements"),
    [(0, "pass"), (4, "pass"), (4, "os.dup(fd)"), (4, "fcntl.flock(lock, fcntl.LOCK_EX)")],
)
@needs_process_connector
def test_exit_by_another_thread_of_an_untraceable_job_leaves_no_draft(testbed, thread_count, statements):
    base = publish_checkpoint(testbed)
    path = start_restricted_mount(testbed, WITHOUT_PTRACE) / "model"
    job = Job(testbed, path).run_statements("lock = open(path + '.lock', 'w'); fd = os.open(path, os.O_WRONLY)")
    job.run_statements(f"{statements}; os.write(fd, b'full')")
    exit_from_another_thread(job, thread_count)
    sync_path(path)
    testbed.assert_history(base, b"full" + base[4:])


@pytest.mark.parametrize("is_killed", [pytest.param(False, marks=needs_process_connector), True])
def test_rename_publishes_the_unsynced_file_of_an_untraceable_job_unless_it_crashed(testbed, is_killed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    path = start_restricted_mount(testbed, WITHOUT_PTRACE) / "temporary"
    job = Job(testbed, path, ["prlimit", "--core=0"]).run_statements("file = open(path, 'wb', 0); file.write(b'full')")
    if is_killed:
        job.kill_process(signal.SIGABRT)
        assert get_errno(os.rename, path, path.with_name("model")) == errno.EIO
    else:
        exit_from_another_thread(job)
        path.rename(path.with_name("model"))
        testbed.assert_head(b"full")


@mark_open_bug("the commit can only begin when the process has ended", is_race=True)
def test_exit_by_another_thread_of_an_untraceable_job_commits(testbed):
    base = publish_checkpoint(testbed)
    job = Job(testbed, start_restricted_mount(testbed, WITHOUT_PTRACE) / "model")
    job.run_statements("os.write(os.open(path, os.O_WRONLY), b'full')")
    testbed.assert_head(base)  # Starts the cold mount, which would take longer than the commit.
    testbed.set_faults(latency_ms=1000)
    exit_from_another_thread(job)
    testbed.assert_head(b"full" + base[4:])


def test_hidden_process_uses_sqlite_with_commit_fsync(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    connect = "import sqlite3; database = sqlite3.connect(path)"
    job = Job(testbed, start_restricted_mount(testbed, OWN_PID_NAMESPACE) / "model")
    job.run_statements(f"{connect}; database.execute('create table rows as select 7')").exit_process()
    reader = Job(testbed, testbed.remote / "model")
    reader.run_statements(f"{connect}; result = database.execute('select * from rows').fetchall()", [[7]])


@pytest.mark.parametrize("ending", ["kill", "close", "fsync"])
def test_writer_that_becomes_hidden_commits_only_by_fsync(testbed, ending):
    base = publish_checkpoint(testbed)
    job = Job(testbed, start_hidepid_mount(testbed) / "model", WITHOUT_PTRACE)
    job.run_statements(f"fd = os.open(path, os.O_WRONLY); os.write(fd, b'half'); os.setuid({FIRST_UID})")
    if ending == "fsync":
        job.run_statements("os.fsync(fd); os.close(fd)")
        testbed.assert_head(b"half" + base[4:])
        return
    if ending == "close":
        job.run_statements("os.close(fd)", errno.EIO)
    job.kill_process()
    assert_edit_is_draft(testbed, base)


def test_first_write_of_an_opener_that_became_hidden_is_refused(testbed):
    base = publish_checkpoint(testbed)
    job = Job(testbed, start_hidepid_mount(testbed) / "model", WITHOUT_PTRACE)
    job.run_statements(f"fd = os.open(path, os.O_WRONLY); os.setuid({FIRST_UID})")
    job.run_statements("os.write(fd, b'half')", errno.EACCES).exit_process()
    testbed.assert_history(base)


@contextlib.contextmanager
def exhaust_descriptors(process_id):
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)


@exhausts_descriptors
def test_death_at_the_descriptor_limit_of_the_mount_commits_no_checkpoint_edit(testbed):
    testbed.use_private_mount()
    base = publish_checkpoint(testbed)
    job = start_waiting_editor(testbed, testbed.local.directory)
    with exhaust_descriptors(testbed.local.get_pid()):
        job.process.kill()
        job.process.join(3)
    assert_edit_is_draft(testbed, base)


@exhausts_descriptors
def test_exit_at_the_descriptor_limit_of_the_mount_commits(testbed):
    testbed.use_private_mount()
    base = publish_checkpoint(testbed)
    job = start_waiting_editor(testbed, testbed.local.directory)
    with exhaust_descriptors(testbed.local.get_pid()):
        job.connection.send("exit")
        job.process.join(1)
    assert job.wait_for_exit() == 0
    testbed.assert_head(b"half" + base[4:])


def test_open_file_of_an_untraceable_root_job_keeps_its_revision(testbed):
    publish_checkpoint(testbed, 24 * MIB)
    path = start_restricted_mount(testbed, WITHOUT_PTRACE) / "model"
    first, reader = testbed.open_file(path), testbed.open_file(path, os.O_RDONLY)
    testbed.publish_file(size=100)
    subprocess.run(["true"], check=True)
    with testbed.stall_store("gets") as wait_for_stall:
        read_call = BackgroundCall(reader.read, 20 * MIB, 1)
        wait_for_stall()
        open_call = BackgroundCall(testbed.open_file, path)
        time.sleep(2)
    read_call.result()
    assert open_call.result().get_size() == first.get_size()


def start_mount_with_hidden_calls(testbed):
    """Hides the system calls of its writers as Yama does, which not every kernel has."""
    return start_restricted_mount(testbed, WITHOUT_PTRACE, {"mount.allow_hidden_writers": "true"})


def test_hidden_open_keeps_the_name_of_a_removed_open_file(testbed):
    publish_checkpoint(testbed)
    user, path = UserProcess(testbed, FIRST_UID), start_mount_with_hidden_calls(testbed) / "model"
    user.call(os.write, user.call(os.open, path, os.O_RDWR), b"edit")
    (testbed.remote / "model").unlink()
    assert user.get_errno(os.open, path, os.O_RDWR) == 0


@pytest.mark.parametrize("edit", [b"", pytest.param(b"edit", marks=mark_open_bug("OPEN does not carry O_CREAT"))])
def test_hidden_creation_replaces_a_removed_open_file(testbed, edit):
    publish_checkpoint(testbed)
    path = start_mount_with_hidden_calls(testbed) / "model"
    Job(testbed, path).run_statements(f"os.write(os.open(path, os.O_RDWR), {edit})")
    (testbed.remote / "model").unlink()
    Job(testbed, path).run_statements("with open(path, 'ab') as file: file.write(b'new')")
    testbed.assert_head(b"new")


def test_hidden_stat_of_a_second_link_has_the_size_of_the_open_file(testbed):
    publish_checkpoint(testbed)
    (testbed.remote / "latest").hardlink_to(testbed.remote / "model")
    user = UserProcess(testbed, FIRST_UID)
    user.call(os.chdir, start_mount_with_hidden_calls(testbed))
    user.call(os.pwrite, user.call(os.open, "model", os.O_RDWR), b"edit", SIZE)
    time.sleep(ATTRIBUTE_CACHE_SECONDS)
    assert [user.call(os.path.getsize, name) for name in ("model", "latest")] == [SIZE + 4] * 2


@pytest.mark.skipif("SPARSEFS_TEST_GUEST" not in os.environ, reason="the blocked job delays every reader of /proc")
def test_job_that_blocks_its_mappings_in_proc_delays_no_lookup_of_another_file(testbed):
    testbed.publish_file("cold", MIB)
    testbed.publish_file(size=SIZE)
    job = Job(testbed, "cold").run_statements("reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_RDWR)")
    file = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    with Mapping(file.descriptor, SIZE, mmap.MAP_PRIVATE):
        file.close()
        testbed.publish_file(size=100)
        with testbed.stall_store("gets") as wait_for_stall:
            job.run_statements("threading.Thread(target=os.read, args=[reader, 1]).start()")
            wait_for_stall()
            job.send_statements("mmap.mmap(writer, 0, access=mmap.ACCESS_COPY)")  # Waits under the mmap lock.
            time.sleep(2 * ATTRIBUTE_CACHE_SECONDS)
            assert BackgroundCall(os.path.getsize, testbed.local / "model").result(20) == 100


def write_through_ring(connection, path, flags):
    ring, delta, descriptor = raw_calls.Ring(), bytearray(b"half"), os.open(path, os.O_WRONLY | flags)
    ring.register_file(descriptor)
    os.close(descriptor)
    ring.add_operation(raw_calls.OPERATION_WRITE, 0, delta, len(delta), entry_flags=raw_calls.ENTRY_FIXED_FILE)
    ring.submit_operations(1)
    connection.send(ring.list_results())
    connection.recv()
    os._exit(0)


def test_exit_of_a_writer_whose_file_only_a_ring_holds_commits(testbed):
    if not call_in_process(raw_calls.has_io_uring):
        pytest.skip("needs io_uring")
    base = publish_checkpoint(testbed)
    job = testbed.start_process(write_through_ring, testbed.local / "model", 0)
    job.receive_message()
    job.connection.send("exit")
    assert job.wait_for_exit() == 0
    wait_until(lambda: len(testbed.get_log()) > 1, "the commit or the draft of the edit")
    testbed.assert_head(b"half" + base[4:])


def test_files_of_one_writer_share_one_pidfd(testbed):
    testbed.use_private_mount()
    Job(testbed).run_statements("for n in range(20): os.write(os.open(f'{path}{n}', os.O_WRONLY | os.O_CREAT), b'x')")
    listing = subprocess.run(["ls", "-l", f"/proc/{testbed.local.get_pid()}/fd"], capture_output=True, check=False)
    assert listing.stdout.count(b"pidfd") == 1


@pytest.mark.parametrize("trigger", ["handover", "direct", "reaped"])
@needs_process_connector
def test_death_of_a_writer_whose_file_only_a_ring_holds_commits_no_checkpoint_edit(testbed, trigger):
    if not call_in_process(raw_calls.has_io_uring):
        pytest.skip("needs io_uring")
    testbed.use_private_mount()
    base = publish_checkpoint(testbed)
    job = testbed.start_process(write_through_ring, testbed.local / "model", os.O_DIRECT if trigger == "direct" else 0)
    job.receive_message()
    if trigger == "handover":
        testbed.cluster.restart(testbed.local.name)
    if trigger == "reaped":  # Otherwise the ring's release may arrive while /proc still shows the zombie.
        testbed.cluster.pause(testbed.local.name)
    try:
        job.process.kill()
        job.wait_for_exit()
    finally:
        testbed.cluster.resume(testbed.local.name)
    assert_edit_is_draft(testbed, base)


def leave_orphan_with_mapping(connection, path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, SIZE)
    if os.fork() == 0:
        if connection.poll(TIMEOUT_SECONDS):
            connection.recv()
            mapping[8:14] = b"orphan"
            connection.send("stored")
            connection.poll(TIMEOUT_SECONDS)
        os._exit(0)
    os.pwrite(descriptor, b"killed", 0)
    os.kill(os.getpid(), signal.SIGKILL)


@requires_shared_mappings
def test_store_of_an_orphan_does_not_enter_a_save_through_proc(testbed):
    publish_checkpoint(testbed)
    reader = testbed.open_file(testbed.local / "model", os.O_RDONLY)
    killed_job = testbed.start_process(leave_orphan_with_mapping, testbed.local / "model")
    testbed.child_stack.callback(killed_job.connection.close)
    wait_until(lambda: killed_job.process.exitcode is not None, "the death of the job")
    next_job = Job(testbed, f"/proc/{os.getpid()}/fd/{reader.descriptor}")
    next_job.run_statements("fd = os.open(path, os.O_RDWR); mapping = mmap.mmap(fd, 0); mapping[:4] = b'next'")
    killed_job.connection.send("store")
    killed_job.receive_message()
    next_job.run_statements("os.fsync(fd)", errno.EIO).exit_process()
    assert b"orphan" not in (testbed.cold / "model").read_bytes()
    # A save that stores to no mapping is not affected.
    writing_job = Job(testbed, f"/proc/{os.getpid()}/fd/{reader.descriptor}")
    writing_job.run_statements("fd = os.open(path, os.O_RDWR | os.O_TRUNC); os.write(fd, b'written'); os.fsync(fd)")
    testbed.assert_head(b"written")


def test_redirection_over_a_revoked_descriptor_publishes_no_empty_head(testbed):
    base = publish_checkpoint(testbed)
    job = Job(testbed).run_statements("revoked = os.open(path, os.O_WRONLY)")
    job.run_statements("if os.fork() == 0: os.write(revoked, b'half'); os.kill(os.getpid(), signal.SIGKILL)\nos.wait()")
    job.run_statements("fd = os.open(path, os.O_WRONLY | os.O_TRUNC); os.dup2(fd, revoked); os.close(fd)")
    testbed.assert_head(base)
    job.run_statements("os.write(revoked, b'output'); os.close(revoked)")
    testbed.assert_head(b"output")


def test_close_beside_a_duplicate_of_another_handle_waits_for_the_commit_of_its_truncation(testbed):
    interceptor = use_intercepted_mount(testbed)
    publish_checkpoint(testbed)
    assert_truncating_close_waits(Job(testbed).run_statements("os.dup(os.open(path, os.O_WRONLY))"), interceptor)


def test_close_beside_a_revoked_descriptor_waits_for_the_commit_of_its_truncation(testbed):
    interceptor = use_intercepted_mount(testbed)
    publish_checkpoint(testbed)
    job = Job(testbed).run_statements("revoked = os.open(path, os.O_WRONLY)")
    job.run_statements("if os.fork() == 0: os.write(revoked, b'half'); os.kill(os.getpid(), signal.SIGKILL)\nos.wait()")
    job.run_statements("with open(path, 'rb') as file: os.fsync(file.fileno())", errno.EIO)
    assert_truncating_close_waits(job, interceptor)


def assert_truncating_close_waits(job, interceptor):
    job.run_statements("fd = os.open(path, os.O_WRONLY | os.O_TRUNC)")
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        close_call = BackgroundCall(job.run_statements, "os.close(fd)")
        wait_for_commit()
        time.sleep(1)
        has_returned_early = close_call.done()
    close_call.result()
    assert not has_returned_early


def test_program_named_ls_gets_an_empty_attribute_list(testbed):
    (testbed.local / "model").touch()
    Job(testbed).run_statements("open('/proc/self/comm', 'w').write('ls'); result = os.listxattr(path)", [])
