"""After a discard, the next call that confirms or publishes the file fails, also after a restart of the mount."""

import concurrent.futures
import errno
import fcntl
import os
import shutil
import subprocess
import time

import pytest

from harness.cluster import wait_until
from support.file_model import MIB, TIMEOUT_SECONDS, BackgroundCall, expect_errno, get_errno, requires_shared_mappings
from support.interceptors import use_intercepted_mount
from support.jobs import WRITE_DELTA, Job, apply_delta, publish_synced_file, sync_path
from support.live_mounts import SHORT_TIMEOUT_CONFIG

PUBLICATION_COMMANDS = ["sync run/tmp", "mv run/tmp model", "ln run/tmp link", "mv run step"]


def run_shell(host, script):
    return subprocess.run(["bash", "-c", script], cwd=host / "", check=False).returncode


def wait_for_draft(testbed, name="model"):
    wait_until(lambda: not testbed.get_log(name)[-1]["was_head"], f"a draft of {name}")


@pytest.mark.parametrize("command", PUBLICATION_COMMANDS)
@pytest.mark.parametrize("save", ["printf new > run/tmp", "bash -c 'printf new' > run/tmp"], ids=["dup2", "exit"])
def test_failed_close_that_no_program_sees_fails_the_next_publication(testbed, save, command):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    base = publish_synced_file(testbed)
    (testbed.local / "run").mkdir()
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, save) == 0
    assert run_shell(testbed.local, command) != 0
    testbed.assert_head(base)
    assert run_shell(testbed.local, command) == 0


@pytest.mark.parametrize("source_name", ["run/tmp", "run"])
def test_move_does_not_copy_an_empty_file_whose_rename_was_refused(testbed, source_name):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    (testbed.local / "run").mkdir()
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, "printf new > run/tmp") == 0
    with pytest.raises(OSError, match="Input/output error"):
        shutil.move(testbed.local / source_name, testbed.local / "model")
    assert not (testbed.remote / "model").is_file()
    assert (testbed.local / "run/tmp").read_bytes() == b""


@pytest.mark.parametrize("policy", ["commit=close", "commit=always"])
def test_failed_close_does_not_end_the_commits_of_a_living_appender(testbed, policy):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    append_row = "fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT); os.write(fd, b'row')"
    with testbed.stall_store("puts"):
        logger = Job(testbed).run_statements(append_row)
        Job(testbed).run_statements(append_row).run_statements("os.close(fd)", expected=errno.EIO)
        logger.run_statements("os.write(fd, b'last')")
    if policy == "commit=close":
        logger.kill_process()
    wait_until(lambda: (testbed.remote / "model").read_bytes() == b"rowrowlast", "the commit of all rows")


def test_later_process_does_not_complete_a_save_whose_close_failed(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    assert run_shell(testbed.local, "printf first > tmp") == 0
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, "printf second >> tmp") == 0
    assert run_shell(testbed.local, "printf third >> tmp && mv tmp model") != 0
    assert (testbed.remote / "tmp").read_bytes() == b"firstthird"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_retry_after_a_failed_fsync_gets_no_further_error(testbed, is_restarted):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    base = publish_synced_file(testbed)
    with testbed.stall_store("puts"):
        job = Job(testbed).run_statements(WRITE_DELTA).run_statements("os.fsync(fd)", expected=errno.EIO)
        job.run_statements("os.close(fd)", expected=errno.EIO)
    (Job(testbed) if is_restarted else job).run_statements(f"{WRITE_DELTA}; os.fsync(fd); os.close(fd)")
    testbed.assert_head(apply_delta(base))


def test_complete_rewrite_after_a_killed_save_is_committed(testbed):
    publish_synced_file(testbed)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    (testbed.local / "model").write_bytes(b"whole")
    sync_path(testbed.local / "model")
    testbed.assert_head(b"whole")


@pytest.mark.parametrize("last_call", [os.fsync, os.close])
def test_unchecked_close_of_a_duplicate_does_not_use_up_the_error(testbed, last_call):
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    parent = testbed.open_file(testbed.local / "model", os.O_RDWR, base)
    parent.write(0, b"header")
    with expect_errno(errno.EIO):
        parent.close_duplicate()
    with expect_errno(errno.EIO):
        parent.fsync() if last_call is os.fsync else parent.close()
    testbed.assert_head(base)


