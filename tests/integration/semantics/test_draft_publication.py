"""With `commit=fsync`, a rename, link or fsync of a closed file publishes exactly its writes on any host, or fails."""

import contextlib
import errno
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import h5py
import pytest

from harness.cluster import wait_until
from support.file_model import KERNEL_VERSION, Mapping, expect_errno, requires_shared_mappings
from support.jobs import Job, sync_path, write_unpublished_file
from support.live_mounts import SHORT_TIMEOUT_CONFIG

OPEN_FILE = "fd = os.open(path, os.O_RDWR | os.O_CREAT)"
START_IDLE_CHILD = "subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[fd])"
STORE_AFTER_CLOSE = (
    "libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; size = ctypes.c_size_t(1); "
    "address = ctypes.c_void_p(libc.mmap(None, size, 3, mmap.MAP_SHARED, fd, ctypes.c_long(0))); "
    "os.close(fd); ctypes.memmove(address, b'B', 1); libc.munmap(address, size)"
)
CALL_NAMES = ["rename", "rename of the directory", "link", "fsync"]


@pytest.fixture(autouse=True)
def set_commit_policy(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    (testbed.remote / "run").mkdir()


def publish_file(host, call_name):
    """Publishes run/tmp, and returns its name afterwards."""
    if call_name == "fsync":
        sync_path(host / "run/tmp")
        return "run/tmp"
    if call_name == "rename of the directory":
        (host / "run").rename(host / "step")
        return "step/tmp"
    (os.rename if call_name == "rename" else os.link)(host / "run/tmp", host / "model")
    return "model"


def save_synced_file(host, contents):
    (host / "run/tmp").write_bytes(contents)
    sync_path(host / "run/tmp")


def wait_for_drafts(testbed, draft_count):
    wait_until(lambda: len(testbed.get_log("run/tmp")) == draft_count, f"{draft_count} drafts")


@pytest.mark.parametrize("call_name", CALL_NAMES)
def test_open_handles_follow_a_published_draft(testbed, call_name):
    write_unpublished_file(testbed.local / "run/tmp", b"body")
    reader = testbed.open_file(testbed.local / "run/tmp", os.O_RDONLY, b"body")
    appender = Job(testbed, "run/tmp").run_statements("fd = os.open(path, os.O_WRONLY | os.O_APPEND)")
    name = publish_file(testbed.local, call_name)
    reader.assert_contents()
    appender.run_statements("os.write(fd, b'+trailer'); os.fsync(fd)")
    assert (testbed.local / name).read_bytes() == b"body+trailer"
    testbed.assert_head(b"body+trailer", name)


@pytest.mark.parametrize("call_name", CALL_NAMES)
def test_draft_of_another_host_is_not_published(testbed, call_name):
    write_unpublished_file(testbed.local / "run/tmp", b"complete")
    wait_for_drafts(testbed, 1)
    Job(testbed, testbed.remote / "run/tmp").run_statements(f"{OPEN_FILE}; os.write(fd, b'half')").kill_process()
    wait_for_drafts(testbed, 2)
    testbed.assert_head(b"complete", publish_file(testbed.local, call_name))


@pytest.mark.parametrize("call_name", CALL_NAMES)
def test_idle_inheritor_does_not_hide_a_closed_new_file(testbed, call_name):
    job = Job(testbed, "run/tmp")
    job.run_statements(f"{OPEN_FILE}; child = {START_IDLE_CHILD}; os.write(fd, b'complete'); os.close(fd)")
    testbed.assert_head(b"complete", publish_file(testbed.local, call_name))


@pytest.mark.parametrize("call_name", [*CALL_NAMES, "restart"])
def test_idle_inheritor_does_not_publish_an_interrupted_save(testbed, call_name):
    save_synced_file(testbed.local, b"oooooooo")
    job = Job(testbed, "run/tmp")
    job.run_statements(f"{OPEN_FILE}; child = {START_IDLE_CHILD}; os.write(fd, b'KKKK'); os.close(fd)")
    if call_name == "restart":
        Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'N', 7); os.fsync(fd)")
        testbed.assert_head(b"oooooooN", "run/tmp")
    else:
        with expect_errno(errno.EIO):
            publish_file(testbed.local, call_name)
        testbed.assert_head(b"oooooooo", publish_file(testbed.local, call_name))


