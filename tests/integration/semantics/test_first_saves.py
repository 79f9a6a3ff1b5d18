"""With `commit=fsync`, a close stores a draft or fails, and the last close publishes a first save."""

import contextlib
import errno
import fcntl
import os
import shutil
import subprocess

import pytest

from harness.cluster import wait_until
from support.file_model import MIB, expect_errno, generate_bytes, get_errno
from support.jobs import Job, sync_path, write_unpublished_file
from support.live_mounts import SHORT_TIMEOUT_CONFIG

OPEN_FILE = "fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)"
WRITE_ARRAY = "os.write(fd, b'array,'); os.close(os.dup(fd))"  # The calls of `ndarray.tofile`.


@pytest.fixture(autouse=True)
def set_commit_policy(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    (testbed.remote / "run").mkdir()


def assert_unreadable(path):
    with expect_errno(errno.EIO):
        path.read_bytes()


@pytest.mark.parametrize("command", ["mv", "cp"])
def test_command_publishes_a_new_file(testbed, tmp_path, command):
    contents = generate_bytes(3 * MIB)
    (tmp_path / "model").write_bytes(contents)
    subprocess.run([command, tmp_path / "model", testbed.local / "model"], check=True)
    testbed.assert_history(contents)


def test_call_directly_after_the_close_sees_a_new_file(testbed):
    for index in range(30):
        host = (testbed.local, testbed.remote)[index % 2]
        (testbed.local / f"run/{index}").write_bytes(b"complete")
        if index % 3 == 0:
            assert (host / f"run/{index}").stat().st_size == len(b"complete")
        elif index % 3 == 1:
            assert (host / f"run/{index}").read_bytes() == b"complete"
        else:
            assert (host / f"run/{index}").rename(host / f"{index}").read_bytes() == b"complete"
    assert testbed.local.get_counter("unsynced_closes") == 0


def test_another_host_renames_the_directory_of_closed_files(testbed):
    for step in range(5):
        (testbed.local / "tmp").mkdir()
        (testbed.local / "tmp/shard").write_bytes(b"complete")
        (testbed.remote / "tmp").rename(testbed.remote / f"step-{step}")
        assert (testbed.remote / f"step-{step}/shard").read_bytes() == b"complete"


def test_new_file_gets_the_mtime_that_follows_its_close(testbed, tmp_path):
    (tmp_path / "model").write_bytes(b"complete")
    os.utime(tmp_path / "model", (10**9, 10**9))
    for index in range(10):
        shutil.copy2(tmp_path / "model", testbed.local / f"{index}")
        assert [(host / f"{index}").stat().st_mtime for host in (testbed.remote, testbed.local)] == [10**9] * 2


@pytest.mark.parametrize("has_bytes", [False, True])
def test_close_fails_unless_its_draft_is_stored(testbed, tmp_path, has_bytes):
    testbed.use_private_mount(SHORT_TIMEOUT_CONFIG)
    if has_bytes:
        (testbed.local / "model").write_bytes(b"old")
        sync_path(testbed.local / "model")
    (tmp_path / "model").write_bytes(generate_bytes(MIB))
    with testbed.stall_store("puts"):
        result = subprocess.run(["cp" if has_bytes else "mv", tmp_path / "model", testbed.local / "model"], check=False)
    assert result.returncode != 0
    assert (tmp_path / "model").exists()


@pytest.mark.parametrize("has_bytes", [False, True])
def test_draft_of_a_close_survives_a_crash_of_the_mount(testbed, has_bytes):
    testbed.use_private_mount()
    if has_bytes:
        (testbed.local / "model").write_bytes(b"old")
        sync_path(testbed.local / "model")
    Job(testbed).run_statements(f"{OPEN_FILE}; {WRITE_ARRAY}; {WRITE_ARRAY}")
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, is_cold=True)
    assert list(testbed.read_history()) == [b"old"] * has_bytes + [b"array,array,"]


@pytest.mark.parametrize("last_call", ["os.fsync(fd)", "os.close(fd)"])
def test_commit_replaces_the_drafts_of_its_save(testbed, last_call):
    Job(testbed).run_statements(f"{OPEN_FILE}; {WRITE_ARRAY}; {WRITE_ARRAY}; os.write(fd, b'end'); {last_call}")
    testbed.assert_history(b"array,array,end")


