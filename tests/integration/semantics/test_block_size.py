"""What programs do that size their buffers by st_blksize, as Python does."""

import random

KIB = 1 << 10
MIB = 1 << 20
READ_COUNT = 10


def test_buffered_log_holds_back_at_most_128_kib(testbed):
    row = b"x" * 99 + b"\n"
    path = testbed.local / "log"
    path.touch()
    with open(path, "ab", buffering=path.stat().st_blksize) as log:
        for _ in range(9000):
            log.write(row)
        assert log.tell() - path.stat().st_size <= 128 * KIB


def test_small_buffered_random_reads_fetch_a_few_blocks_each(testbed):
    contents = testbed.publish_file(size=32 * MIB)
    path = testbed.local / "model"
    with open(path, "rb", buffering=path.stat().st_blksize) as file:
        for offset in random.Random(1).sample(range(len(contents) - MIB), READ_COUNT):
            file.seek(offset)
            assert file.read(2 * KIB) == contents[offset : offset + 2 * KIB]
    assert testbed.local.get_fetched_bytes() <= READ_COUNT * 256 * KIB
