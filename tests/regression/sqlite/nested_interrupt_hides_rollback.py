# case: SQL-192
# case: SQL-192 --second-row
# case: SQL-192 --conflict
"""The check of the caches interrupts a nested write, so SQLite rolls back without an error.

A program with a trace callback inserts a booking in a transaction. It then calls an SQL function,
which writes an optional audit row and discards that statement's error. The node restarts inside the
function. The outer statement or commit() must fail, or the booking must be stored. The nested
INSERT gets SQLITE_INTERRUPT, for which SQLite rolls back, and both succeed without the booking.

--second-row: no trace callback. The function runs for the second row of its query.
--conflict: no fault. With concurrent=1, the function loses a conflict, and then writes. The program
  writes a payment after the query, which must not be stored without the booking.
--control: no trace callback, and the function runs for the first row.
"""

import sqlite3
import sys
import threading
import time

from harness import run_reproduction
from sqlite_fixture import (
    create_cluster,
    get_result_code,
    get_uri,
    load_extension,
    open_database,
    query_rows,
    query_value,
)


def reproduce_fault():
    has_conflict = "--conflict" in sys.argv
    load_extension()
    with create_cluster(node_count=2, disk_size="16MiB") as cluster:
        options = "&concurrent=1" * has_conflict
        other = open_database(get_uri(cluster, 0, "tickets", options))
        other.executescript(
            "CREATE TABLE booking(seat); CREATE TABLE audit(seat); CREATE TABLE payment(seat);"
            "CREATE TABLE fare(amount); INSERT INTO fare VALUES (1)")
        job = open_database(get_uri(cluster, 1, "tickets", options))
        if "--control" not in sys.argv and "--second-row" not in sys.argv:
            job.set_trace_callback(lambda _: None)
        nested_results = []

        def write_audit_row():
            if has_conflict:
                update.start()
                time.sleep(0.3)
                nested_results.append(query_rows(job, "SELECT amount FROM fare"))
            else:
                cluster.stop_node(1)
                cluster.start_node(1)
                cluster.wait_until_healthy()
            nested_results.append(query_rows(job, "INSERT INTO audit VALUES (7)"))

        def run_transaction():
            job.execute("BEGIN")
            job.execute("INSERT INTO booking VALUES (7)")
            prefix = "SELECT 0 UNION ALL " * ("--second-row" in sys.argv)
            job.execute(prefix + "SELECT write_audit_row()").fetchall()
            if has_conflict:
                reader.rollback()
                update.join()
                job.execute("INSERT INTO payment VALUES (7)")
            job.commit()

        job.create_function("write_audit_row", 0, write_audit_row)
        if has_conflict:
            # A commit waits for a reader of the fare, and the job's read times out behind it.
            reader = open_database(get_uri(cluster, 0, "tickets", options))
            reader.execute("BEGIN")
            query_value(reader, "SELECT amount FROM fare")
            other.execute("PRAGMA busy_timeout = 10000")
            update = threading.Thread(target=query_rows, args=(other, "UPDATE fare SET amount = 2"))
        code = get_result_code(run_transaction)
        job.close()
        auditor = sqlite3.connect(get_uri(cluster, 0, "tickets"), uri=True, timeout=10)
        counts = [query_value(auditor, f"SELECT count(*) FROM {table}")
                  for table in ("booking", "payment")]
    return counts[0] == 0 and (code == "SQLITE_OK" or counts[1] != 0), (
        f"the transaction returned {code}; bookings and payments: {counts}; "
        f"nested statements: {nested_results}")


run_reproduction(reproduce_fault)
