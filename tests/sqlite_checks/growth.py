"""Interleaves transactions that append pages, so that their commits must renumber them.

Each connection has a table of its own, and stock SQLite runs its statements in a private database.
"""

import contextlib
import random
import sqlite3

from sqlite_checks.differential import register_functions
from sqlite_checks.report import Report
from support.sqlite import connect_uri, get_uri, is_lock_conflict, query_value

TABLE_DEFINITIONS = [
    "CREATE TABLE {0}(k INTEGER PRIMARY KEY, v)",
    "CREATE TABLE {0}(k INTEGER PRIMARY KEY, v); CREATE INDEX {0}_by_v ON {0}(v)",
    "CREATE TABLE {0}(k, v, PRIMARY KEY (v, k)) WITHOUT ROWID",
    "CREATE TABLE {0}(k, v); CREATE INDEX {0}_by_k ON {0}(k, length(v))"]


class Writer:
    def __init__(self, stack, uri, index):
        self._table = f"t{index}"
        self._shared = stack.enter_context(contextlib.closing(connect_uri(uri, timeout=0)))
        self._local = stack.enter_context(contextlib.closing(connect_uri("file::memory:")))
        self._local.executescript(TABLE_DEFINITIONS[index].format(self._table))
        register_functions(self._shared)
        register_functions(self._local)

    def run_statement(self, sql):
        """Returns false, after a rollback, if `sql` has a lock conflict."""
        try:
            self._shared.execute(sql)
        except sqlite3.OperationalError as error:
            if not is_lock_conflict(error):
                raise
            self._shared.rollback()
            self._local.rollback()
            return False
        self._local.execute(sql)
        return True

    def write_rows(self, choices, page_size):
        """Mostly inserts, because a free page would prevent renumbering."""
        for _ in range(choices.randint(1, 6)):
            key = choices.randrange(-2**63, 2**63) >> choices.randrange(56)  # Any varint length.
            size = choices.randrange(choices.choice([40, page_size // 3, page_size, 4 * page_size]))
            value = choices.choice([f"make_blob({key}, {size})", f"zeroblob({size})"])
            statements = [f"INSERT OR IGNORE INTO {self._table} VALUES ({key}, {value})"]
            if choices.random() < 0.02:
                statements.append(f"DELETE FROM {self._table} WHERE k % 200 = {key % 200}")
            if choices.random() < 0.3:
                statements = ["SAVEPOINT s", *statements,
                              choices.choice(["ROLLBACK TO s", "RELEASE s"])]
            if not all(map(self.run_statement, statements)):
                return False
        return True

    def compare_rows(self, observer, report):
        query = f"SELECT * FROM {self._table} ORDER BY k, v"
        expected = self._local.execute(query).fetchall()
        for connection in (self._shared, observer):
            if connection.execute(query).fetchall() != expected:
                report.add_violation("result differs from stock SQLite", query)


def run_round(observer, writers, choices, report):
    """Every writer begins before the first one commits."""
    if query_value(observer, "PRAGMA freelist_count"):
        report.check_integrity(observer)  # VACUUM would repair a leaked page.
        observer.execute("VACUUM")
    page_size = query_value(observer, "PRAGMA page_size")
    page_counts = [query_value(observer, "PRAGMA page_count")]
    for writer in writers:
        writer.run_statement(f"PRAGMA cache_size = {choices.choice([1, 2000])}")
        writer.run_statement("BEGIN")
    for writer in [writer for writer in writers if writer.write_rows(choices, page_size)]:
        report.counts["committed" if writer.run_statement("COMMIT") else "refused"] += 1
        page_counts.append(query_value(observer, "PRAGMA page_count"))
        report.counts["renumbered"] += page_counts[0] < page_counts[-2] < page_counts[-1]


def check_growth(cluster, seed, round_count):
    report, choices = Report(), random.Random(seed)
    uris = [get_uri(cluster, index % cluster.node_count, f"growth-{seed}") + "&concurrent=1"
            for index in range(len(TABLE_DEFINITIONS))]
    with contextlib.ExitStack() as stack:
        observer = stack.enter_context(contextlib.closing(connect_uri(uris[0])))
        observer.execute(f"PRAGMA page_size = {choices.choice([4096, 4096, 4096, 8192, 16384])}")
        for index, definition in enumerate(TABLE_DEFINITIONS):
            observer.executescript(definition.format(f"t{index}"))
        writers = [Writer(stack, uri, index) for index, uri in enumerate(uris)]
        for _ in range(round_count):
            run_round(observer, choices.sample(writers, len(writers)), choices, report)
        report.check_integrity(observer)
        for writer in writers:
            writer.compare_rows(observer, report)
    return report
