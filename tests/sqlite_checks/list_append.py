"""Records a history of concurrent appends and reads, beside DDL, VACUUM and exports.

A list is stored in one of three ways: in one row, which exposes lost updates and write skew; as a
range of rows, which exposes phantoms; or in the definition of a view, so that DDL appends to it.
"""

import concurrent.futures
import contextlib
import itertools
import random
import sqlite3
import tempfile
import time

from sqlite_checks.history_checker import Transaction, check_history
from sqlite_checks.report import Report
from support.sqlite import connect_uri, get_mode_parameter, get_uri

CONNECTIONS_PER_NODE = 2
ACTIVE_KEY_COUNT = 16
TRANSACTIONS_PER_KEY = 20  # The range of active keys advances, which keeps the lists short.
VIEW_KEY = -1
RANGE_SIZE = 1_000_000
TABLE_COLUMNS = "(id INTEGER PRIMARY KEY, value, padding)"
MAINTENANCE_SCRIPTS = {
    "VACUUM": "VACUUM",
    "CREATE INDEX": "CREATE INDEX IF NOT EXISTS element_by_value ON element(value)",
    "DROP INDEX": "DROP INDEX IF EXISTS element_by_value",
    "incremental_vacuum": "PRAGMA incremental_vacuum",
    "table copy": f"""BEGIN; CREATE TABLE copy{TABLE_COLUMNS}; INSERT INTO copy SELECT * FROM list;
                      DROP TABLE list; ALTER TABLE copy RENAME TO list; COMMIT"""}


def get_range_condition(key):
    return f"id BETWEEN {key * RANGE_SIZE} AND {(key + 1) * RANGE_SIZE - 1}"


def get_read_query(key):
    if key == VIEW_KEY:
        return "SELECT value FROM list_view"
    if key % 2:
        return f"SELECT value FROM list WHERE id = {key}"
    return f"SELECT group_concat(value, ' ') FROM element WHERE {get_range_condition(key)}"


def read_lists(connection, keys):
    """Returns the operations of a single SELECT."""
    rows = connection.execute(" UNION ALL ".join(map(get_read_query, keys))).fetchall()
    return [("read", key, (text or "").split()) for key, (text,) in zip(keys, rows, strict=True)]


def create_database(connection, choices, key_count):
    connection.executescript(f"""
        PRAGMA page_size = {choices.choice([1024, 4096, 4096, 4096, 8192])};
        PRAGMA auto_vacuum = {choices.choice(["NONE"] * 4 + ["FULL", "INCREMENTAL"])};
        CREATE TABLE list{TABLE_COLUMNS};
        CREATE TABLE element{TABLE_COLUMNS};
        CREATE VIEW list_view AS SELECT '' AS value;
        WITH RECURSIVE s(i) AS (VALUES(0) UNION ALL SELECT i + 1 FROM s LIMIT {key_count})
        INSERT INTO list SELECT i, '', zeroblob(2100) FROM s;
        INSERT INTO element SELECT id * {RANGE_SIZE}, NULL, padding FROM list""")


