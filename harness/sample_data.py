"""File contents that take each encoding of the block codec."""

import random

# Maps a random byte to the high byte of a bf16 weight: the sign, and an exponent that is rarely far below the largest.
HIGH_BYTE_TABLE = bytes(value & 0x80 | 0x3A + (value & 0x7F).bit_length() // 2 for value in range(256))


def generate_weights(generator: random.Random, size: int) -> bytes:
    """Returns bf16 values that compress to about two thirds."""
    data = bytearray(generator.randbytes(size))
    data[1::2] = data[1::2].translate(HIGH_BYTE_TABLE)
    return bytes(data)


def generate_constant_bytes(generator: random.Random, size: int) -> bytes:
    return generator.randbytes(1) * size


def generate_mixed_bytes(generator: random.Random, size: int, max_segment_size: int = 2 << 20) -> bytes:
    """Returns segments of weights, random bytes and constant bytes."""
    data = bytearray()
    while len(data) < size:
        generate_segment = generator.choice([generate_weights, generate_constant_bytes, random.Random.randbytes])
        data += generate_segment(generator, min(size - len(data), generator.randint(1, max_segment_size)))
    return bytes(data)