def test_failed_close_of_a_worker_fails_the_fsync_of_its_parent(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=refuse")
    testbed.publish_file()
    parent = Job(testbed).run_statements("fd = os.open(path, os.O_RDWR)")
    worker = Job(testbed).run_statements(WRITE_DELTA)
    remote_contents = testbed.publish_file()
    worker.run_statements("os.close(fd)", expected=errno.ESTALE)
    for _ in range(2):
        parent.run_statements("os.fsync(fd)", expected=errno.EIO)
    testbed.assert_head(remote_contents)


@requires_shared_mappings
def test_dirty_page_commits_no_part_of_a_discarded_write(testbed):
    interceptor = use_intercepted_mount(testbed)
    base = testbed.publish_file()
    mapper = Job(testbed).run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)")
    writer = Job(testbed).run_statements(f"fd = os.open(path, os.O_WRONLY); os.write(fd, b'x' * {MIB + 3000})")
    with interceptor.fail_close(writer):
        mapper.run_statements(f"mapping[{MIB + 3008}] = 1")
    mapper.run_statements("mapping.flush()", expected=errno.EIO)
    testbed.assert_head(base)


@pytest.mark.parametrize("policy", ["commit=close", "commit=fsync"])
@pytest.mark.parametrize("has_orphan", [False, True])
def test_rename_of_a_directory_reports_a_killed_writer(testbed, policy, has_orphan):
    testbed.cluster.run("policy", "set", testbed.remote / "", policy)
    (testbed.local / "run").mkdir()
    assert run_shell(testbed.local, "printf base > run/shard && sync run/shard") == 0
    job = Job(testbed, "run/shard").run_statements(WRITE_DELTA)
    if has_orphan:
        job.run_statements("subprocess.Popen('cat', pass_fds=[fd])")
    job.kill_process()
    with expect_errno(errno.EIO):
        (testbed.local / "run").rename(testbed.local / "step")
    (testbed.local / "run").rename(testbed.local / "step")
    testbed.assert_head(b"base", "step/shard")


def test_rename_of_a_directory_reports_a_file_that_was_written_by_another_name(testbed):
    (testbed.local / "run/ranks").mkdir(parents=True)
    for index in range(300):  # More than one read returns.
        (testbed.local / f"run/ranks/{index}").symlink_to("target")
    publish_synced_file(testbed)
    (testbed.local / "run/ranks/shard").hardlink_to(testbed.local / "model")
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    with expect_errno(errno.EIO):
        (testbed.local / "run").rename(testbed.local / "step")


def test_later_close_does_not_hide_a_killed_writer(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    Job(testbed, "tmp").run_statements("os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b'first')").kill_process()
    Job(testbed, "tmp").run_statements("fd = os.open(path, os.O_WRONLY); os.pwrite(fd, b'second', 5); os.close(fd)")
    with expect_errno(errno.EIO):
        (testbed.local / "tmp").rename(testbed.local / "model")
    assert not any(entry["was_head"] for entry in testbed.get_log("tmp"))


@pytest.mark.parametrize("is_crash", [False, True])
def test_discard_error_survives_a_restart_of_the_mount(testbed, is_crash):
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    wait_for_draft(testbed)
    if is_crash:
        testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'job'); os.fsync(fd); os.close(fd)")
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")  # This process is older than the death.
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    sync_path(testbed.local / "model")
    testbed.assert_head(apply_delta(base, b"job"))


def test_writes_that_a_crash_of_the_mount_lost_fail_the_next_rename(testbed):
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    assert run_shell(testbed.local, "printf whole > closed") == 0
    job = Job(testbed, "tmp").run_statements("os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b'new')")
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    job.exit_process()
    with expect_errno(errno.EIO):
        (testbed.local / "tmp").rename(testbed.local / "model")
    testbed.assert_head(base)
    (testbed.local / "closed").rename(testbed.local / "model")
    testbed.assert_head(b"whole")


@requires_shared_mappings
def test_stores_that_a_crash_of_the_mount_lost_fail_the_next_fsync(testbed):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    job = Job(testbed).run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0); mapping[0] = 1")
    testbed.cluster.kill(testbed.local.name)
    job.exit_process()
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")


def test_sqlite_recovers_after_a_crash_of_the_mount(testbed):
    testbed.use_private_mount()
    connect = "import sqlite3; connection = sqlite3.connect(path, timeout=100)"
    job = Job(testbed).run_statements(
        f"{connect}; connection.executescript('CREATE TABLE steps(data); INSERT INTO steps VALUES (1);"
        "PRAGMA cache_size=5; BEGIN; INSERT INTO steps VALUES (zeroblob(500000));')"
    )
    testbed.cluster.kill(testbed.local.name)
    job.kill_process()
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    Job(testbed).run_statements(
        f"{connect}; connection.executescript('INSERT INTO steps VALUES (2)');"
        "result = connection.execute('SELECT sum(data) FROM steps').fetchone()[0]",
        expected=3,
    )


