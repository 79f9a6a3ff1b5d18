"""An edit names its target as an open does, and builds on what an open would read."""

import contextlib
import json
import os
import subprocess
import threading

import pytest

import sparsefs
from support.edits import (
    PausedEdit,
    is_publication,
    list_written_keys,
    patch_bytes,
    read_tree,
    run_before_update,
    write_at,
    write_tree,
)
from support.file_model import MIB, TIMEOUT_SECONDS, BackgroundCall
from support.interceptors import GRPC_PERMISSION_DENIED, use_intercepted_mount
from support.jobs import Job

MAP_AND_STORE = """
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
fd = os.open(path, os.O_RDWR)
address = libc.mmap(None, ctypes.c_size_t(4096), 3, 1, fd, ctypes.c_long(0))
os.close(fd)
ctypes.memmove(address, b"job", 3)
"""


@pytest.fixture(params=["command", "package"])
def save(request, testbed):
    """Returns a function that writes b"new" to `name` in the working copy of `path`."""

    def save_by_command(path, name=""):
        command = ["sh", "-c", 'printf new > "$1"', "sh", "{}/" + name if name else "{}"]
        arguments = [testbed.cluster.binary, "edit", path, "--", *command]
        result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
        if result.returncode != 0:
            raise OSError(result.stderr)

    def save_by_package(path, name=""):
        with sparsefs.edit(path) as copy:
            (copy / name).write_bytes(b"new")

    return save_by_command if request.param == "command" else save_by_package


def replace_file(path, contents):
    path.with_suffix(".tmp").write_bytes(contents)
    path.with_suffix(".tmp").replace(path)


@pytest.mark.parametrize("arguments", [("model",), (".", "model"), ("../step/model",)], ids=str)
@pytest.mark.parametrize("is_name_reused", [True, False])
def test_relative_path_stays_in_a_directory_that_another_host_renamed(testbed, save, arguments, is_name_reused):
    write_tree(testbed.remote.directory, {"run/step/model": b"old"})
    other_run = {"run/step/model": b"other"} if is_name_reused else {}
    with contextlib.chdir(testbed.local / "run/step"):
        (testbed.remote / "run").rename(testbed.remote / "archive")
        write_tree(testbed.remote.directory, other_run)
        save(*arguments)
    assert read_tree(testbed.cold.directory) == {"archive/step/model": b"new", **other_run}


def test_relative_path_in_a_replaced_tree_is_refused(testbed, save):
    write_tree(testbed.remote.directory, {"run/model": b"old"})
    with contextlib.chdir(testbed.local / "run"):
        with sparsefs.edit(testbed.remote / "run") as copy:
            (copy / "model").write_bytes(b"other")
        with pytest.raises(OSError, match="has replaced a directory"):
            save("model")
    testbed.assert_head(b"other", "run/model")


@pytest.mark.parametrize(("link_suffix", "path"), [("", "latest/model"), ("/model", "latest")])
def test_edit_follows_a_symlink_that_another_host_has_just_repointed(testbed, save, link_suffix, path):
    write_tree(testbed.remote.directory, {"1/model": b"first", "2/model": b"second"})
    (testbed.remote / "latest").symlink_to("1" + link_suffix)
    (testbed.remote / "next").symlink_to("2" + link_suffix)
    assert (testbed.local / path).read_bytes() == b"first"
    (testbed.remote / "next").replace(testbed.remote / "latest")
    save(testbed.local / path)
    assert [(testbed.cold / step / "model").read_bytes() for step in "12"] == [b"first", b"new"]


@pytest.mark.parametrize("operation", ["edit", "clone", "clone command"])
def test_name_that_another_host_has_just_freed_can_be_saved(testbed, operation):
    write_tree(testbed.remote.directory, {"model": b"old", "source": b"new"})
    path, source = testbed.local / "model", testbed.local / "source"
    assert path.stat().st_size == 3
    (testbed.remote / "model").unlink()
    if operation == "edit":
        with sparsefs.edit(path) as copy:
            copy.write_bytes(b"new")
    elif operation == "clone":
        sparsefs.clone(source, path)
    else:
        testbed.cluster.run("clone", source, path)
    testbed.assert_head(b"new")


@pytest.mark.parametrize("options", [[], ["--replace"]], ids=["plain", "replace"])
@pytest.mark.parametrize("path", ["run/model", "run/a/b/c/d/e/f/g/model"])
def test_rename_of_a_directory_above_the_target_is_a_conflict(testbed, path, options):
    write_tree(testbed.remote.directory, {path: b"old"})
    edit = PausedEdit(testbed, testbed.local / path, *options)
    edit.path.write_bytes(b"new")
    (testbed.remote / "run").rename(testbed.remote / "archive")
    assert edit.finish() == 1 and "has been renamed" in edit.error
    testbed.assert_history(b"old", name=path.replace("run", "archive"))