@pytest.mark.parametrize("holder", ["duplicate", pytest.param("mapping", marks=requires_shared_mappings)])
def test_writer_that_still_holds_the_file_keeps_its_changes(testbed, holder):
    save_synced_file(testbed.local, b"oooooooo")
    job = Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.write(fd, b'KKKK')")
    if holder == "duplicate":
        job.run_statements("os.close(os.dup(fd))")
    else:
        job.run_statements(
            "ctypes.CDLL(None).mmap(None, ctypes.c_size_t(8), mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0));"
            "os.close(fd)"
        )
    Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'N', 7); os.fsync(fd)")
    testbed.assert_head(b"KKKKoooN", "run/tmp")


@pytest.mark.parametrize("call_name", CALL_NAMES)
@pytest.mark.parametrize("is_crash", [False, True])
def test_draft_is_published_after_a_restart_of_the_mount(testbed, call_name, is_crash):
    testbed.use_private_mount()
    write_unpublished_file(testbed.local / "run/tmp", b"complete")
    wait_until(lambda: testbed.local.get_counter("saved_drafts") == 1, "the draft")
    if is_crash:
        testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    testbed.assert_head(b"complete", publish_file(testbed.local, call_name))


@pytest.mark.parametrize("call_name", CALL_NAMES)
def test_another_host_cannot_publish_a_new_file_without_its_writes(testbed, call_name):
    write_unpublished_file(testbed.local / "run/tmp", b"complete")
    for _ in range(2):
        with expect_errno(errno.EIO):
            publish_file(testbed.remote, call_name)
    sync_path(testbed.local / "run/tmp")
    testbed.assert_head(b"complete", publish_file(testbed.remote, call_name))


@pytest.mark.parametrize("call_name", CALL_NAMES)
def test_another_host_gets_one_error_for_an_unsynced_overwrite(testbed, call_name):
    save_synced_file(testbed.local, b"old")
    (testbed.local / "run/tmp").write_bytes(b"new")
    with expect_errno(errno.EIO):
        publish_file(testbed.remote, call_name)
    testbed.assert_head(b"old", publish_file(testbed.remote, call_name))


@pytest.mark.parametrize("remedy", ["truncate", "remove", "restore"])
def test_another_host_can_end_the_error_for_a_new_file(testbed, remedy):
    write_unpublished_file(testbed.local / "run/tmp", b"complete")
    wait_for_drafts(testbed, 1)
    if remedy == "truncate":
        (testbed.remote / "run/tmp").write_bytes(b"")
    elif remedy == "remove":
        (testbed.remote / "run/tmp").unlink()
    else:
        testbed.cluster.run("restore", testbed.remote / "run/tmp", testbed.get_log("run/tmp")[0]["sequence"])
    (testbed.remote / "run").rename(testbed.remote / "step")
    expected = {"truncate": [b""], "remove": [], "restore": [b"complete"]}[remedy]
    assert [path.read_bytes() for path in (testbed.cold / "step").iterdir()] == expected


@requires_shared_mappings
@pytest.mark.parametrize("trigger", ["local error", "remote append", "remote truncation", "open predecessor"])
def test_error_for_a_first_save_lasts_on_another_host(testbed, trigger):
    if trigger == "open predecessor":
        save_synced_file(testbed.local, b"old")
        testbed.open_file(testbed.remote / "run/tmp", os.O_RDONLY)
        (testbed.local / "run/tmp").unlink()
    job = Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.write(fd, b'body')")
    if trigger == "remote truncation":
        (testbed.remote / "run/tmp").write_bytes(b"")
    if trigger == "local error":
        job.kill_process()
        with expect_errno(errno.EIO):
            sync_path(testbed.local / "run/tmp")
    else:
        job.run_statements(STORE_AFTER_CLOSE)
    if trigger == "remote append":
        with open(testbed.remote / "run/tmp", "ab") as file:
            file.write(b"footer")
    for _ in range(2):
        with expect_errno(errno.EIO):
            publish_file(testbed.remote, "rename")


