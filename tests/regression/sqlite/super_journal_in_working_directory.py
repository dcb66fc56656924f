# case: SQL-21
"""BEGIN IMMEDIATE with an attached database cannot commit unless the working directory is writable.

The transaction changes only the main database. The working directory is /proc, in which no user
can create a file. With --control, it is writable.
"""

import os
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends


def run_scenario(backend):
    """Returns the name of the result code."""
    connection = backend.open_connection(database_name="tickets")
    connection.execute("ATTACH ? AS timetable", (backend.get_uri(database_name="timetable"),))
    connection.executescript("CREATE TABLE main.tickets(seat); CREATE TABLE timetable.trains(name)")
    try:
        connection.executescript("BEGIN IMMEDIATE; INSERT INTO tickets VALUES (1); COMMIT")
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "SQLITE_OK"


def reproduce_fault():
    with open_backends(node_count=1) as (stock, interlock):
        os.chdir(stock.cluster.directory if "--control" in sys.argv else "/proc")
        expected, actual = run_scenario(stock), run_scenario(interlock)
    return actual != expected, f"COMMIT: expected {expected}, actual {actual}"


run_reproduction(reproduce_fault)
