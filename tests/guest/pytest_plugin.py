"""Runs one of several disjoint parts of the collected tests, and prints each failure at once."""

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--shard", default="1/1", metavar="NUMBER/COUNT", help="run every COUNT-th test from NUMBER on")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    number, count = map(int, config.getoption("shard").split("/"))
    items[:] = items[number - 1 :: count]


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    """A guest whose kernel crashes never reaches the summary."""
    if report.failed:
        print(f"\n{report.longreprtext}", flush=True)
