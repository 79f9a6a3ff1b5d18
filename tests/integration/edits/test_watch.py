"""`sparsefs watch` and `sparsefs.watch()`."""

import errno
import importlib.util
import json
import os
import queue
import shutil
import subprocess
import threading

import numpy
import pytest
from safetensors.numpy import save_file

import sparsefs
from harness.cluster import wait_until
from sparsefs import _protocol
from support.backups import restore_metadata, take_backup
from support.edits import PACKAGE_DIRECTORY, create_files_with_one_sequence, write_at
from support.etcd_members import Etcd
from support.file_model import MIB, TIMEOUT_SECONDS, BackgroundCall, expect_errno, generate_bytes
from support.users import FIRST_UID, SECOND_UID, UserProcess, create_owned_file, requires_root


def start_watch(path, since=None):
    return sparsefs.watch(path, since, timeout=TIMEOUT_SECONDS)


def take_commits(watch, count):
    return [next(watch) for _ in range(count)]


def get_head(path):
    return sparsefs.log(path)[0].sequence


def commit_bytes(path, offset, data):
    write_at(path, offset, data)
    return get_head(path)


def replace_file(path, contents):
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(contents[:1])
    write_at(temporary_path, 0, contents)
    temporary_path.rename(path)
    return get_head(path)


def apply_commit(contents, commit):
    """Updates a reader's copy from the ranges alone, and checks it against the revision."""
    revision = commit.revision_path.read_bytes()
    contents[commit.size :] = b""
    contents += bytes(commit.size - len(contents))
    for offset, length in commit.ranges:
        contents[offset : offset + length] = revision[offset : offset + length]
    assert contents == revision


class WatchCommand:
    def __init__(self, cluster, *arguments):
        command = [cluster.binary, "watch", *map(str, arguments)]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self._lines = queue.Queue()
        threading.Thread(target=lambda: [self._lines.put(line) for line in self._process.stdout], daemon=True).start()

    def __enter__(self):
        assert self._process.stderr.readline().startswith("watching")
        return self

    def __exit__(self, *_):
        self._process.terminate()
        assert self._process.wait(TIMEOUT_SECONDS) == 0

    def read_line(self):
        return self._lines.get(timeout=TIMEOUT_SECONDS)

    def read_event(self):
        return json.loads(self.read_line())


def test_command_prints_each_commit_and_continues_after_a_sequence(testbed):
    size = len(testbed.publish_file())
    path, remote_path = testbed.local / "model", testbed.remote / "model"
    base = get_head(path)
    with WatchCommand(testbed.cluster, path, "--json") as command:
        first = commit_bytes(remote_path, 100, b"edit")
        assert command.read_event() == {
            "path": str(path),
            "sequence": first,
            "cursor": first,
            "previous_sequence": base,
            "needs_full_read": False,
            "size": size,
            "ranges": [{"offset": 100, "length": 4}],
        }
    later = [commit_bytes(remote_path, offset, b"edit") for offset in (0, size)]
    with WatchCommand(testbed.cluster, path, "--json", "--since", first) as command:
        later.append(commit_bytes(remote_path, 8, b"edit"))
        events = [command.read_event() for _ in later]
    assert [event["sequence"] for event in events] == later
    assert [event["ranges"] for event in events] == [[{"offset": offset, "length": 4}] for offset in (0, size, 8)]
    with WatchCommand(testbed.cluster, path, "--since", later[1]) as command:
        assert f"sequence {later[2]}" in command.read_line()


@pytest.mark.parametrize("reader", ["file", "directory", "handover", "since"])
def test_rename_between_files_with_one_sequence_is_reported(testbed, reader):
    testbed.use_private_mount()
    create_files_with_one_sequence(testbed, "tree", {"latest": b"new bytes", "previous": b"old bytes"})
    path = testbed.local / "tree/previous"
    sequence = get_head(path)
    assert sequence == get_head(path.with_name("latest"))
    with start_watch(path.parent if reader == "directory" else path) as watch:
        (testbed.remote / "tree/latest").rename(testbed.remote / "tree/previous")
        if reader == "handover":
            testbed.cluster.restart(testbed.local.name)
        with start_watch(path, sequence) as resumed_watch:
            commit = next(resumed_watch if reader == "since" else watch)
    contents = bytearray(b"old bytes")
    apply_commit(contents, commit)
    assert contents == b"new bytes"


