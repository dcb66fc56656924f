# case: SQL-22
"""A disk that has grown from 4 MiB to 1 GiB still holds only 16 databases.

--control: the disk has 1 GiB when the first database formats it.
"""

import contextlib
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends

DATABASE_COUNT = 40


def create_database(backend, index):
    with contextlib.closing(backend.open_connection(0, f"database-{index}")) as connection:
        connection.execute("CREATE TABLE sales(seat)")


def reproduce_bug():
    with open_backends(1, "1GiB" if "--control" in sys.argv else "4MiB") as (_, backend):
        cluster = backend.cluster
        create_database(backend, 0)
        for process in (cluster.nodes[0], cluster.disk):
            process.terminate()
            process.wait()
        for path in cluster.directory.glob("config-*.toml"):
            path.write_text(path.read_text().replace("4MiB", "1GiB"))
        cluster.start_disk()
        cluster.start_node(0)
        cluster.wait_until_healthy()
        database_count, result_code = 1, "SQLITE_OK"
        try:
            while database_count < DATABASE_COUNT:
                create_database(backend, database_count)
                database_count += 1
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
    return (
        database_count != DATABASE_COUNT,
        (
            f"databases on a disk of 1 GiB: expected {DATABASE_COUNT}, actual"
            f" {database_count} ({result_code})"
        ),
    )


run_reproduction(reproduce_bug)
