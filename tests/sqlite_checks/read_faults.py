"""Fails each disk read of statements in which SQLite or a virtual table may discard an error.

The program continues after an error, and never rolls back. Each result must be an error or that of
stock SQLite, and the transaction must be stored whole or not at all. No statement may succeed after
the first error.
"""

import contextlib
import itertools
import random
import sqlite3

from sqlite_checks.io_faults import IoFaults
from sqlite_checks.report import Report
from support.sqlite import connect_uri, get_mode_parameter, get_uri

# The rows of `padding` separate the other pages, so that read-ahead does not load them.
SCHEMA = [
    "CREATE TABLE a(n, m); INSERT INTO a VALUES (0, 0); CREATE INDEX i ON a(n)",
    "CREATE TABLE b(m, n); INSERT INTO b VALUES (1, 2)",
    "CREATE VIRTUAL TABLE f5 USING fts5(body); INSERT INTO f5 VALUES ('word'), ('other')",
    "CREATE VIRTUAL TABLE f4 USING fts4(body); INSERT INTO f4 VALUES (printf('word%9000c', ' '))",
    "CREATE VIRTUAL TABLE r USING rtree(id, x, y, +label); INSERT INTO r VALUES (1, 0, 1, 'one')",
    "CREATE VIEW v AS SELECT * FROM f5",
    "ANALYZE"]
STATEMENTS = [
    "PRAGMA table_list", "SELECT * FROM pragma_table_list", "PRAGMA temp.table_list",
    "SELECT * FROM pragma_table_info('f5')", "PRAGMA integrity_check", "PRAGMA quick_check",
    "PRAGMA optimize", "ANALYZE", "REINDEX", "ALTER TABLE a ADD COLUMN k",
    "ALTER TABLE b RENAME TO c", "ALTER TABLE b DROP COLUMN m", "ALTER TABLE f5 RENAME TO g5",
    "SELECT rowid, rank FROM f5('word')", "INSERT INTO f5 VALUES ('word')", "DELETE FROM f5",
    "INSERT INTO f5(f5) VALUES ('integrity-check')", "INSERT INTO f5(f5) VALUES ('rebuild')",
    "SELECT docid FROM f4 WHERE f4 MATCH 'word'", "INSERT INTO f4(f4) VALUES ('integrity-check')",
    "INSERT INTO f4(f4) VALUES ('rebuild')", "SELECT label FROM r WHERE id = 1",
    "INSERT INTO r VALUES (2, 0, 1, 'two')", "DROP TABLE r", "SELECT * FROM w",
    "INSERT INTO t SELECT y.name FROM sqlite_schema AS x, pragma_table_info(x.name) AS y"]
PREFIXES = [[], ["BEGIN", "SELECT * FROM a"], ["BEGIN", "UPDATE a SET m = 1"],
            ["BEGIN", "DROP INDEX i", "CREATE TEMP TABLE x(n)"]]
TEMPORARY_SCHEMA = ["CREATE TEMP VIEW w AS SELECT * FROM f5", "CREATE TEMP TABLE t(name)"]


def create_template():
    template = connect_uri("file::memory:")
    template.execute("CREATE TABLE padding(body)")
    for script in SCHEMA:
        template.executescript(f"{script}; INSERT INTO padding VALUES (zeroblob(40000))")
    return template


def read_database(connection):
    """Returns the rows of the ordinary tables, which include those of the virtual ones."""
    schema = connection.execute("SELECT name, type, rootpage, sql FROM sqlite_schema").fetchall()
    return schema, [connection.execute(f"SELECT * FROM {name}").fetchall()
                    for name, kind, root_page, _ in schema if kind == "table" and root_page]


def run_program(connection, statements):
    """Returns the sorted rows or the error of each statement, and of Python's commit().

    BEGIN always succeeds, and has no result.
    """
    results = []
    for sql in [*statements, None]:
        try:
            if sql == "BEGIN":
                connection.execute(sql)
            else:
                results.append(sorted(connection.execute(sql)) if sql else connection.commit())
        except (sqlite3.Error, MemoryError) as error:
            results.append(error)
    return results


def find_violation(results, expected_results, content, old_content, new_content):
    """Returns None if there is none."""
    error_index = next((index for index, result in enumerate(results)
                        if isinstance(result, Exception)), len(results))
    if results[:error_index] != expected_results[:error_index]:
        return "wrong result"
    if error_index == len(results):
        return None if content == new_content else "confirmed transaction lost"
    if getattr(results[error_index], "sqlite_errorname", "").startswith("SQLITE_CORRUPT"):
        return "failure reported as damage"
    # commit() does nothing once the transaction has ended.
    if not all(isinstance(result, Exception) for result in results[error_index:-1]):
        return "statement succeeds after a failure"
    return None if content == old_content else "failed transaction stored"


def check_read_faults(cluster, seed, case_count, mode):
    report = Report()
    cases = list(itertools.product(PREFIXES, STATEMENTS))
    uri = get_uri(cluster, 0, "db")
    with (IoFaults() as faults, contextlib.closing(create_template()) as template,
          contextlib.closing(connect_uri(uri)) as observer):
        old_content = read_database(template)
        for prefix, sql in random.Random(seed).sample(cases, min(case_count, len(cases))):
            statements = [*TEMPORARY_SCHEMA, *prefix, sql]
            if prefix:
                statements.append("SELECT * FROM temp.sqlite_schema")
            with contextlib.closing(connect_uri("file::memory:")) as stock:
                template.backup(stock)
                expected_results, new_content = run_program(stock, statements), read_database(stock)
            for call_index in itertools.count():
                if read_database(observer) != old_content:
                    template.backup(observer)
                with contextlib.closing(connect_uri(uri + get_mode_parameter(mode, 1))) as shared:
                    results, has_fault = faults.run_with_fault(
                        lambda: run_program(shared, statements), "disk/read", call_index)
                report.counts["failed reads"] += has_fault
                report.counts.update([
                    "programs with " + getattr(result, "sqlite_errorname", "SQLITE_NOMEM")
                    for result in results if isinstance(result, Exception)][:1])
                if violation := find_violation(results, expected_results, read_database(observer),
                                               old_content, new_content):
                    report.add_violation(violation, f"read {call_index} of {statements}: {results}")
                if not has_fault:
                    break
    return report
