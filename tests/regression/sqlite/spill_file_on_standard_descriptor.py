# case: SQL-12 @race
"""In a process that has closed standard error, a diagnostic message is committed as page content.

The process closes descriptor 2, inserts 16 MB in one transaction, and writes a message to
descriptor 2 before COMMIT. Stock SQLite never opens a file on descriptors 0 to 2. With --control,
descriptor 2 stays open.
"""

import collections
import contextlib
import os
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value, run_clients

ROW_COUNT = 4000


def run_scenario(backend):
    def insert_rows(_):
        connection = backend.open_connection()
        connection.executescript("CREATE TABLE tickets(body); BEGIN")
        if "--control" not in sys.argv:
            os.close(2)
        connection.executemany("INSERT INTO tickets VALUES (randomblob(3000))", [()] * ROW_COUNT)
        with contextlib.suppress(OSError):
            os.write(2, b"committing the import\n")
        connection.execute("COMMIT")
        return collections.Counter(commit=1)

    outcomes = run_clients(1, insert_rows)
    assert outcomes == {"commit": 1}, outcomes
    return query_value(backend.open_connection(), "PRAGMA integrity_check(1)")


def reproduce_fault():
    with open_backends(node_count=1) as (stock, interlock):
        expected, actual = run_scenario(stock), run_scenario(interlock)
    return (
        actual != expected,
        f"integrity_check after a successful COMMIT: expected {expected!r}, actual {actual!r}",
    )


run_reproduction(reproduce_fault)
