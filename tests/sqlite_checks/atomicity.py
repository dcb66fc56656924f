"""Fails each I/O call of transactions on several databases, and compares with stock SQLite.

A round has one connection with two shared databases, a local one and a temporary one.
"""

import contextlib
import itertools
import random
import reprlib
import sqlite3

from sqlite_checks.differential import Mismatch, register_functions
from sqlite_checks.clusters import create_check_cluster
from sqlite_checks.io_faults import FAULTS, SHARED_FAULTS, IoFaults
from sqlite_checks.report import Report
from support.cluster import TOLERANT_TIMING
from support.sqlite import connect_uri, get_local_uri, get_mode_parameter, get_uri

DISK_SIZE_MIB = 8
SHARED_NAMES = ("first", "second")
NAMES = (*SHARED_NAMES, "local", "temp")
# The databases that a round's transaction changes, in turn.
CHANGED_NAMES = [("first", "local"), ("first", "temp"), ("first", "second"), ("second",),
                 ("local", "temp"), ("second", "temp"), ("first",), NAMES]
# These can come after the commit point, so that SQLITE_IOERR leaves the outcome unknown.
LATE_FAULTS = ("disk/write", "local/truncate", "local/unlink")


def read_content(connection, schema="main"):
    content = connection.execute(f"PRAGMA {schema}.integrity_check").fetchall()
    if connection.execute(f"SELECT name FROM {schema}.sqlite_schema").fetchall():
        content += ["t", *connection.execute(f"SELECT * FROM {schema}.t")]
    return content


def list_statements(schema, seed, size):
    """They replace the table's row with one of `size` bytes."""
    return [f"CREATE TABLE IF NOT EXISTS {schema}.t(body)", f"DELETE FROM {schema}.t",
            f"INSERT INTO {schema}.t VALUES (make_blob({seed}, {size}))"]


def run_statements(connection, statements):
    """Returns the name of the result code, and the statement that failed."""
    for sql in statements:
        try:
            connection.execute(sql)
        except sqlite3.Error as error:
            return error.sqlite_errorname, sql
    return "SQLITE_OK", None