def test_stat_and_open_after_an_event_see_its_revision(testbed):
    path = testbed.local / "model"
    contents = testbed.publish_file(size=100)
    with start_watch(path) as watch:
        for index in range(20):
            assert path.stat().st_size == len(contents)
            contents += b"row"
            replace_file(testbed.remote / "model", contents) if index % 2 else write_at(
                testbed.remote / "model", 0, contents
            )
            assert next(watch).size == path.stat().st_size == len(contents)
            assert path.read_bytes() == contents


@pytest.mark.parametrize("is_live", [True, False])
def test_file_watch_follows_its_path_through_every_kind_of_change(testbed, is_live):
    (testbed.remote / "run").mkdir()
    contents = bytearray(testbed.publish_file("run/model", 5 * MIB))
    path, remote_path = testbed.local / "run/model", testbed.remote / "run/model"

    def edit_path(target, name):
        with sparsefs.edit(target) as copy:
            write_at(copy / name if name else copy, 7, os.urandom(4))

    changes = [
        lambda: write_at(remote_path, MIB, b"edit"),
        lambda: replace_file(remote_path, generate_bytes(MIB)),
        lambda: os.truncate(remote_path, 1000),
        lambda: edit_path(remote_path, ""),
        lambda: replace_file(remote_path, generate_bytes(2 * MIB)),
        lambda: os.truncate(remote_path, 3 * MIB),
        lambda: edit_path(remote_path.parent, "model"),
        lambda: testbed.cluster.run("restore", remote_path, "head~1"),
    ]
    sequences, commits = [get_head(path)], []
    with start_watch(path) as watch:
        for change in changes:
            change()
            sequences.append(get_head(remote_path))
            commits += take_commits(watch, is_live)
        commits += take_commits(watch, len(changes) - len(commits))
    assert [commit.sequence for commit in commits] == sequences[1:]
    assert [commit.previous_sequence for commit in commits] == sequences[:-1]
    assert commits[-2].ranges == [(7, 4)]
    for commit in commits:
        apply_commit(contents, commit)
    for index in range(4, len(changes)):
        with start_watch(path, sequences[index]) as watch:
            assert take_commits(watch, len(changes) - index) == commits[index:]


def test_directory_watch_follows_new_and_moved_entries_and_continues_at_a_cursor(testbed):
    root, outside = testbed.remote / "run", testbed.remote / "outside"
    (outside / "step").mkdir(parents=True)
    root.mkdir()
    odd_name = os.fsdecode(b"line\n\xff")
    for name in ("step/a", "step/b", "model"):
        (outside / name).write_bytes(b"outside")
    with start_watch(testbed.local / "run") as watch:
        (root / "model").write_bytes(b"first")
        commits = take_commits(watch, 1)
        (root / "new/deep").mkdir(parents=True)
        (root / "new/deep" / odd_name).write_bytes(b"deep")
        (outside / "step").rename(root / "step")
        write_at(outside / "model", 0, b"O")
        (outside / "model").rename(root / "model")
        commits += take_commits(watch, 4)
        write_at(root / "step/a", 1, b"x")
        commits += take_commits(watch, 1)
    names = [str(commit.path.relative_to(testbed.local / "run")) for commit in commits]
    assert names == ["model", f"new/deep/{odd_name}", "step/a", "step/b", "model", "step/a"]
    assert [commit.needs_full_read for commit in commits] == [True, True, True, True, False, False]
    assert commits[-1].ranges == [(1, 1)]
    for index in (0, 1, 3, 4):
        with start_watch(testbed.local / "run", commits[index].cursor) as watch:
            expected = [(commit.path, commit.sequence) for commit in commits[index + 1 :]]
            assert [(commit.path, commit.sequence) for commit in take_commits(watch, len(expected))] == expected
    with WatchCommand(testbed.cluster, testbed.local / "run/new", "--json", "--since", 0) as command:
        assert "path_base64" in command.read_event()


def test_many_events_arrive_in_several_replies(testbed):
    since = testbed.publish_file(size=1) and get_head(testbed.remote / "model")
    names = [f"file-{index}" for index in range(300)]
    for name in names:
        (testbed.remote / name).write_bytes(b"x")
    with start_watch(testbed.local.directory, since) as watch:
        assert [commit.path.name for commit in take_commits(watch, len(names))] == names