@pytest.mark.parametrize("renames_remotely", [False, True])
def test_save_that_is_killed_between_two_arrays_is_neither_read_nor_renamed(testbed, renames_remotely):
    Job(testbed, "tmp").run_statements(f"{OPEN_FILE}; {WRITE_ARRAY}").kill_process()
    host = testbed.remote if renames_remotely else testbed.local
    with expect_errno(errno.EIO):
        (host / "tmp").rename(host / "model")
    assert_unreadable(host / "tmp")
    assert list(testbed.read_history("tmp")) == [b"array,"]


@pytest.mark.parametrize("statements", [WRITE_ARRAY, "os.write(fd, b'array,')"], ids=["closed duplicate", "no close"])
def test_running_save_is_neither_read_nor_renamed_on_another_host(testbed, statements):
    job = Job(testbed, "tmp").run_statements(f"{OPEN_FILE}; {statements}")
    with expect_errno(errno.EIO):
        (testbed.remote / "tmp").rename(testbed.remote / "model")
    assert_unreadable(testbed.remote / "tmp")
    assert (testbed.local / "tmp").read_bytes() == b"array,"
    job.run_statements("os.write(fd, b'end'); os.close(fd)")
    assert (testbed.remote / "tmp").read_bytes() == b"array,end"


@pytest.mark.parametrize("command", ["cp", "clone"])
def test_unpublished_save_is_not_copied_as_an_empty_file(testbed, command):
    Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'half')").kill_process()
    prefix = [testbed.cluster.binary] if command == "clone" else []
    arguments = [*prefix, command, testbed.remote / "model", testbed.remote / "copy"]
    assert "Input/output error" in subprocess.run(arguments, capture_output=True, text=True, check=False).stderr


def test_empty_file_reads_as_empty(testbed):
    Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'half')").kill_process()
    (testbed.remote / "model").write_bytes(b"")
    (testbed.local / "marker").touch()
    assert [(testbed.cold / name).read_bytes() for name in ("model", "marker")] == [b"", b""]


def test_snapshot_has_closed_files_and_omits_unpublished_ones(testbed):
    Job(testbed, "run/killed").run_statements(f"{OPEN_FILE}; os.write(fd, b'half')").kill_process()
    Job(testbed, "run/open").run_statements(f"{OPEN_FILE}; os.write(fd, b'half')")
    (testbed.local / "run/empty").touch()
    (testbed.local / "run/closed").write_bytes(b"complete")
    testbed.cluster.run("snapshot", "create", testbed.remote / "run", "best")
    files = {path.name: path.read_bytes() for path in (testbed.cold / "run/.sparsefs/snapshots/best").iterdir()}
    testbed.cluster.run("snapshot", "delete", testbed.remote / "run", "best")
    assert files == {"empty": b"", "closed": b"complete"}


@pytest.mark.parametrize("repeats_remotely", [False, True])
@pytest.mark.parametrize(("mode", "expected"), [("wb", b"second"), ("ab", b"first,second")])
def test_close_publishes_a_repeated_or_continued_save(testbed, mode, expected, repeats_remotely):
    (testbed.local / "model").write_bytes(b"first,")
    with ((testbed.remote if repeats_remotely else testbed.local) / "model").open(mode) as file:
        file.write(b"second")
    testbed.assert_head(expected)


@pytest.mark.parametrize("confirms_remotely", [False, True])
@pytest.mark.parametrize("call_name", ["fsync", "rename", "link", "rename of the directory"])
def test_close_does_not_replace_a_confirmed_file(testbed, call_name, confirms_remotely):
    host = testbed.remote if confirms_remotely else testbed.local
    (testbed.local / "run/tmp").write_bytes(b"complete")
    name = {"fsync": "run/tmp", "rename of the directory": "step/tmp"}.get(call_name, "model")
    if call_name == "fsync":
        sync_path(host / name)
    elif call_name == "rename of the directory":
        (host / "run").rename(host / "step")
    else:
        (os.rename if call_name == "rename" else os.link)(host / "run/tmp", host / name)
    (testbed.local / name).write_bytes(b"half")
    testbed.assert_draft(b"complete", b"half", name)


