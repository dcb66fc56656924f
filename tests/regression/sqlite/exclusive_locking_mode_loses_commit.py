# case: SQL-7
"""After an unqualified locking_mode=EXCLUSIVE, COMMIT returns SQLITE_OK and stores nothing.

`main` is a local file, and the shared database is attached after the pragma. A later commit that
leaves page 1 unchanged runs in phase two, where SQLite discards errors if it uses a super-journal.
The transaction is BEGIN IMMEDIATE, one INSERT into the shared database, a restart of the node, and
COMMIT.

--control: the pragma is `main.locking_mode=EXCLUSIVE`.
"""

import signal
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value


def reproduce_bug():
    with open_backends(node_count=2, disk_size="16MiB") as (stock, interlock):
        writer = stock.open_connection()
        writer.execute("CREATE TABLE settings(value)")
        writer.execute(f"PRAGMA {'main.' if '--control' in sys.argv else ''}locking_mode=EXCLUSIVE")
        reader = interlock.open_connection(1)
        reader.executescript("CREATE TABLE sales(seat); CREATE TABLE logins(name)")
        result_code = "SQLITE_OK"
        try:
            writer.execute("ATTACH ? AS shared", (interlock.get_uri(0),))
            writer.execute("INSERT INTO logins VALUES ('seller')")
            writer.executescript("BEGIN IMMEDIATE; INSERT INTO sales VALUES (1)")
            interlock.cluster.stop_node(0, signal.SIGTERM)
            interlock.cluster.start_node(0)
            interlock.cluster.wait_until_healthy()
            writer.execute("COMMIT")
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
        writer.close()
        row_count = query_value(reader, "SELECT count(*) FROM sales")
    return (
        result_code == "SQLITE_OK" and row_count != 1,
        (
            f"COMMIT: expected an error or 1 stored row, actual {result_code} with"
            f" {row_count} stored rows"
        ),
    )


run_reproduction(reproduce_bug)
