"""SQLite's locking contract, and the idioms of programs that rely on it."""

import concurrent.futures
import contextlib
import sqlite3

import pytest

from support.cluster import run_interlock
from support.sqlite import connect_uri, get_local_uri, get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_intact, both_modes, concurrent_mode, create_counters, expect_code, get_default_mode,
    insert_rows, make_connector)
from support.waiting import wait_until

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


@pytest.mark.parametrize("begin", ["BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"])
def test_writers_are_served_in_arrival_order(cluster, connect, begin):
    holder = connect(0)
    waiters = [connect(index % 3) for index in range(6)]
    holder.execute("CREATE TABLE t(n)")
    for waiter in waiters:
        waiter.execute("SELECT * FROM t")  # Loading the schema is a read.
    holder.execute(begin)

    def count_waiters():
        locks = run_interlock("locks", "--pending", "--config", cluster.config_file).stdout
        return locks.count("/writer")

    with concurrent.futures.ThreadPoolExecutor(len(waiters)) as executor:
        for index, waiter in enumerate(waiters):
            executor.submit(waiter.execute, "INSERT INTO t VALUES (?)", (index,))
            wait_until(lambda: count_waiters() == index + 1, "the writer is queued")
        holder.execute("COMMIT")
    assert [n for n, in holder.execute("SELECT n FROM t")] == list(range(len(waiters)))


@pytest.mark.parametrize("parameters", ["", "&concurrent=1"])
def test_writer_excludes_only_the_writers_of_its_database(connect, parameters):
    writer, other = connect(0), connect(1, parameters=parameters, timeout=0)
    create_counters(writer, "a", "b")
    writer.executescript("BEGIN IMMEDIATE; UPDATE a SET n = 1")
    with expect_code(sqlite3.SQLITE_BUSY):
        other.execute("UPDATE b SET n = 1")
    other.executescript("PRAGMA busy_timeout=600000; CREATE TEMP TABLE copy AS SELECT * FROM a")
    create_counters(connect(2, "-other"), "c")
    other.executescript("BEGIN; SELECT * FROM a")
    with expect_code(sqlite3.SQLITE_BUSY):  # A wait would be a deadlock.
        other.execute("UPDATE b SET n = 1")
    other.execute("COMMIT")
    writer.execute("COMMIT")
    assert other.execute("SELECT * FROM a, b, copy").fetchall() == [(1, 0, 0)]


def test_write_idioms_never_fail_and_store_the_right_rowid(connect):
    connections = [connect(index % 3) for index in range(6)]
    connections[0].executescript("CREATE TABLE parent(tag); CREATE TABLE child(parent_id, tag)")

    def run_session(index):
        for number in range(10):
            tag = 100 * index + number
            connections[index].executescript(f"""
                BEGIN IMMEDIATE; SELECT count(*) FROM parent; INSERT INTO parent VALUES ({tag});
                COMMIT;
                INSERT INTO child SELECT last_insert_rowid(), {tag} WHERE changes() = 1;
                BEGIN; INSERT INTO parent VALUES ({tag}); COMMIT;
                INSERT INTO child VALUES (last_insert_rowid(), {tag}) RETURNING tag""")

    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(run_session, range(len(connections))))
    assert query_value(connections[0], "SELECT count(*) FROM child JOIN parent USING (tag) "
                                       "WHERE parent.rowid = parent_id") == 120


def test_rollback_to_a_savepoint_after_a_commit_timeout(connect):
    writer, reader = connect(0, timeout=0), connect(1)
    for table in "ab":
        insert_rows(reader, table, 30, 1500)
    reader.executescript("BEGIN; SELECT count(*) FROM a")
    writer.executescript("PRAGMA cache_size=5; BEGIN; SAVEPOINT s; DELETE FROM a WHERE id % 3 = 0")
    with expect_code(sqlite3.SQLITE_BUSY):
        writer.execute("COMMIT")
    reader.execute("COMMIT")
    for sql in ("PRAGMA busy_timeout=60000", "DELETE FROM b WHERE id > 11", "ROLLBACK TO s",
                "COMMIT"):
        writer.execute(sql)
    assert query_value(reader, "SELECT count(*) FROM a, b") == 900
    assert_intact(reader)