def test_close_does_not_replace_a_file_that_predates_the_policy(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "run", "commit=close")
    (testbed.local / "run/model").write_bytes(b"complete")
    testbed.cluster.run("policy", "set", testbed.remote / "run", "commit=fsync")
    (testbed.local / "run/model").write_bytes(b"half")
    testbed.assert_draft(b"complete", b"half", "run/model")


def test_save_is_published_when_an_idle_child_ends(testbed):
    job = Job(testbed).run_statements(
        f"{OPEN_FILE}; child = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[fd]); "
        "os.write(fd, b'complete'); os.close(fd)"
    )
    assert_unreadable(testbed.remote / "model")
    job.run_statements("child.communicate()")
    wait_until(lambda: testbed.get_log()[-1]["was_head"], "the publication")
    testbed.assert_history(b"complete")


def test_save_is_published_across_a_handover(testbed):
    testbed.use_private_mount()
    job = Job(testbed).run_statements(
        f"{OPEN_FILE}; child = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[fd]); "
        "os.write(fd, b'complete'); os.close(fd)"
    )
    testbed.cluster.restart(testbed.local.name)
    job.run_statements("child.communicate()")
    wait_until(lambda: testbed.get_log()[-1]["was_head"], "the publication")
    testbed.assert_history(b"complete")


@pytest.mark.parametrize("lock_function", ["flock", "lockf"])
def test_close_publishes_a_new_file_whose_lock_it_releases(testbed, lock_function):
    Job(testbed).run_statements(
        f"{OPEN_FILE}; fcntl.{lock_function}(fd, fcntl.LOCK_EX); os.write(fd, b'complete'); os.close(fd)"
    )
    testbed.assert_history(b"complete")


def test_stores_that_follow_the_last_close_are_not_published(testbed):
    write_unpublished_file(testbed.local / "model", b"complete")
    for host in (testbed.local, testbed.remote):
        assert_unreadable(host / "model")
    sync_path(testbed.local / "model")
    testbed.assert_history(b"complete")


def test_save_directly_after_a_close_is_a_first_save_too(testbed):
    """The second open races with the publication of the first save."""
    script = "for i in $(seq 40); do printf first > tmp; printf second > tmp; mv tmp $i; done"
    subprocess.run(["sh", "-ec", script], cwd=testbed.local / "run", check=True)
    assert {path.read_bytes() for path in (testbed.remote / "run").iterdir()} == {b"second"}


def test_rename_publishes_a_repeated_save_beside_an_idle_child(testbed):
    (testbed.local / "tmp").write_bytes(b"half")
    Job(testbed, "tmp").run_statements(
        f"{OPEN_FILE}; child = subprocess.Popen('cat', stdin=subprocess.PIPE, pass_fds=[fd]); "
        "os.write(fd, b'complete'); os.close(fd)"
    )
    (testbed.local / "tmp").rename(testbed.local / "model")
    testbed.assert_head(b"complete")


def test_move_by_sendfile_keeps_an_unpublished_file_and_a_lock_needs_no_contents(testbed, tmp_path):
    write_unpublished_file(testbed.local / "run/model", b"weights")
    with expect_errno(errno.EIO):
        shutil.move(testbed.remote / "run/model", tmp_path)
    with (testbed.remote / "run/model").open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
    sync_path(testbed.local / "run/model")
    testbed.assert_head(b"weights", "run/model")


def test_unpublished_file_stays_unreadable_without_its_policy(testbed):
    write_unpublished_file(testbed.local / "run/model", b"weights")
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=inherit")
    assert get_errno((testbed.remote / "run/model").read_bytes) == errno.EIO
    (testbed.remote / "run/model").write_bytes(b"")
    testbed.assert_head(b"", "run/model")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/first-save-reads-as-empty-or-zeros.md")
