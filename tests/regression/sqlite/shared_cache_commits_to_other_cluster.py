# case: SQL-11
"""With cache=shared, a connection to cluster B reads and writes the database of the same name on
cluster A.

--control: the URIs have no cache=shared.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value


def reproduce_bug():
    uri_suffix = "" if "--control" in sys.argv else "&cache=shared"
    with open_backends(1, "16MiB") as (_, first), open_backends(1, "16MiB") as (_, second):
        for backend in (first, second):
            backend.open_connection().execute("CREATE TABLE sales(seat)")
        connections, expected = [], [0, 1]
        try:
            for backend in (first, second):
                connections.append(
                    sqlite3.connect(backend.get_uri() + uri_suffix, uri=True, isolation_level=None)
                )
            connections[1].execute("INSERT INTO sales VALUES (1)")
        except sqlite3.Error as error:
            print(f"refused: {error.sqlite_errorname}")
            expected = [0, 0]
        for connection in connections:
            connection.close()
        actual = [
            query_value(backend.open_connection(), "SELECT count(*) FROM sales")
            for backend in (first, second)
        ]
    return (
        actual != expected,
        f"rows on clusters [A, B] after an INSERT on B: expected {expected}, actual {actual}",
    )


run_reproduction(reproduce_bug)
