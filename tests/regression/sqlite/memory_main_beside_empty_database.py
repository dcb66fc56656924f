# case: SQL-28
"""BEGIN IMMEDIATE cannot commit beside an unchanged empty database, as in SQL-21.

Trigger: the transaction also changes an earlier database in memory. --control omits that.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends


def run_scenario():
    with open_backends(2) as (stock, backend):
        connection = sqlite3.connect(
            stock.get_uri() + "?vfs=interlock-local", uri=True, isolation_level=None)
        connection.execute("ATTACH ':memory:' AS session")
        for name in ("shop", "unused"):
            connection.execute(f"ATTACH ? AS {name}", (backend.get_uri(0, name),))
        connection.executescript("""
            CREATE TABLE session.cart(name); CREATE TABLE shop.sales(name);
            BEGIN IMMEDIATE; INSERT INTO sales VALUES (1)""")
        if "--control" not in sys.argv:
            connection.execute("INSERT INTO cart VALUES (1)")
        try:
            connection.execute("COMMIT")
            code = "SQLITE_OK"
        except sqlite3.OperationalError as error:
            code = error.sqlite_errorname
    return code != "SQLITE_OK", f"COMMIT: expected SQLITE_OK, actual {code}"


run_reproduction(run_scenario)
