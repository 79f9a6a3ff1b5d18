"""A process whose lock a restart of its mount has lost does not replace the next holder's update."""

import contextlib
import errno
import fcntl
import subprocess
import time

import pytest

from harness.processes import wait_until
from support.backups import lose_etcd_disks
from support.file_model import MIB, expect_errno
from support.jobs import Job
from support.live_mounts import call_in_process
from support.locks import try_lock
from support.users import requires_root

LOCK_TIMEOUT_SECONDS = 90
LOCK = "fcntl.flock(lock, fcntl.LOCK_EX)"
REWRITE = "with open(path, 'wb') as file: file.write(b'stale')"
REPLACE = "open(path + '.tmp', 'wb').close(); os.replace(path + '.tmp', path)"
CREATE_POOL = "from concurrent.futures import ThreadPoolExecutor; pool = ThreadPoolExecutor(1)"


def mark_lost_update(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def testbed(testbed):
    testbed.use_private_mount()
    for name in ("model", "lock"):
        (testbed.remote / name).write_bytes(b"first")
    return testbed


def lose_lock(testbed, lock_name="model", has_crash=True):
    holder = Job(testbed).run_statements(f"lock_path = {str(testbed.local / lock_name)!r}")
    holder.run_statements("lock = os.open(lock_path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)")
    if has_crash:
        testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name, is_cold=not has_crash)
    return holder


def wait_for_lock(file):
    wait_until(lambda: try_lock(fcntl.flock, file), "the lock", timeout=LOCK_TIMEOUT_SECONDS)


def update_under_lock(mount, lock_name="model"):
    with (mount / lock_name).open("rb") as lock_file:
        wait_for_lock(lock_file)
        (mount / "model").write_bytes(b"later")
        fcntl.flock(lock_file, fcntl.LOCK_UN)


@pytest.mark.parametrize(("lock_name", "has_crash"), [("model", True), ("lock", True), ("model", False)])
def test_former_holder_cannot_commit_until_it_locks_again(testbed, lock_name, has_crash):
    holder = lose_lock(testbed, lock_name, has_crash)
    testbed.cluster.restart(testbed.local.name)  # A handover.
    update_under_lock(testbed.remote, lock_name)
    holder.run_statements(REWRITE, errno.ESTALE)
    holder.run_statements(f"result = subprocess.call([sys.executable, '-c', f'path = {{path!r}}\\n' + {REWRITE!r}])", 1)
    holder.run_statements(REPLACE, errno.ESTALE)
    testbed.assert_head(b"later")
    holder.run_statements("new_lock = os.open(lock_path, os.O_RDWR); fcntl.flock(new_lock, fcntl.LOCK_EX)")
    holder.run_statements("with open(path, 'wb') as file: file.write(b'again')")
    testbed.assert_head(b"again")


def test_holder_whose_lock_has_timed_out_cannot_rename_over_the_next_update(testbed):
    holder = Job(testbed).run_statements("lock = os.open(path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)")
    testbed.cluster.pause(testbed.local.name)
    try:
        update_under_lock(testbed.remote)
    finally:
        testbed.cluster.resume(testbed.local.name)
    holder.run_statements(REPLACE, errno.ESTALE)
    testbed.assert_head(b"later")
    holder.run_statements("os.close(lock); lock = os.open(path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)")
    holder.run_statements(f"open(path, 'rb').read(); {REPLACE}")
    testbed.assert_head(b"")


def test_holder_whose_lock_has_timed_out_cannot_remove_or_move_the_next_update(testbed):
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    testbed.cluster.pause(testbed.local.name)
    try:
        update_under_lock(testbed.remote)
    finally:
        testbed.cluster.resume(testbed.local.name)
    holder.run_statements("os.unlink(path)", errno.ESTALE)
    holder.run_statements("os.rename(path, path + '~')", errno.ESTALE)
    testbed.assert_head(b"later")
    holder.run_statements("open(path + '.tmp', 'w').write('unrelated'); os.unlink(path + '.tmp')")
    holder.run_statements(f"os.close(lock); lock = os.open(path, os.O_RDONLY); {LOCK}")
    holder.run_statements("os.rename(path, path + '~'); os.unlink(path + '~')")