@requires_shared_mappings
@pytest.mark.parametrize("has_descriptor", [False, True])
def test_another_host_gets_one_error_for_an_unsynced_mapping(testbed, has_descriptor):
    save_synced_file(testbed.local, b"old")
    file = testbed.open_file(testbed.local / "run/tmp")
    with Mapping(file.descriptor, 3) as mapping:
        if not has_descriptor:
            file.close()
        mapping.store(0, b"new")
    file.close()
    with expect_errno(errno.EIO):
        publish_file(testbed.remote, "rename")


def test_rename_of_a_directory_reads_no_unrelated_directory(testbed):
    directory_count = 200
    for index in range(directory_count):
        (testbed.local / f"run/{index}").mkdir()
        (testbed.local / f"run/{index}/metrics").write_bytes(b"unsynced")
    (testbed.remote / "other").mkdir()
    initial_count = testbed.remote.get_counter("etcd_transaction_seconds_count")
    (testbed.remote / "other").rename(testbed.remote / "moved")
    assert 0 < testbed.remote.get_counter("etcd_transaction_seconds_count") - initial_count < directory_count / 2


@pytest.mark.parametrize("trigger", ["stalled draft", "killed writer"])
def test_move_does_not_copy_a_first_save_that_is_not_published(testbed, trigger):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    with testbed.stall_store("puts"):
        job = Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.write(fd, b'body')")
        if trigger == "killed writer":
            Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.write(fd, b'half')").kill_process()
        else:
            job.run_statements("os.close(fd)", errno.EIO)
        with expect_errno(errno.EIO):
            shutil.move(testbed.local / "run/tmp", testbed.local / "model")
    assert not (testbed.remote / "model").exists()


def test_fsync_of_a_reopened_file_reports_the_changes_that_were_closed(testbed):
    save_synced_file(testbed.local, b"old header old block")
    job = Job(testbed, "run/tmp").run_statements(f"{OPEN_FILE}; os.pwrite(fd, b'new block', 11); os.close(fd)")
    job.run_statements(f"{OPEN_FILE}; os.write(fd, b'new header'); os.fsync(fd)", expected=errno.EIO)
    testbed.assert_head(b"old header old block", "run/tmp")


def test_closed_file_outlasts_an_outage_shorter_than_the_io_timeout(testbed):
    with (testbed.local / "run/tmp").open("w+b") as file:
        file.truncate(8)
        mapping = Mapping(file.fileno(), 8)
    with ThreadPoolExecutor() as pool:
        with testbed.stall_store("puts"):
            with mapping:
                mapping.store(0, b"complete")
            save = pool.submit((testbed.local / "run/written").write_bytes, b"complete")
            time.sleep(65)  # Any other draft has 60 seconds.
        save.result()
    testbed.assert_head(b"complete", "run/written")
    testbed.assert_head(b"complete", publish_file(testbed.local, "rename"))


def test_publication_keeps_an_mtime_that_was_set_after_the_close(testbed):
    write_unpublished_file(testbed.local / "run/tmp", b"complete")
    wait_for_drafts(testbed, 1)
    os.utime(testbed.local / "run/tmp", (10**9, 10**9))
    name = publish_file(testbed.local, "rename")
    assert [(host / name).stat().st_mtime for host in (testbed.local, testbed.cold)] == [10**9] * 2


@pytest.mark.parametrize("journal_mode", ["TRUNCATE", "PERSIST", "WAL"])
def test_sqlite_keeps_a_transaction_whose_journal_it_does_not_sync(testbed, journal_mode):
    Job(testbed).run_statements(
        "import sqlite3; connection = sqlite3.connect(path); connection.executescript('"
        f"PRAGMA journal_mode={journal_mode}; PRAGMA synchronous=NORMAL; CREATE TABLE steps(number);"
        "INSERT INTO steps VALUES (1); INSERT INTO steps VALUES (2);'); connection.close()"
    )
    Job(testbed, testbed.remote / "model").run_statements(
        "import sqlite3; result = sqlite3.connect(path).execute('SELECT count(*) FROM steps').fetchone()[0]", expected=2
    )


