# case: SQL-21
"""After BEGIN IMMEDIATE, COMMIT fails although the statements change only one shared database.

empty_local    An attached local file has no table yet.
empty_shared   An attached shared database has no table yet.
exclusive      An attached local file has `other.locking_mode=EXCLUSIVE`, and an earlier commit.

--control: the transaction starts with a deferred BEGIN.
"""

import os
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends

CASES = ("empty_local", "empty_shared", "exclusive")


def run_case(backend, stock, case):
    connection = backend.open_connection(0, case)
    connection.execute("CREATE TABLE sales(seat)")
    other_backend = backend if case == "empty_shared" else stock
    connection.execute(
        "ATTACH ? AS other", (other_backend.get_uri(0, f"other_{backend.name}_{case}"),)
    )
    if case == "exclusive":
        connection.executescript(
            "PRAGMA other.locking_mode=EXCLUSIVE; CREATE TABLE other.cache(value)"
        )
    begin_statement = "BEGIN" if "--control" in sys.argv else "BEGIN IMMEDIATE"
    try:
        connection.executescript(f"{begin_statement}; INSERT INTO sales VALUES (1); COMMIT")
        return "SQLITE_OK"
    except sqlite3.Error as error:
        return error.sqlite_errorname


def reproduce_bug():
    with open_backends(node_count=1, disk_size="16MiB") as (stock, interlock):
        os.chdir(stock.cluster.directory)  # The super-journal is created in the working directory.
        expected = {case: run_case(stock, stock, case) for case in CASES}
        actual = {case: run_case(interlock, stock, case) for case in CASES}
    return actual != expected, f"COMMIT: expected (stock SQLite) {expected}, actual {actual}"


run_reproduction(reproduce_bug)
