# case: SQL-18 @race
"""A backup in steps restarts without a bound beside idle readers, although nobody commits.

Two default connections start read transactions at the same time, after a commit with concurrent=1.
A third one copies 250 pages in steps of 100, as the shell's `.backup` does.
With --control, the readers start one after the other.
"""

import sqlite3
import sys
import threading

from harness import run_reproduction, start_thread
from sqlite_fixture import open_backends, query_value

ATTEMPT_COUNT = 20
MAX_STEP_COUNT = 200


class StepLimitError(Exception):
    pass


def begin_read(connection, barrier):
    connection.execute("BEGIN")
    barrier.wait()
    query_value(connection, "SELECT count(*) FROM tickets")


def count_backup_steps(source):
    step_count = 0

    def record_step(*_):
        nonlocal step_count
        step_count += 1
        if step_count == MAX_STEP_COUNT:
            raise StepLimitError

    try:
        source.backup(sqlite3.connect(":memory:"), pages=100, progress=record_step)
    except StepLimitError:
        pass
    return step_count


def reproduce_fault():
    with open_backends(node_count=3) as (_, backend):
        writer = sqlite3.connect(
            backend.get_uri(0) + "&concurrent=1", uri=True, isolation_level=None
        )
        writer.executescript(
            "CREATE TABLE tickets(body); INSERT INTO tickets VALUES (randomblob(1000000))"
        )
        readers = [backend.open_connection(node_id, check_same_thread=False) for node_id in (1, 2)]
        source = backend.open_connection(0)
        for _ in range(ATTEMPT_COUNT):
            writer.execute("INSERT INTO tickets VALUES (1)")
            if "--control" in sys.argv:
                for reader in readers:
                    begin_read(reader, threading.Barrier(1))
            else:
                barrier = threading.Barrier(len(readers))
                for thread in [start_thread(begin_read, reader, barrier) for reader in readers]:
                    thread.join()
            step_count = count_backup_steps(source)
            for reader in readers:
                reader.execute("COMMIT")
            if step_count == MAX_STEP_COUNT:
                break
    return (
        step_count == MAX_STEP_COUNT,
        f"backup steps: expected 3, actual {step_count} (limit {MAX_STEP_COUNT})",
    )


run_reproduction(reproduce_fault)