def test_name_of_a_journal_without_a_database_hides_no_discard(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, "bash -c 'printf new' > daily-journal") == 0
    assert run_shell(testbed.local, "sync daily-journal") != 0


def test_discarded_wal_index_cannot_be_locked_beside_its_earlier_holder(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    index_path = testbed.local / "database-shm"
    index_path.write_bytes(bytes(4096))
    index = testbed.open_file(index_path)
    fcntl.lockf(index.descriptor, fcntl.LOCK_SH, 1, 128)
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, "bash -c 'printf new' 1<> database-shm") == 0
    with index_path.open("r+b") as file, expect_errno(errno.EIO):
        fcntl.lockf(file, fcntl.LOCK_SH, 1, 128)
    with expect_errno(errno.EIO):
        index.close()
    with index_path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 128)


def fail_save_over_synced_file(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    publish_synced_file(testbed)
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, "printf new > model") == 0


def test_move_does_not_copy_old_bytes_after_a_refused_rename(testbed):
    fail_save_over_synced_file(testbed)
    contents = testbed.publish_file("moved")
    with expect_errno(errno.EIO):
        shutil.move(testbed.local / "model", testbed.local / "moved")
    testbed.assert_head(contents, "moved")


@pytest.mark.parametrize("source_name", ["run/shard", "run"])
def test_move_does_not_copy_the_base_of_a_killed_writer(testbed, source_name):
    assert run_shell(testbed.local, "mkdir run && printf base > run/shard && sync run/shard") == 0
    Job(testbed, "run/shard").run_statements(WRITE_DELTA).kill_process()
    with pytest.raises(OSError, match="Input/output error"):
        shutil.move(testbed.local / source_name, testbed.local / "moved")
    testbed.assert_head(b"base", "run/shard")


def test_job_loads_and_saves_again_after_a_refused_rename(testbed):
    base = publish_synced_file(testbed)
    source, target = testbed.local / "model", testbed.local / "moved"
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    with expect_errno(errno.EIO):
        source.rename(target)
    with source.open("rb") as file:
        (testbed.local / "log").write_text("loading")
        assert file.read() == base
    target.write_bytes(b"other")
    source.write_bytes(b"new")
    shutil.copyfile(source, target)
    testbed.assert_head(b"new", "moved")


def test_rename_on_another_host_reports_a_discard(testbed):
    fail_save_over_synced_file(testbed)
    with expect_errno(errno.EIO):
        os.rename(testbed.remote / "model", testbed.remote / "moved")
    os.rename(testbed.remote / "model", testbed.remote / "moved")


@pytest.mark.parametrize("command", PUBLICATION_COMMANDS[1:])
def test_other_host_does_not_publish_a_new_file_whose_close_failed(testbed, command):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    with testbed.stall_store("puts"):
        assert run_shell(testbed.local, "mkdir run && bash -c 'printf new' > run/tmp") == 0
    assert run_shell(testbed.remote, command) != 0
    assert run_shell(testbed.remote, command) == 0


@pytest.mark.parametrize("command", ["printf again > model", "! sync model"])
def test_other_host_gets_no_error_for_a_save_that_was_repeated_or_reported(testbed, command):
    fail_save_over_synced_file(testbed)
    assert run_shell(testbed.local, command) == 0
    os.rename(testbed.remote / "model", testbed.remote / "moved")