def test_published_draft_leaves_the_history(testbed):
    write_unpublished_file(testbed.local / "run/tmp", b"complete")
    testbed.assert_history(b"complete", name=publish_file(testbed.local, "rename"))
    assert json.loads(testbed.cluster.run("drafts", testbed.cold / "", "--json").stdout) == []


@pytest.mark.parametrize("call_name", CALL_NAMES)
@pytest.mark.parametrize(("mode", "contents"), [("wb", b"complete"), ("wb", b""), ("ab", b"body")])
def test_first_save_is_not_published_after_another_host_has_changed_it(testbed, call_name, mode, contents):
    write_unpublished_file(testbed.local / "run/tmp", b"half")
    wait_for_drafts(testbed, 1)
    with (testbed.remote / "run/tmp").open(mode) as file:
        file.write(contents)
    with expect_errno(errno.EIO):
        publish_file(testbed.local, call_name)


def append_and_sync(path, contents):
    with path.open("ab", buffering=0) as file:
        file.write(contents)
        os.fsync(file)


def test_fsync_on_another_host_includes_a_closed_first_part(testbed):
    (testbed.local / "run/tmp").write_bytes(b"header,")
    append_and_sync(testbed.remote / "run/tmp", b"shard")
    testbed.assert_head(b"header,shard", "run/tmp")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the second host may be running a restarted job")
def test_fsync_on_another_host_includes_a_closed_edit_or_fails(testbed):
    save_synced_file(testbed.local, b"old,")
    with (testbed.local / "run/tmp").open("ab") as file:
        file.write(b"header,")
    with contextlib.suppress(OSError):
        append_and_sync(testbed.remote / "run/tmp", b"shard")
    assert (testbed.cold / "run/tmp").read_bytes() in (b"old,", b"old,header,shard")


def test_job_that_resumes_a_first_save_on_another_host_gets_no_error(testbed):
    (testbed.local / "run/tmp").write_bytes(b"header,")
    path = testbed.remote / "run/tmp"
    append_and_sync(path, b"header,shard"[path.stat().st_size :])
    testbed.assert_head(b"header,shard", "run/tmp")


def test_unsynced_close_on_an_older_base_fails_the_rename_of_another_host(testbed):
    save_synced_file(testbed.remote, b"first")
    with (testbed.local / "run/tmp").open("rb"):
        with (testbed.remote / "run/tmp").open("wb", buffering=0) as file:
            file.write(b"second")
            os.fsync(file)
        (testbed.local / "run/tmp").write_bytes(b"third")
        with expect_errno(errno.EIO):
            publish_file(testbed.remote, "rename")


def test_mount_with_the_same_host_name_cannot_publish_a_new_file(testbed):
    writer, renamer = (testbed.add_host({"mount.host_name": "shared-name"}) for _ in range(2))
    write_unpublished_file(writer / "run/tmp", b"body")
    for _ in range(2):
        with expect_errno(errno.EIO):
            publish_file(renamer, "rename")


def test_rename_of_an_open_empty_file_does_not_omit_the_save_of_another_host(testbed):
    (testbed.local / "run/tmp").touch()
    with (testbed.local / "run/tmp").open("wb"):
        (testbed.remote / "run/tmp").write_bytes(b"body")
        with expect_errno(errno.EIO):
            publish_file(testbed.local, "rename")


def test_hdf5_job_that_syncs_each_save_gets_no_error(testbed):
    for step in range(4):
        with h5py.File(testbed.local / "model", "a") as file:
            file.require_dataset("weights", (99_999,), "i8")[:] = step
            file.flush()
            os.fsync(file.id.get_vfd_handle())
        with h5py.File(testbed.remote / "model") as file:
            assert file["weights"][-1] == step