def test_tar_does_not_archive_an_unpublished_file_as_empty(testbed):
    write_unpublished_file(testbed.local / "run/model", b"weights")
    result = subprocess.run(["tar", "-c", "run"], cwd=testbed.remote / "", capture_output=True, check=False)
    assert result.returncode != 0 or b"weights" in result.stdout


@pytest.mark.parametrize("script", ["[ -s model ] || cp source model", "cp source model"])
def test_restarted_job_that_calls_stat_repeats_a_killed_save(testbed, script):
    """These need the size 0 and no error from the `stat` that tar also sends."""
    (testbed.remote / "source").write_bytes(b"complete")
    Job(testbed).run_statements(f"{OPEN_FILE}; os.write(fd, b'half')").kill_process()
    subprocess.run(["sh", "-c", script], cwd=testbed.remote / "", check=True)
    testbed.assert_head(b"complete")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/first-save-reads-as-empty-or-zeros.md")
def test_exception_does_not_publish_half_of_a_first_save(testbed):
    """test_call_directly_after_the_close_sees_a_new_file sends the same requests, and needs the publication."""
    with contextlib.suppress(InterruptedError), (testbed.local / "model").open("wb") as file:
        file.write(b"half")
        raise InterruptedError
    assert get_errno((testbed.remote / "model").read_bytes) == errno.EIO


def test_new_file_that_is_sized_and_then_filled_is_published(testbed):
    script = "truncate -s 7 model && printf weights | dd of=model conv=notrunc"
    subprocess.run(["sh", "-c", script], cwd=testbed.local / "", check=True)
    testbed.assert_head(b"weights")


@pytest.mark.parametrize("fills_remotely", [False, True])
@pytest.mark.parametrize("repair", ["restore", "sync", "save"])
def test_first_save_that_lacks_a_closed_edit_is_not_read(testbed, tmp_path, repair, fills_remotely):
    path = testbed.local / "model"
    path.write_bytes(b"header" + bytes(7))
    assert (testbed.remote / "model").read_bytes() == b"header" + bytes(7)
    with ((testbed.remote if fills_remotely else testbed.local) / "model").open("r+b") as file:
        file.write(b"HEADERweights")
    for host in (testbed.local, testbed.remote):
        for mode in ("rb", "r+b"):
            with (host / "model").open(mode) as file:
                fcntl.flock(file, fcntl.LOCK_SH)
                assert get_errno(file.read) == errno.EIO
        for command in (
            ["cp", "model", "copy"],
            ["tar", "-c", "model"],
            [testbed.cluster.binary, "clone", "model", "clone"],
        ):
            assert subprocess.run(command, cwd=host / "", capture_output=True, check=False).returncode != 0
        assert get_errno(shutil.copy, host / "model", tmp_path) == errno.EIO
        job = Job(testbed)
        job.send_statements(
            f"mmap.mmap(os.open('{host / 'model'}', os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]; os._exit(0)"
        )
        assert job.process.wait() != 0
    assert testbed.cluster.run("edit", path, "--", "true", "{}", check=False).returncode == 1
    if repair == "restore":
        testbed.cluster.run("restore", path, str(testbed.get_log()[-1]["sequence"]))
    elif repair == "sync":
        assert [subprocess.run(["sync", path], check=False).returncode for _ in range(2)] == [1, 0]
    else:
        path.write_bytes(b"HEADERweights")
    testbed.assert_head(b"header" + bytes(7) if repair == "sync" else b"HEADERweights")


def test_first_save_stays_readable_after_a_killed_edit(testbed):
    (testbed.local / "model").write_bytes(b"complete")
    Job(testbed).run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'half')").kill_process()
    testbed.assert_draft(b"complete", b"halflete")


def test_handle_of_a_first_save_that_lacks_an_edit_is_not_read_after_a_handover(testbed):
    testbed.use_private_mount()
    (testbed.local / "model").write_bytes(b"header" + bytes(7))
    with (testbed.local / "model").open("r+b") as file:
        file.write(b"HEADERweights")
    reader = Job(testbed).run_statements("fd = os.open(path, os.O_RDONLY)")
    testbed.cluster.restart(testbed.local.name)
    reader.run_statements("os.read(fd, 13)", errno.EIO)
