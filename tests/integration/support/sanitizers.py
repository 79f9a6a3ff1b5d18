"""Assertions that depend on whether the binary is instrumented."""

import os


def assert_memory_below(byte_count, limit):
    """Most of a sanitized process's memory is the sanitizer's own, so only a plain build is held to the limit."""
    assert os.environ.get("SPARSEFS_TEST_SANITIZER") or byte_count < limit, f"{byte_count} bytes, limit {limit}"
