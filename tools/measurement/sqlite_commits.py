"""Measures durable commits through the SQLite extension, and in stock SQLite on a local file."""

import contextlib
import multiprocessing
import random
import sqlite3
import statistics
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from .clients import start_cluster
from .figures import Figures

SEATS_PER_SESSION = 10_000
WARMUP_S = 1.0
DURATION_S = 2.0


@dataclass(frozen=True)
class Workload:
    """Each transaction updates a random seat, and inserts a ticket."""

    is_contended: bool  # All sessions use 100 seats and one ticket table, instead of their own.
    ticket_size: int


WORKLOADS = {"disjoint": Workload(False, 48), "contended": Workload(True, 48),
             "growing": Workload(False, 4000)}


def connect_database(uri: str) -> sqlite3.Connection:
    connection = sqlite3.connect(uri, uri=True, timeout=60, isolation_level=None)
    connection.execute("PRAGMA synchronous=FULL")
    return connection


def create_tables(uri: str, session_count: int) -> None:
    with contextlib.closing(connect_database(uri)) as connection:
        connection.executescript(f"""
            CREATE TABLE seat(id INTEGER PRIMARY KEY, sale_count, passenger);
            WITH RECURSIVE s(i) AS (VALUES(0) UNION ALL SELECT i + 1 FROM s
                                    LIMIT {session_count * SEATS_PER_SESSION})
            INSERT INTO seat SELECT i, 1 << 32, randomblob(16) FROM s""")
        for index in range(session_count):
            connection.execute(f"CREATE TABLE ticket_{index}(id INTEGER PRIMARY KEY, seat, data)")


def run_session(uri: str, workload: Workload, index: int,
                start_s: float) -> tuple[list[float], int, int]:
    """Returns the measured transactions' durations and retry count, and the total commit count."""
    generator = random.Random(index)
    partition = 0 if workload.is_contended else index
    seat_count = 100 if workload.is_contended else SEATS_PER_SESSION
    durations_us: list[float] = []
    retry_count = commit_count = 0
    with contextlib.closing(connect_database(uri)) as connection:
        begin_s = time.monotonic()
        while begin_s < start_s + DURATION_S:
            seat = partition * SEATS_PER_SESSION + generator.randrange(seat_count)
            try:
                connection.execute("BEGIN IMMEDIATE")
                connection.execute("UPDATE seat SET sale_count = sale_count + 1 WHERE id = ?",
                                   (seat,))
                connection.execute(f"INSERT INTO ticket_{partition} VALUES (NULL, ?, ?)",
                                   (seat, generator.randbytes(workload.ticket_size)))
                connection.execute("COMMIT")
            except sqlite3.OperationalError as error:
                if (error.sqlite_errorcode & 0xFF != sqlite3.SQLITE_BUSY
                        and error.sqlite_errorcode != sqlite3.SQLITE_IOERR_BLOCKED):
                    raise
                connection.rollback()
                retry_count += time.monotonic() >= start_s
                continue
            commit_count += 1
            end_s = time.monotonic()
            if start_s <= end_s:
                durations_us.append((end_s - begin_s) * 1e6)
            begin_s = end_s
    return durations_us, retry_count, commit_count


def run_sessions(uris: list[str], workload: Workload) -> Figures:
    """Runs one process for each of `uris`, and then checks the database."""
    create_tables(uris[0], len(uris))
    start_s = time.monotonic() + WARMUP_S
    with multiprocessing.get_context("fork").Pool(len(uris)) as pool:
        results = pool.starmap(
            run_session, [(uri, workload, index, start_s) for index, uri in enumerate(uris)], 1)
    durations_us = [duration for durations, _, _ in results for duration in durations]
    with contextlib.closing(connect_database(uris[0])) as connection:
        state = connection.execute("""SELECT sum(sale_count - (1 << 32)),
            (SELECT * FROM pragma_integrity_check) FROM seat""").fetchone()
    percentiles = statistics.quantiles(durations_us, n=100, method="inclusive")
    return {"commits_per_s": len(durations_us) / DURATION_S,
            "p50_us": percentiles[49], "p99_us": percentiles[98], "max_us": max(durations_us),
            "retries_per_commit": sum(count for _, count, _ in results) / len(durations_us),
            "violation_count": state != (sum(count for _, _, count in results), "ok")}


def measure_extension(binary: Path, workload: str, node_count: int, session_count: int,
                      is_concurrent: bool = True) -> Figures:
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.load_extension(str(binary.parents[1] / "lib/libinterlock_sqlite.so"))
    with start_cluster(binary, node_count) as directory:
        return run_sessions(
            [f"file:seats?vfs=interlock&socket={directory}/node-{index % node_count}.sock"
             f"&concurrent={is_concurrent:d}"
             for index in range(session_count)], WORKLOADS[workload])


def measure_stock(_binary: Path, workload: str, session_count: int) -> Figures:
    """WAL mode, on the file system of the cluster's disk image."""
    with tempfile.TemporaryDirectory() as directory:
        uri = f"file:{directory}/seats.db"
        with contextlib.closing(connect_database(uri)) as connection:
            connection.execute("PRAGMA journal_mode=WAL")
        return run_sessions([uri] * session_count, WORKLOADS[workload])