def test_ranges_beyond_the_limit_are_joined(testbed):
    contents = bytearray(testbed.publish_file(size=MIB))
    with start_watch(testbed.local / "model") as watch:
        with open(testbed.remote / "model", "r+b", buffering=0) as file:
            for index in range(66000):
                os.pwrite(file.fileno(), b"x", 8 * index + index % 3)
        commit = next(watch)
    assert 1000 < len(commit.ranges) <= 65536
    apply_commit(contents, commit)


@pytest.mark.parametrize("is_live", [True, False])
def test_reader_behind_the_retention_is_told_to_read_everything(testbed, is_live):
    size = len(testbed.publish_file())
    base = get_head(testbed.remote / "model")
    with start_watch(testbed.local / "model") as live_watch:
        sequences = [commit_bytes(testbed.remote / "model", index, b"x") for index in range(5)]
        testbed.cluster.run_with_config("gc", "--keep", 2)
        with live_watch if is_live else start_watch(testbed.local / "model", base) as watch:
            first, second = take_commits(watch, 2)
    assert (first.sequence, first.needs_full_read, first.ranges) == (sequences[3], True, [(0, size)])
    assert (second.sequence, second.needs_full_read, second.ranges) == (sequences[4], False, [(4, 1)])


def test_no_commit_is_skipped_or_repeated_across_faults(start_cluster):
    cluster = start_cluster(maintenance=0)
    path, remote_path = cluster.mounts[0] / "model", cluster.mounts[1] / "model"
    remote_path.write_bytes(bytes(MIB))
    sequences = []
    has_ended = threading.Event()

    def commit_repeatedly():
        while not has_ended.wait(0.05):
            if len(sequences) % 5 == 4:
                sequences.append(replace_file(remote_path, generate_bytes(MIB)))
            else:
                sequences.append(commit_bytes(remote_path, len(sequences), b"x"))

    def wait_for_delivery():
        count = len(sequences) + 2
        wait_until(lambda: len(commits) >= count, "the events of later commits")

    def collect_commits():
        while not (commits and commits[-1].size == 1):
            commits.append(next(watch))

    commits = []
    with WatchCommand(cluster, path, "--json") as command, start_watch(path) as watch:
        writer, reader = BackgroundCall(commit_repeatedly), BackgroundCall(collect_commits)
        cluster.restart("mount-0")
        wait_for_delivery()
        cluster.kill("mount-0")
        cluster.restart("mount-0")
        wait_for_delivery()
        for name in ("meta-0", "meta-1", "meta-2"):  # One of them serves the watch.
            cluster.pause(name)
            wait_for_delivery()
            cluster.resume(name)
        cluster.kill(Etcd(cluster).find_leader())
        wait_for_delivery()
        has_ended.set()
        writer.result()
        sequences.append(replace_file(remote_path, b"x"))
        reader.result()
        assert [command.read_event()["sequence"] for _ in sequences] == sequences
    assert [commit.sequence for commit in commits] == sequences
    assert [commit.previous_sequence for commit in commits[1:]] == sequences[:-1]


def test_unconfirmed_commit_is_not_reported(start_cluster):
    cluster = start_cluster(stores=1, meta=1, maintenance=0)
    cluster.skip_test_if_store_nodes_are_absent()
    path, remote_path = cluster.mounts[0] / "model", cluster.mounts[1] / "model"
    remote_path.write_bytes(b"first")
    (remote_path.parent / "next").write_bytes(b"second")
    sequence = get_head(remote_path.parent / "next")
    with start_watch(path) as watch:
        cluster.pause("store-0")
        rename = BackgroundCall(os.rename, remote_path.parent / "next", remote_path)
        wait_until(lambda: "next" not in os.listdir(path.parent), "the rename to reach etcd")
        commit = BackgroundCall(next, watch)
        with pytest.raises(TimeoutError):
            commit.result(7)  # Longer than the timeout of the ranges, which also need the store.
        cluster.resume("store-0")
        rename.result()
        assert commit.result().sequence == sequence


def test_rollback_of_the_metadata_is_reported_as_a_full_read(start_cluster):
    cluster = start_cluster(stores=1, meta=1, maintenance=0)
    path, remote_path = cluster.mounts[0] / "model", cluster.mounts[1] / "model"
    remote_path.write_bytes(b"first")
    base = get_head(remote_path)
    backup_id = take_backup(cluster)
    with start_watch(path) as watch:
        lost_sequence = commit_bytes(remote_path, 0, b"F")
        assert next(watch).sequence == lost_sequence
        restore_metadata(cluster, "--from-store", "--id", backup_id, "--overwrite")
        commit = next(watch)
        assert (commit.sequence, commit.needs_full_read) == (base, True)
        assert commit_bytes(remote_path, 1, b"I") == next(watch).sequence
    with start_watch(path, lost_sequence) as watch:
        assert next(watch).needs_full_read