def test_fsync_reports_a_write_after_an_earlier_fsync_unless_it_is_overwritten(testbed):
    with (testbed.local / "model").open("wb", buffering=0) as file:
        file.write(b"old")
        os.fsync(file)
        os.pwrite(file.fileno(), b"AB", 0)
    with (testbed.local / "model").open("r+b", buffering=0) as file:
        file.write(b"C")
        with expect_errno(errno.EIO):
            os.fsync(file)


@pytest.mark.xfail(
    KERNEL_VERSION < (6, 15), strict=True, raises=AssertionError, reason="the status of a reaped process is unknown"
)
def test_fsync_of_a_second_command_includes_the_edit_of_the_first_or_fails(testbed):
    save_synced_file(testbed.local, b"00")
    script = "printf A | dd of=tmp conv=notrunc; printf B | dd of=tmp bs=1 seek=1 conv=notrunc,fsync"
    if subprocess.run(["sh", "-c", script], cwd=testbed.local / "run", check=False).returncode == 0:
        testbed.assert_head(b"AB", "run/tmp")


def test_fsync_of_a_command_reports_the_edit_of_its_running_shell(testbed):
    save_synced_file(testbed.local, b"00")
    script = "printf A 1<> tmp; ! printf B | dd of=tmp bs=1 seek=1 conv=notrunc,fsync"
    subprocess.run(["sh", "-c", script], cwd=testbed.local / "run", check=True)
    testbed.assert_head(b"00", "run/tmp")


def test_fsync_after_three_unsynced_closes_includes_the_first_or_fails(testbed):
    """The closes race with the releases that make them separate discards."""
    save_synced_file(testbed.local, b"00")
    script = "printf row >> tmp; printf B 1<> tmp; printf B 1<> tmp; printf D | dd of=tmp conv=notrunc,fsync"
    if subprocess.run(["sh", "-c", script], cwd=testbed.local / "run", check=False).returncode == 0:
        testbed.assert_head(b"D0row", "run/tmp")


def run_edits(testbed, *commands):
    """Runs the commands in one shell, with a discard after each, and returns the exit status of the last."""
    save_synced_file(testbed.local, b"00")
    script = "; cat tmp > /dev/null; ".join(commands)
    return subprocess.run(["sh", "-c", f"{script}; exit $?"], cwd=testbed.local / "run", check=False).returncode


@pytest.mark.parametrize(
    "edits",
    [["printf B 1<> tmp"] * 2, ["sh -c 'printf B 1<> tmp; exit 1'"]],
    ids=["two edits", "failed command"],
)
def test_later_unsynced_closes_do_not_hide_the_row_of_a_shell(testbed, edits):
    assert run_edits(testbed, "printf row >> tmp", *edits, "printf D | dd of=tmp conv=notrunc,fsync") != 0
    testbed.assert_head(b"00", "run/tmp")


def test_save_that_overwrites_several_unsynced_edits_gets_no_error(testbed):
    assert run_edits(testbed, "printf A 1<> tmp", "printf BB 1<> tmp", "printf DD | dd of=tmp conv=notrunc,fsync") == 0
    testbed.assert_head(b"DD", "run/tmp")


def test_concurrent_edits_get_no_error(testbed):
    script = "for job in 1 2 3 4; do for round in $(seq 100); do echo row 1<> tmp; done & done; wait"
    assert (
        subprocess.run(["bash", "-c", script], cwd=testbed.local / "run", capture_output=True, check=True).stderr == b""
    )


def test_mtime_directly_after_an_unsynced_overwrite_fails_once(testbed):
    path = testbed.local / "run/tmp"
    save_synced_file(testbed.local, b"old")
    for _ in range(2):
        path.write_bytes(b"new")
        with expect_errno(errno.EIO):
            os.utime(path, (1000, 1000))
    os.utime(path, (2000, 2000))
    path.write_bytes(b"new")
    assert path.read_bytes() == b"old"
    with (testbed.remote / "run/tmp").open("wb", buffering=0) as file:
        file.write(b"new")
        os.fsync(file)
    os.utime(path, (1000, 1000))
    assert (testbed.cold / "run/tmp").stat().st_mtime == 1000


