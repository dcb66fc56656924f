"""After SQLITE_IOERR, no transaction stays open without the program's knowledge."""

import contextlib
import ctypes
import itertools
import signal
import sqlite3

import pytest

from sqlite_checks.io_faults import Vfs
from support.cluster import TOLERANT_TIMING
from support.sqlite import (SQLITE_LIBRARY, connect_with_handle, get_mode_parameter, get_uri,
                            query_value)
from support.sqlite_fixtures import (  # noqa: F401
    assert_intact, both_modes, create_counters, expect_code, insert_rows, limit_file_size,
    make_opener)

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only

# Each opens the virtual table of a view, and ignores or replaces the result code.
ERROR_DISCARDING_STATEMENTS = {
    "PRAGMA table_list": sqlite3.SQLITE_OK,
    "SELECT * FROM pragma_table_list": sqlite3.SQLITE_OK,
    "ALTER TABLE b RENAME TO c": sqlite3.SQLITE_ERROR,
    "ALTER TABLE b DROP COLUMN m": sqlite3.SQLITE_ERROR,
    "PRAGMA writable_schema=ON; ALTER TABLE b RENAME m TO k": sqlite3.SQLITE_ABORT}


def expect_failure(code):
    return pytest.raises(MemoryError) if code == sqlite3.SQLITE_NOMEM else expect_code(code)


def has_cached_table(handle, name):
    """Checks no schema cookie."""
    return SQLITE_LIBRARY.sqlite3_table_column_metadata(
        handle, None, name.encode(), *[None] * 6) == sqlite3.SQLITE_OK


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


@both_modes
def test_discarded_error_of_a_virtual_table_fails_the_commit(create_cluster, open_uri, mode):
    cluster = create_cluster(2).start()
    cases = []
    for sql, is_attached in itertools.product(ERROR_DISCARDING_STATEMENTS, (False, True)):
        creator = open_uri(get_uri(cluster, 0, len(cases)))
        create_counters(creator, "a")
        creator.executescript("CREATE VIRTUAL TABLE f USING fts5(body); CREATE TABLE b(m, n);"
                              "CREATE VIEW v AS SELECT * FROM f")
        uri = get_uri(cluster, 1, len(cases)) + get_mode_parameter(mode, 0)
        connection = open_uri(":memory:", shared=uri) if is_attached else open_uri(uri)
        pragma, _, statement = sql.rpartition(";")
        connection.executescript(f"BEGIN; UPDATE a SET n = 1; {pragma}")
        cases.append((connection, statement, ERROR_DISCARDING_STATEMENTS[sql]))
    with keep_second_node_stopped(cluster):
        assert all(connection.in_transaction for connection, *_ in cases)
    for connection, statement, code in cases:
        with contextlib.nullcontext() if code == sqlite3.SQLITE_OK else expect_code(code):
            connection.execute(statement).fetchall()
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.commit()
        assert query_value(connection, "SELECT n FROM a") == 0


def test_failed_content_scan_of_fts4_is_not_reported_as_damage(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    creator = open_uri(get_uri(cluster, 0, "db"))
    creator.execute("CREATE VIRTUAL TABLE f USING fts4(body)")
    creator.execute("INSERT INTO f VALUES (?)", ("word".ljust(1 << 20),))
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript("BEGIN IMMEDIATE; SELECT docid FROM f WHERE f MATCH 'word'")
    with keep_second_node_stopped(cluster), pytest.raises(MemoryError):
        connection.execute("INSERT INTO f(f) VALUES (?)", ("integrity-check",))
    assert not connection.in_transaction
    connection.execute("INSERT INTO f(f) VALUES ('integrity-check')")


@pytest.mark.parametrize("sql, code", [
    ("PRAGMA table_list(f)", sqlite3.SQLITE_IOERR),
    ("SELECT * FROM pragma_table_list('f')", sqlite3.SQLITE_NOMEM)])
def test_reading_transaction_lists_no_table_without_columns(create_cluster, open_uri, sql, code):
    cluster = create_cluster(2).start()
    creator = open_uri(get_uri(cluster, 0, "db"))
    create_counters(creator, "a")
    creator.execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript("BEGIN; SELECT * FROM a")
    with keep_second_node_stopped(cluster):
        assert connection.in_transaction
    with expect_failure(code):
        connection.execute(sql).fetchall()
    assert not connection.in_transaction
    assert connection.execute(sql).fetchall() == creator.execute(sql).fetchall()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="SQL-49: the pragma discards the failure, and never locks the file")