class Worker:
    """One connection's part of the history. Without `is_isolated`, each statement commits."""

    def __init__(self, connection, name, is_isolated, is_concurrent):
        self.transactions = []
        self.report = Report()
        self._connection = connection
        self._random = random.Random(name)
        self._elements = (f"{name}.{number}" for number in itertools.count())
        self._is_isolated = is_isolated
        self._busy_codes = ["SQLITE_BUSY"]
        if is_concurrent:
            self._busy_codes += ["SQLITE_BUSY_SNAPSHOT", "SQLITE_IOERR_BLOCKED"]
        self._operations = []

    def run_transaction(self, active_keys):
        weights = {self._run_read_write: 50, self._run_write_skew: 15, self._run_read_only: 10,
                   self._run_single_read: 10, self._run_single_append: 10,
                   self._run_view_append: 1, self._run_maintenance: 2, self._run_export: 1,
                   self._run_integrity_check: 0.5}
        run_body, = self._random.choices(list(weights), weights.values())
        kind = run_body.__name__.removeprefix("_run_")
        self._operations = []
        start_time = time.monotonic()
        try:
            run_body(self._random.choices(active_keys, k=self._random.randint(2, 5)))
            self.report.counts["committed"] += 1
            self.report.counts[f"committed: {kind}"] += 1
        except sqlite3.DatabaseError as error:
            self._connection.rollback()
            self._discard_appends(0)
            self.report.counts[f"failed with {error.sqlite_errorname}"] += 1
            if error.sqlite_errorname not in self._busy_codes or kind == "single_read":
                self.report.add_violation("unexpected error", f"{kind}: {error!r}")
        self.transactions.append(Transaction(self._operations, start_time, time.monotonic()))

    def _discard_appends(self, first_index):
        """Reads of other lists stay in the history: they must be consistent despite a rollback."""
        if self._is_isolated:
            operations = self._operations[first_index:]
            keys = {key for kind, key, _ in operations if kind == "append"}
            self._operations[first_index:] = [o for o in operations if o[1] not in keys]

    def _control_transaction(self, sql):
        if self._is_isolated:
            self._connection.execute(sql)

    def _read_list(self, key):
        self._operations += read_lists(self._connection, [key])

    def _append_element(self, key):
        element = next(self._elements)
        if key % 2:
            self._connection.execute("UPDATE list SET value = value || ' ' || ? WHERE id = ?",
                                     (element, key))
        else:
            size, = self._random.choices([10, 1500, 9000, 300_000], [100, 80, 20, 1])
            self._connection.execute(
                "INSERT INTO element SELECT max(id) + 1, ?, printf('%.*c', ?, 'x') FROM element "
                f"WHERE {get_range_condition(key)}", (element, size))
        self._operations.append(("append", key, element))

    def _run_read_write(self, keys):
        self._control_transaction(self._random.choice(["BEGIN", "BEGIN IMMEDIATE"] * 20
                                                      + ["BEGIN EXCLUSIVE"]))
        for key in keys:
            operation_count = len(self._operations)
            self._control_transaction("SAVEPOINT step")
            self._random.choice([self._read_list, self._append_element])(key)
            if self._random.random() < 0.1:
                self._control_transaction("ROLLBACK TO step")
                self._discard_appends(operation_count)
        self._control_transaction("COMMIT")

    def _run_write_skew(self, keys):
        self._control_transaction("BEGIN")
        self._run_single_read(keys)
        self._append_element(keys[0])
        self._control_transaction("COMMIT")

    def _run_read_only(self, keys):
        self._control_transaction("BEGIN")
        for key in keys * 2:
            self._read_list(key)
        self._control_transaction("COMMIT")

    def _run_single_read(self, keys):
        self._operations += read_lists(self._connection, [*keys, VIEW_KEY])

    def _run_single_append(self, keys):
        self._append_element(keys[0])

    def _run_view_append(self, keys):
        element = next(self._elements)
        self._connection.execute("BEGIN")
        self._run_single_read(keys)
        text = " ".join([*self._operations[-1][2], element])
        self._connection.execute("DROP VIEW list_view")
        self._connection.execute(f"CREATE VIEW list_view AS SELECT '{text}' AS value")
        self._connection.execute("COMMIT")
        self._operations.append(("append", VIEW_KEY, element))

    def _run_maintenance(self, _):
        name = self._random.choice(list(MAINTENANCE_SCRIPTS))
        self._connection.executescript(MAINTENANCE_SCRIPTS[name])
        self.report.counts[f"committed: maintenance: {name}"] += 1

    def _run_export(self, keys):
        with tempfile.NamedTemporaryFile() as file, contextlib.closing(
                sqlite3.connect(file.name)) as copy:
            if self._random.random() < 0.5:
                self._connection.execute("VACUUM INTO ?", (file.name,))
            else:
                self._connection.backup(copy)
            self.report.check_integrity(copy)
            self._operations += read_lists(copy, [*keys, VIEW_KEY])

    def _run_integrity_check(self, _):
        self.report.check_integrity(self._connection)


def check_serializability(cluster, seed, transaction_count, mode, is_isolated=True):
    key_count = transaction_count // TRANSACTIONS_PER_KEY + ACTIVE_KEY_COUNT
    transaction_indexes = iter(range(transaction_count))

    def open_connection(index):
        uri = get_uri(cluster, index % cluster.node_count, f"lists-{seed}")
        uri += get_mode_parameter(mode, index)
        return contextlib.closing(connect_uri(uri + ("&cache_pages=128" if index % 2 else "")))

    def run_worker(index):
        with open_connection(index) as connection:
            worker = Worker(connection, f"{seed}.{index}", is_isolated,
                            bool(get_mode_parameter(mode, index)))
            for transaction_index in transaction_indexes:
                first_key = transaction_index // TRANSACTIONS_PER_KEY
                worker.run_transaction(range(first_key, first_key + ACTIVE_KEY_COUNT))
        return worker

    report = Report()
    worker_count = cluster.node_count * CONNECTIONS_PER_NODE
    with open_connection(0) as connection:
        create_database(connection, random.Random(seed), key_count)
        with concurrent.futures.ThreadPoolExecutor(worker_count) as executor:
            workers = list(executor.map(run_worker, range(worker_count)))
        report.check_integrity(connection)
        final_lists = {key: elements for table_key in range(key_count)
                       for _, key, elements in read_lists(connection, [table_key, VIEW_KEY])}
    for worker in workers:
        report.merge_report(worker.report)
    check_history([t for worker in workers for t in worker.transactions], final_lists, report)
    return report
