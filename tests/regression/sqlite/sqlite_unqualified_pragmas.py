# case: SQL-7
"""Unqualified journal_mode=OFF and locking_mode=EXCLUSIVE reach an attached shared database.

savepoint   With journal_mode=OFF, ROLLBACK TO undoes nothing, and COMMIT stores the changes.
rollback    With both pragmas, the next commit stores a part of a transaction that ended with
ROLLBACK. exclusive   With locking_mode=EXCLUSIVE, an idle connection blocks the readers of every
node.
Control: the pragmas name the schema, and are refused.
"""

import sys

from harness import Cluster, run_reproduction
from sqlite_fixture import get_result_code, get_uri, load_extension, open_database

CASES = {
    "savepoint": (
        ["journal_mode=OFF"],
        ["BEGIN", "SAVEPOINT sale", "UPDATE seats SET state = 1", "ROLLBACK TO sale", "COMMIT"],
    ),
    "rollback": (
        ["locking_mode=EXCLUSIVE", "journal_mode=OFF"],
        [
            "BEGIN",
            "UPDATE seats SET state = 1",
            "ROLLBACK",
            "UPDATE seats SET state = 2 WHERE rowid = 1",
        ],
    ),
    "exclusive": (["locking_mode=EXCLUSIVE"], ["UPDATE seats SET state = 2 WHERE rowid = 1"]),
}


def run_case(cluster, case):
    """Return the count of stored rows that were rolled back, or for `exclusive` the count of
    blocked readers."""
    pragmas, statements = CASES[case]
    reader = open_database(get_uri(cluster, 1, case))
    reader.executescript(
        "CREATE TABLE seats(state, padding); WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL"
        " SELECT n + 1 FROM numbers LIMIT 3000) INSERT INTO seats SELECT 0, zeroblob(2000) FROM"
        " numbers"
    )
    writer = open_database(f"file:{cluster.directory}/{case}.db?vfs=interlock-local")
    writer.execute("ATTACH ? AS shared", [get_uri(cluster, 0, case)])
    schema = "shared." if "--control" in sys.argv else ""
    statements = [f"PRAGMA {schema}{pragma}" for pragma in pragmas] + statements
    print(case, [get_result_code(writer.execute, statement) for statement in statements])
    if case == "exclusive":
        return int(get_result_code(reader.execute, "SELECT count(*) FROM seats") != "SQLITE_OK")
    writer.close()
    return reader.execute("SELECT count(*) FROM seats WHERE state = 1").fetchone()[0]


def run_cases():
    load_extension()
    with Cluster(2) as cluster:
        counts = {case: run_case(cluster, case) for case in CASES}
    return (
        any(counts.values()),
        f"stored rows that were rolled back, and blocked readers: expected 0, actual {counts}",
    )


run_reproduction(run_cases)