def test_temporary_view_is_not_listed_without_columns(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.execute("CREATE TEMP VIEW v AS SELECT * FROM f")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("PRAGMA temp.table_list(v)").fetchall()


def test_rtree_is_usable_after_a_failed_read_of_its_statistics(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    observer = open_uri(get_uri(cluster, 0, "db"))
    observer.executescript("CREATE VIRTUAL TABLE r USING rtree(id, x, y, +label);"
                           "INSERT INTO r VALUES (1, 0, 1, 'first')")
    insert_rows(observer, "padding", row_count=300, size=3000)
    observer.execute("ANALYZE")
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.execute("SELECT * FROM r_node").fetchall()
    observer.executescript("DELETE FROM padding WHERE id = 1; ANALYZE")
    connection.executescript("BEGIN; SELECT * FROM r_node")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("SELECT label FROM r WHERE id = 1").fetchall()
    assert connection.execute("SELECT label FROM r WHERE id = 1").fetchall() == [("first",)]
    connection.execute("INSERT INTO r VALUES (2, 0, 1, 'second')")
    assert query_value(observer, "SELECT count(*) FROM r") == 2


@pytest.mark.parametrize("column, has_extended_codes, code", [
    ("", False, sqlite3.SQLITE_BUSY), ("", True, sqlite3.SQLITE_BUSY_SNAPSHOT),
    (", +label", False, sqlite3.SQLITE_BUSY), (", +label", True, sqlite3.SQLITE_NOMEM)])
def test_rtree_stores_a_repeated_insert_after_a_conflict(create_cluster, open_uri, column,
                                                         has_extended_codes, code):
    uri = get_uri(create_cluster(1).start(), 0, "db") + "&concurrent=1"
    other = open_uri(uri)
    writer, handle = connect_with_handle(lambda: open_uri(uri))
    SQLITE_LIBRARY.sqlite3_extended_result_codes(handle, has_extended_codes)
    create_counters(other, "a", "b")
    other.executescript(f"CREATE VIRTUAL TABLE r USING rtree(id, x, y{column}); ANALYZE")
    writer.executescript("BEGIN; UPDATE a SET n = 1")
    other.executescript("INSERT INTO b VALUES (zeroblob(20000)); ANALYZE b")
    insert = "INSERT INTO r(id, x, y) VALUES (1, 0, 1)"
    with expect_failure(code):
        writer.execute(insert)
    writer.rollback()
    writer.execute(insert)
    assert query_value(other, "SELECT count(*) FROM r") == 1


def test_fts5_totals_are_intact_after_a_repeated_insert(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    other, writer = (open_uri(get_uri(cluster, node_id, "db")) for node_id in (0, 1))
    writer.executescript("CREATE TABLE a(body); CREATE VIRTUAL TABLE f USING fts5(body, content=a)")
    insert = "INSERT INTO a VALUES ('word')"
    index = "INSERT INTO f(rowid, body) VALUES (last_insert_rowid(), 'word')"
    other.executescript(f"{insert}; {index};" * 10)
    writer.executescript(f"BEGIN; {insert}")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        writer.execute(index)
    writer.executescript(f"BEGIN; {insert}; {index}; COMMIT")
    other.execute("INSERT INTO f(f, rank) VALUES ('integrity-check', 1)")


@pytest.mark.parametrize("schema", ["main", "local", "shared"])
def test_failed_constructor_keeps_no_uncommitted_schema(create_cluster, open_uri, tmp_path, schema):
    cluster = create_cluster(2).start()
    cases = []
    for has_cursor, ddl_count in itertools.product((False, True), range(3)):
        other, writer = (open_uri(get_uri(cluster, node_id, len(cases)),
                                  local=f"file:{tmp_path}/{len(cases)}.db",
                                  shared=get_uri(cluster, node_id, f"shared-{len(cases)}"))
                         for node_id in (0, 1))
        other.executescript("CREATE TABLE a(n); CREATE INDEX i ON a(n);"
                            f"CREATE VIRTUAL TABLE {schema}.f USING fts5(body)")
        writer.executescript(f"SELECT * FROM a, f_data WHERE 0; SELECT * FROM {schema}.f_idx;"
                             "BEGIN; DROP INDEX i")
        cursor = writer.execute(f"SELECT * FROM (VALUES (1), (2)) WHERE {has_cursor}")
        cases.append((other, writer, cursor, ddl_count))
    with keep_second_node_stopped(cluster):
        for _, writer, cursor, _ in cases:
            with expect_code(sqlite3.SQLITE_ABORT):
                writer.execute("SELECT * FROM f")
            cursor.close()
            with expect_code(sqlite3.SQLITE_IOERR):
                writer.commit()
            assert not writer.in_transaction
    for other, writer, _, ddl_count in cases:
        create_counters(other, *"bc"[:ddl_count])
        writer.execute("INSERT INTO a VALUES (1)")
        assert_intact(other)


@pytest.mark.parametrize("earlier_sql, failing_sql", [
    ("SELECT * FROM f_idx", "SELECT * FROM f"), ("INSERT INTO f VALUES ('word')", "DELETE FROM r")])
def test_failed_constructor_keeps_no_uncommitted_local_schema(create_cluster, open_uri, tmp_path,
                                                              earlier_sql, failing_sql):
    cluster = create_cluster(2).start()
    other, writer = (open_uri(f"file:{tmp_path}/local.db", shared=get_uri(cluster, node_id, "db"))
                     for node_id in (0, 1))
    other.executescript("CREATE TABLE a(n); CREATE INDEX i ON a(n);"
                        "CREATE VIRTUAL TABLE shared.f USING fts5(body);"
                        "CREATE VIRTUAL TABLE shared.r USING rtree(id, x, y)")
    writer.executescript(f"BEGIN; DROP INDEX i; {earlier_sql}")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_ABORT):
        writer.execute(failing_sql)
    writer.rollback()
    create_counters(other, "b")
    writer.execute("INSERT INTO a VALUES (1)")
    assert_intact(other)


@pytest.mark.parametrize("is_attached", [False, True])
def test_failed_constructor_keeps_no_dropped_temporary_trigger(create_cluster, open_uri,
                                                               is_attached):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    uri = get_uri(cluster, 1, "db")
    connection = open_uri(":memory:", shared=uri) if is_attached else open_uri(uri)
    create_counters(connection, "a", "b")
    connection.executescript("CREATE TEMP TRIGGER t UPDATE ON a BEGIN UPDATE b SET n = 1; END;"
                             "BEGIN; DROP TRIGGER t")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_ABORT):
        connection.execute("SELECT * FROM f")
    connection.rollback()
    connection.execute("UPDATE a SET n = 1")
    assert query_value(connection, "SELECT n FROM b") == 1


def test_failed_constructor_keeps_no_dropped_table(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(get_uri(cluster, 1, "db"), other=":memory:")
    create_counters(connection, "main.a", "other.a")
    connection.executescript("BEGIN; DROP TABLE main.a")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_ABORT):
        connection.execute("SELECT * FROM f")
    connection.rollback()
    connection.execute("UPDATE a SET n = 1")
    assert query_value(connection, "SELECT n FROM other.a") == 0


@both_modes
def test_failed_constructor_rolls_back_only_without_ddl(create_cluster, open_uri, mode):
    cluster = create_cluster(2).start()
    connections = []
    for name in ("updated", "altered"):
        open_uri(get_uri(cluster, 0, name)).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
        connections.append(open_uri(get_uri(cluster, 1, name) + get_mode_parameter(mode, 0)))
        create_counters(connections[-1], "a")
    updater, migrator = connections
    migration = "BEGIN; ALTER TABLE a ADD COLUMN m; CREATE INDEX i ON a(m)"
    updater.executescript("BEGIN; UPDATE a SET n = 1")
    migrator.executescript(migration)
    with keep_second_node_stopped(cluster):
        for connection, code in (updater, sqlite3.SQLITE_IOERR), (migrator, sqlite3.SQLITE_ABORT):
            with expect_code(code):
                connection.execute("INSERT INTO f VALUES ('word')")
    assert not updater.in_transaction
    migrator.rollback()
    migrator.executescript(f"{migration}; COMMIT")


@pytest.mark.parametrize("sql, code", [
    ("SELECT * FROM f", sqlite3.SQLITE_ABORT),
    ("SELECT * FROM pragma_table_info('f')", sqlite3.SQLITE_ABORT),
    ("PRAGMA table_list", sqlite3.SQLITE_NOMEM),
    ("SELECT * FROM pragma_table_list", sqlite3.SQLITE_NOMEM)])
def test_failed_constructor_keeps_no_table_of_another_database(create_cluster, open_uri, tmp_path,
                                                               sql, code):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    cases = [connect_with_handle(lambda: open_uri(uri, shared=get_uri(cluster, 1, "db")))
             for uri in ("", ":memory:", f"file:{tmp_path}/local.db", get_uri(cluster, 1, "main"))]
    for connection, handle in cases:
        connection.executescript("BEGIN; SELECT * FROM f_idx; CREATE TABLE a(n)")
        assert has_cached_table(handle, "a")
    with keep_second_node_stopped(cluster):
        for connection, _ in cases:
            with expect_failure(code):
                connection.execute(sql)
            connection.rollback()
    assert not any(has_cached_table(handle, "a") for _, handle in cases)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="SQL-47: table_list needs xGetLastError to fail without a rollback")
