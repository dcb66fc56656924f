"""A ticket seller in plain SQL. Only load_extension() and the URI are specific to Interlock."""

import contextlib
import random
import sqlite3
import time
import uuid
from collections.abc import Callable
from pathlib import Path

TRAIN_COUNT = 500
SEATS_PER_TRAIN = 200
RECONNECT_DELAY_S = 0.05
# After these, only a new connection works.
FAILURE_CODES = (sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_ABORT,
                 sqlite3.SQLITE_INTERRUPT)


def load_extension(library: Path) -> None:
    """Registers vfs=interlock for every later connection of this process."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(library))


def connect_database(socket_file: Path) -> sqlite3.Connection:
    return sqlite3.connect(f"file:tickets?vfs=interlock&socket={socket_file}", uri=True,
                           isolation_level=None)


def create_tables(connection: sqlite3.Connection) -> None:
    """No constraint prevents two tickets for one seat. Only serializability does."""
    connection.executescript(f"""
        BEGIN;
        CREATE TABLE seat(id INTEGER PRIMARY KEY, ticket TEXT);
        CREATE TABLE ticket(id TEXT PRIMARY KEY, seat INTEGER) WITHOUT ROWID;
        WITH RECURSIVE number(n) AS (VALUES(0) UNION ALL SELECT n + 1 FROM number
                                     LIMIT {TRAIN_COUNT * SEATS_PER_TRAIN})
        INSERT INTO seat(id) SELECT n FROM number;
        COMMIT""")


def sell_seat(connection: sqlite3.Connection, train: int, ticket: str) -> int | None:
    """Returns the first free seat of `train`, now sold, or None if the train is sold out."""
    connection.execute("BEGIN IMMEDIATE")
    seat: int | None = connection.execute(
        "SELECT min(id) FROM seat WHERE id >= ? AND id < ? AND ticket IS NULL",
        (train * SEATS_PER_TRAIN, (train + 1) * SEATS_PER_TRAIN)).fetchone()[0]
    if seat is not None:
        connection.execute("UPDATE seat SET ticket = ? WHERE id = ?", (ticket, seat))
        connection.execute("INSERT INTO ticket VALUES (?, ?)", (ticket, seat))
    connection.execute("COMMIT")
    return seat


def is_conflict(error: sqlite3.OperationalError) -> bool:
    return (error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_BUSY
            or error.sqlite_errorcode == sqlite3.SQLITE_IOERR_BLOCKED)


def sell_seats(socket_file: Path, confirm_sale: Callable[[str, int], None]) -> None:
    """Sells forever, and calls confirm_sale(ticket, seat) after each commit."""
    connection = None
    while True:
        ticket = uuid.uuid4().hex[:16]
        try:
            connection = connection or connect_database(socket_file)
            seat = sell_seat(connection, random.randrange(TRAIN_COUNT), ticket)
        except sqlite3.OperationalError as error:
            if connection and is_conflict(error):
                connection.rollback()
                continue
            if connection:
                connection.close()
            connection = None
            if error.sqlite_errorcode & 0xFF not in FAILURE_CODES:
                raise
            time.sleep(RECONNECT_DELAY_S)  # The node is down, or has not joined yet.
            continue
        if seat is not None:
            confirm_sale(ticket, seat)
