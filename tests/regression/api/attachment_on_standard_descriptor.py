# case: API-38
"""With standard descriptors closed, a diagnostic ends another connection's attachment.

Trigger: no fault. Descriptor 2 becomes the attachment's socket (2 is closed) or shared memory (0 to
2 are closed). The extension then reports a failed open. --control closes none.
"""

import contextlib
import os
import sqlite3
import sys
import time

from harness import run_reproduction
from sqlite_fixture import open_backends


def commit_row(backend, closed_descriptors):
    """Return the primary result code of a transaction."""
    for descriptor in closed_descriptors:
        os.close(descriptor)
    try:
        connection = backend.open_connection()
        connection.executescript("BEGIN; INSERT INTO scans VALUES (randomblob(300000))")
        with contextlib.suppress(sqlite3.OperationalError):
            sqlite3.connect(backend.get_uri(0, "absent") + "&mode=ro", uri=True)
        time.sleep(0.2)
        connection.execute("COMMIT")
    except sqlite3.Error as error:
        return error.sqlite_errorcode & 0xFF
    return 0


def run_scenario():
    result_codes = {}
    with open_backends(1) as (_, backend):
        with contextlib.closing(backend.open_connection()) as connection:
            connection.execute("CREATE TABLE scans(image)")
        for descriptors in [()] if "--control" in sys.argv else [(2,), (0, 1, 2)]:
            if (process_id := os.fork()) == 0:
                os._exit(commit_row(backend, descriptors))
            result_codes[descriptors] = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        print(backend.cluster.read_log("node-0"))
    return any(result_codes.values()), f"result codes: expected 0, actual {result_codes}"


run_reproduction(run_scenario)
