"""`sparsefs edit` and `sparsefs.edit` on one file."""

import errno
import json
import os
import signal
import subprocess
import sys

import pytest

import sparsefs
from support.edits import PausedEdit, patch_bytes, run_edit, run_python_edit, write_at
from support.file_model import MIB, expect_errno, generate_bytes

WRITE_SOURCE = "import os, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY), b'new', 5)"


def test_edit_makes_one_synced_revision_of_the_same_file(testbed):
    base = testbed.publish_file()
    path = testbed.local / "model"
    os.link(path, testbed.local / "link")
    os.setxattr(path, "user.step", b"7")
    path.chmod(0o640)
    before = path.stat()
    with sparsefs.edit(path) as copy:
        assert copy.name == "model" and copy.read_bytes() == base
        for offset in range(20):
            write_at(copy, offset, b"x")
        assert sorted(os.listdir(testbed.local.directory)) == ["link", "model"]
        assert os.listxattr(copy) == ["user.step"]
        testbed.assert_history(base)
    expected = patch_bytes(base, (0, b"x" * 20))
    testbed.assert_history(base, expected)
    testbed.assert_head(expected, "link")
    after = (testbed.remote / "model").stat()
    assert (after.st_ino, after.st_nlink, after.st_mode) == (before.st_ino, 2, before.st_mode)
    assert path.stat().st_mtime_ns > before.st_mtime_ns
    assert os.getxattr(testbed.cold / "model", "user.step") == b"7"
    head = sparsefs.log(path)[0]
    assert head.is_synced and head.author["pid"] == os.getpid()
    assert sparsefs.diff(path) == [(0, 20)]


def test_exception_changes_nothing(testbed):
    base = testbed.publish_file()
    with pytest.raises(SystemExit), sparsefs.edit(testbed.local / "model") as copy:
        write_at(copy, 0, b"half")
        sys.exit(0)
    testbed.assert_history(base)


@pytest.mark.parametrize(("script", "status"), [("exit 3", 3), ("kill -KILL $$", 137)])
def test_failed_command_changes_nothing_and_gives_its_status(testbed, script, status):
    base = testbed.publish_file()
    result = run_edit(testbed, testbed.local / "model", "sh", "-c", "echo half > {}; " + script, check=False)
    assert result.returncode == status and "is unchanged" in result.stderr
    testbed.assert_history(base)