class Round(contextlib.ExitStack):
    """Stock SQLite has a private copy of each database, with the transactions that committed."""

    def __init__(self, cluster, choices, mode, changed_names, faults, report):
        super().__init__()
        self._cluster, self._choices, self._mode = cluster, choices, mode
        self._changed_names, self._faults, self._report = changed_names, faults, report
        self._begin = choices.choice(["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"])
        main_name, *attached_names = choices.sample(NAMES[:3], 3)
        self._schemas = {main_name: "main"} | {name: name for name in (*attached_names, "temp")}
        self.enter_context(contextlib.chdir(cluster.directory))
        self._cache_sizes = {}
        self._connection = self._connect_databases()
        self._observers = {name: self._open_database(self._get_uri(name, 1)) for name in NAMES[:3]}
        self._copies = {name: self._open_database("file::memory:") for name in NAMES}
        for name in NAMES:
            self._initialize_database(name)

    def run_trials(self):
        for name in sorted(set(self._changed_names) & set(SHARED_NAMES)):
            self._run_trial(self._choose_sizes() | {name: DISK_SIZE_MIB << 20}, "disk/full", 0)
        for fault in self._choices.sample(FAULTS, len(FAULTS)):
            sizes = self._choose_sizes()
            for call_index in itertools.count():
                if not self._run_trial(sizes, fault, call_index):
                    break

    def _get_uri(self, name, node_id):
        if name == "local":
            return get_local_uri("local.db")
        parameter = get_mode_parameter(self._mode, SHARED_NAMES.index(name))
        return get_uri(self._cluster, node_id, name) + parameter

    def _open_database(self, uri):
        connection = self.enter_context(contextlib.closing(connect_uri(uri)))
        register_functions(connection)
        return connection

    def _connect_databases(self):
        main_name, *attached_names, _ = self._schemas
        connection = self._open_database(self._get_uri(main_name, 0))
        # With a journal file, stock SQLite skips the rollback of `temp` once that of `main` has
        # deleted the super-journal.
        connection.execute("PRAGMA temp.journal_mode=MEMORY")
        for name in attached_names:
            connection.execute(f"ATTACH ? AS {name}", (self._get_uri(name, 0),))
        for schema, size in self._cache_sizes.items():
            connection.execute(f"PRAGMA {schema}.cache_size={size}")
        return connection

    def _replace_connection(self):
        """The temporary database ends with the connection, so the new one gets its copy."""
        self._connection.close()
        self._connection = self._connect_databases()
        if len(content := read_content(self._copies["temp"])) > 1:
            self._connection.execute("CREATE TABLE temp.t(body)")
            self._connection.executemany("INSERT INTO temp.t VALUES (?)", content[2:])

    def _initialize_database(self, name):
        """Leaves it new, without a table, or with one row."""
        schema = self._schemas[name]
        self._cache_sizes[schema] = self._choices.choice([2, 8, 2000])
        self._connection.execute(f"PRAGMA {schema}.cache_size={self._cache_sizes[schema]}")
        size = self._choices.choice([None, None, 0, 10, 100_000, 300_000])
        auto_vacuum = self._choices.choice(["NONE", "FULL", "FULL"])
        if size is None:
            return
        for connection, schema in ((self._connection, schema), (self._copies[name], "main")):
            connection.executescript(";".join([
                f"PRAGMA {schema}.auto_vacuum={auto_vacuum}", *list_statements(schema, 0, size),
                f"DROP TABLE {schema}.t" if size == 0 else ""]))

    def _choose_sizes(self):
        return {name: self._choices.choice([10, 40_000, 300_000 if name in SHARED_NAMES else 9000])
                for name in self._changed_names}

    def _run_trial(self, sizes, fault, call_index):
        """Returns whether the transaction has reached the fault."""
        seed = self._choices.getrandbits(32)
        statements = [sql for name, size in sizes.items()
                      for sql in list_statements(self._schemas[name], seed, size)]
        (code, failed_sql), has_fault = self._faults.run_with_fault(
            lambda: run_statements(self._connection, [self._begin, *statements, "COMMIT"]),
            fault, call_index)
        self._connection.rollback()
        self._report.counts[f"transactions with {code}"] += 1
        self._report.counts[f"faults of {fault}"] += has_fault or fault == "disk/full"
        context = (f"{self._begin} on {self._schemas}, {sizes}, call {call_index} of {fault}: "
                   f"{code} from {failed_sql}")
        is_refused = len(set(sizes) - {"temp"}) > 1
        expected_code = ("SQLITE_IOERR" if is_refused
                         else "SQLITE_FULL" if fault == "disk/full" else "SQLITE_OK")
        if not code.startswith(expected_code) and (not has_fault or code == "SQLITE_OK"):
            raise Mismatch(f"{context}, expected {expected_code}")
        is_unknown = (has_fault and fault in LATE_FAULTS and not is_refused
                      and failed_sql == "COMMIT" and code.startswith("SQLITE_IOERR"))
        if run_statements(self._connection, ["SELECT * FROM temp.sqlite_schema"])[1]:
            if not has_fault or code == "SQLITE_OK":
                raise Mismatch(f"{context}; the connection is disabled without a failure")
            self._report.counts["disabled connections"] += 1
            self._replace_connection()
        elif has_fault and fault in SHARED_FAULTS and code not in ("SQLITE_OK", "SQLITE_FULL"):
            if not is_refused:
                raise Mismatch(f"{context}; the connection is not disabled")
        for name in NAMES:
            contents = self._read_contents(name, context)
            copy = self._copies[name]
            if name in sizes and (code == "SQLITE_OK"
                                  or (is_unknown and contents[0] != read_content(copy))):
                copy.executescript(";".join(list_statements("main", seed, sizes[name])))
            if contents != [expected := read_content(copy)] * len(contents):
                raise Mismatch(f"{context}; {name}: expected {reprlib.repr(expected)}, "
                               f"actual {reprlib.repr(contents)}")
        return has_fault

    def _read_contents(self, name, context):
        """Returns what the round's connection reads, and what one on another node reads."""
        try:
            return [read_content(self._connection, self._schemas[name]),
                    *([read_content(self._observers[name])] if name != "temp" else [])]
        except sqlite3.Error as error:
            raise Mismatch(f"{context}; {name}: {error.sqlite_errorname}") from error


def check_atomicity(seed, node_count, round_count, mode):
    report = Report()
    with IoFaults() as faults:
        for index, changed_names in zip(range(round_count), itertools.cycle(CHANGED_NAMES)):
            choices = random.Random(f"atomicity {seed} {index}")
            with create_check_cluster(node_count, TOLERANT_TIMING,
                                      f"{DISK_SIZE_MIB}MiB") as cluster:
                try:
                    with Round(cluster.start(), choices, mode, changed_names, faults,
                               report) as current_round:
                        current_round.run_trials()
                except Mismatch as error:
                    report.add_violation("database differs from the reported outcome",
                                         f"round {index}, {error}")
    return report