def test_table_list_with_a_custom_vfs_keeps_no_uncommitted_table(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection, handle = connect_with_handle(
        lambda: open_uri("file::memory:?vfs=unix-none", shared=get_uri(cluster, 1, "db")))
    connection.executescript("BEGIN; SELECT * FROM f_idx; CREATE TABLE a(n)")
    find_vfs = SQLITE_LIBRARY["sqlite3_vfs_find"]
    find_vfs.restype = ctypes.POINTER(Vfs)
    pointers, last_error_index = find_vfs(b"unix-none").contents.pointers, 14
    with contextlib.ExitStack() as stack, keep_second_node_stopped(cluster):
        stack.callback(pointers.__setitem__, last_error_index, pointers[last_error_index])
        pointers[last_error_index] = None
        with expect_failure(sqlite3.SQLITE_NOMEM):
            connection.execute("PRAGMA table_list")
    connection.rollback()
    assert not has_cached_table(handle, "a")


def test_rtree_with_extended_codes_keeps_no_uncommitted_table(create_cluster, open_uri):
    uri = get_uri(create_cluster(1, TOLERANT_TIMING).start(), 0, "db") + "&concurrent=1"
    other = open_uri(uri)
    writer, handle = connect_with_handle(lambda: open_uri(uri))
    SQLITE_LIBRARY.sqlite3_extended_result_codes(handle, True)
    create_counters(other, "a", "b")
    other.executescript("CREATE VIRTUAL TABLE r USING rtree(id, x, y, +label); ANALYZE")
    writer.executescript("BEGIN; UPDATE a SET n = 1; CREATE TEMP TABLE c(n)")
    other.executescript("INSERT INTO b VALUES (zeroblob(20000)); ANALYZE b")
    with expect_code(sqlite3.SQLITE_BUSY_SNAPSHOT):
        writer.execute("INSERT INTO r(id, x, y) VALUES (1, 0, 1)")
    writer.rollback()
    assert not has_cached_table(handle, "c")
    assert SQLITE_LIBRARY.sqlite3_exec(handle, b"INSERT INTO a(rowid) VALUES (1)", None, None,
                                       None) == sqlite3.SQLITE_CONSTRAINT_ROWID


def test_pending_failure_in_a_constructor_keeps_no_uncommitted_table(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection, handle = connect_with_handle(lambda: open_uri(get_uri(cluster, 1, "db")))
    create_counters(connection, "a")
    connection.executescript("SAVEPOINT s; UPDATE a SET n = 1")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("RELEASE s")
    connection.rollback()
    transaction = "BEGIN; CREATE TEMP TABLE b(n); SELECT * FROM f; COMMIT"
    with expect_code(sqlite3.SQLITE_ABORT):
        connection.executescript(transaction)
    connection.rollback()
    assert not has_cached_table(handle, "b")
    connection.executescript(transaction)


def test_write_ends_the_transaction_after_a_pending_failure_in_a_constructor(create_cluster,
                                                                             open_uri):
    cluster = create_cluster(2).start()
    observer, connection = (open_uri(get_uri(cluster, node_id, "db")) for node_id in (0, 1))
    observer.executescript("CREATE VIRTUAL TABLE f USING fts5(body); CREATE TABLE a(n)")
    connection.executescript("SAVEPOINT s; INSERT INTO a VALUES (1)")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("RELEASE s")
    connection.execute("CREATE TEMP TABLE b(n)")
    with expect_code(sqlite3.SQLITE_ABORT):
        connection.execute("SELECT * FROM f")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("INSERT INTO a VALUES (2)")
    connection.execute("INSERT INTO a VALUES (3)")
    assert query_value(observer, "SELECT n FROM a") == 3


@pytest.mark.parametrize("is_local", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception,
    reason="SQL-47: no locked shared file can fail the commit"))])
