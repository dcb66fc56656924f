# case: SQL-100
# case: SQL-100 --two-files
"""A connection with an open cursor reads stale rows after a refused COMMIT. No fault is needed.

A batch job iterates over a cursor on the table `train`, and runs a transaction for a row. Its
COMMIT is refused, and it rolls back. Another node then sells seat 1, and its COMMIT returns.
The job's next BEGIN, SELECT and COMMIT must see that sale, or get an error.

By default, the URIs have concurrent=1, and the refusal is a conflict. In the default locking mode,
it is SQLITE_FULL with --full, and a change of two databases with --two-files.
With --control, the job has fetched all rows of the cursor.
"""

import sqlite3
import sys
import time

from harness import run_reproduction
from sqlite_fixture import (
    create_cluster,
    get_result_code,
    get_uri,
    load_extension,
    open_database,
    query_value,
)

IS_CONCURRENT = "--full" not in sys.argv and "--two-files" not in sys.argv
QUERY = "SELECT owner FROM seat WHERE id = 1"


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=3, disk_size="4MiB") as cluster:
        seller, job = (
            open_database(get_uri(cluster, node_id, "tickets", "&concurrent=1" * IS_CONCURRENT))
            for node_id in (0, 1))
        seller.executescript(
            "CREATE TABLE train(id); INSERT INTO train VALUES (1), (2), (3);"
            "CREATE TABLE seat(id INTEGER PRIMARY KEY, owner); CREATE TABLE scan(content);"
            "INSERT INTO seat VALUES (1, 'free'), (2, 'free')")
        job.execute("PRAGMA cache_size = 10000")
        if "--two-files" in sys.argv:
            job.execute("ATTACH ? AS archive", (get_uri(cluster, 1, "archive"),))
            job.execute("CREATE TABLE archive.sale(seat)")
        cursor = job.execute("SELECT * FROM train")
        if "--control" in sys.argv:
            cursor.fetchall()
        else:
            cursor.fetchone()

        seller.execute("BEGIN")
        if IS_CONCURRENT:
            assert query_value(seller, QUERY) == "free"
        job.execute("BEGIN")
        job.execute("UPDATE seat SET owner = 'bob' WHERE id = 2")
        if "--full" in sys.argv:
            job.execute("INSERT INTO scan VALUES (zeroblob(5000000))")
        elif "--two-files" in sys.argv:
            job.execute("INSERT INTO archive.sale VALUES (2)")
        code = get_result_code(job.execute, "COMMIT")
        assert code != "SQLITE_OK"
        job.rollback()
        seller.execute("UPDATE seat SET owner = 'alice' WHERE id = 1")
        if (seller_code := get_result_code(seller.execute, "COMMIT")) != "SQLITE_OK":
            return False, f"the job has kept its locks, and the sale got {seller_code}"
        time.sleep(2)

        try:
            job.execute("BEGIN")
            owner = query_value(job, QUERY)
            job.execute("COMMIT")
        except sqlite3.OperationalError as error:
            return False, f"the job's next transaction got {error.sqlite_errorname}"
    return owner != "alice", (
        f"owner of seat 1 after {code}: expected 'alice' or an error, actual {owner!r}")


run_reproduction(reproduce_fault)
