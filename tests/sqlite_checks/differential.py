"""Runs the same random SQL on the shared disk and in stock SQLite on a local file."""

import contextlib
import random
import reprlib
import sqlite3
import struct
import tempfile

from sqlite_checks.random_sql import PRAGMA_VALUES, TABLES, SqlGenerator
from sqlite_checks.report import Report
from support.sqlite import connect_uri, get_uri, query_value

CONNECTION_COUNT = 4
CHANGE_COUNTER_OFFSETS = (24, 92)
FIRST_TRUNK_PAGE_OFFSET = 32


class Mismatch(Exception):
    pass


def register_functions(connection):
    connection.create_function("make_blob", 2,
                               lambda seed, size: random.Random(seed).randbytes(size))


def run_statement(connection, sql):
    return connection.execute(sql).fetchall()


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

    def __init__(self, local_connection, shared_connection):
        self._connections = (local_connection, shared_connection)
        for connection in self._connections:
            connection.text_factory = bytes
            register_functions(connection)

    def compare_outcomes(self, operation, *arguments):
        """Returns the name of the result code."""
        expected, actual = (get_outcome(c, operation, arguments) for c in self._connections)
        if actual != expected:
            raise Mismatch(f"{operation.__name__}{arguments}: expected {reprlib.repr(expected)}, "
                           f"got {reprlib.repr(actual)}")
        return expected[0]

    def is_in_transaction(self):
        return self._connections[0].in_transaction

    def close(self):
        for connection in self._connections:
            connection.close()


def run_steps(pairs, open_pair, seed, statement_count, report):
    """The connections take turns between transactions."""
    generator, choices = SqlGenerator(seed), random.Random(f"steps {seed}")
    index = 0
    for _ in range(statement_count):
        code_name = pairs[index].compare_outcomes(run_statement, generator.generate_statement())
        report.counts["statements"] += 1
        report.counts[f"statements with {code_name}"] += 1
        if choices.random() < 0.02:
            pairs[index].compare_outcomes(overwrite_blob, choices.choice(TABLES))
        if choices.random() < 0.005:
            pairs[index].close()
            pairs[index] = open_pair()
        if not pairs[index].is_in_transaction():
            index = choices.randrange(len(pairs))
    pairs[index].compare_outcomes(run_statement, "ROLLBACK")
    for pair in pairs:
        pair.compare_outcomes(run_statement, "PRAGMA integrity_check")
        pair.compare_outcomes(read_image)


def compare_with_stock(cluster, seed, statement_count, connect_shared=connect_uri):
    report = Report()
    choices = random.Random(f"connections {seed}")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        def open_pair():
            uri = get_uri(cluster, choices.randrange(cluster.node_count), f"random-{seed}")
            uri += f"&cache_pages={choices.choice([128, 8192])}"
            pair = ConnectionPair(connect_uri(f"file:{directory}/local.db"), connect_shared(uri))
            stack.callback(pair.close)
            for name in ("cache_size", "page_size", "auto_vacuum"):
                pair.compare_outcomes(run_statement,
                                      f"PRAGMA {name} = {choices.choice(PRAGMA_VALUES[name])}")
            return pair

        try:
            run_steps([open_pair() for _ in range(CONNECTION_COUNT)], open_pair, seed,
                      statement_count, report)
        except Mismatch as error:
            report.add_violation("result differs from stock SQLite",
                                 f"after {report.counts['statements']} statements, {error}")
    return report
