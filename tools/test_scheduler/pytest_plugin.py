"""Lists pytest's tests for the scheduler, runs a job's share of them, and reports their times."""

import json
import time
from collections.abc import Iterator
from pathlib import Path

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--list-to", type=Path, help="map each test's ID to exclusive_cpus here")
    parser.addoption("--select-from", type=Path, help="run only the tests whose IDs are here")
    parser.addoption("--report-to", type=Path, help="append each test's start and end time here")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if path := config.getoption("--select-from"):
        test_ids = set(path.read_text().splitlines())
        items[:] = [item for item in items if item.nodeid in test_ids]


def pytest_collection_finish(session: pytest.Session) -> None:
    if path := session.config.getoption("--list-to"):
        path.write_text(json.dumps({item.nodeid: bool(item.get_closest_marker("exclusive_cpus"))
                                    for item in session.items}))


@pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    if path := item.config.getoption("--report-to"):
        with path.open("a") as report:
            print(json.dumps([item.nodeid, start_time, time.monotonic()]), file=report)