def test_discard_of_a_file_that_another_host_had_replaced_is_reported(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    publish_synced_file(testbed)
    job = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    testbed.publish_file("replacement")
    os.rename(testbed.remote / "replacement", testbed.remote / "model")
    with testbed.stall_store("puts"):
        job.run_statements("os.write(fd, b'new'); os.dup2(0, fd)")
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")


@pytest.mark.parametrize("host_name", ["local", "remote"])
def test_discard_is_not_reported_for_a_later_replacement(testbed, host_name):
    fail_save_over_synced_file(testbed)
    wait_for_draft(testbed)
    assert run_shell(getattr(testbed, host_name), "printf again > tmp && mv tmp model") == 0
    sync_path(testbed.local / "model")


@pytest.mark.parametrize("redirection", ["9<", "9<>"])
def test_unlock_reports_the_failed_exit_of_a_worker(testbed, redirection):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    publish_synced_file(testbed)
    with testbed.stall_store("puts"):
        script = f"exec {redirection} model; flock 9 && bash -c 'printf new' 1<> model && ! flock -u 9"
        assert run_shell(testbed.local, script) == 0
    assert run_shell(testbed.local, "exec 9< model; flock 9 && flock -u 9 && ! sync model") == 0


def test_unlock_does_not_report_a_discard_before_its_lock(testbed):
    fail_save_over_synced_file(testbed)
    assert run_shell(testbed.local, "exec 9<> model; flock 9 && printf again >&9 && flock -u 9") == 0


def test_killed_editor_of_a_replaced_file_leaves_a_draft(testbed):
    base = publish_synced_file(testbed)
    job = Job(testbed).run_statements(WRITE_DELTA)
    replacement = testbed.publish_file("replacement")
    os.rename(testbed.remote / "replacement", testbed.remote / "model")
    job.kill_process()
    wait_for_draft(testbed)
    testbed.assert_draft(replacement, apply_delta(base))


IS_A_RACE = pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="the rename can precede the key")


@pytest.mark.parametrize("waits_for_key", [pytest.param(False, marks=IS_A_RACE), True])
def test_rename_on_another_host_reports_a_discard_in_an_outage_of_etcd(testbed, waits_for_key):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    publish_synced_file(testbed)
    job = Job(testbed).run_statements(WRITE_DELTA)
    names = [node["name"] for node in testbed.cluster.list_nodes("meta")]
    testbed.is_cluster_reusable = False
    for name in names:
        testbed.cluster.pause(name)
    job.exit_process()
    testbed.local.wait_for_log_message("other hosts do not know")
    for name in names:
        testbed.cluster.resume(name)
    if waits_for_key:
        testbed.local.wait_for_log_message("other hosts now know")
    with expect_errno(errno.EIO):
        os.rename(testbed.remote / "model", testbed.remote / "moved")


def test_move_over_a_symlink_does_not_copy_old_bytes(testbed):
    publish_synced_file(testbed)
    (testbed.local / "latest").symlink_to("best")
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    with expect_errno(errno.EIO):
        shutil.move(testbed.local / "model", testbed.local / "latest")


@requires_shared_mappings
def test_rename_on_another_host_reports_a_failed_background_commit(testbed):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    publish_synced_file(testbed)
    job = Job(testbed).run_statements(
        "libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; fd = os.open(path, os.O_RDWR);"
        "address = libc.mmap(None, ctypes.c_size_t(8), mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0));"
        "os.close(fd); ctypes.memset(address, 1, 8)"
    )
    with testbed.stall_store("puts"):
        job.exit_process()
        wait_until(lambda: testbed.local.get_counter("lost_closes") > 0, "the discard")
    with expect_errno(errno.EIO):
        os.rename(testbed.remote / "model", testbed.remote / "moved")


def run_events_around_a_crash(testbed, events, is_cold):
    testbed.use_private_mount()
    publish_synced_file(testbed)
    testbed.publish_file("replacement")
    job = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    actions = {
        "write": lambda: job.run_statements("os.write(fd, b'new')"),
        "replace": lambda: os.rename(testbed.remote / "replacement", testbed.remote / "model"),
        "change": lambda: (testbed.remote / "model").chmod(0o600),
        "map": lambda: job.run_statements("mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)"),
        "store": lambda: job.run_statements("mapping[0] ^= 1"),
        "unlink": (testbed.local / "model").unlink,
        "sleep": lambda: time.sleep(1.1),  # The mount logs the time of a file's changes once a second.
        "handover": lambda: testbed.cluster.restart(testbed.local.name),
        "kill": lambda: testbed.cluster.kill(testbed.local.name),
    }
    for event in events.split():
        actions[event]()
    testbed.cluster.restart(testbed.local.name, is_cold=is_cold)
    job.exit_process()


@pytest.mark.parametrize(
    ("events", "is_cold"),
    [
        ("replace write kill", True),
        ("replace write kill", False),
        ("replace write handover kill handover kill", False),
        ("write replace sleep write kill", False),
        pytest.param(
            "write replace write kill",
            False,
            marks=pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="the last write is not logged"),
        ),
    ],
)
def test_crash_beside_a_file_that_another_host_had_replaced_is_reported(testbed, events, is_cold):
    run_events_around_a_crash(testbed, events, is_cold)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")
    sync_path(testbed.local / "model")


