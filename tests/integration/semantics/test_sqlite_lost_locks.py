"""A host that has lost its lock on a SQLite database does not change the next holder's log or journal.

The loss takes a pause of 20 seconds, so each test has several databases.
"""

import errno
import fcntl
import sqlite3
from contextlib import closing, contextmanager

import pytest

from harness.processes import wait_until
from support.file_model import TIMEOUT_SECONDS, requires_shared_mappings
from support.jobs import Job
from support.locks import try_lock

LOCK_TIMEOUT_SECONDS = 60
INSERT_ROW = "INSERT INTO rows VALUES ('holder')"


def connect_job(testbed, path, script):
    return Job(testbed, path).run_statements(
        f"import sqlite3; connection = sqlite3.connect(path, isolation_level=None, timeout={LOCK_TIMEOUT_SECONDS}); "
        f"connection.executescript({script!r})"
    )


def start_holder(testbed, name, journal_mode, script):
    return connect_job(testbed, name, f"PRAGMA journal_mode={journal_mode}; CREATE TABLE rows (writer); {script}")


@contextmanager
def pause_until_lock_loss(testbed):
    """The block runs while the local mount is paused and has lost its locks."""
    (testbed.local / "lock").touch()
    Job(testbed, "lock").run_statements("file = open(path); fcntl.flock(file, fcntl.LOCK_EX)")
    testbed.cluster.pause(testbed.local.name)
    try:
        with (testbed.remote / "lock").open() as file:
            wait_until(lambda: try_lock(fcntl.flock, file), "the lock", timeout=LOCK_TIMEOUT_SECONDS)
        yield
    finally:
        testbed.cluster.resume(testbed.local.name)


def start_successors(testbed, names):
    """Pauses the local mount until it has lost its locks, and a remote connection has committed to each database."""
    with pause_until_lock_loss(testbed):
        # A successor in DELETE mode removes the journal, and one in TRUNCATE mode leaves it as it was.
        scripts = {name: "PRAGMA journal_mode=TRUNCATE;" if "truncate" in name else "" for name in names}
        return [
            connect_job(testbed, testbed.remote / name, f"{script} INSERT INTO rows VALUES ('successor')")
            for name, script in scripts.items()
        ]


def try_commit(job, statement="SELECT 1"):
    job.run_statements(
        f"try: connection.execute({statement!r}); connection.execute('COMMIT'); is_committed = True\n"
        "except sqlite3.OperationalError: is_committed = False\n"
        "connection.close()"
    )


def exec_process(job):
    job.send_statements("os.execvp('true', ['true'])")
    assert job.process.wait(TIMEOUT_SECONDS) == 0


def read_writers(testbed, names):
    host = testbed.add_host()
    writers = {}
    for name in names:
        with closing(sqlite3.connect(host / name, timeout=LOCK_TIMEOUT_SECONDS)) as connection:
            writers[name] = [writer for (writer,) in connection.execute("SELECT * FROM rows")]
    return writers


@requires_shared_mappings
def test_lost_lock_keeps_the_log_of_the_next_holder(testbed):
    testbed.use_private_mount()
    scripts = {
        "commit": f"PRAGMA synchronous=FULL; BEGIN; {INSERT_ROW}",
        "exec": f"PRAGMA synchronous=NORMAL; PRAGMA wal_checkpoint; {INSERT_ROW}; DELETE FROM rows",
        "unlink": "PRAGMA locking_mode=EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT; PRAGMA wal_checkpoint(TRUNCATE)",
        "no-successor": f"PRAGMA synchronous=NORMAL; {INSERT_ROW}",
    }
    holders = {name: start_holder(testbed, name, "WAL", script) for name, script in scripts.items()}
    expected = {name: ["successor"] for name in ("commit", "exec", "unlink")}
    successors = start_successors(testbed, expected)
    try_commit(holders["commit"])
    exec_process(holders["exec"])
    holders["unlink"].run_statements("connection.close()")
    holders["no-successor"].run_statements("connection.close()")
    for successor in successors:
        successor.kill_process()  # A close would copy the log to the database.
    assert read_writers(testbed, scripts) == expected | {"no-successor": ["holder"]}
    holders["commit"].run_statements("result = is_committed", False)


