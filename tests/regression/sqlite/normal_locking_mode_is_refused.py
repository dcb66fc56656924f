# case: SQL-27
"""A shared database in locking_mode=NORMAL is refused for the connection's default mode.

Trigger: an unqualified locking_mode=EXCLUSIVE with a local main, then shop.locking_mode=NORMAL.
--control qualifies the first pragma, which gives both files the same modes.
"""

import contextlib
import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends


def run_scenario():
    with open_backends(2) as (stock, shared):
        connection = sqlite3.connect(
            stock.get_uri() + "?vfs=interlock-local", uri=True, isolation_level=None)
        connection.execute("ATTACH ? AS shop", (shared.get_uri(),))
        prefix = "main." if "--control" in sys.argv else ""
        with contextlib.suppress(sqlite3.OperationalError):  # A refusal changes no mode.
            connection.execute(f"PRAGMA {prefix}locking_mode=EXCLUSIVE")
        connection.execute("PRAGMA shop.locking_mode=NORMAL").fetchall()
        try:
            connection.execute("CREATE TABLE shop.sales(name)")
            code = "SQLITE_OK"
        except sqlite3.OperationalError as error:
            code = error.sqlite_errorname
    return code != "SQLITE_OK", f"CREATE TABLE: expected SQLITE_OK, actual {code}"


run_reproduction(run_scenario)
