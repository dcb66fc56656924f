# case: SQL-8
"""After SQLITE_IOERR from the outermost RELEASE, the transaction has not ended, and later writes
are lost.

Default mode. The node restarts inside the transaction. The client follows the manual, which says
that the transaction has ended, and makes 5 autocommit inserts. Control: BEGIN and COMMIT instead of
SAVEPOINT and RELEASE.
"""

import signal
import sys

from harness import Cluster, run_reproduction
from sqlite_fixture import get_result_code, get_uri, load_extension, open_database


def run_case():
    begin_statement, commit_statement = (
        ("BEGIN", "COMMIT") if "--control" in sys.argv else ("SAVEPOINT sale", "RELEASE sale")
    )
    load_extension()
    with Cluster(2) as cluster:
        writer = open_database(get_uri(cluster, 1, "tickets"))
        writer.execute("CREATE TABLE sales(seat)")
        writer.execute(begin_statement)
        writer.execute("INSERT INTO sales VALUES (0)")
        cluster.stop_node(1, signal.SIGTERM)
        cluster.start_node(1)
        cluster.wait_until_healthy()
        code = get_result_code(writer.execute, commit_statement)
        print(f"{commit_statement}: {code}, in_transaction={writer.in_transaction}")
        confirmed_count = sum(
            get_result_code(writer.execute, "INSERT INTO sales VALUES (?)", [seat]) == "SQLITE_OK"
            for seat in range(1, 6)
        )
        writer.close()
        reader = open_database(get_uri(cluster, 0, "tickets"))
        (row_count,) = reader.execute("SELECT count(*) FROM sales WHERE seat > 0").fetchone()
        return (
            row_count != confirmed_count,
            f"rows of successful inserts: expected {confirmed_count}, actual {row_count}",
        )


run_reproduction(run_case)