def test_new_lock_does_not_adopt_a_truncation_under_a_lock_that_has_timed_out(testbed):
    holders = {}
    for policy in ("close", "fsync"):
        (testbed.remote / policy).mkdir()
        (testbed.remote / policy / "model").write_bytes(b"first")
        testbed.cluster.run("policy", "set", testbed.remote / policy, f"commit={policy}")
        holders[policy] = Job(testbed, f"{policy}/model")
        holders[policy].run_statements(f"lock = os.open(path, os.O_RDWR); {LOCK}; os.ftruncate(lock, 0)")
    testbed.cluster.pause(testbed.local.name)
    try:
        for policy in holders:
            with (testbed.remote / policy / "model").open("r+b", buffering=0) as file:
                wait_for_lock(file)
                file.write(b"later")
                fcntl.flock(file, fcntl.LOCK_UN)
    finally:
        testbed.cluster.resume(testbed.local.name)
    for policy, holder in holders.items():
        holder.run_statements("fcntl.flock(lock, fcntl.LOCK_UN)", errno.ESTALE)
        holder.run_statements(LOCK, errno.ESTALE).exit_process()
        testbed.assert_head(b"later", f"{policy}/model")


def replace_under_lock(mount):
    with (mount / "model").open("rb") as lock_file:
        wait_for_lock(lock_file)
        (mount / "replacement").write_bytes(b"later")
        (mount / "replacement").replace(mount / "model")
        fcntl.flock(lock_file, fcntl.LOCK_UN)


def test_holder_whose_lock_has_timed_out_cannot_replace_an_update_that_followed_a_rename(testbed):
    (testbed.remote / "model").touch()
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    testbed.cluster.pause(testbed.local.name)
    try:
        replace_under_lock(testbed.remote)
        update_under_lock(testbed.remote)
    finally:
        testbed.cluster.resume(testbed.local.name)
    holder.run_statements(REPLACE, errno.ESTALE)
    holder.run_statements("os.unlink(path)", errno.ESTALE)
    holder.run_statements("os.rename(path, path + '~')", errno.ESTALE)
    testbed.assert_head(b"later")


def test_holder_whose_lock_has_timed_out_can_replace_the_successor_file_under_a_new_lock(testbed):
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}; {REPLACE}")
    Job(testbed, "lock").run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    testbed.cluster.pause(testbed.local.name)
    try:
        update_under_lock(testbed.remote)
        with (testbed.remote / "lock").open("rb") as lock_file:
            wait_for_lock(lock_file)  # The paused host has lost all of its locks.
    finally:
        testbed.cluster.resume(testbed.local.name)
    holder.run_statements(REPLACE, errno.ESTALE)
    holder.run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}; {REPLACE}")  # The old descriptor stays open.
    testbed.assert_head(b"")


@pytest.mark.parametrize("statements", [REPLACE, "os.unlink(path)"], ids=["rename", "unlink"])
def test_valid_holder_of_a_replaced_file_can_remove_the_update_of_its_successor(testbed, statements):
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}; {REPLACE}")
    update_under_lock(testbed.remote)
    holder.run_statements(statements)


def lock_replaced_file(testbed):
    """Returns a job that has locked a replaced `model`, whose name another holder has replaced again since."""
    waiter = Job(testbed).run_statements("lock = os.open(path, os.O_RDWR)")
    replace_under_lock(testbed.remote)
    waiter.run_statements(f"{LOCK}; result = os.fstat(lock).st_nlink", 0)
    replace_under_lock(testbed.remote)
    return waiter


@pytest.mark.parametrize("holder_kind", ["earlier", "later", "waiter"])
def test_holder_commits_after_a_waiter_has_released_the_replaced_file(testbed, holder_kind):
    waiter = lock_replaced_file(testbed)
    holder = waiter if holder_kind == "waiter" else Job(testbed)
    steps = [
        (waiter, "retry_fd = os.open(path, os.O_RDWR)"),
        (holder, "fd = os.open(path, os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX); os.write(fd, b'valid')"),
    ]
    for job, statements in reversed(steps) if holder_kind == "earlier" else steps:
        job.run_statements(statements)
    waiter.run_statements("fcntl.flock(lock, fcntl.LOCK_UN)")
    holder.run_statements("os.fsync(fd)")
    testbed.assert_head(b"valid")


