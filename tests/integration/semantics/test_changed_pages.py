"""An open of a new revision drops only the cached pages that differ."""

import contextlib
import fcntl
import mmap
import os
import random

import pytest

import sparsefs
from harness.cluster import wait_until
from support.edits import create_files_with_one_sequence, write_at
from support.file_model import (
    HAS_BACKING_MOUNT,
    MIB,
    Mapping,
    assert_same_bytes,
    copy_range,
    drop_cached_pages,
    generate_bytes,
    libc,
    run_concurrently,
)

# The page cache is then the only one that can hold a file.
SMALL_CACHE = {"cache.size": 0, "cache.memory_size": "16MiB", "cache.use_peers": False}
MOUNT_CONFIGS = {"default": {}, "single": {"mount.passthrough": False}}
PUNCH_HOLE_MODE = 3


@pytest.fixture(params=MOUNT_CONFIGS)
def reader(request, testbed):
    testbed.use_private_mount(SMALL_CACHE | MOUNT_CONFIGS[request.param])
    return testbed.local


def read_mapping(path):
    with open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size
        if size == 0:
            return b""
        with Mapping(file.fileno(), size, mmap.MAP_SHARED, mmap.PROT_READ) as mapping:
            return mapping.load()


def read_in_parts(path):
    with open(path, "rb", buffering=0) as file:
        return b"".join(iter(lambda: file.read(MIB), b""))


def read_in_one_call(path):
    return path.read_bytes()


READ_FUNCTIONS = [read_in_one_call, read_in_parts, read_mapping]


def count_fetched_bytes(host, read, expected):
    previous_bytes = host.get_fetched_bytes()
    assert_same_bytes(read(host / "model"), expected)
    return host.get_fetched_bytes() - previous_bytes


def commit_deltas(path, contents, offsets, length):
    with open(path, "r+b", buffering=0) as file:
        for offset in offsets:
            contents[offset : offset + length] = delta = generate_bytes(length)
            os.pwrite(file.fileno(), delta, offset)


@pytest.mark.parametrize("read", READ_FUNCTIONS)
def test_reader_downloads_about_the_changed_bytes(testbed, reader, read):
    contents = bytearray(testbed.publish_file(size=96 * MIB))
    assert count_fetched_bytes(reader, read, contents) >= len(contents)
    for offsets, length in [([40 * MIB], 4), ([0, 21 * MIB + 5, 70 * MIB], 3 * MIB), ([len(contents)], 2 * MIB + 1)]:
        testbed.pin_cached_pages()
        commit_deltas(testbed.remote / "model", contents, offsets, length)
        sparsefs.log(reader / "model")  # An open that reads nothing.
        assert count_fetched_bytes(reader, read, contents) < 1.1 * len(offsets) * length + MIB


def test_pages_survive_several_commits_a_compaction_and_a_handover(testbed, reader):
    contents = bytearray(testbed.publish_file(size=64 * MIB))
    count_fetched_bytes(reader, read_in_parts, contents)
    testbed.pin_cached_pages()
    for index in range(3):
        commit_deltas(testbed.remote / "model", contents, [index * MIB], 100)
        (reader / "model").stat()
    testbed.cluster.run_with_config("gc")
    testbed.cluster.restart(reader.name)
    assert count_fetched_bytes(reader, read_in_parts, contents) < MIB


def test_pages_are_dropped_if_their_revision_is_gone(testbed, reader):
    contents = bytearray(testbed.publish_file(size=8 * MIB))
    count_fetched_bytes(reader, read_in_parts, contents)
    testbed.cluster.restart(reader.name)  # The new process has no cached tree.
    commit_deltas(testbed.remote / "model", contents, [0, 5 * MIB], 100)
    wait_until(
        lambda: not testbed.cluster.run("holders", testbed.remote / "model").stdout.count("mount-2"), "the unpin"
    )
    testbed.cluster.run_with_config("gc", "--keep", 1)
    count_fetched_bytes(reader, read_in_parts, contents)