def test_lost_lock_leaves_no_hot_journal_for_the_database_of_the_next_holder(testbed):
    testbed.use_private_mount()
    holders = {
        "delete": start_holder(testbed, "delete", "DELETE", "BEGIN EXCLUSIVE"),
        "truncate": start_holder(testbed, "truncate", "TRUNCATE", f"BEGIN EXCLUSIVE; {INSERT_ROW}"),
    }
    # Only the close commits the truncation that ends this transaction.
    script = f"PRAGMA locking_mode=EXCLUSIVE; PRAGMA synchronous=NORMAL; {INSERT_ROW}"
    only_holder = start_holder(testbed, "no-successor", "TRUNCATE", script)
    exec_holder = start_holder(testbed, "truncate-exec", "TRUNCATE", f"PRAGMA synchronous=OFF; BEGIN; {INSERT_ROW}")
    expected = {name: ["successor"] for name in (*holders, "truncate-exec")}
    for successor in start_successors(testbed, expected):
        successor.run_statements("connection.close()")
    exec_process(exec_holder)
    for holder in holders.values():
        try_commit(holder, INSERT_ROW)
        holder.run_statements("result = is_committed", False)
    only_holder.run_statements("connection.close()")
    expected["no-successor"] = ["holder"]
    assert read_writers(testbed, expected) == expected


@requires_shared_mappings
def test_lost_lock_keeps_an_unsynced_log_beside_a_compaction(testbed):
    testbed.is_cluster_reusable = False
    testbed.use_private_mount()
    padding = "INSERT INTO padding VALUES (randomblob(9000)); PRAGMA wal_checkpoint;" * 12
    script = f"PRAGMA synchronous=NORMAL; CREATE TABLE padding (data); {padding} {INSERT_ROW}"
    holder = start_holder(testbed, "database", "WAL", script)
    compaction_line = f"extents of inode {(testbed.remote / 'database').stat().st_ino}"
    with pause_until_lock_loss(testbed):
        testbed.cluster.add_node("maintenance", {"maintenance.interval": "1s"})
        wait_until(lambda: compaction_line in testbed.cluster.read_node_log("maintenance-0"), "the compaction")
    exec_process(holder)  # Unlike a close, it does not refresh the attributes of the database.
    assert read_writers(testbed, ["database"]) == {"database": ["holder"]}


@requires_shared_mappings
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reader's lock prevents the temporary key")
def test_lost_lock_keeps_an_unsynced_log_beside_a_reader(testbed):
    testbed.use_private_mount()
    holder = start_holder(testbed, "database", "WAL", f"PRAGMA synchronous=NORMAL; PRAGMA wal_checkpoint; {INSERT_ROW}")
    with pause_until_lock_loss(testbed):
        reader = Job(testbed, testbed.remote / "database").run_statements(
            "import sqlite3\n"
            f"connection = sqlite3.connect(f'file:{{path}}?mode=ro', uri=True, timeout={LOCK_TIMEOUT_SECONDS}); "
            "connection.execute('SELECT * FROM rows').fetchall()"
        )
    holder.run_statements("connection.close()")
    reader.exit_process()
    assert read_writers(testbed, ["database"]) == {"database": ["holder"]}


@requires_shared_mappings
def test_holder_removes_its_open_database_after_a_lost_lock_unless_another_host_has_used_it(testbed):
    testbed.use_private_mount()
    holders = {}
    for name in ("unused", "used"):
        (testbed.local / name).mkdir()
        holders[name] = start_holder(testbed, f"{name}/database", "WAL", INSERT_ROW)
    (successor,) = start_successors(testbed, ["used/database"])
    holders["unused"].run_statements("import shutil; os.unlink(path + '-wal'); shutil.rmtree(os.path.dirname(path))")
    assert not (testbed.remote / "unused").exists()
    holders["used"].run_statements("os.unlink(path + '-wal')", errno.ESTALE)
    successor.run_statements("connection.close()")
    assert read_writers(testbed, ["used/database"]) == {"used/database": ["holder", "successor"]}
