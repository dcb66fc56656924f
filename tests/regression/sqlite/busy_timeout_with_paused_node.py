# case: SQL-17 @race
"""With a paused node, a statement waits 8 s for each call of the busy handler.

The connection has Python's default busy_timeout of 5 s, for which SQLite calls the handler about 60
times. Its node is paused, and is evicted. Each of two statements must end within 45 s, which covers
the 9 s until an attached process is fenced, an attach timeout of 8 s, and busy_timeout.
With --control, the node is killed instead.
"""

import queue
import sqlite3
import sys
import time

from harness import run_reproduction, start_thread
from sqlite_fixture import open_backends

BUSY_TIMEOUT_S = 5
MAX_DURATION_S = 45
STATEMENT_COUNT = 2


def execute_inserts(connection, results):
    for _ in range(STATEMENT_COUNT):
        start_time = time.monotonic()
        try:
            connection.execute("INSERT INTO tickets VALUES (1)")
            result_code = "SQLITE_OK"
        except sqlite3.Error as error:
            result_code = error.sqlite_errorname
        results.put(f"{result_code} after {time.monotonic() - start_time:.1f} s")


def reproduce_fault():
    with open_backends(node_count=3) as (_, backend):
        connection = backend.open_connection(2, timeout=BUSY_TIMEOUT_S, check_same_thread=False)
        connection.execute("CREATE TABLE tickets(seat)")
        if "--control" in sys.argv:
            backend.cluster.stop_node(2)
        else:
            backend.cluster.pause_node(2)
        results, outcomes, has_fault = queue.SimpleQueue(), [], False
        start_thread(execute_inserts, connection, results)
        try:
            for _ in range(STATEMENT_COUNT):
                outcomes.append(results.get(timeout=MAX_DURATION_S))
        except queue.Empty:
            outcomes.append(f"no result after {MAX_DURATION_S} s")
            has_fault = True
    return (
        has_fault,
        f"expected an error within {MAX_DURATION_S} s for each statement, actual {outcomes}",
    )


run_reproduction(reproduce_fault)