def test_stop_signal_reaches_the_command_and_cancels_the_edit_even_if_that_exits_with_0(testbed):
    base = testbed.publish_file()
    source = (
        WRITE_SOURCE + "\nimport signal, time; signal.signal(15, lambda *_: os._exit(0)); print(flush=True); "
        "time.sleep(60)"
    )
    command = [testbed.cluster.binary, "edit", testbed.local / "model", "--", sys.executable, "-c", source, "{}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        process.terminate()
        assert process.wait(30) == 128 + signal.SIGTERM
    testbed.assert_history(base)


def test_new_file_appears_whole_with_the_attributes_of_its_working_copy(testbed):
    with sparsefs.edit(testbed.local / "model") as copy:
        assert not copy.exists()
        copy.write_bytes(b"first")
        copy.chmod(0o604)
        os.setxattr(copy, "user.step", b"1")
        write_at(copy, 5, b" save")
        assert os.listdir(testbed.remote.directory) == []
    testbed.assert_history(b"first save")
    assert (testbed.remote / "model").stat().st_mode & 0o7777 == 0o604
    assert os.getxattr(testbed.remote / "model", "user.step") == b"1"
    assert (
        json.loads(testbed.cluster.run("policy", "show", testbed.local / "model", "--json").stdout)["commit"] == "close"
    )


def test_working_copy_may_be_replaced_by_a_rename(testbed):
    base = testbed.publish_file()
    with sparsefs.edit(testbed.local / "model") as copy:
        copy.with_suffix(".tmp").write_bytes(b"renamed")
        copy.with_suffix(".tmp").replace(copy)
    testbed.assert_history(base, b"renamed")


@pytest.mark.parametrize("script", ["rm {}", "rm {}; mkdir {}", "rm {}; ln -s /etc/passwd {}"])
def test_removed_or_retyped_working_copy_is_refused(testbed, script):
    base = testbed.publish_file()
    assert run_edit(testbed, testbed.local / "model", "sh", "-c", script, check=False).returncode == 1
    testbed.assert_history(base)


def test_command_that_creates_nothing_is_refused(testbed):
    assert "has not created" in run_edit(testbed, testbed.local / "model", "true", check=False).stderr
    assert os.listdir(testbed.remote.directory) == []


def change_remotely(testbed, change):
    path = testbed.remote / "model"
    if change == "removal":
        path.unlink()
    elif change == "rename":
        (testbed.remote / "other").write_bytes(b"remote")
        (testbed.remote / "other").replace(path)
    else:
        path.write_bytes(b"remote")


@pytest.mark.parametrize("change", ["commit", "rename", "removal", "creation"])
@pytest.mark.parametrize("replace", [False, True])
def test_changed_target_is_refused_unless_it_is_to_be_replaced(testbed, change, replace):
    if change != "creation":
        testbed.publish_file()
    edit = PausedEdit(testbed, testbed.local / "model", *(["--replace"] if replace else []))
    edit.path.write_bytes(b"local")
    change_remotely(testbed, change)
    assert edit.finish() == (0 if replace else 1), edit.error
    if replace or change != "removal":
        testbed.assert_head(b"local" if replace else b"remote")
    else:
        assert os.listdir(testbed.remote.directory) == []


def test_second_of_two_edits_raises_conflict_error(testbed):
    base = testbed.publish_file()
    with pytest.raises(sparsefs.ConflictError), sparsefs.edit(testbed.local / "model") as outer_copy:
        outer_copy.write_bytes(b"outer")
        with sparsefs.edit(testbed.remote / "model") as inner_copy:
            inner_copy.write_bytes(b"inner")
    testbed.assert_history(base, b"inner")


def test_own_host_sees_the_edit_beside_an_earlier_reader(testbed):
    reader, base = testbed.open_base_file(os.O_RDONLY)
    reader.assert_contents()
    with sparsefs.edit(testbed.local / "model") as copy:
        copy.write_bytes(b"short")
    assert (testbed.local / "model").stat().st_size == 5
    assert (testbed.local / "model").read_bytes() == b"short"
    reader.assert_contents()


def test_writer_that_outlives_the_edit_cannot_change_the_file(testbed):
    base = testbed.publish_file()
    with sparsefs.edit(testbed.local / "model") as copy:
        writer = testbed.open_file(copy, expected=base)
        writer.write(0, b"unclosed")
    writer.write(0, b"too late")
    with expect_errno(errno.ESTALE):
        writer.close()
    testbed.assert_history(base, patch_bytes(base, (0, b"unclosed")))


@pytest.mark.parametrize(
    "policy",
    ["commit=fsync", "commit=always", "conflict=refuse", "conflict=append", "visibility=open", "keep_revisions=1"],
)
def test_edit_needs_no_fsync_under_any_policy(testbed, policy):
    base = testbed.publish_file()
    testbed.cluster.run("policy", "set", testbed.local.directory, policy)
    run_python_edit(testbed, testbed.local / "model", WRITE_SOURCE)
    run_edit(testbed, testbed.local / "copy", "cp", testbed.local / "model", "{}")
    run_edit(testbed, testbed.local / "tree", "sh", "-c", "mkdir {}; echo first > {}/shard")
    run_edit(testbed, testbed.local / "tree", "sh", "-c", "echo second >> {}/shard")
    key, value = policy.split("=")
    expected = patch_bytes(base, (5, b"new"))
    for name, contents in {"model": expected, "copy": expected, "tree/shard": b"first\nsecond\n"}.items():
        testbed.assert_head(contents, name)
        shown = json.loads(testbed.cluster.run("policy", "show", testbed.cold / name, "--json").stdout)
        assert str(shown[key]) == value


@pytest.mark.parametrize("name", ["model", "temporary"])
def test_rewrite_by_several_commits_sends_only_the_changed_chunks(testbed, name):
    expected = patch_bytes(testbed.publish_file(size=32 * MIB), (30 * MIB, b"changed"))
    with sparsefs.edit(testbed.local / "model") as copy:
        for mode, half in [("wb", expected[: 16 * MIB]), ("ab", expected[16 * MIB :])]:
            with open(copy.with_name(name), mode) as file:
                file.write(half)
        copy.with_name(name).replace(copy)
    assert testbed.local.get_counter("uploaded_bytes") == 4 * MIB
    testbed.assert_head(expected)


@pytest.mark.parametrize(
    "name", ["a b", "-x", "{}", "$(touch y)'\"", "line\nbreak", os.fsdecode(b"\xff\xfe"), "n" * 255]
)
def test_any_file_name_can_be_edited_and_merged(testbed, name):
    path = testbed.local / name
    run_edit(testbed, path, "sh", "-c", 'printf 12345 > "$1"', "sh", "{}")
    with sparsefs.edit(path) as copy:
        write_at(copy, 0, b"a")
    clones = [testbed.local / f"{name[:-1]}{index}" for index in range(2)]
    testbed.cluster.run("clone", path, clones[0])
    sparsefs.clone(path, clones[1])
    for index, clone in enumerate(clones):
        write_at(clone, 1 + index, b"b")
    testbed.cluster.run("merge", path, *clones)
    assert (testbed.remote / name).read_bytes() == b"abb45"
    assert len(os.listdir(testbed.remote.directory)) == 3


def test_placeholder_in_a_script_is_replaced_only_where_that_is_safe(testbed):
    run_edit(testbed, testbed.local / "model", "dd", "if=/dev/zero", "of={}", "count=1")
    run_python_edit(testbed, testbed.local / "model", "import sys; open(sys.argv[1], 'a').write('{}'.format({}))")
    testbed.assert_head(bytes(512) + b"{}")
    result = run_edit(testbed, testbed.local / "a;b", "sh", "-c", "echo > {}", check=False)
    assert result.returncode == 1 and "separate argument" in result.stderr


def test_symlink_is_followed(testbed):
    (testbed.local / "latest").symlink_to("model")
    run_edit(testbed, testbed.local / "latest", "sh", "-c", "printf new > {}")
    with sparsefs.edit(testbed.local / "latest") as copy:
        write_at(copy, 0, b"N")
    testbed.assert_history(b"new", b"New")
    assert (testbed.remote / "latest").is_symlink()


def test_unusable_paths_are_refused(testbed, tmp_path):
    testbed.publish_file()
    os.mkfifo(testbed.local / "fifo")
    revision = testbed.local / f".sparsefs/revisions/model/{sparsefs.log(testbed.local / 'model')[0].sequence}"
    for path, error_number in [
        (tmp_path / "model", errno.EINVAL),
        (testbed.local.mountpoint, errno.EINVAL),
        (testbed.local / "fifo", errno.EINVAL),
        (testbed.local / ".sparsefs", errno.EINVAL),
        (testbed.local / "missing/model", errno.ENOENT),
        (testbed.local / "model/below", errno.ENOTDIR),
        (revision, errno.EROFS),
    ]:
        assert run_edit(testbed, path, "touch", tmp_path / "marker", check=False).returncode == 1
        with expect_errno(error_number), sparsefs.edit(path):
            pytest.fail(f"{path} has a working copy")
    assert not (tmp_path / "marker").exists()


def test_clone_copies_a_file_a_revision_a_tree_and_a_snapshot(testbed):
    directory = testbed.local / "tree"
    directory.mkdir()
    first, second = generate_bytes(MIB), generate_bytes(MIB)
    (directory / "shard").write_bytes(first)
    testbed.cluster.run("snapshot", "create", directory, "first")
    (directory / "shard").write_bytes(second)
    sent_bytes = testbed.local.get_counter("store_sent_bytes")
    revision = f".sparsefs/revisions/shard/{sparsefs.log(directory / 'shard')[1].sequence}"
    sources = {"shard": second, revision: first, ".": second, ".sparsefs/snapshots/first": first}
    for index, (source, expected) in enumerate(sources.items()):
        sparsefs.clone(directory / source, testbed.local / str(index))
        testbed.assert_head(expected, str(index) if index < 2 else f"{index}/shard")
    assert testbed.local.get_counter("store_sent_bytes") == sent_bytes
    with pytest.raises(FileExistsError):
        sparsefs.clone(directory / "shard", testbed.local / "0")
    with expect_errno(errno.EXDEV):
        sparsefs.clone(testbed.remote / "0", testbed.local / "other")


@pytest.mark.parametrize("script", ['echo weights > "$1.data"', 'mkdir "$1.shards"'])
def test_output_beside_the_working_copy_is_refused(testbed, script):
    base = testbed.publish_file()
    result = run_edit(testbed, testbed.local / "model", "sh", "-c", f'echo > "$1"; {script}', "sh", "{}", check=False)
    assert result.returncode == 1 and "beside the working copy" in result.stderr
    testbed.assert_history(base)


def test_open_file_beside_the_working_copy_is_refused_unless_it_is_empty(testbed):
    base = testbed.publish_file()
    with expect_errno(errno.EINVAL), sparsefs.edit(testbed.local / "model") as copy:
        testbed.open_file(copy.with_name("model-wal"), os.O_RDWR | os.O_CREAT).write(0, b"transaction")
    with sparsefs.edit(testbed.local / "model") as copy:
        testbed.open_file(copy.with_name("model.lock"), os.O_RDWR | os.O_CREAT)
        copy.write_bytes(b"new")
    testbed.assert_history(base, b"new")


def test_edit_publishes_the_mode_and_the_extended_attributes_of_its_working_copy(testbed):
    path = testbed.local / "model"
    path.write_bytes(b"old")
    for name in ("user.kept", "user.removed"):
        os.setxattr(path, name, b"old")
    with sparsefs.edit(path) as copy:
        copy.chmod(0o600)
        os.setxattr(copy, "user.added", b"new")
        os.removexattr(copy, "user.removed")
        assert path.stat().st_mode & 0o777 == 0o644
    for result in (path, testbed.cold / "model"):
        assert result.stat().st_mode & 0o777 == 0o600
        assert {name: os.getxattr(result, name) for name in os.listxattr(result)} == {
            "user.kept": b"old",
            "user.added": b"new",
        }


def test_temporary_file_that_replaces_the_working_copy_leaves_the_mode(testbed):
    path = testbed.local / "model"
    path.write_bytes(b"old")
    with sparsefs.edit(path) as copy:
        copy.with_name("temporary").touch(0o600)
        copy.with_name("temporary").replace(copy)
        path.chmod(0o640)
    assert (testbed.cold / "model").stat().st_mode & 0o777 == 0o640