def test_holder_of_a_replaced_file_cannot_commit_over_the_next_update_after_its_unlock(testbed):
    waiter = lock_replaced_file(testbed)
    waiter.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'stale'); fcntl.flock(lock, fcntl.LOCK_UN)")
    waiter.run_statements("os.fsync(fd)", errno.ESTALE)
    testbed.assert_head(b"later")


def test_next_holder_does_not_commit_the_writes_of_a_holder_whose_lock_has_timed_out(testbed):
    waiter = lock_replaced_file(testbed)
    other_holder = Job(testbed, "lock").run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    testbed.cluster.pause(testbed.local.name)
    try:
        with (testbed.remote / "lock").open("rb") as lock_file:
            wait_for_lock(lock_file)  # The paused host has lost all of its locks.
    finally:
        testbed.cluster.resume(testbed.local.name)
    other_holder.exit_process()
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDWR); {LOCK}")
    waiter.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'stale'); fcntl.flock(lock, fcntl.LOCK_UN)")
    holder.run_statements("os.fsync(lock)", errno.ESTALE)
    testbed.assert_head(b"later")


def test_former_holder_cannot_commit_beside_the_next_holder(testbed):
    holder = lose_lock(testbed)
    with (testbed.remote / "model").open("rb") as lock_file:
        wait_for_lock(lock_file)
        holder.run_statements(REWRITE, errno.ESTALE)
    testbed.assert_head(b"first")


@pytest.mark.parametrize("has_crash", [False, True])
def test_former_holder_cannot_replace_the_file_that_the_next_holder_has_locked(testbed, has_crash):
    if has_crash:
        holder = lose_lock(testbed)
        holder.run_statements("os.rename(path, path + '~'); os.rename(path + '~', path)")  # No other holder yet.
    else:
        holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    with (testbed.remote / "model").open("rb") as lock_file:
        with contextlib.ExitStack() as stack:
            if not has_crash:
                testbed.cluster.pause(testbed.local.name)
                stack.callback(testbed.cluster.resume, testbed.local.name)
            wait_for_lock(lock_file)
        for statements in (REPLACE, "os.unlink(path)", "os.rename(path, path + '~')"):
            holder.run_statements(statements, errno.ESTALE)
        holder.run_statements("open(path + '.tmp', 'w').write('own'); os.rename(path + '.tmp', path + '.rejected')")
        fcntl.flock(lock_file, fcntl.LOCK_UN)
    holder.run_statements(REPLACE, errno.ESTALE)  # The other holder may have acted on what it has read.
    testbed.assert_head(b"first")
    holder.run_statements("os.close(lock)", errno.ENOTCONN if has_crash else None)
    holder.run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    holder.run_statements(REPLACE)


def test_former_holder_cannot_rename_while_another_host_has_a_shared_lock(testbed):
    holder = lose_lock(testbed, "lock")
    with (testbed.remote / "lock").open("rb") as lock_file:
        wait_until(lambda: try_lock(fcntl.flock, lock_file, fcntl.LOCK_SH), "the lock", timeout=LOCK_TIMEOUT_SECONDS)
        holder.run_statements(REPLACE, errno.ESTALE)
        testbed.assert_head(b"first")
        fcntl.flock(lock_file, fcntl.LOCK_UN)
    holder.run_statements(REPLACE)  # No host has had the write lock.
    testbed.assert_head(b"")


