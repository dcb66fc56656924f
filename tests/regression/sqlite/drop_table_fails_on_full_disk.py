# case: SQL-23
# case: SQL-50 --secure-delete
"""The manual's remedy for SQLITE_FULL, "drop a table", itself fails with SQLITE_FULL.

`history` takes 40 MB of a 64 MiB disk, and `sales` fills the rest. Then `history` is dropped.

--secure-delete: with small pages and secure_delete, while the rows of both tables alternate.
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


def drop_interleaved_table(page_size):
    with open_backends(node_count=1, disk_size="64MiB") as (_, backend):
        connection = backend.open_connection()
        connection.executescript(
            f"PRAGMA page_size={page_size}; PRAGMA secure_delete=ON;"
            "CREATE TABLE history(body); CREATE TABLE sales(body);"
            "CREATE TRIGGER copy AFTER INSERT ON sales BEGIN "
            "INSERT INTO history VALUES (new.body); END"
        )
        insertion = (
            "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 200) "
            "INSERT INTO sales SELECT randomblob(900) FROM numbers"
        )
        while (code := get_result_code(connection, insertion)) == "SQLITE_OK":
            pass
        assert code == "SQLITE_FULL", code
        return get_result_code(connection, "DROP TABLE history")


def reproduce_bug():
    if "--secure-delete" in sys.argv:
        code = drop_interleaved_table(4096 if "--control" in sys.argv else 1024)
        return code != "SQLITE_OK", f"DROP TABLE on a full disk: expected SQLITE_OK, actual {code}"
    pragmas = (
        ["page_size=4096"] if "--control" in sys.argv else ["auto_vacuum=FULL", "page_size=512"]
    )
    actual = {pragma: run_case(pragma) for pragma in pragmas}
    return (
        set(actual.values()) != {"SQLITE_OK"},
        f"DROP TABLE on a full disk: expected SQLITE_OK, actual {actual}",
    )


run_reproduction(reproduce_bug)
