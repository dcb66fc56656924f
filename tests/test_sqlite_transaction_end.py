"""After SQLITE_IOERR, no transaction stays open without the program's knowledge."""

import contextlib
import signal
import sqlite3

import pytest

from support.sqlite import get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_intact, both_modes, create_counters, expect_code, make_opener)

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


@contextlib.contextmanager
def keep_second_node_stopped(cluster):
    cluster.stop_node(1, signal.SIGKILL)
    cluster.wait_for_members([0])
    yield
    cluster.start_node(1)
    cluster.wait_for_members([0, 1])


@both_modes
def test_failed_schema_load_ends_the_transaction(create_cluster, open_uri, tmp_path, mode):
    cluster = create_cluster(2).start()
    observer = open_uri(get_uri(cluster, 0, "db"))
    create_counters(observer, "a")
    uri = get_uri(cluster, 1, "db") + get_mode_parameter(mode, 0)
    connections = []
    for begin in ("BEGIN", "SAVEPOINT s"):
        # A rollback of a schema change makes SQLite load the schemas again.
        attached = open_uri(f"file:{tmp_path}/{len(connections)}.db", shared=uri)
        attached.executescript("BEGIN; CREATE TABLE b(n); ROLLBACK")
        for connection in (open_uri(uri), attached):
            connection.execute(begin)
            connections.append(connection)
        attached.execute("PRAGMA main.user_version=1")
    with keep_second_node_stopped(cluster):
        for connection in connections:
            with expect_code(sqlite3.SQLITE_IOERR):
                connection.execute("UPDATE a SET n = 100")
            assert not connection.in_transaction
    for count, connection in enumerate(connections, 1):
        connection.execute("UPDATE a SET n = n + 1")
        assert query_value(observer, "SELECT n FROM a") == count
        assert query_value(connection, "PRAGMA main.user_version") == 0


def test_lost_locks_fail_a_statement_and_not_a_local_schema_load(create_cluster, open_uri,
                                                                 tmp_path):
    cluster = create_cluster(2).start()
    connection = open_uri(get_uri(cluster, 1, "db"))
    create_counters(connection, "a")
    connection.executescript("BEGIN; CREATE TABLE b(n); UPDATE a SET n = 100")
    with keep_second_node_stopped(cluster):
        connection.execute("ATTACH ? AS local", (str(tmp_path / "local.db"),))
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("SELECT * FROM local.sqlite_schema")
    assert not connection.in_transaction
    connection.executescript("UPDATE a SET n = n + 1; CREATE TABLE b(n)")
    assert query_value(open_uri(get_uri(cluster, 0, "db")), "SELECT n FROM a") == 1
    assert_intact(connection)


def test_statement_after_a_failure_without_a_statement_ends_the_transaction(create_cluster,
                                                                            open_uri):
    """SQLite discards the error of its search for a missing table, so that must not roll back."""
    cluster = create_cluster(2).start()
    source, searcher = (open_uri(get_uri(cluster, 1, name)) for name in ("source", "searcher"))
    for connection in (source, searcher):
        create_counters(connection, "a")
        connection.execute("BEGIN")
    with keep_second_node_stopped(cluster):
        with expect_code(sqlite3.SQLITE_IOERR):
            source.backup(open_uri(":memory:"))
        with expect_code(sqlite3.SQLITE_ERROR):
            searcher.execute("SELECT * FROM missing")
    assert searcher.in_transaction
    for connection in (source, searcher):
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("UPDATE a SET n = 1")
        assert not connection.in_transaction


@both_modes
def test_failed_release_beside_a_local_file_ends_the_transaction(create_cluster, open_uri, tmp_path,
                                                                 mode):
    cluster = create_cluster(2).start()
    cases = []
    for pragma in ("journal_mode=DELETE", "journal_mode=WAL", "locking_mode=EXCLUSIVE"):
        for local, shared in (("main", "other"), ("other", "main")):
            for change in ("UPDATE a SET n = 100", "UPDATE b SET n = (SELECT n + 100 FROM a)"):
                uris = {local: f"file:{tmp_path}/{len(cases)}.db",
                        shared: get_uri(cluster, 1, len(cases)) + get_mode_parameter(mode, 0)}
                connection = open_uri(uris["main"], other=uris["other"])
                connection.execute(f"PRAGMA {local}.{pragma}").fetchall()
                create_counters(connection, f"{shared}.a", f"{local}.b")
                connection.executescript(f"SAVEPOINT s; {change}")
                cases.append((connection, uris[local]))
    with keep_second_node_stopped(cluster):
        for connection, _ in cases:
            with expect_code(sqlite3.SQLITE_IOERR):
                connection.execute("RELEASE s")
            assert not connection.in_transaction
    for connection, local_uri in cases:
        connection.executescript("UPDATE b SET n = n + 1; BEGIN; UPDATE a SET n = n + 1; COMMIT")
        assert query_value(connection, "SELECT n FROM a") == 1
        connection.close()
        assert query_value(open_uri(local_uri), "SELECT n FROM b") == 1


@both_modes
def test_failed_load_of_statistics_fails_the_commit(create_cluster, open_uri, mode):
    """ALTER TABLE reloads sqlite_stat1, which is the only page that the connection lacks."""
    cluster = create_cluster(2).start()
    writer = open_uri(get_uri(cluster, 0, "db"))
    connection = open_uri(get_uri(cluster, 1, "db") + get_mode_parameter(mode, 0))
    create_counters(connection, "a")
    connection.execute("ANALYZE")
    writer.execute("UPDATE a SET n = 1")
    connection.executescript("BEGIN; UPDATE a SET n = 2")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("ALTER TABLE a ADD COLUMN m")
        connection.commit()
    assert not connection.in_transaction
    assert connection.execute("SELECT * FROM a").fetchall() == [(1,)]


@pytest.mark.parametrize("read", ["", "PRAGMA shared.user_version"])
def test_failed_schema_load_keeps_no_uncommitted_table(create_cluster, open_uri, tmp_path, read):
    cluster = create_cluster(2).start()
    local_uri = f"file:{tmp_path}/local.db"
    other = open_uri(local_uri, shared=get_uri(cluster, 0, "db"))
    create_counters(other, "b")
    other.execute(f"CREATE TABLE shared.a(n DEFAULT '{'x' * 10000}')")
    connection = open_uri(local_uri, shared=get_uri(cluster, 1, "db"))
    other.execute("INSERT INTO a VALUES (1)")
    connection.executescript(f"BEGIN; {read}; CREATE TABLE c(n); SAVEPOINT s; ROLLBACK TO s")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("INSERT INTO c VALUES (1)")
    create_counters(other, "d")
    with expect_code(sqlite3.SQLITE_ERROR):
        connection.execute("DELETE FROM c")
    assert query_value(other, "SELECT n FROM d") == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="SQL-42: PRAGMA table_list discards the error of a virtual table")
def test_failure_in_table_list_fails_the_commit(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).executescript(
        "CREATE TABLE a(n); CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript("BEGIN; INSERT INTO a VALUES (1)")
    with keep_second_node_stopped(cluster):
        assert connection.in_transaction
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("PRAGMA table_list").fetchall()
        connection.commit()