@pytest.mark.parametrize("contents", [{"run/model": b"old"}, {"run/other": b"old"}], ids=["existing", "new"])
def test_rename_of_the_parent_directly_before_the_publication_is_a_conflict(testbed, contents):
    interceptor = use_intercepted_mount(testbed)
    write_tree(testbed.remote.directory, contents)
    edit = PausedEdit(testbed, testbed.local / "run/model")
    edit.path.write_bytes(b"new")
    with run_before_update(
        interceptor, is_publication, lambda: os.rename(testbed.remote / "run", testbed.remote / "old")
    ):
        assert edit.finish() == 1 and "has been renamed" in edit.error
    assert list(read_tree(testbed.cold.directory).values()) == [b"old"]


def test_replacing_edit_follows_a_rename_over_its_target(testbed):
    interceptor = use_intercepted_mount(testbed)
    testbed.publish_file()
    edit = PausedEdit(testbed, testbed.local / "model", "--replace")
    edit.path.write_bytes(b"new")
    with run_before_update(interceptor, is_publication, lambda: replace_file(testbed.remote / "model", b"other")):
        assert edit.finish() == 0, edit.error
    testbed.assert_head(b"new")


def test_failed_check_of_the_ancestors_after_the_publication_is_an_unknown_outcome(testbed):
    interceptor = use_intercepted_mount(testbed)
    path = "a/b/c/d/e/f/g/model"
    write_tree(testbed.remote.directory, {path: b"old"})
    published_event = threading.Event()

    def refuse_later_reads(body, forward):
        if published_event.is_set() and not list_written_keys(body):
            return 403, json.dumps({"code": GRPC_PERMISSION_DENIED, "message": "injected error"}).encode()
        reply = forward()
        if is_publication(body):
            published_event.set()
        return reply

    with contextlib.ExitStack() as stack:
        with pytest.raises(sparsefs.UnknownOutcomeError), sparsefs.edit(testbed.local / path) as copy:
            copy.write_bytes(b"new")
            stack.enter_context(interceptor.use_rule(refuse_later_reads))
    testbed.assert_head(b"new", path)


def test_clone_of_a_replaced_file_cannot_revert_the_replacement(testbed):
    reader, _ = testbed.open_base_file(os.O_RDONLY)
    replace_file(testbed.remote / "model", b"second")
    testbed.cluster.run("clone", testbed.local / "model", testbed.local / "part")
    reader.close()
    write_at(testbed.local / "part", 0, b"S")
    result = testbed.cluster.run("merge", testbed.local / "model", testbed.local / "part", check=False)
    assert result.returncode == 1 and "from the file that is now" in result.stderr
    testbed.assert_head(b"second")


@pytest.mark.parametrize("change", [lambda path: replace_file(path, b"second"), os.unlink], ids=["replaced", "removed"])
def test_host_reads_its_edit_beside_a_reader_of_a_file_that_is_gone(testbed, save, change):
    reader, _ = testbed.open_base_file(os.O_RDONLY)
    change(testbed.remote / "model")
    save(testbed.local / "model")
    assert (testbed.local / "model").read_bytes() == b"new"
    reader.assert_contents()


@pytest.mark.parametrize("host_name", ["local", "remote"])
@pytest.mark.parametrize("target", ["run/model", "run"])
def test_edit_waits_for_the_background_commit_of_a_finished_job(testbed, target, host_name):
    (testbed.remote / "run").mkdir()
    base = testbed.publish_file("run/model", MIB)
    job = Job(testbed, "run/model").run_statements(MAP_AND_STORE)
    path = getattr(testbed, host_name) / target

    def read_working_copy():
        with sparsefs.edit(path) as copy:
            return (copy / "model" if target == "run" else copy).read_bytes()

    with testbed.stall_store("puts") as wait_for_stall:
        job.exit_process()
        wait_for_stall()
        call = BackgroundCall(read_working_copy)
        with pytest.raises(TimeoutError):
            call.result(timeout=1)
    assert call.result()[:3] == b"job"
    testbed.assert_head(patch_bytes(base, (0, b"job")), "run/model")


def test_background_commit_that_begins_during_an_edit_is_a_conflict(testbed):
    base = testbed.publish_file(size=MIB)
    edit = PausedEdit(testbed, testbed.local / "model")
    edit.path.write_bytes(b"new")
    job = Job(testbed).run_statements(MAP_AND_STORE)
    with testbed.stall_store("puts") as wait_for_stall:
        job.exit_process()
        wait_for_stall()
        edit.end_command()
        with pytest.raises(subprocess.TimeoutExpired):
            edit.process.wait(1)
    assert edit.process.wait(TIMEOUT_SECONDS) == 1
    testbed.assert_history(base, patch_bytes(base, (0, b"job")))