def test_failed_constructor_commits_no_partial_statement(create_cluster, open_uri, is_local):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "other")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(":memory:" if is_local else get_uri(cluster, 0, "db"),
                          other=get_uri(cluster, 1, "other"))
    connection.executescript("CREATE TABLE a(name); BEGIN; CREATE TABLE b(name, schema_name);"
                             "INSERT INTO b VALUES ('a', 'main'), ('f', 'other')")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_ABORT):
        connection.execute(
            "INSERT INTO a SELECT c.name FROM b, pragma_table_info(b.name, schema_name) AS c")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.commit()
    assert query_value(connection, "SELECT count(*) FROM a") == 0


@pytest.mark.parametrize("sql, code", [("SELECT * FROM f", sqlite3.SQLITE_ABORT),
                                       ("ROLLBACK TO s; SELECT * FROM b", sqlite3.SQLITE_IOERR)])
def test_journal_error_keeps_no_uncommitted_table(create_cluster, open_uri, sql, code):
    """The cache spill is in a constructor, or in the schema load that follows ROLLBACK TO."""
    uri = get_uri(create_cluster(1, TOLERANT_TIMING).start(), 0, "db")
    open_uri(uri).executescript("CREATE VIRTUAL TABLE f USING fts5(body);"
                                f"CREATE TABLE c(n DEFAULT '{'x' * 10000}')")
    connection, handle = connect_with_handle(lambda: open_uri(":memory:", shared=uri))
    insert_rows(connection, "shared.b", row_count=2200, size=3000)
    connection.executescript("PRAGMA shared.cache_size=10000; BEGIN; CREATE TABLE a(n);"
                             "UPDATE b SET value = zeroblob(3000); PRAGMA shared.cache_size=1;"
                             "SAVEPOINT s")
    with limit_file_size(0), expect_code(code):
        for statement in sql.split(";"):
            connection.execute(statement)
    connection.rollback()
    assert not has_cached_table(handle, "a")
    assert query_value(connection, "SELECT count(*) FROM b WHERE value = zeroblob(3000)") == 0


