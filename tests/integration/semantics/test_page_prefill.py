"""The mount fills the page cache ahead of a scan, and never leaves a page with old bytes."""

import mmap
import os
import random
import time
import zipfile

import pytest

from harness.cluster import wait_until
from support.file_model import MIB, Mapping, assert_same_bytes, drop_cached_pages

FILE_SIZE = 64 * MIB + 12345
SCAN_LENGTH = 34 * MIB


@pytest.mark.parametrize("change", ["pwrite", "store", "truncate", "remote commit"])
def test_reader_sees_a_change_to_prefilled_pages(testbed, change):
    reader, _ = testbed.open_base_file(os.O_RDONLY, size=FILE_SIZE)
    expected = reader.expected
    reader.assert_range(0, SCAN_LENGTH)
    wait_until(lambda: testbed.local.get_counter("page_prefill_bytes") > 0, "the first prefilled pages")
    offsets = range(SCAN_LENGTH, FILE_SIZE, MIB)
    if change == "truncate":
        for size in (SCAN_LENGTH + 1, FILE_SIZE):
            os.truncate(reader.path, size)
        expected[SCAN_LENGTH + 1 :] = bytes(FILE_SIZE - SCAN_LENGTH - 1)
    elif change == "store":
        with Mapping(testbed.open_file(reader.path).descriptor, FILE_SIZE) as mapping:
            for offset in offsets:
                mapping.store_random(expected, offset, 5000)
    else:
        writer = testbed.open_file(
            (testbed.local if change == "pwrite" else testbed.remote) / "model", expected=expected
        )
        for offset in offsets:
            writer.write_random(offset, 5000)
        writer.close()
    if change == "remote commit":
        reader.close()
        reader = testbed.open_file(reader.path, os.O_RDONLY, expected)
    reader.assert_contents()


def test_prefilled_mapping_has_every_byte_and_downloads_it_once(testbed):
    reader, base = testbed.open_base_file(os.O_RDONLY, size=FILE_SIZE)
    with Mapping(reader.descriptor, FILE_SIZE, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
        for offset in range(0, FILE_SIZE, MIB):
            if offset == SCAN_LENGTH:
                wait_until(lambda: testbed.local.get_counter("page_prefill_bytes") > 16 * MIB, "the prefill")
            assert_same_bytes(mapping.load(offset, min(MIB, FILE_SIZE - offset)), base[offset : offset + MIB])
    assert testbed.local.get_fetched_bytes() < 1.2 * FILE_SIZE


def read_member_headers(visitor, offsets, pause_seconds=0):
    for offset in offsets:
        drop_cached_pages(visitor.fileno(), offset // MIB * MIB, MIB)
        assert os.pread(visitor.fileno(), 4, offset) == b"PK\3\4"
        if pause_seconds:
            time.sleep(pause_seconds)


def wait_for_prefill(testbed):
    wait_until(lambda: testbed.local.get_counter("page_prefill_bytes") > 48 * MIB, "the prefill")


def visit_without_pauses(testbed, path, offsets):
    """A handle loads the index in the background, and does not recognize visits that precede it."""
    with path.open("rb") as visitor:

        def visit_members():
            read_member_headers(visitor, offsets)
            return testbed.local.get_counter("page_prefill_bytes") > 0

        wait_until(visit_members, "the first prefilled pages")
        wait_for_prefill(testbed)


def visit_once_per_handle(testbed, path, offsets):
    """A pass that precedes its handle's index leaves no state, so a single pass must start the prefill."""

    def visit_members():
        with path.open("rb") as visitor:
            read_member_headers(visitor, offsets, pause_seconds=0.1)
            has_started = testbed.local.get_counter("page_prefill_bytes") > 0
            if has_started:
                wait_for_prefill(testbed)
            return has_started

    wait_until(visit_members, "the first prefilled pages")


@pytest.mark.parametrize("visit_members", [visit_without_pauses, visit_once_per_handle])
@pytest.mark.parametrize("is_changed", [False, True])
def test_visits_to_the_members_of_a_checkpoint_start_the_prefill_of_its_mapping(testbed, is_changed, visit_members):
    """Makes the calls of torch.load(mmap=True), which closes the handle of its visits before the first page fault."""
    generator = random.Random(1)
    with zipfile.ZipFile(testbed.remote / "model.pt", "w") as archive:
        for index in range(16):
            archive.writestr(f"data/{index}", generator.randbytes(5 * MIB))
        offsets = [member.header_offset for member in archive.infolist()]
    expected = bytearray((testbed.remote / "model.pt").read_bytes())
    path = testbed.local / "model.pt"
    wait_until(lambda: path.exists() and path.stat().st_size == len(expected), "the checkpoint")
    with path.open("rb") as file, Mapping(file.fileno(), len(expected), mmap.MAP_SHARED, mmap.PROT_READ) as mapping:
        visit_members(testbed, path, offsets[:5])
        if is_changed:
            with path.open("r+b") as writer:
                for offset in range(0, 80 * MIB, 4 * MIB):  # Every second page is one that the prefill leaves out.
                    expected[offset : offset + 100] = data = generator.randbytes(100)
                    os.pwrite(writer.fileno(), data, offset)
        assert_same_bytes(mapping.load(0, len(expected)), expected)
    assert testbed.local.get_fetched_bytes() < 1.2 * len(expected)
