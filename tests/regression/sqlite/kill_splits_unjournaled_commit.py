# case: SQL-29
"""A kill splits a transaction on a shared database and a local file with journal_mode=OFF.

Trigger: the transaction moves rows to the local file, and its COMMIT is not refused. In a second
run the client is killed at its first write to that file. --control keeps the journal.
"""

import contextlib
import multiprocessing
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value

ROW_COUNT = 100


def move_rows(backend, name):
    connection = backend.open_connection(0, name)
    connection.execute("ATTACH ? AS archive", (f"{backend.cluster.directory}/{name}.archive",))
    if "--control" not in sys.argv:
        with contextlib.suppress(sqlite3.OperationalError):  # A refusal keeps the journal.
            connection.execute("PRAGMA archive.journal_mode=OFF").fetchall()
    connection.execute("PRAGMA cache_spill=OFF")
    connection.executescript(
        "BEGIN; CREATE TABLE archive.orders AS SELECT * FROM main.orders; DELETE FROM main.orders")
    try:
        connection.execute("COMMIT")
    except sqlite3.OperationalError as error:
        sys.exit(error.sqlite_errorcode & 0xFF)


def run_move(backend, name, should_kill):
    """Returns the client's exit code, and the row counts of the shared and the local database."""
    connection = backend.open_connection(1, name)
    connection.executescript("BEGIN; CREATE TABLE orders(document)")
    connection.executemany("INSERT INTO orders VALUES (randomblob(200000))", [()] * ROW_COUNT)
    connection.commit()
    connection.close()
    process = multiprocessing.get_context("fork").Process(target=move_rows, args=(backend, name))
    archive_path = backend.cluster.directory / f"{name}.archive"
    archive_path.touch()
    process.start()
    while should_kill and process.is_alive():
        if archive_path.stat().st_size != 0:
            process.kill()
    process.join()
    shared_count = query_value(backend.open_connection(1, name), "SELECT count(*) FROM orders")
    try:
        local_count = query_value(sqlite3.connect(archive_path), "SELECT count(*) FROM orders")
    except sqlite3.DatabaseError:  # The table is missing, or the file is incomplete.
        local_count = 0
    return process.exitcode, [shared_count, local_count]


def run_scenario():
    with open_backends(2) as (_, backend):
        code, counts = run_move(backend, "plain", should_kill=False)
        exit_code, counts_after_death = run_move(backend, "killed", should_kill=True)
    return code != sqlite3.SQLITE_IOERR or sum(counts_after_death) != ROW_COUNT, (
        f"COMMIT: expected code 10 and row counts [{ROW_COUNT}, 0], actual {code} and {counts}; "
        f"after the client's death (exit code {exit_code}): {counts_after_death}")


run_reproduction(run_scenario)
