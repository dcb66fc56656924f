# case: SQL-110
# case: SQL-110 --conflict
# case: SQL-112 --trace
"""A connection that has lost its locks still answers from page 1 and from its parsed schema.

A job has an open cursor, and its node restarts. Another node then migrates the database: it sets
user_version, and creates the table `refund`. Each of the job's next transactions must see that, or
fail. SQLite calls no xFetch for page 1, so they return the old version and the old tables, and
DROP TABLE IF EXISTS is confirmed without effect.

--conflict needs no fault: with concurrent=1, the job loses its locks in a refused COMMIT.
--trace: the job sets a trace callback of its own.
--control: the job has fetched all rows of the cursor.
"""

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

HAS_CONFLICT = "--conflict" in sys.argv
TABLE_QUERY = "SELECT count(*) FROM sqlite_schema WHERE name = 'refund'"


def run_transaction(connection, sql):
    """Return the rows of `sql`, or None if a statement of its transaction fails."""
    results = [query_rows(connection, statement) for statement in ("BEGIN", sql, "COMMIT")]
    return None if any(isinstance(result, str) for result in results) else results[1]


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=2, disk_size="16MiB") as cluster:
        migrator, job = (
            open_database(get_uri(cluster, node_id, "tickets", "&concurrent=1" * HAS_CONFLICT))
            for node_id in (0, 1))
        migrator.executescript(
            "CREATE TABLE train(id); INSERT INTO train VALUES (1), (2), (3);"
            "CREATE TABLE seat(owner); INSERT INTO seat VALUES ('free'); PRAGMA user_version = 1")
        cursor = job.execute("SELECT * FROM train")
        if "--trace" in sys.argv:
            job.set_trace_callback(lambda _: None)
        if "--control" in sys.argv:
            cursor.fetchall()
        else:
            cursor.fetchone()
        if HAS_CONFLICT:
            migrator.execute("BEGIN")
            migrator.execute("SELECT * FROM seat").fetchall()
            job.execute("BEGIN")
            job.execute("UPDATE seat SET owner = 'bob'")
            assert get_result_code(job.execute, "COMMIT") != "SQLITE_OK"
            job.rollback()
            migrator.execute("COMMIT")
        else:
            cluster.stop_node(1, signal.SIGTERM)
            cluster.start_node(1)
            cluster.wait_until_healthy()
        migration = "BEGIN; CREATE TABLE refund(seat); PRAGMA user_version = 2; COMMIT"
        if (code := get_result_code(migrator.executescript, migration)) != "SQLITE_OK":
            return False, f"the job has kept its locks, and the migration got {code}"

        errors = []
        if run_transaction(job, "PRAGMA user_version") == [(1,)]:
            errors.append("user_version is 1")
        if run_transaction(job, TABLE_QUERY) == [(0,)]:
            errors.append("sqlite_schema lacks refund")
        is_confirmed = run_transaction(job, "DROP TABLE IF EXISTS refund") is not None
        if is_confirmed and query_rows(migrator, TABLE_QUERY) == [(1,)]:
            errors.append("a confirmed DROP TABLE IF EXISTS left the table")
    return bool(errors), f"expected: the migrated state or an error; wrong answers: {errors}"


run_reproduction(reproduce_fault)
