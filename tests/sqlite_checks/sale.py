"""A ticket sale whose sellers record each COMMIT before they send it, and then its result."""

import contextlib
import dataclasses
import itertools
import json
import random
import sqlite3
import time

from support.sqlite import connect_uri, get_mode_parameter, is_lock_conflict, query_value
from support.waiting import TIMEOUT

# A sale in "growing" only appends pages. One in "reusing" also frees those of earlier documents.
DATABASE_NAMES = ("growing", "reusing")
TRAIN_COUNT = 100
RECONNECT_DELAY = 0.02
FAULT_ERROR_CODES = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)
VACUUM_PROBABILITY = 0.002
# A document of 300,000 bytes exceeds a segment of the redo log.
DOCUMENT_SIZE_WEIGHTS = {100: 80, 6000: 18, 300_000: 2}

# Sellers share the trains. The other tables are partitioned, so that commits can overlap, and a
# view unites each table's partitions. No constraint prevents two bookings of one seat.
PARTITION_COUNT = 8
PARTITIONED_TABLES = {"ticket": "(id TEXT PRIMARY KEY) WITHOUT ROWID",
                      "booking": "(ticket, train, seat)",
                      "document": "(id INTEGER PRIMARY KEY, ticket, body)"}


@dataclasses.dataclass
class Commit:
    """Times are from the seller's monotonic clock. `result` is confirmed, refused or unknown."""

    database: str
    seller_id: int
    ticket: str
    seats: list
    document_size: int
    start_time: float
    end_time: float = float("inf")
    result: str = "unknown"


def connect_database(socket_file, name, timeout=1.0, parameters=""):
    return connect_uri(f"file:{name}?vfs=interlock&socket={socket_file}{parameters}", timeout)


def create_tables(connection):
    connection.executescript(f"""
        BEGIN;
        CREATE TABLE train(id INTEGER PRIMARY KEY, sold_count, padding);
        WITH RECURSIVE s(i) AS (VALUES(0) UNION ALL SELECT i + 1 FROM s LIMIT {TRAIN_COUNT})
        INSERT INTO train SELECT i, 0, zeroblob(3000) FROM s""")
    for table, definition in PARTITIONED_TABLES.items():
        for partition in range(PARTITION_COUNT):
            connection.execute(f"CREATE TABLE {table}_{partition}{definition}")
        connection.execute(f"CREATE VIEW {table} AS " + " UNION ALL ".join(
            f"SELECT * FROM {table}_{partition}" for partition in range(PARTITION_COUNT)))
    for partition in range(PARTITION_COUNT):
        connection.execute(f"CREATE INDEX seat_{partition} ON booking_{partition}(train, seat)")
    connection.execute("COMMIT")


def create_databases(socket_file):
    for name in DATABASE_NAMES:
        with contextlib.closing(connect_database(socket_file, name, TIMEOUT)) as connection:
            create_tables(connection)


def create_missing_tables(socket_file, name):
    """Retries through faults, until this call or a concurrent one has created the tables."""
    while True:
        try:
            with contextlib.closing(connect_database(socket_file, name)) as connection:
                return create_tables(connection)
        except sqlite3.OperationalError as error:
            if str(error) == "table train already exists":
                return None
            if error.sqlite_errorcode & 0xFF not in (sqlite3.SQLITE_BUSY, *FAULT_ERROR_CODES):
                raise
        time.sleep(RECONNECT_DELAY)


def get_database_name(seller_id):
    return DATABASE_NAMES[seller_id % len(DATABASE_NAMES)]


def make_document(ticket, size):
    return random.Random(ticket).randbytes(size)


def get_record_file(record_directory, seller_id):
    return record_directory / f"seller-{seller_id}.jsonl"


def read_commits(record_file):
    """A line starts a commit if it has a ticket, and otherwise has the last one's result."""
    commits = []
    for fields in map(json.loads, record_file.read_text().split("\n")[:-1]):
        if "ticket" in fields:
            commits.append(Commit(**fields))
        else:
            commits[-1] = dataclasses.replace(commits[-1], **fields)
    return commits