def test_former_holder_cannot_replace_a_first_save_that_a_rename_has_published(testbed):
    testbed.cluster.run("policy", "set", testbed.remote / "", "commit=fsync")
    holder = lose_lock(testbed, "lock")
    with (testbed.remote / "lock").open("rb") as lock_file:
        wait_for_lock(lock_file)
        (testbed.remote / "replacement").write_bytes(b"later")
        (testbed.remote / "replacement").replace(testbed.remote / "model")
    save = "with open(path + '.tmp', 'wb') as file: file.write(b'again')\nos.replace(path + '.tmp', path)"
    holder.run_statements(save, errno.ESTALE)
    testbed.assert_head(b"later")
    holder.run_statements(f"lock = os.open(lock_path, os.O_RDONLY); {LOCK}; os.replace(path + '.tmp', path)")
    testbed.assert_head(b"again")


def test_former_holder_cannot_move_a_directory_or_symlink_of_the_next_holder(testbed):
    for name in ("new", "unrelated"):
        (testbed.remote / name).mkdir()
    (testbed.remote / "link").symlink_to("model")
    holder = lose_lock(testbed, "lock").run_statements("os.chdir(os.path.dirname(path))")
    with (testbed.remote / "lock").open("rb") as lock_file:
        wait_for_lock(lock_file)
        (testbed.remote / "new").rename(testbed.remote / "renamed_directory")
        (testbed.remote / "link").rename(testbed.remote / "renamed_link")
        (testbed.remote / "created_directory").mkdir()
        (testbed.remote / "created_link").symlink_to("model")
    (testbed.remote / "renamed_directory").chmod(0o750)
    statements = [f"os.rename('{kind}_directory', 'old_{kind}')" for kind in ("renamed", "created")]
    statements += ["os.replace('stale_link', 'renamed_link')", "os.unlink('created_link')"]
    statements += ["os.rename('unrelated', 'moved')"]  # The next holder may have saved files in it.
    holder.run_statements("os.symlink('lock', 'stale_link')")
    for statement in statements:
        holder.run_statements(statement, errno.ESTALE)
    holder.run_statements(f"lock = os.open(lock_path, os.O_RDONLY); {LOCK}").run_statements("; ".join(statements))


def test_former_holder_cannot_move_a_directory_in_which_the_next_holder_has_saved(testbed):
    (testbed.remote / "checkpoint/shard").mkdir(parents=True)
    holder = lose_lock(testbed, "lock").run_statements("os.chdir(os.path.dirname(path))")
    with (testbed.remote / "lock").open("rb") as lock_file:
        wait_for_lock(lock_file)
        (testbed.remote / "checkpoint/shard/model").write_bytes(b"later")
    holder.run_statements("os.rename('checkpoint', 'old')", errno.ESTALE)


@pytest.mark.parametrize("statements", [REPLACE, "os.rmdir(path + '.directory')"], ids=["rename", "rmdir"])
def test_former_holder_cannot_remove_a_staged_file_or_an_empty_directory_of_the_next_holder(testbed, statements):
    (testbed.remote / "staged").write_bytes(b"later")
    holder = lose_lock(testbed, "lock")
    with (testbed.remote / "lock").open("rb") as lock_file:
        wait_for_lock(lock_file)
        (testbed.remote / "staged").replace(testbed.remote / "model")
        (testbed.remote / "model.directory").mkdir()
    holder.run_statements(statements, errno.ESTALE)


def test_holder_replaces_its_locked_file_just_after_a_metadata_restore(testbed, tmp_path):
    testbed.is_cluster_reusable = False
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    testbed.cluster.run_with_config("metadata", "backup", tmp_path / "backup")
    testbed.cluster.run_with_config("metadata", "restore", tmp_path / "backup", "--overwrite")
    wait_until(lambda: "reclaims its file locks" in testbed.cluster.read_node_log(testbed.local.name), "the reclaim")
    time.sleep(2)  # For the host's new registration. The key of its former one stays for 20 s.
    holder.run_statements(REPLACE)
    testbed.assert_head(b"")


