# case: SQL-9
"""With concurrent=1, a repeated commit reports success and stores nothing.

--case python-commit   A reader delays the commit beyond its timeout, and Connection.commit() is
repeated.
--case release         The same with the outermost RELEASE.
--case fts5            A free-list conflict in COMMIT gives SQLITE_BUSY, which promises that COMMIT
can be repeated.
Control: the default mode, and for fts5 no conflict.
"""

import argparse
import threading

from harness import Cluster, run_reproduction
from sqlite_fixture import get_result_code, get_uri, load_extension, open_database


def run_timeout_case(cluster, case, is_control):
    options = "" if is_control else "&concurrent=1"
    writer, reader = (open_database(get_uri(cluster, node_id, case, options)) for node_id in (0, 1))
    writer.execute("CREATE TABLE sales(seat)")
    writer.execute("SAVEPOINT sale" if case == "release" else "BEGIN")
    writer.execute("INSERT INTO sales VALUES (7)")
    reader.execute("BEGIN")
    reader.execute("SELECT * FROM sales").fetchall()
    commit_call = (writer.execute, "RELEASE sale") if case == "release" else (writer.commit,)
    reader_timer = threading.Timer(2, reader.commit)
    reader_timer.start()
    codes = [get_result_code(*commit_call)]
    reader_timer.join()
    if codes[0].startswith("SQLITE_BUSY"):
        codes.append(get_result_code(*commit_call))
    (row_count,) = reader.execute("SELECT count(*) FROM sales").fetchone()
    return "SQLITE_OK" in codes and row_count == 0, f"{codes}, {row_count} rows"


def run_fts5_case(cluster, is_control):
    writer, other = (
        open_database(get_uri(cluster, node_id, "fts5", "&concurrent=1")) for node_id in (0, 1)
    )
    other.executescript(
        "CREATE VIRTUAL TABLE notes USING fts5(text); CREATE TABLE blobs(data);INSERT INTO blobs"
        " VALUES (zeroblob(50000)), (zeroblob(50000)); DELETE FROM blobs WHERE rowid = 1"
    )
    writer.execute("BEGIN")
    writer.execute("INSERT INTO notes VALUES (?)", [" ".join(f"w{index}" for index in range(700))])
    if not is_control:
        # A database with a virtual table has one writer, so the conflict cannot arise.
        assert get_result_code(other.execute, "DELETE FROM blobs") == "SQLITE_BUSY"
    codes = [get_result_code(writer.execute, "COMMIT")]
    if codes == ["SQLITE_BUSY"]:
        codes.append(get_result_code(writer.execute, "COMMIT"))
    (row_count,) = other.execute("SELECT count(*) FROM notes").fetchone()
    return (
        codes[0] != "SQLITE_BUSY_SNAPSHOT"
        and codes[0].startswith(("SQLITE_BUSY", "SQLITE_OK"))
        and row_count == 0,
        f"{codes}, {row_count} rows",
    )


def run_cases():
    cases = ["python-commit", "release", "fts5"]
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--case", choices=cases, action="append")
    arguments = parser.parse_args()
    load_extension()
    with Cluster(2) as cluster:
        results = {
            case: (
                run_fts5_case(cluster, arguments.control)
                if case == "fts5"
                else run_timeout_case(cluster, case, arguments.control)
            )
            for case in arguments.case or cases
        }
    outcomes = "; ".join(f"{case}: {text}" for case, (_, text) in results.items())
    return (
        any(has_fault for has_fault, _ in results.values()),
        f"expected 1 row after the repeated commit, actual {outcomes}",
    )


run_reproduction(run_cases)
