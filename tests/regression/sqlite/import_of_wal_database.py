# case: SQL-19
"""After the import of a database in WAL mode, each statement of the connection fails.

The import is `local.backup(shared)`, as in the manual. With --control, the source has a rollback
journal.
"""

import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_rows

STATEMENTS = (
    "SELECT seat FROM tickets",
    "INSERT INTO tickets VALUES (2)",
    "SELECT count(*) FROM tickets",
)


def run_scenario(source, backend):
    destination = backend.open_connection()
    source.backup(destination)
    return [query_rows(destination, sql) for sql in STATEMENTS]


def reproduce_fault():
    journal_mode = "DELETE" if "--control" in sys.argv else "WAL"
    with open_backends(node_count=1) as (stock, interlock):
        source = stock.open_connection(database_name="source")
        source.executescript(
            f"PRAGMA journal_mode={journal_mode}; CREATE TABLE tickets(seat); INSERT INTO tickets"
            " VALUES (1)"
        )
        expected, actual = run_scenario(source, stock), run_scenario(source, interlock)
    return actual != expected, f"expected {expected}, actual {actual}"


run_reproduction(reproduce_fault)
