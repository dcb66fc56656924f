# case: SQL-22
"""1,000 small databases on a disk of 16 GiB exhaust the catalog.

Creates the documented maximum of 1,000 databases, with names of 60 bytes (the limit is 200) and one
table each. Then deletes 1 MiB of rows from the first one, which the manual advises after
SQLITE_FULL. With --control, the names have 20 bytes.
"""

import contextlib
import os
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends

DATABASE_COUNT = 1000
NAME_SIZE = 20 if "--control" in sys.argv else 60


def execute_script(backend, database_index, script):
    """Returns the name of the result code."""
    name = f"tenant-{database_index:04}-".ljust(NAME_SIZE, "x")
    try:
        with contextlib.closing(backend.open_connection(database_name=name)) as connection:
            connection.executescript(script)
    except sqlite3.Error as error:
        return error.sqlite_errorname
    return "SQLITE_OK"


def reproduce_fault():
    os.environ["INTERLOCK_LOG_LEVEL"] = "error"
    with open_backends(node_count=1, disk_size="16GiB") as (_, backend):
        script = (
            "CREATE TABLE documents(body);"
            + "INSERT INTO documents VALUES (randomblob(3000));" * 300
        )
        assert execute_script(backend, 0, script) == "SQLITE_OK"
        created_count, create_code = 1, "SQLITE_OK"
        while created_count < DATABASE_COUNT and create_code == "SQLITE_OK":
            create_code = execute_script(backend, created_count, "CREATE TABLE documents(body)")
            created_count += create_code == "SQLITE_OK"
        script = "INSERT INTO documents VALUES (randomblob(100000));" * 3
        insert_codes = {execute_script(backend, index, script) for index in range(1, 11)}
        update_code = execute_script(backend, 0, "UPDATE documents SET body = randomblob(3000)")
        drop_code = execute_script(backend, 0, "DROP TABLE documents")
    has_fault = {create_code, update_code, drop_code, *insert_codes} != {"SQLITE_OK"}
    return (
        has_fault,
        (
            f"expected {DATABASE_COUNT} databases and only SQLITE_OK; actual"
            f" {created_count} databases, then {create_code}; in existing databases INSERT"
            f" {sorted(insert_codes)}, UPDATE {update_code}, DROP TABLE {drop_code}"
        ),
    )


run_reproduction(reproduce_fault)