@both_modes
@pytest.mark.parametrize("has_open_cursor", [False, True])
@pytest.mark.parametrize("idiom", ["blob", "returning"])
def test_write_whose_commit_has_no_result_excludes_writers(connect, idiom, has_open_cursor):
    writer, other = connect(0), connect(1, timeout=0)
    writer.execute("CREATE TABLE t AS SELECT x'00' AS body UNION ALL SELECT x'00'")
    insert_rows(writer, "source", 3, 1)
    cursor = writer.execute("SELECT * FROM source WHERE ?", (has_open_cursor,))
    if idiom == "blob":
        handle = writer.blobopen("t", "body", 1)
        handle.write(b"\1")
    else:
        handle = writer.execute("UPDATE t SET body = x'01' RETURNING rowid")
    with expect_code(sqlite3.SQLITE_BUSY):
        other.execute("BEGIN IMMEDIATE")
    handle.close()
    cursor.close()
    assert query_value(other, "SELECT body FROM t LIMIT 1") == b"\1"


@both_modes
def test_serialize_is_complete_or_fails(connect, mode):
    reader, writer = connect(0), connect(1, timeout=0)
    insert_rows(reader, "a", 1, 1)
    insert_rows(reader, "b", 1, 1)
    reader.executescript("BEGIN; SELECT count(*) FROM a")
    if mode == "concurrent":
        insert_rows(writer, "b", 1, 20000)
        with pytest.raises(sqlite3.OperationalError, match="unable to serialize"):
            reader.serialize()
        reader.executescript("BEGIN; SELECT count(*) FROM a")
    copy = connect_uri("file::memory:")
    copy.deserialize(reader.serialize())
    with expect_code(sqlite3.SQLITE_BUSY if mode == "default" else sqlite3.SQLITE_BUSY_SNAPSHOT):
        insert_rows(writer, "b", 1, 20000)
    assert list(copy.iterdump()) == list(reader.iterdump())


@both_modes
@pytest.mark.parametrize("begin", ["DEFERRED", "EXCLUSIVE"])
@pytest.mark.parametrize("journal_mode, expected", [("delete", (0, 0)), ("wal", (1, 1))])
def test_commit_with_a_local_file_changes_both_or_neither(connect, cluster, name, tmp_path, mode,
                                                          begin, journal_mode, expected):
    create_counters(connect(), "shared")
    with contextlib.closing(connect_uri(get_local_uri(tmp_path / "local.db"))) as local:
        local.execute(f"PRAGMA journal_mode={journal_mode}")
        create_counters(local, "local")
        local.execute("ATTACH ? AS s", (get_uri(cluster, 1, name) + get_mode_parameter(mode, 0),))
        with contextlib.nullcontext() if any(expected) else expect_code(sqlite3.SQLITE_IOERR):
            local.executescript(
                f"BEGIN {begin}; UPDATE shared SET n = 1; UPDATE local SET n = 1; COMMIT")
        assert local.execute("SELECT * FROM local, shared").fetchall() == [expected]


@pytest.mark.parametrize("parameters", ["", "&concurrent=1"])
def test_data_version_changes_only_with_the_commits_of_others(connect, parameters):
    connection, other = connect(0), connect(1, parameters=parameters)
    create_counters(connection, "a")
    version = query_value(connection, "PRAGMA data_version")
    connection.execute("UPDATE a SET n = 1")
    other.execute("SELECT * FROM a").fetchall()
    assert query_value(connection, "PRAGMA data_version") == version
    other.execute("UPDATE a SET n = 2")
    assert query_value(connection, "PRAGMA data_version") != version
    assert query_value(connection, "SELECT n FROM a") == 2


def test_local_file_of_the_same_name_keeps_its_journal(connect, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with contextlib.closing(connect_uri(f"file:{name}")) as local:
        local.executescript("CREATE TABLE local(n); BEGIN; INSERT INTO local VALUES (1)")
        create_counters(connect(), "shared")
        assert (tmp_path / f"{name}-journal").exists()
    with expect_code(sqlite3.SQLITE_CANTOPEN):
        connect().execute("ATTACH 'missing/local.db' AS local")
