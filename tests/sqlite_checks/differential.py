"""Runs the same random SQL on the shared disk and in stock SQLite on a local file."""

import contextlib
import random
import reprlib
import sqlite3
import struct
import tempfile

from sqlite_checks.random_sql import PRAGMA_VALUES, TABLES, SqlGenerator
from sqlite_checks.report import Report
from sqlite_checks.statistics_loads import StatisticsLoads
from support.sqlite import connect_uri, get_mode_parameter, get_uri, query_value
from support.waiting import TIMEOUT

CONNECTION_COUNT = 4
CHANGE_COUNTER_OFFSETS = (24, 92)
FIRST_TRUNK_PAGE_OFFSET = 32
CONFLICT_CODES = ("SQLITE_BUSY_SNAPSHOT", "SQLITE_IOERR_BLOCKED", "SQLITE_IOERR_LOCK")
# SQLite reports these if it gets no lock to check for a new schema, or to load it.
SCHEMA_CODES = ("SQLITE_ERROR", "SQLITE_SCHEMA")
STATISTICS_QUERY = "SELECT * FROM sqlite_stat1"
DDL_KEYWORDS = ("CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX", "VACUUM")


class Mismatch(Exception):
    pass


def register_functions(connection):
    connection.create_function("make_blob", 2,
                               lambda seed, size: random.Random(seed).randbytes(size))


def run_statement(connection, sql):
    return connection.execute(sql).fetchall()


def advance_cursor(connection, cursors, table):
    """Returns the next rows of cursors[connection], which is opened first if needed."""
    if connection not in cursors:
        cursors[connection] = connection.execute(f"SELECT k FROM {table}")
    return cursors[connection].fetchmany(2)