def test_conflict_in_an_fts5_commit_keeps_the_schema_version(create_cluster, open_uri):
    uri = get_uri(create_cluster(1).start(), 0, "db") + "&concurrent=1"
    other, writer = open_uri(uri), open_uri(uri)
    other.execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    writer.executescript("BEGIN; INSERT INTO f VALUES ('word')")
    other.executescript("BEGIN; INSERT INTO f_idx VALUES (0, zeroblob(20000), 0);"
                        "DELETE FROM f_idx; COMMIT")
    with expect_code(sqlite3.SQLITE_IOERR):
        writer.commit()
    assert len({query_value(each, "PRAGMA schema_version") for each in (writer, other)}) == 1


@pytest.mark.parametrize("schema", ["main", "temp"])
def test_integrity_check_after_an_fts5_write_does_not_block_rollback(create_cluster, open_uri,
                                                                     schema):
    cluster = create_cluster(2).start()
    insert_rows(open_uri(get_uri(cluster, 0, "db")), "padding", row_count=300, size=3000)
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript(f"CREATE VIRTUAL TABLE {schema}.f USING fts5(body);"
                             "BEGIN; INSERT INTO f VALUES ('word')")
    with contextlib.ExitStack() as stack:
        stops = [keep_second_node_stopped(cluster)]
        # The handler's first call follows the statement's locks.
        connection.set_progress_handler(lambda: stops and stack.enter_context(stops.pop()), 1)
        assert_intact(connection)
    assert not stops
    connection.rollback()
    assert query_value(connection, "SELECT count(*) FROM f") == 0


