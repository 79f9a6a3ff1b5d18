"""Keeps docs/semantics.md tied to the tests that it names."""

import re

from harness.cluster import REPOSITORY

PAGE = (REPOSITORY / "docs/semantics.md").read_text()
TEST_NAME_PATTERN = re.compile(r"`(test_\w+)`")


def test_every_named_test_exists():
    sources = "".join(path.read_text() for path in (REPOSITORY / "tests/integration").rglob("test_*.py"))
    assert set(TEST_NAME_PATTERN.findall(PAGE)) - set(re.findall(r"^def (test_\w+)", sources, re.MULTILINE)) == set()


def test_every_statement_names_a_test():
    rows = [line for line in PAGE.splitlines() if line.startswith("| ") and not line.endswith("| Tests |")]
    assert rows
    assert [row for row in rows if not TEST_NAME_PATTERN.search(row)] == []
