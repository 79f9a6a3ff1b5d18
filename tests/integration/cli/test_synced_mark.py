"""Which revisions are synced, and that retention keeps the newest one."""

import subprocess

from support.live_mounts import call_in_process


def list_marks(testbed, name="model"):
    """Returns is_synced of each revision, oldest first."""
    return [entry["is_synced"] for entry in testbed.cluster.get_log(testbed.remote / name)[::-1]]


def run_program(*arguments):
    call_in_process(subprocess.run, arguments, check=True)


def test_fsync_with_nothing_new_marks_the_head_except_on_a_read_only_mount(testbed):
    testbed.publish_file()
    run_program("sync", testbed.add_host({"mount.read_only": "true"}) / "model")
    assert list_marks(testbed) == [False]
    run_program("sync", testbed.local / "model")
    assert list_marks(testbed) == [True]
    testbed.publish_file()
    header, *rows = testbed.cluster.run("log", testbed.local / "model").stdout.splitlines()
    assert [row[header.index("SYNCED") :].split()[0] for row in rows] == ["no", "yes"]


def test_clone_and_restore_are_synced_and_cp_is_not(testbed):
    testbed.publish_file()
    testbed.cluster.run("clone", testbed.local / "model", testbed.local / "clone")
    run_program("cp", testbed.local / "clone", testbed.local / "copy")
    testbed.cluster.run("restore", testbed.local / "model", "head")
    assert [list_marks(testbed, name) for name in ("clone", "copy", "model")] == [[True], [False], [False, True]]


def test_retention_keeps_the_newest_synced_revision(testbed):
    contents = testbed.publish_file()
    run_program("sync", testbed.remote / "model")
    for index in range(4):
        with open(testbed.local / "model", "r+b") as file:
            file.seek(index)
            file.write(b"x")
    testbed.cluster.run_with_config("gc", "--keep", "2")
    assert list_marks(testbed) == [True, False]
    testbed.cluster.run("restore", testbed.local / "model", "head~1")
    testbed.assert_head(contents)
