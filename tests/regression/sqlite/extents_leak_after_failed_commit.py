# case: SQL-20 @race
# case: SQL-20 --kill @race
"""A large COMMIT that does not take effect keeps its space on the shared disk.

A COMMIT of 48 MiB to the database `archive` times out behind a reader (concurrent=1), or with
--kill its process is killed (default mode). `archive` then has 8 KiB, and is vacuumed. The database
`tickets` must afterwards reach 90 MiB of the 128 MiB disk. With --control, the transaction ends
with ROLLBACK.
"""

import multiprocessing
import sqlite3
import sys
import time

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value

ROW_COUNT = 12000
EXPECTED_SIZE_MIB = 90
KILL_DELAY_S = 0.25


def open_archive(backend, node_id, is_concurrent):
    uri = f"{backend.get_uri(node_id, 'archive')}&concurrent={is_concurrent:d}"
    return sqlite3.connect(uri, uri=True, timeout=1, isolation_level=None)


def begin_import(connection):
    connection.executescript("BEGIN; CREATE TABLE imported(body)")
    connection.executemany("INSERT INTO imported VALUES (randomblob(3000))", [()] * ROW_COUNT)


def end_import_beside_reader(backend, sql):
    writer, reader = open_archive(backend, 0, True), open_archive(backend, 1, True)
    reader.execute("BEGIN")
    query_value(reader, "SELECT count(*) FROM documents")
    begin_import(writer)
    try:
        writer.execute(sql)
    except sqlite3.OperationalError as error:
        assert (sql, error.sqlite_errorname) == ("COMMIT", "SQLITE_IOERR_BLOCKED"), error
    reader.close()
    writer.close()


def kill_import_in_commit(backend):
    context = multiprocessing.get_context("fork")
    is_committing = context.Event()

    def run_import():
        writer = open_archive(backend, 0, False)
        begin_import(writer)
        is_committing.set()
        writer.execute("COMMIT")

    process = context.Process(target=run_import)
    process.start()
    try:
        assert is_committing.wait(60), "the import did not reach COMMIT within 60 s"
        time.sleep(KILL_DELAY_S)
    finally:
        process.kill()
        process.join()


def get_size_mib(connection):
    return query_value(connection, "PRAGMA page_count") * 4096 / (1 << 20)


def reproduce_fault():
    with open_backends(node_count=2, disk_size="128MiB") as (_, backend):
        archive = open_archive(backend, 0, False)
        archive.execute("CREATE TABLE documents(body)")
        if "--control" in sys.argv:
            end_import_beside_reader(backend, "ROLLBACK")
        elif "--kill" in sys.argv:
            kill_import_in_commit(backend)
        else:
            end_import_beside_reader(backend, "COMMIT")
        archive.execute("VACUUM")
        assert get_size_mib(archive) < 1, "the import has committed"
        archive.close()

        tickets, result_code = backend.open_connection(1, "tickets"), "SQLITE_OK"
        tickets.execute("CREATE TABLE documents(body)")
        try:
            while get_size_mib(tickets) < EXPECTED_SIZE_MIB:
                tickets.execute("INSERT INTO documents VALUES (randomblob(1000000))")
        except sqlite3.OperationalError as error:
            result_code = error.sqlite_errorname
        size_mib = get_size_mib(tickets)
    return (
        result_code != "SQLITE_OK",
        (
            f"data on a disk of 128 MiB: expected {EXPECTED_SIZE_MIB} MiB, actual"
            f" {size_mib:.0f} MiB and {result_code}"
        ),
    )


run_reproduction(reproduce_fault)
