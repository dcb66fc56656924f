"""A virtual table, which may discard an error, never meets a conflict."""

import sqlite3

import pytest

from support.sqlite import query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_intact, concurrent_mode, create_counters, expect_code, get_default_mode, make_connector)

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


def can_write_together(first, second):
    first.executescript("BEGIN; UPDATE a SET n = n + 1")
    try:
        second.execute("UPDATE b SET n = n + 1")
        return True
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorcode == sqlite3.SQLITE_BUSY
        return False
    finally:
        first.commit()


@concurrent_mode
@pytest.mark.parametrize("pragma, name_size", [
    ("page_size=4096", 1), ("page_size=65536", 1), ("encoding='UTF-16be'", 1),
    ("encoding='UTF-16le'", 1), ("page_size=1024", 3000)])
def test_database_locks_serially_while_it_has_a_virtual_table(connect, pragma, name_size):
    """A long name puts the keywords in an overflow page, and the other tables deepen the b-tree."""
    owner = connect(2)
    owner.executescript(f"PRAGMA {pragma}; BEGIN; CREATE TABLE a AS SELECT 0 AS n;" + "".join(
        f"CREATE TABLE padding_{index}(n DEFAULT '{'x' * 500}');" for index in range(30))
        + "CREATE TABLE b AS SELECT 0 AS n; COMMIT")
    first, second = connect(0), connect(1, timeout=0)
    assert can_write_together(first, second)
    owner.execute(f"CREATE VIRTUAL TABLE {'f' * name_size} USING fts5(body)")
    assert not can_write_together(first, second)
    owner.execute(f"DROP TABLE {'f' * name_size}")
    for connection in (first, second):
        assert query_value(connection, "SELECT n FROM a") == 2
    assert can_write_together(first, second)


@concurrent_mode
@pytest.mark.parametrize("definition, insert", [
    ("rtree(id, x, y, +label)", "(id, x, y) VALUES (1, 0, 1)"), ("fts5(body)", "VALUES ('word')")])
def test_first_use_of_a_virtual_table_has_no_conflict(connect, definition, insert):
    writer, other = connect(0), connect(1, timeout=0)
    create_counters(other, "a", "b")
    other.executescript(f"CREATE VIRTUAL TABLE t USING {definition}; ANALYZE")
    writer.executescript("BEGIN; UPDATE a SET n = 1; CREATE TEMP TABLE c(n)")
    with expect_code(sqlite3.SQLITE_BUSY):
        other.execute("INSERT INTO b VALUES (zeroblob(20000))")
    writer.execute(f"INSERT INTO t {insert}")
    writer.commit()
    assert query_value(other, "SELECT count(*) FROM t") == 1
    assert len({query_value(each, "PRAGMA schema_version") for each in (writer, other)}) == 1


def test_rtree_stores_its_rows_after_a_refused_read_of_its_statistics(connect):
    """Stock SQLite opens the table without its statements, and loses the insert."""
    holder, writer = connect(0), connect(1, timeout=0)
    holder.executescript("CREATE VIRTUAL TABLE r USING rtree(id, x, y, +label); ANALYZE")
    writer.execute("SELECT * FROM sqlite_schema").fetchall()
    states = []

    def lock_during_the_read(action, table, *_):
        if action == sqlite3.SQLITE_READ and table == "sqlite_stat1" and not states:
            states.append("locked")
            holder.execute("BEGIN EXCLUSIVE")
        elif action == sqlite3.SQLITE_UPDATE and holder.in_transaction:
            holder.commit()
        return sqlite3.SQLITE_OK

    writer.set_authorizer(lock_during_the_read)
    writer.execute("INSERT INTO r VALUES (1, 0, 1, 'first')")
    assert states
    assert holder.execute("SELECT label FROM r WHERE id = 1").fetchall() == [("first",)]
    assert_intact(holder)