def test_scan_reads_ahead_again_after_the_kernel_has_evicted_the_pages(testbed, reader):
    contents = bytearray(testbed.publish_file(size=96 * MIB))
    count_fetched_bytes(reader, read_in_parts, contents)
    with open(reader / "model", "rb") as file:
        drop_cached_pages(file.fileno())
    missed_bytes = reader.get_counter("cache_miss_bytes")
    count_fetched_bytes(reader, read_in_parts, contents)
    assert reader.get_counter("cache_miss_bytes") - missed_bytes < len(contents) / 2


def test_second_scan_reads_ahead_although_some_requests_are_swapped(testbed):
    testbed.use_private_mount(SMALL_CACHE | {"mount.passthrough": False, "mount.prefill_thread_count": 0})
    contents = testbed.publish_file(size=96 * MIB)
    order = list(range(96))
    for index in range(20, 95, 14):
        order[index : index + 2] = index + 1, index
    for _ in range(2):
        missed_bytes = testbed.local.get_counter("cache_miss_bytes")
        with open(testbed.local / "model", "rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
            for offset in (index * MIB for index in order):
                assert_same_bytes(os.pread(file.fileno(), MIB, offset), contents[offset : offset + MIB])
            drop_cached_pages(file.fileno())
        assert testbed.local.get_counter("cache_miss_bytes") - missed_bytes < len(contents) / 2


class RandomEditor:
    """Changes a file in every way that makes a revision, and keeps its expected contents."""

    def __init__(self, testbed, seed):
        self.generator = random.Random(seed)
        self.contents = bytearray(testbed.publish_file(size=6 * MIB + 77))
        self._testbed = testbed

    def choose_range(self):
        length = self.generator.choice([1, 4095, 4096, 4097, 70000, MIB + 1])
        edge = self.generator.choice([0, len(self.contents), self.generator.randrange(len(self.contents) + 1)])
        return max(0, edge + self.generator.choice([0, 0, -1, -length, 5000])), length

    def _patch_contents(self, offset, data):
        self.contents += bytes(max(0, offset - len(self.contents)))
        self.contents[offset : offset + len(data)] = data

    def write_bytes(self, path):
        offset, length = self.choose_range()
        self._patch_contents(offset, data := generate_bytes(length))
        write_at(path, offset, data)

    def change_size(self, path):
        size = max(3 * MIB, len(self.contents) + self.generator.choice([-MIB, -4097, -1, 1, 4097, MIB]))
        self.contents = self.contents[:size].ljust(size, b"\0")
        os.truncate(path, size)

    def shrink_and_grow(self, path):
        size = len(self.contents)
        os.truncate(path, size - 5000)
        os.truncate(path, size)
        self.contents[-5000:] = bytes(5000)

    def punch_hole(self, path):
        offset, length = self.choose_range()
        with open(path, "r+b", buffering=0) as file:
            assert libc.fallocate(file.fileno(), PUNCH_HOLE_MODE, offset, length) == 0
        self.contents[offset : offset + length] = bytes(len(self.contents[offset : offset + length]))

    def store_to_mapping(self, path):
        with open(path, "r+b", buffering=0) as file, Mapping(file.fileno(), len(self.contents)) as mapping:
            mapping.store_random(self.contents, self.generator.randrange(len(self.contents) - 5000), 5000)
            mapping.msync()

    def restore_revision(self, path):
        revision = self.generator.choice(sparsefs.log(path)[:4])
        if revision.size >= MIB:
            self.contents = bytearray((path.parent / ".sparsefs/revisions/model" / str(revision.sequence)).read_bytes())
            self._testbed.cluster.run("restore", path, revision.sequence)

    def clone_shifted_bytes(self, path):
        """The result has the same chunks at other offsets."""
        source_path = path.with_name("source")
        source_path.unlink(missing_ok=True)
        sparsefs.clone(path, source_path)
        shift = self.generator.choice([0, 1, 4096])
        with open(source_path, "rb") as source, open(path, "wb", buffering=0) as target:
            copy_range(source.fileno(), target.fileno(), len(self.contents) - shift, shift, 0)
        del self.contents[:shift]

    def edit_copy(self, path):
        with sparsefs.edit(path) as copy:
            self.write_bytes(copy)

    def apply_change(self, path):
        changes = [self.write_bytes] * 3 + [self.change_size] * 2 + [self.shrink_and_grow, self.punch_hole]
        changes += [self.store_to_mapping, self.restore_revision, self.clone_shifted_bytes, self.edit_copy]
        self.generator.choice(changes)(path)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SPARSEFS_TEST_SEED_COUNT", 2))))
def test_no_page_is_stale_after_any_series_of_changes(testbed, reader, seed):
    editor = RandomEditor(testbed, seed)
    generator = editor.generator
    path = reader / "model"
    for step in range(80):
        for _ in range(generator.choice([1, 1, 2, 3])):
            editor.apply_change(generator.choice([testbed.remote, testbed.remote, testbed.remote, reader]) / "model")
            generator.choice([path.stat, path.exists, lambda: sparsefs.log(path), lambda: None])()
        if step == 40:
            assert reader.get_counter("page_cache_kept_bytes") > 0
            testbed.cluster.restart(reader.name)
        reads = generator.sample(READ_FUNCTIONS, generator.choice([1, 3]))
        run_concurrently(lambda read: assert_same_bytes(read(path), editor.contents), reads)


def test_open_handle_keeps_its_revision_and_the_next_open_gets_the_change(testbed, reader):
    contents = bytearray(testbed.publish_file(size=32 * MIB))
    previous_contents = bytes(contents)
    with open(reader / "model", "rb") as file:
        assert_same_bytes(file.read(), contents)
        testbed.pin_cached_pages()
        commit_deltas(testbed.remote / "model", contents, [5 * MIB], 100)
        assert count_fetched_bytes(reader, read_in_parts, previous_contents) == 0
    assert count_fetched_bytes(reader, read_in_parts, contents) < MIB


def test_lock_loop_succeeds_although_the_head_moves_before_each_open_and_each_lock(testbed, reader):
    contents = bytearray(testbed.publish_file(size=8 * MIB))
    for index in range(3):
        with open(reader / "model", "rb") as file:
            commit_deltas(testbed.remote / "model", contents, [index * MIB], 100)
            fcntl.flock(file, fcntl.LOCK_SH)
            assert_same_bytes(file.read(), contents)
        commit_deltas(testbed.remote / "model", contents, [5 * MIB], 100)


def map_file(path):
    with open(path, "rb") as file:
        return Mapping(file.fileno(), os.fstat(file.fileno()).st_size, mmap.MAP_PRIVATE, mmap.PROT_READ)


requires_backing_mount = pytest.mark.skipif(not HAS_BACKING_MOUNT, reason="pages are copied through a backing mount")


@requires_backing_mount
@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("keeps_old_mapping", [False, True])
def test_new_mapping_beside_an_old_one_downloads_only_the_change(testbed, is_renamed, keeps_old_mapping):
    testbed.use_private_mount(SMALL_CACHE)
    contents = bytearray(testbed.publish_file(size=96 * MIB + 5))
    mapping = map_file(testbed.local / "model")
    assert_same_bytes(mapping.load(), contents)
    for offsets in ([0, 50 * MIB + 1], [len(contents)], [7 * MIB]):
        testbed.pin_cached_pages()
        old_mapping, old_contents = mapping, bytes(contents)
        if is_renamed:
            sparsefs.clone(testbed.remote / "model", testbed.remote / "next")
        commit_deltas(testbed.remote / ("next" if is_renamed else "model"), contents, offsets, MIB)
        if is_renamed:
            (testbed.remote / "next").rename(testbed.remote / "model")
        fetched_bytes = testbed.local.get_fetched_bytes()
        with contextlib.ExitStack() as stack:
            stack.enter_context(old_mapping)
            mapping = map_file(testbed.local / "model")
            if not keeps_old_mapping:
                stack.close()
            assert_same_bytes(mapping.load(), contents)
            if keeps_old_mapping:
                assert_same_bytes(old_mapping.load(), old_contents)
        assert testbed.local.get_fetched_bytes() - fetched_bytes < (len(offsets) + 1) * MIB
    with mapping:
        assert testbed.local.get_counter("page_cache_copied_bytes") > 2 * len(contents)


def test_no_page_is_copied_from_another_file_with_the_same_sequence(testbed):
    files = {name: generate_bytes(20 * MIB) for name in ("latest", "previous")}
    create_files_with_one_sequence(testbed, "tree", files)
    with map_file(testbed.local / "tree/previous") as mapping:
        assert_same_bytes(mapping.load(), files["previous"])
        (testbed.remote / "tree/latest").rename(testbed.remote / "tree/previous")
        assert_same_bytes((testbed.local / "tree/previous").read_bytes(), files["latest"])


@requires_backing_mount
@pytest.mark.parametrize("change", ["write old", "write new", "evict old", "move old", "hand over"])
def test_copied_pages_are_right_if_either_file_changes_meanwhile(testbed, change):
    testbed.use_private_mount(SMALL_CACHE)
    (testbed.remote / "model").touch()
    testbed.cluster.run("policy", "set", testbed.remote.directory, "visibility=open")
    contents = bytearray(testbed.publish_file(size=32 * MIB))
    path = testbed.local / "model"
    with open(path, "rb") as old_file:
        assert_same_bytes(old_file.read(), contents)
        sparsefs.clone(testbed.remote / "model", testbed.remote / "next")
        commit_deltas(testbed.remote / "next", contents, [MIB], 100)
        (testbed.remote / "model").rename(testbed.remote / "old")
        (testbed.remote / "next").rename(testbed.remote / "model")
        with open(path, "rb") as file:
            assert_same_bytes(file.read(4 * MIB), contents[: 4 * MIB])
            assert testbed.local.get_counter("page_cache_copied_bytes") > 0
            if change == "write old":
                write_at(testbed.local / "old", 20 * MIB, b"old")
                os.pread(old_file.fileno(), MIB, 20 * MIB)
            elif change == "write new":
                commit_deltas(path, contents, [20 * MIB], 100)
            elif change == "evict old":
                drop_cached_pages(old_file.fileno(), 20 * MIB + 8192, 3 * MIB)
            elif change == "move old":
                write_at(testbed.remote / "old", 20 * MIB, b"old")
                old_file.close()
                (testbed.local / "old").read_bytes()
            else:
                testbed.cluster.restart(testbed.local.name)
            assert_same_bytes(file.read(), contents[4 * MIB :])


def test_open_needs_no_store(testbed, reader):
    contents = bytearray(testbed.publish_file(size=8 * MIB))
    count_fetched_bytes(reader, read_in_parts, contents)
    commit_deltas(testbed.remote / "model", contents, [MIB], 100)
    with testbed.stall_store("gets"):
        file = open(reader / "model", "rb")
    with file:
        assert_same_bytes(file.read(), contents)


@pytest.mark.xfail(strict=True, raises=OSError, reason="journal/bugs/kept-pages-refuse-first-lock.md")
def test_first_lock_after_an_open_that_kept_pages_moves_to_the_head(testbed):
    contents = testbed.publish_file()
    assert_same_bytes((testbed.local / "model").read_bytes(), contents)
    write_at(testbed.remote / "model", 0, b"first")
    with open(testbed.local / "model", "r+b", buffering=0) as file:
        write_at(testbed.remote / "model", 0, b"second")
        fcntl.flock(file, fcntl.LOCK_EX)
        assert file.read(6) == b"second"
