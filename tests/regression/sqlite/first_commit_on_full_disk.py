# case: SQL-1
"""The first COMMIT of a new shared database returns SQLITE_OK although the disk is full.

A local file is attached and only read. The transaction starts with BEGIN IMMEDIATE.
With --control, the shared database has one earlier commit.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value


def reproduce_fault():
    with open_backends(node_count=1, disk_size="16MiB") as (stock, interlock):
        stock.open_connection().execute(
            "CREATE TABLE tickets AS SELECT randomblob(20000000) AS body"
        )
        shared = interlock.open_connection()
        if "--control" in sys.argv:
            shared.execute("CREATE TABLE earlier(value)")
        shared.execute("ATTACH ? AS local", (f"{stock.cluster.directory}/test.db",))
        try:
            shared.executescript(
                "BEGIN IMMEDIATE; CREATE TABLE main.tickets AS SELECT * FROM local.tickets; COMMIT"
            )
            result_code = "SQLITE_OK"
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
        table_count = query_value(
            shared, "SELECT count(*) FROM main.sqlite_master WHERE name = 'tickets'"
        )
    return (
        result_code == "SQLITE_OK" and table_count == 0,
        (
            f"COMMIT of 20 MB to a disk of 16 MiB: expected SQLITE_FULL, actual {result_code} with"
            f" {table_count} tables stored"
        ),
    )


run_reproduction(reproduce_fault)
