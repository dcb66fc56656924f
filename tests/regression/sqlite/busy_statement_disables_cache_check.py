# case: SQL-190
# case: SQL-190 --insert
"""A statement that has returned SQLITE_BUSY, and is not reset yet, disables the check of page 1.

A job's BEGIN IMMEDIATE gets SQLITE_BUSY. The job keeps that prepared statement for a later
sqlite3_step(), as SQLite permits, so SQLite keeps the read transaction open. The job's node
restarts, and another node migrates the database. Each of the job's next statements must see that,
or fail. They return the old user_version and the old view, and DROP TABLE IF EXISTS is confirmed
without effect. The job sets neither a trace callback nor a progress handler.

--insert: the busy statement is an INSERT, and the job sets only a progress handler.
--control: the job resets the busy statement.
"""

import ctypes
import signal
import sys

from harness import run_reproduction
from sqlite_fixture import (
    create_cluster,
    get_result_code,
    get_uri,
    load_extension,
    open_database,
    query_rows,
)

SQLITE_BUSY, SQLITE_ROW, SQLITE_DONE = 5, 100, 101
OPEN_FLAGS = 0x46  # READWRITE, CREATE and URI.
library = ctypes.CDLL("libsqlite3.so.0")


def prepare_statement(handle, sql):
    """Return a null pointer after a failure."""
    statement = ctypes.c_void_p()
    library.sqlite3_prepare_v2(handle, sql.encode(), -1, ctypes.byref(statement), None)
    return statement


def query_integers(handle, sql):
    """Return the first column of each row, or None if `sql` fails."""
    statement, values = prepare_statement(handle, sql), []
    while (code := library.sqlite3_step(statement)) == SQLITE_ROW:
        values.append(library.sqlite3_column_int(statement, 0))
    library.sqlite3_finalize(statement)
    return values if code == SQLITE_DONE else None


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=2, disk_size="16MiB") as cluster:
        migrator = open_database(get_uri(cluster, 0, "tickets"))
        migrator.executescript(
            "CREATE TABLE seat(owner); CREATE VIEW fare AS SELECT 100; PRAGMA user_version = 1")
        job = ctypes.c_void_p()
        uri = get_uri(cluster, 1, "tickets").encode()
        assert library.sqlite3_open_v2(uri, ctypes.byref(job), OPEN_FLAGS, None) == 0
        busy_sql = "BEGIN IMMEDIATE"
        if "--insert" in sys.argv:
            busy_sql = "INSERT INTO seat VALUES ('bob')"
            handler = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(lambda _: 0)
            library.sqlite3_progress_handler(job, 1000, handler, None)
        assert query_integers(job, "SELECT * FROM fare") == [100]

        migrator.execute("BEGIN IMMEDIATE")
        busy_statement = prepare_statement(job, busy_sql)
        assert library.sqlite3_step(busy_statement) == SQLITE_BUSY
        migrator.execute("ROLLBACK")
        if "--control" in sys.argv:
            library.sqlite3_reset(busy_statement)
        assert query_integers(job, "PRAGMA user_version") == [1]

        cluster.stop_node(1, signal.SIGTERM)
        cluster.start_node(1)
        cluster.wait_until_healthy()
        migration = ("BEGIN; CREATE TABLE refund(seat); DROP VIEW fare;"
                     "CREATE VIEW fare AS SELECT 200; PRAGMA user_version = 2; COMMIT")
        if (code := get_result_code(migrator.executescript, migration)) != "SQLITE_OK":
            return False, f"the job has kept its locks, and the migration got {code}"

        errors = []
        if query_integers(job, "PRAGMA user_version") == [1]:
            errors.append("user_version is 1")
        if query_integers(job, "SELECT * FROM fare") == [100]:
            errors.append("the view fare returns 100")
        is_confirmed = query_integers(job, "DROP TABLE IF EXISTS refund") is not None
        if is_confirmed and query_rows(migrator, "SELECT count(*) FROM refund") == [(0,)]:
            errors.append("a confirmed DROP TABLE IF EXISTS left the table")
    return bool(errors), f"expected: the migrated state or an error; wrong answers: {errors}"


run_reproduction(reproduce_fault)