def test_holder_renames_its_locked_file_just_after_a_second_metadata_restore(testbed, tmp_path):
    testbed.is_cluster_reusable = False
    holder = Job(testbed).run_statements(f"lock = os.open(path, os.O_RDONLY); {LOCK}")
    testbed.cluster.run_with_config("metadata", "backup", tmp_path / "backup")
    for delay_seconds in (5, 0):
        testbed.cluster.run_with_config("metadata", "restore", tmp_path / "backup", "--overwrite")
        time.sleep(delay_seconds)
    holder.run_statements(
        "for _ in range(60): os.rename(path, path + '~'); os.rename(path + '~', path); time.sleep(0.05)"
    )


def test_former_holder_cannot_replace_a_locked_file_just_after_the_loss_of_etcd(testbed, tmp_path):
    testbed.is_cluster_reusable = False
    (testbed.remote / "staged").write_bytes(b"stale")
    holder = lose_lock(testbed)
    with (testbed.remote / "model").open("rb") as lock_file:
        wait_for_lock(lock_file)
        testbed.cluster.run_with_config("metadata", "backup", tmp_path / "backup")
        testbed.cluster.pause(testbed.remote.name)
        try:
            lose_etcd_disks(testbed.cluster)
            testbed.cluster.run_with_config("metadata", "restore", tmp_path / "backup")
            holder.run_statements("os.rename(os.path.dirname(path) + '/staged', path)", errno.ESTALE)
        finally:
            testbed.cluster.resume(testbed.remote.name)


def test_lost_lock_refuses_neither_other_processes_nor_a_holder_that_has_closed_it(testbed):
    holder = lose_lock(testbed)
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)
    update_under_lock(testbed.remote)
    holder.run_statements(REWRITE, errno.ESTALE)
    (testbed.local / "model").write_bytes(b"unrelated")
    update_under_lock(testbed.remote)
    holder.run_statements("os.close(lock)", errno.ENOTCONN).run_statements(REWRITE)
    testbed.assert_head(b"stale")


@pytest.mark.parametrize("lock_name", ["model", "lock"])
def test_former_holder_commits_while_no_other_process_has_taken_the_lock(testbed, lock_name):
    holder = lose_lock(testbed, lock_name)
    for index in range(2):
        holder.run_statements(f"with open(path, 'w') as file: file.write('{index}')")
        testbed.assert_head(b"%d" % index)


def test_former_holder_that_has_leaked_its_descriptor_polls_for_the_lock(testbed):
    (testbed.remote / "lock").write_bytes(b"")
    holder = lose_lock(testbed, "lock")
    holder.run_statements("fcntl.flock(lock, fcntl.LOCK_UN)", errno.ENOTCONN)
    with (testbed.remote / "lock").open("wb") as lock_file:
        wait_for_lock(lock_file)
        (testbed.remote / "model").write_bytes(b"later")
        holder.run_statements("open(lock_path, 'wb').close(); fd = os.open(lock_path, os.O_RDWR | os.O_TRUNC)")
        holder.run_statements("fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)", errno.EAGAIN)
        holder.run_statements("os.close(fd)")
    holder.run_statements("fd = os.open(lock_path, os.O_RDWR | os.O_TRUNC); fcntl.flock(fd, fcntl.LOCK_EX)")
    holder.run_statements("with open(path, 'wb') as file: file.write(b'again')").run_statements("os.close(fd)")
    testbed.assert_head(b"again")


def test_completed_save_of_a_former_holder_does_not_refuse_the_next_holder(testbed):
    holder = lose_lock(testbed)
    with (testbed.local / "model").open("rb"):
        holder.run_statements(REWRITE)
        update_under_lock(testbed.local)
    testbed.assert_head(b"later")


def test_lock_request_of_a_child_leaves_the_lost_lock_of_its_parent(testbed):
    holder = lose_lock(testbed, "lock")
    update_under_lock(testbed.remote, "lock")
    holder.run_statements("result = subprocess.call(['flock', lock_path, 'sh', '-c', 'printf child >\"$0\"', path])", 0)
    holder.run_statements(REWRITE, errno.ESTALE)
    testbed.assert_head(b"child")


