"""The author of a commit, and `sparsefs holders`, `drafts` and `du`."""

import json
import os
import pwd
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import BINARY
from harness.processes import wait_until
from support.file_model import MIB, TIMEOUT_SECONDS, generate_bytes
from support.jobs import WRITE_DELTA, Job, publish_synced_file

PYTHON = Path(sys.executable).resolve().name


def run_query(testbed, *arguments):
    return json.loads(testbed.cluster.run(*arguments, "--json").stdout)


def get_last_author(testbed):
    return testbed.cluster.get_log(testbed.remote / "model")[0]["author"]


def start_slurm_job(testbed, job_id, name="model"):
    return Job(testbed, name, prefix=["env", f"SLURM_JOB_ID={job_id}"])


def test_log_shows_the_author_and_no_secret(testbed, tmp_path):
    (tmp_path / "train.py").write_text("import os, sys; os.write(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY), b'x')")
    variables = {"SLURM_JOB_ID": "4711", "KUBERNETES_SERVICE_HOST": "api", "POD_NAME": "worker-3", "TOKEN": "secret"}
    command = [sys.executable, tmp_path / "train.py", testbed.local / "model", "--token=secret"]
    with subprocess.Popen(command, env=os.environ | variables) as job:
        assert job.wait(TIMEOUT_SECONDS) == 0
    assert get_last_author(testbed) == {
        "uid": os.getuid(),
        "pid": job.pid,
        "command": f"{PYTHON} train.py",
        "slurm_job_id": "4711",
        "pod": "worker-3",
    }
    columns = testbed.cluster.run("log", testbed.remote / "model").stdout.split()
    assert columns[-4:] == [pwd.getpwuid(os.getuid()).pw_name, "slurm:4711", PYTHON, "train.py"]
    testbed.cluster.run("restore", testbed.local / "model", "head")
    assert get_last_author(testbed)["command"] == "sparsefs"


@pytest.mark.parametrize(
    "change", ["os.write(fd, b'new')", "os.ftruncate(fd, 1)", "os.truncate(path, 1)", "mmap.mmap(fd, 0)[:3] = b'new'"]
)
def test_author_is_the_writer_and_not_the_last_opener(testbed, change):
    testbed.publish_file()
    writer = start_slurm_job(testbed, 1).run_statements("fd = os.open(path, os.O_RDWR)")
    opener = start_slurm_job(testbed, 2).run_statements("fd = os.open(path, os.O_WRONLY)")
    writer.run_statements(change)
    opener.run_statements("os.fsync(fd)")
    assert get_last_author(testbed)["slurm_job_id"] == "1"


def test_author_survives_a_handover(testbed):
    testbed.publish_file()
    second = start_slurm_job(testbed, 2).run_statements("fd = os.open(path, os.O_WRONLY)")
    first = start_slurm_job(testbed, 1).run_statements(WRITE_DELTA)
    testbed.cluster.restart(testbed.local.name)
    first.run_statements("os.fsync(fd)")
    assert get_last_author(testbed)["slurm_job_id"] == "1"
    second.run_statements("os.write(fd, b'new'); os.fsync(fd)")
    assert get_last_author(testbed)["slurm_job_id"] == "2"


def test_drafts_names_the_killed_job(testbed):
    (testbed.local / "run/step").mkdir(parents=True)
    (testbed.local / "run/link").symlink_to("step")
    publish_synced_file(testbed)
    (testbed.local / "model").rename(testbed.local / "run/step/model")
    assert run_query(testbed, "drafts", testbed.remote / "run") == []
    start_slurm_job(testbed, 9, "run/step/model").run_statements(WRITE_DELTA).kill_process()
    wait_until(lambda: run_query(testbed, "drafts", testbed.remote / "run"), "the draft")
    [draft] = run_query(testbed, "drafts", testbed.remote / "run")
    assert (draft["path"], draft["author"]["slurm_job_id"]) == (str(testbed.remote / "run/step/model"), "9")
    assert "slurm:9" in testbed.cluster.run("drafts", testbed.remote / "run").stdout