@pytest.mark.parametrize(
    "events", ["write kill replace", "write replace kill", "write unlink replace sleep write kill"]
)
def test_crash_is_not_reported_for_an_unrelated_replacement(testbed, events):
    run_events_around_a_crash(testbed, events, is_cold=False)
    sync_path(testbed.local / "model")


@pytest.mark.parametrize("is_cold", [False, True])
def test_fsync_after_a_restart_of_the_mount_includes_the_edit_of_an_earlier_command_or_fails(testbed, is_cold):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    testbed.use_private_mount()
    base = publish_synced_file(testbed)
    assert run_shell(testbed.local, "printf A | dd of=model conv=notrunc") == 0
    wait_for_draft(testbed)
    testbed.cluster.restart(testbed.local.name, is_cold=is_cold)
    if run_shell(testbed.local, "printf B | dd of=model bs=1 seek=1 conv=notrunc,fsync") == 0:
        testbed.assert_head(apply_delta(base, b"AB"))


def test_mtime_that_is_set_during_a_failing_commit_is_discarded(testbed):
    interceptor = use_intercepted_mount(testbed)
    testbed.publish_file()
    base_mtime = (testbed.remote / "model").stat().st_mtime_ns
    writer = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY); os.write(fd, b'new')")
    descriptor = testbed.open_file(testbed.local / "model", os.O_RDONLY).descriptor
    with interceptor.fail_close(writer):
        call = BackgroundCall(lambda: os.utime(descriptor, ns=(0, 10**18))).wait_until_blocked()
        os.fstatvfs(descriptor)  # The mount reads its requests in order, so it has that of the call.
    call.exception(TIMEOUT_SECONDS)
    assert (testbed.cold / "model").stat().st_mtime_ns == base_mtime


def test_rename_on_another_host_reports_an_unsynced_close_during_a_slow_commit(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    interceptor = use_intercepted_mount(testbed)
    base = publish_synced_file(testbed)
    holder = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY); fcntl.flock(fd, fcntl.LOCK_EX)")
    writer = Job(testbed).run_statements("fd = os.open(path, os.O_WRONLY)")
    with interceptor.hold_commits(is_applied=False) as wait_for_commit:
        holder.send_statements("os.write(fd, b'one'); fcntl.flock(fd, fcntl.LOCK_UN)")
        wait_for_commit()
        close = BackgroundCall(writer.run_statements, "os.pwrite(fd, b'two', 3); os.close(fd)")
        concurrent.futures.wait([close], 3)  # The close may wait for the commit.
    close.result()
    assert holder.process.stdout.readline() == "null\n"
    holder.run_statements("os.close(fd)")
    if get_errno(os.rename, testbed.remote / "model", testbed.remote / "moved") != errno.EIO:
        testbed.assert_head(apply_delta(base, b"onetwo"), "moved")


def test_rename_on_another_host_reports_the_discard_of_a_killed_writer(testbed):
    base = publish_synced_file(testbed)
    Job(testbed).run_statements(WRITE_DELTA).kill_process()
    testbed.assert_draft(base, apply_delta(base))
    with expect_errno(errno.EIO):
        os.rename(testbed.remote / "model", testbed.remote / "moved")


@pytest.mark.parametrize("has_conflict", [False, True], ids=["killed writer", "refused close"])
def test_discard_of_an_older_edit_does_not_fail_the_rename_of_a_later_save(testbed, has_conflict):
    if has_conflict:
        testbed.cluster.run("policy", "set", testbed.remote / "", "conflict=refuse")
    base = publish_synced_file(testbed)
    writer = Job(testbed).run_statements(WRITE_DELTA)
    later_save = publish_synced_file(testbed)
    if has_conflict:
        writer.run_statements("os.close(fd)", errno.ESTALE)
    else:
        writer.kill_process()
    testbed.assert_draft(later_save, apply_delta(base))
    os.rename(testbed.remote / "model", testbed.remote / "moved")
    testbed.assert_head(later_save, "moved")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the ctime is later than the last logged change")
def test_crash_is_reported_for_a_replacement_that_has_changed_since(testbed):
    run_events_around_a_crash(testbed, "replace write kill change", is_cold=False)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")


@requires_shared_mappings
@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="a store is not logged before its writeback")
def test_crash_is_reported_for_stores_that_followed_a_replacement(testbed):
    run_events_around_a_crash(testbed, "map store replace sleep store kill", is_cold=False)
    with expect_errno(errno.EIO):
        sync_path(testbed.local / "model")