def test_former_holder_locks_again_in_another_thread(testbed):
    holder = lose_lock(testbed)
    holder.run_statements(
        "def update_file():\n"
        "    with open(path, 'rb') as lock_file:\n"
        "        fcntl.flock(lock_file, fcntl.LOCK_EX)\n"
        "        with open(path, 'wb') as file: file.write(b'again')\n"
        "from concurrent.futures import ThreadPoolExecutor; ThreadPoolExecutor().submit(update_file).result()"
    )
    testbed.assert_head(b"again")


def test_shell_that_has_locked_again_saves_after_its_unlock(testbed):
    script = "exec 9>$0/lock; flock 9; echo; read line; exec 9>$0/lock; flock 9; echo second >$0/model; flock -u 9"
    command = ["bash", "-c", script + "; printf last >$0/model", testbed.local / ""]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        shell.stdout.readline()
        testbed.cluster.kill(testbed.local.name)
        testbed.cluster.restart(testbed.local.name)
    assert shell.returncode == 0
    testbed.assert_head(b"last")


@pytest.mark.parametrize("lock_name", ["model", "lock"])
def test_next_holder_commits_while_the_former_holder_has_the_file_open(testbed, lock_name):
    holder = lose_lock(testbed, lock_name)
    holder.run_statements("fd = os.open(path, os.O_RDWR)")
    update_under_lock(testbed.remote, lock_name)
    update_under_lock(testbed.local, lock_name)


@pytest.mark.parametrize(("lock_name", "save", "expected"), [("lock", REWRITE, b"stale"), ("model", REPLACE, b"")])
def test_former_holder_saves_under_the_new_lock_of_another_thread(testbed, lock_name, save, expected):
    holder = lose_lock(testbed, lock_name)
    update_under_lock(testbed.remote, lock_name)
    holder.run_statements(CREATE_POOL).run_statements("new_lock = os.open(lock_path, os.O_RDWR)")
    holder.run_statements("pool.submit(fcntl.flock, new_lock, fcntl.LOCK_EX).result()").run_statements(save)
    testbed.assert_head(expected)


def test_former_holder_cannot_commit_after_a_next_holder_on_its_host(testbed):
    holder = lose_lock(testbed)
    update_under_lock(testbed.local)
    holder.run_statements(REWRITE, errno.ESTALE)


def test_idle_open_leaves_the_lost_lock_on_an_open_file(testbed):
    holder = lose_lock(testbed, "lock")
    holder.run_statements("fd = os.open(path, os.O_RDWR); os.close(os.dup(fd))")
    update_under_lock(testbed.remote, "lock")
    (testbed.local / "model").open("r+b").close()
    holder.run_statements("os.write(fd, b'stale'); os.fsync(fd)", errno.ESTALE)


def test_failed_lock_request_leaves_the_lost_lock_on_an_open_file(testbed):
    holder = lose_lock(testbed)
    holder.run_statements("fd = os.open(path, os.O_RDWR)")
    with (testbed.remote / "model").open("rb") as lock_file:
        wait_for_lock(lock_file)
        (testbed.remote / "model").write_bytes(b"later")
        holder.run_statements("result = subprocess.call(['flock', '-n', path, 'true'])", 1)
        holder.run_statements("os.write(fd, b'stale'); os.fsync(fd)", errno.ESTALE)


def test_former_holder_cannot_rename_in_another_thread(testbed):
    holder = lose_lock(testbed)
    update_under_lock(testbed.remote)
    holder.run_statements(CREATE_POOL)
    holder.run_statements(f"pool.submit(exec, {REPLACE!r}, globals()).result()", errno.ESTALE)


@pytest.mark.parametrize(
    "events",
    [
        "kill restart unlock",
        "kill unlock restart",
        "restart kill restart kill restart restart unlock",  # The restart of a running mount is a handover.
        "kill restart unlock kill restart",
        pytest.param(
            "cold_restart unlock",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process receives that unlock"),
        ),
    ],
)
def test_shell_saves_after_its_unlock_of_a_lost_lock(testbed, events):
    script = "exec 9>$0/lock; flock 9; echo; read line; flock -u 9; echo; read line; printf last >$0/model"
    command = ["bash", "-c", script, testbed.local / ""]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as shell:
        shell.stdout.readline()
        for event in events.split():
            if event == "unlock":
                shell.stdin.write(b"\n")
                shell.stdout.readline()
            elif event == "kill":
                testbed.cluster.kill(testbed.local.name)
            else:
                testbed.cluster.restart(testbed.local.name, is_cold=event == "cold_restart")
        update_under_lock(testbed.remote, "lock")
    assert shell.returncode == 0
    testbed.assert_head(b"last")


