# case: SQL-23
"""The manual's remedy for SQLITE_FULL, "drop a table", itself fails with SQLITE_FULL.

`history` takes 40 MB of a 64 MiB disk, and `sales` fills the rest. Then `history` is dropped.

--control: the same steps with the default page_size and auto_vacuum.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value

BODY_SIZE = 200_000


def get_result_code(connection, sql):
    try:
        connection.execute(sql)
        return "SQLITE_OK"
    except sqlite3.Error as error:
        return error.sqlite_errorname


def run_case(pragma):
    with open_backends(node_count=1, disk_size="64MiB") as (_, backend):
        connection = backend.open_connection()
        connection.executescript(
            f"PRAGMA {pragma}; CREATE TABLE history(body); CREATE TABLE sales(body)"
        )
        for _ in range(200):
            connection.execute(f"INSERT INTO history VALUES (randomblob({BODY_SIZE}))")
        while (
            code := get_result_code(
                connection, f"INSERT INTO sales VALUES (randomblob({BODY_SIZE}))"
            )
        ) == "SQLITE_OK":
            pass
        assert code == "SQLITE_FULL", code
        print(f"{pragma}: secure_delete={query_value(connection, 'PRAGMA secure_delete')}")
        return get_result_code(connection, "DROP TABLE history")


def reproduce_bug():
    pragmas = (
        ["page_size=4096"] if "--control" in sys.argv else ["auto_vacuum=FULL", "page_size=512"]
    )
    actual = {pragma: run_case(pragma) for pragma in pragmas}
    return (
        set(actual.values()) != {"SQLITE_OK"},
        f"DROP TABLE on a full disk: expected SQLITE_OK, actual {actual}",
    )


run_reproduction(reproduce_bug)
