# case: SQL-25
"""A default-mode query cannot read more pages than max_lock_count.

Trigger: no fault. A scan of 12,000 pages with max_lock_count = 10,000. With the default limit the
same happens at 61 GiB. --control has 6,000 pages.
"""

import sqlite3
import sys
import time

from harness import Cluster, run_reproduction
from sqlite_fixture import Backend, load_extension, query_value

ROW_COUNT = 6 if "--control" in sys.argv else 12
ROW_SIZE = 1000 * 4096


def run_scenario():
    load_extension()
    with Cluster(1, extra_config="[limits]\nmax_lock_count = 10000\n") as cluster:
        uri = Backend(cluster, "interlock").get_uri() + "&cache_pages=128"
        connection = sqlite3.connect(uri, uri=True, isolation_level=None)
        connection.execute("CREATE TABLE scans(image)")
        for _ in range(ROW_COUNT):
            connection.execute("INSERT INTO scans VALUES (randomblob(?))", (ROW_SIZE,))
        start_time = time.monotonic()
        try:
            actual = query_value(connection, "SELECT count(*) FROM scans WHERE image > x'00'")
        except sqlite3.Error as error:
            actual = f"{error.sqlite_errorname} after {time.monotonic() - start_time:.0f} s"
    return actual != ROW_COUNT, f"row count: expected {ROW_COUNT}, actual {actual}"


run_reproduction(run_scenario)
