# case: SQL-16 @race
"""serialize() returns pages of zeros, and no error, if the node stops during the call.

With --control, the node keeps running.
"""

import os
import signal
import sqlite3
import sys
import threading
import time

from harness import run_reproduction
from sqlite_fixture import open_backends, query_value

ROW_COUNT = 15000
PAGE_SIZE = 4096


def count_zero_pages(image):
    zero_page = bytes(PAGE_SIZE)
    return sum(
        image[offset:offset + PAGE_SIZE] == zero_page
        for offset in range(0, len(image), PAGE_SIZE)
    )


def reproduce_fault():
    os.environ["INTERLOCK_LOG_LEVEL"] = "off"  # Otherwise each failed page read prints one line.
    with open_backends(node_count=2) as (_, backend):
        writer = backend.open_connection(0)
        writer.executescript("CREATE TABLE tickets(body); BEGIN")
        writer.executemany("INSERT INTO tickets VALUES (randomblob(3000))", [()] * ROW_COUNT)
        writer.execute("COMMIT")
        start_time = time.monotonic()
        assert count_zero_pages(writer.serialize()) == 0
        duration_s = time.monotonic() - start_time
        writer.close()

        reader = backend.open_connection(1)
        query_value(reader, "SELECT count(*) FROM sqlite_master")
        timer = threading.Timer(duration_s / 4, backend.cluster.stop_node, (1, signal.SIGKILL))
        if "--control" not in sys.argv:
            timer.start()
        try:
            image = reader.serialize()
        except sqlite3.Error as error:
            return False, f"expected an error or 0 pages of zeros, actual {error!r}"
        finally:
            timer.cancel()
    zero_page_count = count_zero_pages(image)
    return (
        zero_page_count != 0,
        (
            f"expected an error or 0 pages of zeros, actual no error and {zero_page_count} of"
            f" {len(image) // PAGE_SIZE}"
        ),
    )


run_reproduction(reproduce_fault)
