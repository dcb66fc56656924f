# case: SQL-3
"""A transaction with concurrent=1 reads another database's page, and reports SQLITE_CORRUPT.

1. A transaction on the auto_vacuum database `bookings` begins, and reads one row.
2. Another connection deletes a large table's rows, so `bookings` shrinks.
3. The unrelated database `tickets` commits 1,000 rows, which reuse the freed extents.
4. The first transaction deletes its row, and commits. It reads a page of `tickets` as its pointer
map.

Step 4 must succeed or report a conflict. --control omits step 3.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value

ROW_COUNT = 1000
BATCH_SIZE = 100
BODY_SIZE = 4000  # One row per page.


def open_bookings(backend, node_id):
    uri = backend.get_uri(node_id, "bookings") + "&concurrent=1"
    return sqlite3.connect(uri, uri=True, timeout=5, isolation_level=None)


def reproduce_bug():
    with open_backends(node_count=3) as (_, backend):
        cleaner = open_bookings(backend, 0)
        cleaner.executescript(
            "PRAGMA auto_vacuum=FULL; CREATE TABLE notes(body); CREATE TABLE history(body);"
            "CREATE TABLE trains(body); INSERT INTO notes VALUES (randomblob(10000))"
        )
        # `trains` separates the other two tables, so that they share no pointer map page.
        for table in ("trains", "history"):
            for _ in range(ROW_COUNT // BATCH_SIZE):
                cleaner.execute(
                    f"INSERT INTO {table} VALUES "
                    + ",".join([f"(randomblob({BODY_SIZE}))"] * BATCH_SIZE)
                )

        editor = open_bookings(backend, 1)
        editor.execute("BEGIN IMMEDIATE")
        query_value(editor, "SELECT length(body) FROM notes")
        try:
            cleaner.execute("DELETE FROM history")
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname.startswith("SQLITE_BUSY"), error
        if "--control" not in sys.argv:
            seller = backend.open_connection(2, "tickets")
            seller.executescript("CREATE TABLE tickets(seat INTEGER PRIMARY KEY, body); BEGIN")
            seller.executemany(
                "INSERT INTO tickets VALUES (?, ?)",
                ((seat, "x" * BODY_SIZE) for seat in range(ROW_COUNT)),
            )
            seller.execute("COMMIT")

        result_code = "SQLITE_OK"
        expected_codes = ("SQLITE_OK", "SQLITE_BUSY_SNAPSHOT")
        try:
            editor.execute("DELETE FROM notes")
            expected_codes = ("SQLITE_OK", "SQLITE_IOERR_BLOCKED")
            editor.execute("COMMIT")
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
            editor.rollback()
        integrity = query_value(cleaner, "PRAGMA integrity_check")
    return (
        result_code not in expected_codes or integrity != "ok",
        (
            f"DELETE and COMMIT: expected one of {expected_codes}, actual"
            f" {result_code} (integrity_check: {integrity})"
        ),
    )


run_reproduction(reproduce_bug)