class Seller:
    """`seller_id` seeds its choices, and must differ from that of every earlier seller."""

    def __init__(self, socket_file, seller_id, records, mode):
        self._socket_file = socket_file
        self._seller_id = seller_id
        self._records = records
        self._database = get_database_name(seller_id)
        self._random = random.Random(seller_id)
        self._parameters = get_mode_parameter(mode, seller_id // len(DATABASE_NAMES))
        self._connection = None

    def sell_tickets(self, sale_count, pause_duration):
        """Raises every error that a fault does not explain, such as SQLITE_CORRUPT."""
        confirmed_count = 0
        attempts = itertools.count()
        while confirmed_count != sale_count:
            try:
                self._connection = self._connection or connect_database(
                    self._socket_file, self._database, parameters=self._parameters)
                if self._database == "reusing" and self._random.random() < VACUUM_PROBABILITY:
                    self._connection.execute("VACUUM")
                self._commit_sale(self._write_sale(next(attempts)))
                confirmed_count += 1
                time.sleep(pause_duration)
            except sqlite3.OperationalError as error:
                code = error.sqlite_errorcode & 0xFF
                if code in FAULT_ERROR_CODES and not is_lock_conflict(error):
                    if self._connection:
                        self._connection.close()
                    self._connection = None
                    time.sleep(RECONNECT_DELAY)
                elif (is_lock_conflict(error) if self._parameters
                      else error.sqlite_errorcode == sqlite3.SQLITE_BUSY):
                    if self._connection:
                        self._connection.rollback()
                else:
                    raise
        self._connection.close()

    def _write_sale(self, attempt):
        execute = self._connection.execute
        ticket = f"{self._seller_id}-{attempt}"
        partition = self._seller_id // len(DATABASE_NAMES) % PARTITION_COUNT
        seats = []
        execute("BEGIN IMMEDIATE")
        for train in self._random.sample(range(TRAIN_COUNT), self._random.randint(1, 3)):
            seat = query_value(self._connection, "SELECT sold_count FROM train WHERE id = ?", train)
            execute("UPDATE train SET sold_count = ? WHERE id = ?", (seat + 1, train))
            execute(f"INSERT INTO booking_{partition} VALUES (?, ?, ?)", (ticket, train, seat))
            seats.append((train, seat))
        execute(f"INSERT INTO ticket_{partition} VALUES (?)", (ticket,))
        first_id = self._seller_id << 32
        if self._database == "reusing":
            execute(f"DELETE FROM document_{partition} WHERE id BETWEEN ? AND ?",
                    (first_id, first_id + attempt))
        size, = self._random.choices(list(DOCUMENT_SIZE_WEIGHTS), DOCUMENT_SIZE_WEIGHTS.values())
        execute(f"INSERT INTO document_{partition} VALUES (?, ?, ?)",
                (first_id + attempt, ticket, make_document(ticket, size)))
        return {"ticket": ticket, "seats": seats, "document_size": size}

    def _commit_sale(self, sale):
        self._write_record(database=self._database, seller_id=self._seller_id, **sale,
                           start_time=time.monotonic())
        result = "unknown"
        try:
            self._connection.execute("COMMIT")
            result = "confirmed"
        except sqlite3.OperationalError as error:
            if is_lock_conflict(error):
                result = "refused"
            raise
        finally:
            self._write_record(end_time=time.monotonic(), result=result)

    def _write_record(self, **fields):
        self._records.write(json.dumps(fields).encode() + b"\n")


def run_seller(socket_file, seller_id, record_directory, sale_count, mode, pause_duration=0):
    with open(get_record_file(record_directory, seller_id), "xb", buffering=0) as records:
        Seller(socket_file, seller_id, records, mode).sell_tickets(sale_count, pause_duration)