def test_failed_integrity_check_after_an_fts5_write_ends_the_transaction(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    creator = open_uri(get_uri(cluster, 0, "db"))
    creator.execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    insert_rows(creator, "padding", row_count=300, size=3000)
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript("BEGIN; INSERT INTO f VALUES ('word')")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        assert_intact(connection)
    assert not connection.in_transaction
    assert query_value(connection, "SELECT count(*) FROM f") == 0


def test_discarded_refusal_of_a_local_lock_fails_the_commit(create_cluster, open_uri, tmp_path):
    cluster = create_cluster(2).start()
    local_uri = f"file:{tmp_path}/local.db"
    open_uri(local_uri).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(get_uri(cluster, 1, "db"), local=local_uri)
    create_counters(connection, "a")
    connection.executescript("BEGIN; UPDATE a SET n = 1")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("PRAGMA local.table_list").fetchall()
        connection.commit()
    assert query_value(connection, "SELECT n FROM a") == 0


def test_discarded_journal_error_fails_the_commit(create_cluster, open_uri):
    """A cache spill appends a header to the journal, which is in TMPDIR beyond 8 MiB."""
    uri = get_uri(create_cluster(1).start(), 0, "db")
    creator = open_uri(uri)
    create_counters(creator, "a")
    insert_rows(creator, "b", row_count=3000, size=3000)
    creator.execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(uri)
    connection.executescript("PRAGMA cache_size=10000; BEGIN; UPDATE a SET n = 1;"
                             "UPDATE b SET value = zeroblob(3000); PRAGMA cache_size=1")
    with limit_file_size(0):
        connection.execute("PRAGMA table_list").fetchall()
    assert connection.in_transaction
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.commit()
    assert not connection.in_transaction
    assert query_value(connection, "SELECT n FROM a") == 0
    assert query_value(connection, "SELECT count(*) FROM b WHERE value = zeroblob(3000)") == 0


def test_table_list_does_not_hide_a_pending_failure(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    open_uri(get_uri(cluster, 0, "db")).execute("CREATE VIRTUAL TABLE f USING fts5(body)")
    connection = open_uri(get_uri(cluster, 1, "db"))
    create_counters(connection, "a", "temp.b")
    connection.executescript("SAVEPOINT s; UPDATE a SET n = 1")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("RELEASE s")
    connection.rollback()
    connection.executescript("BEGIN; UPDATE b SET n = 1")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("PRAGMA table_list").fetchall()
    assert not connection.in_transaction
