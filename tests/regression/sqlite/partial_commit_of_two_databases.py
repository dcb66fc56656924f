# case: SQL-5
"""A transaction on two shared databases commits only the first, if `main` is a local WAL file.

The local file is not changed. The second shared database's change does not fit on the disk.
With --control, the local file has a rollback journal.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value


def reproduce_fault():
    with open_backends(node_count=2, disk_size="16MiB") as (stock, interlock):
        connection = sqlite3.connect(
            stock.get_uri() + "?vfs=interlock-local", uri=True, isolation_level=None)
        journal_mode = "DELETE" if "--control" in sys.argv else "WAL"
        connection.executescript(
            f"PRAGMA journal_mode={journal_mode}; CREATE TABLE settings(value)"
        )
        for name in ("live", "archive"):
            connection.execute(f"ATTACH ? AS {name}", (interlock.get_uri(0, name),))
            connection.execute(f"CREATE TABLE {name}.tickets(body)")
        connection.executemany("INSERT INTO live.tickets VALUES (randomblob(200000))", [()] * 40)
        try:
            connection.executescript(
                "BEGIN IMMEDIATE; INSERT INTO archive.tickets SELECT * FROM live.tickets; DELETE"
                " FROM live.tickets; COMMIT"
            )
            result_code = "SQLITE_OK"
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
        connection.close()
        row_counts = [
            query_value(interlock.open_connection(1, name), "SELECT count(*) FROM tickets")
            for name in ("live", "archive")
        ]
    expected_counts = [0, 40] if result_code == "SQLITE_OK" else [40, 0]
    return (
        row_counts != expected_counts,
        (
            f"COMMIT returned {result_code}; [live, archive] row counts: expected"
            f" {expected_counts}, actual {row_counts}"
        ),
    )


run_reproduction(reproduce_fault)
