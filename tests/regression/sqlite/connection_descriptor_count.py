# case: SQL-107
"""A connection takes more file descriptors than docs/guide/sqlite.md says.

The script opens 20 connections, and compares the descriptors of each with the guide's number.
With --control, they are connections of stock SQLite.
"""

import os
import re
import sys

from harness import REPOSITORY, run_reproduction
from sqlite_fixture import open_backends

CONNECTION_COUNT = 20


def reproduce_fault():
    guide = (REPOSITORY / "docs/guide/sqlite.md").read_text()
    expected_count = int(re.search(r"(\d+) file descriptors", guide)[1])
    with open_backends() as (stock, interlock):
        backend = stock if "--control" in sys.argv else interlock
        connections = [backend.open_connection()]
        initial_count = len(os.listdir("/proc/self/fd"))
        connections += [backend.open_connection() for _ in range(CONNECTION_COUNT)]
        actual_count = (len(os.listdir("/proc/self/fd")) - initial_count) / CONNECTION_COUNT
    return actual_count > expected_count, (
        f"descriptors per connection: expected {expected_count}, actual {actual_count:g}")


run_reproduction(reproduce_fault)
