# case: SQL-4 @race
"""One connection's SQLITE_FULL frees the extents of another connection's waiting commit.

All connections have concurrent=1, and the shared disk is nearly full.
1. The seller inserts a ticket, which uses the free list and grows the file. Its COMMIT waits for a
reader.
2. The editor has an open cursor, and rewrites another table in place. That fails with SQLITE_FULL.
3. The reader ends, and the seller's COMMIT succeeds.

The confirmed ticket must be readable. With --control, step 2 is left out.
"""

import os
import queue
import sqlite3
import sys
import time

from harness import run_reproduction, start_thread
from sqlite_fixture import open_backends, query_rows, query_value

DOCUMENT_COUNT = 2200  # 9 MB of the disk's 16 MiB, so that they cannot be rewritten in one commit.
EXTENT_UNIT = 64
TICKET_SIZE = 100_000


def open_concurrent(backend, node_id):
    uri = backend.get_uri(node_id) + "&concurrent=1"
    return sqlite3.connect(uri, uri=True, timeout=20, isolation_level=None, check_same_thread=False)


def create_tables(connection):
    """Leaves one free page, and a page count just below a multiple of EXTENT_UNIT."""
    connection.executescript(
        "CREATE TABLE tickets(body); CREATE TABLE documents(body); CREATE TABLE obsolete(body)"
    )
    for _ in range(DOCUMENT_COUNT // 50):
        connection.execute("INSERT INTO documents VALUES " + ",".join(["(randomblob(3000))"] * 50))
    while query_value(connection, "PRAGMA page_count") % EXTENT_UNIT < EXTENT_UNIT - 8:
        connection.execute("INSERT INTO documents VALUES (randomblob(3000))")
    connection.execute("DROP TABLE obsolete")


def rewrite_documents(connection):
    try:
        cursor = connection.execute("SELECT rowid FROM documents")
        connection.execute("UPDATE documents SET body = randomblob(3000)")
        cursor.close()
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "SQLITE_OK"


def reproduce_fault():
    ticket = os.urandom(TICKET_SIZE)
    with open_backends(node_count=3, disk_size="16MiB") as (_, backend):
        seller, reader, editor = (open_concurrent(backend, node_id) for node_id in range(3))
        create_tables(seller)
        query_value(editor, "SELECT count(*) FROM tickets")
        reader.execute("BEGIN")
        query_value(reader, "SELECT count(*) FROM tickets")

        results = queue.SimpleQueue()
        start_thread(
            lambda: results.put(query_rows(seller, "INSERT INTO tickets VALUES (?)", (ticket,)))
        )
        time.sleep(1)
        editor_code = "omitted" if "--control" in sys.argv else rewrite_documents(editor)
        editor.close()
        reader.execute("COMMIT")
        seller_code = results.get(timeout=60) or "SQLITE_OK"

        auditor = backend.open_connection(1)
        matches = query_rows(auditor, "SELECT body = ? FROM tickets", (ticket,))
        integrity = query_rows(auditor, "PRAGMA integrity_check(1)")
    expected = ([(1,)] if seller_code == "SQLITE_OK" else [], [("ok",)])
    return (
        (matches, integrity) != expected,
        (
            f"UPDATE {editor_code}, INSERT {seller_code}; (ticket, integrity_check): "
            f"expected {expected}, actual {(matches, integrity)}"
        ),
    )


run_reproduction(reproduce_fault)
