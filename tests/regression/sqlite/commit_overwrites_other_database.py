# case: SQL-3
"""A commit to an auto_vacuum database with concurrent=1 overwrites another database's page.

1. A transaction on `bookings` begins, and reads one row.
2. Another connection deletes a large table's rows, so `bookings` shrinks.
3. The unrelated database `tickets` commits 1,000 rows, which reuse the freed space.
4. The first transaction updates its row, and commits.

Step 4 may succeed or have a conflict, but `tickets` must not change.
With --control, the transaction begins after step 3.
"""

import os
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


def begin_transaction(connection):
    connection.execute("BEGIN IMMEDIATE")
    query_value(connection, "SELECT length(body) FROM notes")


def execute_statements(connection, *statements):
    """Returns the name of the first result code other than SQLITE_OK, if any."""
    try:
        for sql in statements:
            connection.execute(sql)
    except sqlite3.Error as error:
        connection.rollback()
        return error.sqlite_errorname
    return "SQLITE_OK"


def count_changed_tickets(backend, tickets):
    stored = dict(backend.open_connection(2, "tickets").execute("SELECT seat, body FROM tickets"))
    return sum(stored.get(seat) != body for seat, body in tickets.items())


def reproduce_fault():
    is_control = "--control" in sys.argv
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
        if not is_control:
            begin_transaction(editor)
        execute_statements(cleaner, "DELETE FROM history")

        tickets = {seat: os.urandom(BODY_SIZE) for seat in range(ROW_COUNT)}
        seller = backend.open_connection(2, "tickets")
        seller.executescript("CREATE TABLE tickets(seat INTEGER PRIMARY KEY, body); BEGIN")
        seller.executemany("INSERT INTO tickets VALUES (?, ?)", tickets.items())
        seller.execute("COMMIT")
        assert count_changed_tickets(backend, tickets) == 0

        if is_control:
            begin_transaction(editor)
        result_code = execute_statements(
            editor, "UPDATE notes SET body = randomblob(10001)", "COMMIT"
        )
        # Until `tickets` has grown as often as `bookings`, reading the page takes 30 s and fails
        # with SQLITE_IOERR.
        seller.executescript(
            "CREATE TABLE receipts(body);" + "INSERT INTO receipts VALUES (randomblob(5000));" * 30
        )
        try:
            changed_count = count_changed_tickets(backend, tickets)
        except sqlite3.Error as error:
            changed_count = error.sqlite_errorname
    return (
        changed_count != 0,
        (
            f"changed rows of `tickets` after a commit to `bookings` ({result_code}): expected 0,"
            f" actual {changed_count}"
        ),
    )


run_reproduction(reproduce_fault)
