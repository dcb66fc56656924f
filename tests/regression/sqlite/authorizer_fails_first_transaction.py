# case: SQL-111
"""With an authorizer that denies pragmas, a first BEGIN IMMEDIATE gets SQLITE_CANTOPEN.

The program runs no pragma. The extension prepares PRAGMA mmap_size in the file's first lock, and
SQLite asks the authorizer unless that lock serves a schema load. Expected: each call succeeds, as
in 0.5.0 and in stock SQLite.

--control: the authorizer allows pragmas.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import create_cluster, get_result_code, get_uri, load_extension, open_database


def authorize_action(action, *_):
    is_denied = action == sqlite3.SQLITE_PRAGMA and "--control" not in sys.argv
    return sqlite3.SQLITE_DENY if is_denied else sqlite3.SQLITE_OK


def reproduce_fault():
    load_extension()
    with create_cluster(node_count=1, disk_size="16MiB") as cluster:
        uri = get_uri(cluster, 0, "tickets")
        open_database(uri).execute("CREATE TABLE seat(owner)")
        codes = {}
        for call in ("BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "backup"):
            connection = open_database(uri)
            connection.set_authorizer(authorize_action)
            codes[call] = (get_result_code(connection.backup, sqlite3.connect(":memory:"))
                           if call == "backup" else get_result_code(connection.execute, call))
            connection.close()
    return set(codes.values()) != {"SQLITE_OK"}, f"expected: SQLITE_OK; actual: {codes}"


run_reproduction(reproduce_fault)