@pytest.mark.parametrize("name", ["model", "."])
def test_watches_share_one_etcd_watch_and_make_no_request_while_idle(testbed, name):
    """Those of one file share one, and so do those of all directories."""
    testbed.use_private_mount()
    testbed.publish_file(size=1)
    other_path = testbed.local / name if name == "model" else testbed.local.directory.parent
    with sparsefs.watch(testbed.local / name, timeout=2) as watch, start_watch(other_path) as other:
        with pytest.raises(TimeoutError):
            next(watch)
        sequence = commit_bytes(testbed.remote / "model", 0, b"x")
        assert next(other).sequence == next(watch).sequence == sequence
    assert testbed.local.get_counter("etcd_watch_starts") == 1


def list_watched_names(path, count):
    with start_watch(path, since=0) as watch:
        return [commit.path.name for commit in take_commits(watch, count)]


def read_after_chmod(path):
    with start_watch(path) as watch, open(path, "r+b", buffering=0) as file:
        os.chmod(path, 0o200)
        file.write(b"x")
        os.fsync(file.fileno())
        next(watch)


@requires_root
def test_watch_reports_only_what_its_user_may_read(testbed):
    user = UserProcess(testbed, FIRST_UID)
    (testbed.remote / "private").mkdir(mode=0o700)
    create_owned_file(testbed.remote / "private/readable", b"x", 0o644, SECOND_UID)
    create_owned_file(testbed.remote / "secret", b"x", 0o600, SECOND_UID)
    create_owned_file(testbed.remote / "own", b"x", 0o600, FIRST_UID)
    assert user.call(list_watched_names, testbed.local.directory, 1) == ["own"]
    for name in ("secret", "private", "private/readable"):
        assert user.get_errno(list_watched_names, testbed.local / name, 1) == errno.EACCES
    assert user.get_errno(read_after_chmod, testbed.local / "own") == errno.EACCES


def test_bad_input_gets_a_clear_error(testbed, tmp_path):
    testbed.publish_file(size=1)
    cases = [
        ([testbed.local / "missing"], "No such file"),
        ([tmp_path], "not on a sparsefs mount"),
        ([testbed.local / "model", "--since", 2**60], "in the future"),
        ([testbed.local / ".sparsefs/revisions/model"], "no such file"),
    ]
    for arguments, message in cases:
        result = testbed.cluster.run("watch", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    with _protocol.open_handle(testbed.local.directory) as descriptor:
        for names, position in [(["="], {}), (["Li4="], {}), ([1], {}), (None, {}), ([], None), ([], {"since": -1})]:
            with expect_errno(errno.EINVAL):
                _protocol.send_query(descriptor, {"command": "watch", "names": names, "position": position}, "")


def test_example_keeps_a_model_current_and_fetches_only_the_changed_tensor(testbed, tmp_path):
    specification = importlib.util.spec_from_file_location(
        "example", PACKAGE_DIRECTORY.parent / "examples/follow_model.py"
    )
    example = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(example)
    generator = numpy.random.default_rng()
    tensors = {"a": generator.random((1024, 4096)), "b": generator.random(1000)}
    save_file(tensors, tmp_path / "model")
    shutil.copy(tmp_path / "model", testbed.remote / "model")
    updates = example.follow_model(testbed.local / "model")
    assert sorted(next(updates)[1]) == ["a", "b"]

    fetched_bytes = testbed.local.get_fetched_bytes()
    tensors["b"] = generator.random(1000)
    write_at(testbed.remote / "model", (tmp_path / "model").stat().st_size - 8000, tensors["b"].tobytes())
    model, names = next(updates)
    assert names == ["b"] and all(numpy.array_equal(model.tensors[name], tensors[name]) for name in tensors)
    assert testbed.local.get_fetched_bytes() - fetched_bytes < MIB

    save_file({"c": tensors["b"]}, tmp_path / "model")
    replace_file(testbed.remote / "model", (tmp_path / "model").read_bytes())
    model, names = next(updates)
    assert names == list(model.tensors) == ["c"] and numpy.array_equal(model.tensors["c"], tensors["b"])
    updates.close()
