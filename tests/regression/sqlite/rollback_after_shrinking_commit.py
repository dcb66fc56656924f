# case: SQL-2
"""A COMMIT that fails in the temporary database corrupts a shared auto_vacuum database.

One transaction deletes the rows of table `expired` and fills a temporary table. The temporary file
reaches its size limit (RLIMIT_FSIZE, in place of a full TMPDIR) during COMMIT. Table `tickets` was
committed earlier and is not part of the transaction, so all its rows must remain readable.
With --control, the temporary file has no size limit.
"""

import os
import resource
import signal
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_rows

TICKET_COUNT = 50
FILE_SIZE_LIMIT = 4 << 20
TEMPORARY_ROW_COUNT = 1250  # 5 MB, of which 2 MB stay in SQLite's cache until COMMIT.


def run_scenario(backend):
    """Returns (is_intact, description)."""
    tickets = [(seat, os.urandom(3000)) for seat in range(TICKET_COUNT)]
    connection = backend.open_connection(0)
    connection.executescript(
        "PRAGMA auto_vacuum=FULL; CREATE TABLE expired(seat, body); CREATE TABLE tickets(seat,"
        " body)"
    )
    for table in ("expired", "tickets"):
        connection.executemany(f"INSERT INTO {table} VALUES (?, ?)", tickets)
    connection.executescript(
        "PRAGMA temp_store=FILE; CREATE TEMP TABLE report(body); PRAGMA temp.cache_size=500"
    )

    original_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    if "--control" not in sys.argv:
        resource.setrlimit(resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT, original_limits[1]))
    try:
        connection.execute("BEGIN")
        connection.execute("DELETE FROM expired")
        connection.executemany(
            "INSERT INTO report VALUES (randomblob(3000))", [()] * TEMPORARY_ROW_COUNT
        )
        commit_code = query_rows(connection, "COMMIT") or "SQLITE_OK"
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, original_limits)
    connection.close()

    reader = backend.open_connection(1)
    intact_count = sum(
        query_rows(reader, f"SELECT * FROM tickets WHERE rowid = {seat + 1}") == [(seat, body)]
        for seat, body in tickets
    )
    integrity = query_rows(reader, "PRAGMA integrity_check(1)")
    is_intact = intact_count == TICKET_COUNT and integrity == [("ok",)]
    return is_intact, f"COMMIT {commit_code}, {intact_count} tickets, integrity_check {integrity}"


def reproduce_fault():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    with open_backends(node_count=2) as (stock, interlock):
        is_stock_intact, expected = run_scenario(stock)
        assert is_stock_intact, expected
        is_intact, actual = run_scenario(interlock)
    return not is_intact, f"expected (stock SQLite): {expected}; actual: {actual}"


run_reproduction(reproduce_fault)
