# case: SQL-192
# case: SQL-192 --fts5
"""With a trace callback and a virtual table, ROLLBACK fails after the loss of the locks.

A program with a trace callback writes to an R-Tree in a transaction, and its node restarts. It has
no open cursor and no busy statement. ROLLBACK must succeed, also on a disabled connection. It gets
SQLITE_INTERRUPT, and the transaction stays open: the table's own blob handle counts as an executing
statement that is not transaction control.

--fts5: the table is a full-text index.
--control: no trace callback.
"""

import sys

from harness import run_reproduction
from sqlite_fixture import create_cluster, get_result_code, get_uri, load_extension, open_database


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=2, disk_size="16MiB") as cluster:
        job = open_database(get_uri(cluster, 1, "tickets"))
        module = "fts5" if "--fts5" in sys.argv else "rtree"
        job.execute(f"CREATE VIRTUAL TABLE zone USING {module}(id, low, high)")
        job.close()
        job = open_database(get_uri(cluster, 1, "tickets"))
        if "--control" not in sys.argv:
            job.set_trace_callback(lambda _: None)
        job.execute("BEGIN")
        job.execute("INSERT INTO zone VALUES (1, 2, 3)")
        cluster.stop_node(1)
        cluster.start_node(1)
        cluster.wait_until_healthy()
        code = get_result_code(job.rollback)
        is_open = job.in_transaction
        job.close()
    return code != "SQLITE_OK" or is_open, (
        f"expected: SQLITE_OK; ROLLBACK returned {code}, in_transaction={is_open}")


run_reproduction(reproduce_fault)