def test_old_contents_do_not_get_the_mtime_of_a_draft(testbed):
    save_synced_file(testbed.local, b"old")
    (testbed.local / "run/tmp").write_bytes(b"new")
    wait_until(lambda: not testbed.get_log("run/tmp")[-1]["was_head"], "the draft")
    with contextlib.suppress(OSError):
        os.utime(testbed.local / "run/tmp", (1000, 1000))
    assert (testbed.cold / "run/tmp").stat().st_mtime != 1000


@pytest.mark.parametrize("is_first_save", [False, True])
def test_unlock_reports_closed_writes_that_it_does_not_publish(testbed, is_first_save):
    if is_first_save:
        write_unpublished_file(testbed.local / "run/tmp", b"header")
        script = "exec 9>> tmp; flock 9; echo row >&9"
    else:
        save_synced_file(testbed.local, b"old")
        script = "exec 9< tmp; flock 9; echo row > tmp; cat tmp"
    subprocess.run(["bash", "-ec", f"{script}; ! flock -u 9"], cwd=testbed.local / "run", check=True)


@pytest.mark.parametrize("call_name", ["rename", "rename of the directory", "link"])
def test_other_host_reports_an_unsynced_close_after_the_policy_is_removed(testbed, call_name):
    write_unpublished_file(testbed.local / "run/tmp", b"new")
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=inherit")
    with expect_errno(errno.EIO):
        publish_file(testbed.remote, call_name)


def test_rename_over_a_directory_with_entries_publishes_no_draft(testbed):
    (testbed.local / "step/other").mkdir(parents=True)
    write_unpublished_file(testbed.local / "run/tmp", b"new")
    with expect_errno(errno.ENOTEMPTY):
        publish_file(testbed.local, "rename of the directory")
    assert not any(entry["was_head"] for entry in testbed.get_log("run/tmp"))
    (testbed.local / "step/other").rmdir()
    testbed.assert_head(b"new", publish_file(testbed.local, "rename of the directory"))


@pytest.mark.parametrize(("edit", "expected"), [("B", b"B0"), ("BBB", b"BBB")])
def test_command_that_overwrites_the_unsynced_edits_of_earlier_ones_gets_no_error(testbed, edit, expected):
    save_synced_file(testbed.local, b"00")
    command = f"printf {edit} | dd of=tmp conv=notrunc"
    subprocess.run(["sh", "-c", f"{command}; {command}; {command},fsync"], cwd=testbed.local / "run", check=True)
    testbed.assert_head(expected, "run/tmp")


def test_draft_of_a_removed_file_does_not_enter_the_history_of_the_next(testbed):
    path = testbed.local / "run/tmp"
    lost_count = testbed.local.get_counter("lost_drafts")
    with path.open("w+b") as file:
        file.truncate(7)
        mapping = Mapping(file.fileno(), 7)
    with testbed.stall_store("puts") as wait_for_stall:
        with mapping:
            mapping.store(0, b"removed")
        wait_for_stall()
        path.unlink()
        path.touch()
    wait_until(lambda: testbed.local.get_counter("lost_drafts") > lost_count, "the end of the draft")
    assert testbed.get_log("run/tmp") == []


CLOSE_DUPLICATE = "import random, time; time.sleep(random.random() / 50); os.close(os.dup(fd)); time.sleep(0.002)"


@pytest.mark.parametrize(("rank_count", "statements"), [(5, "pass"), (2, CLOSE_DUPLICATE)], ids=["plain", "duplicate"])
def test_ranks_that_each_sync_their_edit_get_no_error(testbed, rank_count, statements):
    save_synced_file(testbed.local, b"00000")
    ranks = [Job(testbed, "run/tmp").run_statements("pass") for _ in range(rank_count)]
    for index, rank in enumerate(ranks):
        rank.send_statements(
            f"for _ in range({500 // rank_count}): {OPEN_FILE}; os.pwrite(fd, b'1', {index}); {statements}; "
            "os.fsync(fd); os.close(fd)"
        )
    assert [json.loads(rank.process.stdout.readline()) for rank in ranks] == [None] * len(ranks)