def overwrite_blob(connection, table):
    """Reverses the first half of the table's largest blob, through incremental blob I/O."""
    rows = run_statement(connection, f"SELECT rowid FROM {table} WHERE typeof(b) = 'blob' "
                                     "ORDER BY length(b) DESC LIMIT 1")
    for rowid, in rows:
        with connection.blobopen(table, "b", rowid) as blob:
            content = blob.read(len(blob) // 2)
            blob.seek(0)
            blob.write(content[::-1])
    return rows


def read_image(connection):
    """Returns the database file, with zeros for the parts that may differ.

    The change counter is private to a connection, and a local rollback does not restore free pages.
    """
    image = bytearray(connection.serialize())
    for offset in CHANGE_COUNTER_OFFSETS:
        image[offset:offset + 4] = bytes(4)
    page_size = query_value(connection, "PRAGMA page_size")
    trunk_page, = struct.unpack_from(">I", image, FIRST_TRUNK_PAGE_OFFSET)
    while trunk_page:
        offset = (trunk_page - 1) * page_size
        trunk_page, leaf_count = struct.unpack_from(">II", image, offset)
        for page in struct.unpack_from(f">{leaf_count}I", image, offset + 8):
            image[(page - 1) * page_size:page * page_size] = bytes(page_size)
    return bytes(image)


def get_outcome(connection, operation, arguments):
    try:
        return "SQLITE_OK", operation(connection, *arguments), connection.in_transaction
    except sqlite3.Error as error:
        return error.sqlite_errorname, str(error), connection.in_transaction


class ConnectionPair:
    """A connection to each of the two databases. Both get the same calls."""

    def __init__(self, connect_local, connect_shared, is_concurrent):
        self.cursors = {}
        self._is_concurrent = is_concurrent
        self._loads = (StatisticsLoads(connect_local), StatisticsLoads(connect_shared))
        self._connections = [loads.connection for loads in self._loads]
        for connection in self._connections:
            connection.text_factory = bytes
            register_functions(connection)

    def compare_outcomes(self, operation, *arguments):
        """Returns the name of the result code."""
        return self._compare_with_local(get_outcome(self._connections[1], operation, arguments),
                                        operation, arguments)

    def compare_under_fault(self, sql, faults, generator, report):
        """Refuses a lock of `sql`. If that fails it, stock SQLite does what the code promises."""
        local_loads, shared_loads = self._loads
        shared = self._connections[1]
        with (local_loads.observe_loads(), shared_loads.observe_loads(),
              faults.observe_refusals(lambda: shared_loads.repeat_refusal(local_loads))):
            actual, target = faults.run_with_fault(
                lambda: get_outcome(shared, run_statement, [sql]))
            report.counts.update([f"refusals of {target}"] if target else [])
            was_load_refused = shared_loads.row_count_at_refusal is not None
            report.counts["refused loads of statistics"] += was_load_refused
            code_name = self._compare_after_fault(sql, actual, target, generator)
            if was_load_refused and code_name == "SQLITE_OK" and sql.startswith("ALTER"):
                # That load was its last read, so only the next one can report the refusal.
                actual = get_outcome(shared, run_statement, [STATISTICS_QUERY])
                self._compare_after_fault(STATISTICS_QUERY, actual, target, generator)
        return code_name

    def _compare_after_fault(self, sql, actual, target, generator):
        shared = self._connections[1]
        code_name = actual[0]
        if target and self._is_concurrent and code_name in ("SQLITE_BUSY", *SCHEMA_CODES):
            # FTS5 drops the extended code. This pragma fails in a transaction that had a conflict.
            if (get_outcome(shared, run_statement, ["PRAGMA page_count"])[0] in CONFLICT_CODES
                    or (self.is_in_transaction() and not shared.in_transaction)):
                code_name = "SQLITE_BUSY_SNAPSHOT"
        if (target and self._is_concurrent and code_name == "SQLITE_IOERR"
                and sql.startswith(("COMMIT", "END", "RELEASE")) and self._has_fts5_table()):
            code_name = "SQLITE_IOERR_BLOCKED"  # FTS5 drops this extended code too.
        if target and code_name == "SQLITE_BUSY":
            self._continue_after_timeout()
        elif target and self._is_concurrent and code_name in CONFLICT_CODES:
            if sql.startswith("RELEASE"):
                shared.rollback()  # SQLite has rolled back, but leaves autocommit mode off.
            self._commit_after_conflict(generator)
        elif target and code_name in SCHEMA_CODES:
            return self.compare_outcomes(run_statement, sql)
        else:
            return self._compare_with_local(actual, run_statement, [sql])
        if sql.startswith(DDL_KEYWORDS) or code_name in CONFLICT_CODES:
            # Only the shared connection may have reloaded the query planner's statistics.
            self.close_cursors()
            self.compare_outcomes(run_statement, "PRAGMA writable_schema = RESET")
        if sql.startswith("CREATE TEMP"):  # It may have opened the temporary database.
            self.compare_outcomes(run_statement, "PRAGMA temp.user_version")
        if sql.startswith("PRAGMA"):  # It may have changed a setting when it was prepared.
            self.compare_outcomes(run_statement, sql)
        self.compare_outcomes(run_statement, "SELECT count(*) FROM sqlite_schema")
        return code_name

    def _has_fts5_table(self):
        return bool(run_statement(self._connections[0],
                                  "SELECT 1 FROM sqlite_schema WHERE sql LIKE '%USING fts5%'"))

    def _is_local_file_locked(self):
        path = run_statement(self._connections[0], "PRAGMA database_list")[0][2]
        with contextlib.closing(sqlite3.connect(path, timeout=0)) as probe:
            return get_outcome(probe, run_statement, ["BEGIN EXCLUSIVE"])[0] != "SQLITE_OK"

    def _continue_after_timeout(self):
        """The statement has had no effect, and the transaction remains usable."""
        if not self.is_in_transaction():
            self.close_cursors()  # The rollback of DDL has ended the shared one.
            return
        for sql in ("SAVEPOINT flush", "RELEASE flush"):  # As COMMIT has flushed FTS5's buffer.
            self.compare_outcomes(run_statement, sql)

    def _commit_after_conflict(self, generator):
        """A program that ignores the conflict must store none of its further writes."""
        local, shared = self._connections
        # A conflict in the schema load before the first access leaves the transaction usable.
        may_continue = not self._is_local_file_locked()
        outcomes = [(sql, get_outcome(shared, run_statement, [sql]))
                    for sql in (generator.generate_write(), "ROLLBACK TO s0")
                    if shared.in_transaction]
        code_name = shared.in_transaction and get_outcome(shared, run_statement, ["COMMIT"])[0]
        if may_continue and code_name == "SQLITE_OK":
            for sql, actual in outcomes:
                if actual[0] not in ("SQLITE_BUSY", *CONFLICT_CODES):  # These must store nothing.
                    self._compare_with_local(actual, run_statement, [sql])
        self.close_cursors()
        get_outcome(local, run_statement, ["COMMIT" if code_name == "SQLITE_OK" else "ROLLBACK"])
        if code_name == "SQLITE_BUSY":
            raise Mismatch("COMMIT after a conflict returns SQLITE_BUSY")
        shared.rollback()
        # This ends the aborted transaction if SQLite has kept its SHARED lock.
        get_outcome(shared, run_statement, ["SELECT count(*) FROM sqlite_schema"])

    def close_cursors(self):
        while self.cursors:
            self.cursors.popitem()[1].close()

    def _compare_with_local(self, actual, operation, arguments):
        expected = get_outcome(self._connections[0], operation, arguments)
        if actual != expected:
            raise Mismatch(f"{operation.__name__}{arguments}: expected {reprlib.repr(expected)}, "
                           f"got {reprlib.repr(actual)}")
        return expected[0]

    def is_in_transaction(self):
        return self._connections[0].in_transaction

    def close(self):
        self.close_cursors()
        for connection in self._connections:
            connection.close()


def run_steps(pairs, open_pair, seed, statement_count, faults, report):
    """The connections take turns between transactions."""
    generator, choices = SqlGenerator(seed), random.Random(f"steps {seed}")
    index = 0
    for _ in range(statement_count):
        sql = generator.generate_statement()
        # Python resets incremental_vacuum after one step, and discards the result of its commit.
        if faults is None or "incremental_vacuum" in sql:
            code_name = pairs[index].compare_outcomes(run_statement, sql)
        elif "changes()" in sql:
            continue  # It also counts the statements that only the shared connection has started.
        else:
            code_name = pairs[index].compare_under_fault(sql, faults, generator, report)
        report.counts["statements"] += 1
        report.counts[f"statements with {code_name}"] += 1
        if choices.random() < 0.02:
            pairs[index].compare_outcomes(overwrite_blob, choices.choice(TABLES))
        if choices.random() < 0.1:
            pairs[index].compare_outcomes(advance_cursor, pairs[index].cursors,
                                          choices.choice(TABLES))
        report.counts["statements beside an open cursor"] += bool(pairs[index].cursors)
        if choices.random() < 0.005:
            pairs[index].close()
            pairs[index] = open_pair()
        if choices.random() < 0.1:
            pairs[index].close_cursors()
        if not pairs[index].is_in_transaction() and not pairs[index].cursors:
            # After an error in FTS5, SQLite can keep the SHARED lock until the next statement ends.
            pairs[index].compare_outcomes(run_statement, "PRAGMA schema_version")
            index = choices.randrange(len(pairs))
    pairs[index].close_cursors()
    pairs[index].compare_outcomes(run_statement, "ROLLBACK")
    for pair in pairs:
        pair.compare_outcomes(run_statement, "PRAGMA integrity_check")
        pair.compare_outcomes(read_image)


def compare_with_stock(cluster, seed, statement_count, mode, faults=None,
                       connect_shared=connect_uri):
    """With `faults`, a LockFaults, there is no busy handler, which would hide a refusal."""
    report = Report()
    choices = random.Random(f"connections {seed}")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        def open_pair():
            uri = get_uri(cluster, choices.randrange(cluster.node_count), f"random-{seed}")
            uri += f"&cache_pages={choices.choice([128, 8192])}"
            parameter = get_mode_parameter(mode, choices.randrange(CONNECTION_COUNT))
            pair = ConnectionPair(
                lambda: connect_uri(f"file:{directory}/local.db", timeout=0),
                lambda: connect_shared(uri + parameter, timeout=0 if faults else TIMEOUT),
                bool(parameter))
            stack.callback(pair.close)
            for name in ("cache_size", "page_size", "auto_vacuum"):
                pair.compare_outcomes(run_statement,
                                      f"PRAGMA {name} = {choices.choice(PRAGMA_VALUES[name])}")
            return pair

        try:
            run_steps([open_pair() for _ in range(CONNECTION_COUNT)], open_pair, seed,
                      statement_count, faults, report)
        except Mismatch as error:
            report.add_violation("result differs from stock SQLite",
                                 f"after {report.counts['statements']} statements, {error}")
    return report