@pytest.mark.parametrize("function", ["flock", "lockf"])
def test_only_the_unlock_by_its_owner_ends_a_lost_lock(testbed, function):
    holder = Job(testbed).run_statements(
        f"lock, duplicate, other = (os.open(os.path.dirname(path) + name, os.O_RDWR | os.O_CREAT) "
        f"for name in ('/lock', '/lock', '/other')); fcntl.{function}(lock, fcntl.LOCK_EX)"
    )
    testbed.cluster.kill(testbed.local.name)
    testbed.cluster.restart(testbed.local.name)
    update_under_lock(testbed.remote, "lock")
    holder.run_statements(f"fcntl.{function}(other, fcntl.LOCK_UN)", errno.ENOTCONN)
    holder.run_statements("fcntl.flock(duplicate, fcntl.LOCK_UN)", errno.ENOTCONN)
    holder.run_statements("fcntl.lockf(lock, fcntl.LOCK_UN, 1)", errno.ENOTCONN)
    holder.run_statements(REWRITE, errno.ESTALE)
    holder.run_statements(f"fcntl.{function}(lock, fcntl.LOCK_UN)", errno.ENOTCONN).run_statements(REWRITE)
    testbed.assert_head(b"stale")


@pytest.mark.parametrize("lock_name", ["model", "lock"])
def test_unlock_of_a_lost_lock_does_not_cover_the_earlier_writes(testbed, lock_name):
    holder = lose_lock(testbed, lock_name)
    holder.run_statements("fd = os.open(path, os.O_WRONLY); os.write(fd, b'stale')")
    update_under_lock(testbed.remote, lock_name)
    holder.run_statements("fcntl.flock(lock, fcntl.LOCK_UN)", errno.ENOTCONN)
    holder.run_statements("os.close(fd)", errno.ESTALE)
    testbed.assert_head(b"later")


@mark_lost_update("a job that writes first and locks only for its fsync sends the same requests")
def test_new_lock_of_another_thread_does_not_cover_the_earlier_writes_of_a_former_holder(testbed):
    holder = lose_lock(testbed, "lock")
    holder.run_statements("fd = os.open(path, os.O_RDWR); os.write(fd, b'stale')")
    update_under_lock(testbed.remote, "lock")
    holder.run_statements(CREATE_POOL).run_statements("new_lock = os.open(lock_path, os.O_RDWR)")
    holder.run_statements("pool.submit(fcntl.flock, new_lock, fcntl.LOCK_EX).result()")
    holder.run_statements("os.fsync(fd)", errno.ESTALE)


@requires_root
@pytest.mark.parametrize("is_released", [False, True])
def test_lost_lock_is_remembered_if_the_data_directory_was_full(testbed, tmp_path, is_released):
    call_in_process(subprocess.run, ["mount", "-t", "tmpfs", "-o", "size=4m,huge=never", "tmpfs", tmp_path], check=True)
    testbed.exit_stack.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    testbed.use_private_mount({"mount.data_directory": tmp_path / "data"})
    with expect_errno(errno.ENOSPC):
        (tmp_path / "filler").write_bytes(bytes(4 * MIB))
    holder = Job(testbed).run_statements("lock = os.open(path, os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)")
    testbed.cluster.restart(testbed.local.name)  # A handover.
    if is_released:
        holder.run_statements("fcntl.flock(lock, fcntl.LOCK_UN)")
    testbed.cluster.kill(testbed.local.name)
    (tmp_path / "filler").unlink()
    testbed.cluster.restart(testbed.local.name)
    update_under_lock(testbed.remote)
    holder.run_statements(REWRITE, None if is_released else errno.ESTALE)
