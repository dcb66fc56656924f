# case: SQL-24
"""With cache=shared and concurrent=1, a connection fails and reads stale rows after COMMIT (Q1).

Trigger: no fault. The commit renumbers its new pages while another connection of the same cache has
an open cursor in a read transaction. --control ends that transaction first.
"""

import sqlite3
import sys

from harness import run_reproduction
from sqlite_fixture import open_backends


def run_statement(connection, sql):
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname


def run_scenario():
    with open_backends(2) as (_, backend):
        writer, reader, seller = (
            sqlite3.connect(f"{backend.get_uri(node_id)}&concurrent=1&cache={cache}", uri=True,
                            isolation_level=None, timeout=0.1)
            for node_id, cache in ((0, "shared"), (0, "shared"), (1, "private")))
        writer.executescript("""
            CREATE TABLE trains(id); INSERT INTO trains VALUES (1), (2), (3);
            CREATE TABLE seats(state); INSERT INTO seats VALUES ('free');
            CREATE TABLE scans(image); CREATE TABLE photos(image)""")
        reader.execute("BEGIN")
        cursor = reader.execute("SELECT id FROM trains")
        if "--control" in sys.argv:
            cursor.close()
            reader.execute("COMMIT")
        writer.executescript(
            "BEGIN; SELECT state FROM seats; INSERT INTO scans VALUES (randomblob(20000))")
        seller.execute("INSERT INTO photos VALUES (randomblob(30000))")
        run_statement(writer, "COMMIT")
        photo_count = run_statement(writer, "SELECT count(*) FROM photos")
        is_sold = run_statement(seller, "UPDATE seats SET state = 'sold'") == []
        state = run_statement(writer, "SELECT state FROM seats")
    return is_sold and state == [("free",)], (
        f"new query after a confirmed sale: expected sold or an error, actual {state}; "
        f"the query before it: {photo_count}")


run_reproduction(run_scenario)
