"""Marks and assertions that depend on whether the binary is instrumented."""

import os

import pytest

SANITIZER = os.environ.get("SPARSEFS_TEST_SANITIZER", "")

limits_address_space = pytest.mark.skipif(
    bool(SANITIZER), reason="a sanitizer reserves terabytes of address space, and aborts when its own mmap fails"
)
exhausts_descriptors = pytest.mark.skipif(
    "undefined" in SANITIZER, reason="UBSan probes a vtable through a new pipe, and calls it invalid if pipe() fails"
)


def assert_memory_below(byte_count, limit):
    """Most of a sanitized process's memory is the sanitizer's own, so only a plain build is held to the limit."""
    assert SANITIZER or byte_count < limit, f"{byte_count} bytes, limit {limit}"