def test_drafts_omits_those_that_a_rename_or_a_restore_has_published(testbed):
    testbed.cluster.run("policy", "set", testbed.local / ".", "commit=fsync")
    (testbed.local / "temporary").write_bytes(b"renamed")
    (testbed.local / "temporary").rename(testbed.local / "model")
    assert run_query(testbed, "drafts", testbed.remote / ".") == []
    assert [entry["was_head"] for entry in run_query(testbed, "log", testbed.remote / "model")] == [True]

    (testbed.local / "model").write_bytes(b"unsynced")
    wait_until(lambda: run_query(testbed, "drafts", testbed.remote / "."), "the draft")
    [draft] = run_query(testbed, "drafts", testbed.remote / ".")
    testbed.cluster.run("restore", draft["path"], draft["sequence"])
    assert (testbed.remote / "model").read_bytes() == b"unsynced"
    assert run_query(testbed, "drafts", testbed.remote / ".") == []
    head, *_ = run_query(testbed, "log", testbed.remote / "model")
    assert f"draft: published as {head['sequence']}" in testbed.cluster.run("log", testbed.remote / "model").stdout


def test_holders_lists_open_files_and_locks(testbed):
    def wait_for_holders(*expected):
        def list_holders():
            holders = run_query(testbed, "holders", testbed.remote / "model")
            return tuple((holder["host"], holder["is_open"], holder["locks"]) for holder in holders)

        wait_until(lambda: list_holders() == expected, f"the holders {expected}")

    testbed.publish_file()
    job = Job(testbed).run_statements("file = open(path)")
    wait_for_holders(("mount-0", True, []))
    job.run_statements("fcntl.flock(file, fcntl.LOCK_EX)")
    with subprocess.Popen(["flock", "--timeout", str(TIMEOUT_SECONDS), testbed.remote / "model", "true"]):
        wait_for_holders(("mount-0", True, ["exclusive"]), ("mount-1", True, ["waiter"]))
        assert "mount-0  yes   exclusive" in testbed.cluster.run("holders", testbed.local / "model").stdout
        job.exit_process()
    wait_for_holders()


def test_du_counts_history_and_each_shared_chunk_once(testbed):
    for name in ("run/a/deep", "run/b"):
        (testbed.local / name).mkdir(parents=True)
    path = testbed.local / "run/a/deep/model"
    path.write_bytes(generate_bytes(8 * MIB))
    with path.open("r+b") as file:
        file.write(generate_bytes(MIB))
        file.truncate(100 * MIB)
    os.link(path, testbed.local / "run/a/link")
    testbed.cluster.run("clone", path, testbed.local / "run/b/clone")

    def get_usage(*options):
        rows = run_query(testbed, "du", f"{testbed.remote / 'run'}/", *options)
        return {
            Path(row["path"]).name: (row["file_count"], row["size"] / MIB, row["stored_bytes"] / MIB) for row in rows
        }

    assert get_usage() == {"run": (2, 200, 9), "a": (1, 100, 9), "b": (1, 100, 0)}
    assert get_usage("--depth", 0) == {"run": (2, 200, 9)}
    assert get_usage("--depth", 2)["deep"] == (1, 100, 9)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to give a file to another user")
@pytest.mark.parametrize("command", ["du", "drafts"])
def test_tree_commands_report_an_unreadable_file(testbed, command):
    (testbed.local / "private").touch(0o600)
    os.chown(testbed.local / "private", 1234, 1234)
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    result = subprocess.run(
        [*prefix, BINARY, command, testbed.remote / "."], capture_output=True, text=True, check=False
    )
    assert result.returncode == 1
    assert "private: Permission denied" in result.stderr
    assert "PATH" in result.stdout
