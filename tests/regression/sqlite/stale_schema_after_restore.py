# case: SQL-10
# case: SQL-10 --savepoint
"""After `interlock restore`, an open connection attaches again with its obsolete schema.

The operator takes a backup, applies a migration, restores the backup as the runbook says, and
applies a corrected migration. The schema cookie then has its earlier value again. A connection that
was idle meanwhile inserts a row. It may fail, but a confirmed row must be in the unique index. With
--control, that connection is reopened after the restore. With --savepoint, each migration writes
page 1 twice.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value


def execute_statement(connection, sql):
    """Returns the name of the result code."""
    try:
        connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "SQLITE_OK"


def run_command(cluster, *arguments):
    result = cluster.run_operator_command(*arguments)
    assert result.returncode == 0, result.stderr


def restore_backup(cluster, backup_path):
    cluster.disk.terminate()
    cluster.disk.wait()
    run_command(cluster, "restore", backup_path)
    cluster.start_disk()
    cluster.wait_until_healthy(60)


def run_migration(connection, sql):
    if "--savepoint" in sys.argv:
        sql = (
            f"BEGIN; {sql}; SAVEPOINT s; INSERT INTO tickets VALUES (0, zeroblob(3000000));"
            "ROLLBACK TO s; PRAGMA user_version=2; COMMIT"
        )
    connection.executescript(sql)


def reproduce_fault():
    with open_backends(node_count=2, disk_size="16MiB") as (_, backend):
        backup_path = backend.cluster.directory / "backup.img"
        seller = backend.open_connection(1)
        seller.execute("CREATE TABLE tickets(seat, passenger)")
        run_command(backend.cluster, "backup", backup_path)
        run_migration(backend.open_connection(0), "CREATE INDEX by_passenger ON tickets(passenger)")
        seller.execute("INSERT INTO tickets VALUES (1, 'Ayu')")

        restore_backup(backend.cluster, backup_path)
        migrator = backend.open_connection(0)
        run_migration(migrator, "CREATE UNIQUE INDEX by_seat ON tickets(seat)")
        migrator.execute("INSERT INTO tickets VALUES (7, 'Budi')")

        if "--control" in sys.argv:
            seller = backend.open_connection(1)
        result_code = execute_statement(seller, "INSERT INTO tickets VALUES (7, 'Citra')")
        sale_count = query_value(
            migrator, "SELECT count(*) FROM tickets NOT INDEXED WHERE seat = 7"
        )
        integrity = query_value(migrator, "PRAGMA integrity_check(1)")
    return (sale_count, integrity) != (
        1,
        "ok",
    ), (
        f"second INSERT {result_code}; (sales of seat 7, integrity_check): expected (1, 'ok'),"
        f" actual {(sale_count, integrity)}"
    )


run_reproduction(reproduce_fault)
