# case: SQL-26
"""A running SQLite transaction cannot commit in its node's leave grace period (E16).

Trigger: SIGTERM to the node, 50 ms before COMMIT, with leave_grace_period_ms = 3000.
--control sends SIGTERM after the COMMIT.
"""

import sqlite3
import sys
import time

from harness import Cluster, run_reproduction
from sqlite_fixture import Backend, load_extension


def run_scenario():
    load_extension()
    with Cluster(2, extra_config="[sessions]\nleave_grace_period_ms = 3000\n") as cluster:
        connection = Backend(cluster, "interlock").open_connection(1)
        connection.executescript(
            "CREATE TABLE sales(seat); BEGIN IMMEDIATE; INSERT INTO sales VALUES (7)")
        if "--control" not in sys.argv:
            cluster.nodes[1].terminate()
        time.sleep(0.05)
        start_time, outcome = time.monotonic(), "SQLITE_OK"
        try:
            connection.execute("COMMIT")
        except sqlite3.Error as error:
            outcome = error.sqlite_errorname
        duration_s = time.monotonic() - start_time
        cluster.nodes[1].terminate()
    return outcome != "SQLITE_OK", (
        f"COMMIT: expected SQLITE_OK, actual {outcome} after {duration_s:.1f} s")


run_reproduction(run_scenario)
