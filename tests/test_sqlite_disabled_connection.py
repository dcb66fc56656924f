"""After a failure that SQLite may mishandle, no statement succeeds until a new connection opens."""

import contextlib
import dataclasses
import re
import signal
import sqlite3

import pytest

from sqlite_checks.read_faults import read_database
from support.cluster import REPOSITORY, TOLERANT_TIMING
from support.sqlite import get_local_uri, get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_disabled, assert_intact, both_modes, create_counters, expect_code, insert_rows,
    limit_file_size, make_opener)

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only

SHARED_SCHEMA = """
    CREATE TABLE a(n); INSERT INTO a VALUES (0); CREATE INDEX i ON a(n); CREATE TABLE b(m, n);
    CREATE VIRTUAL TABLE f USING fts5(body); INSERT INTO f VALUES ('word');
    CREATE VIRTUAL TABLE r USING rtree(id, x, y, +label); INSERT INTO r VALUES (1, 0, 1, 'first');
    CREATE VIEW v AS SELECT * FROM f;
    CREATE TABLE padding AS WITH RECURSIVE s(i) AS (VALUES(1) UNION ALL SELECT i + 1 FROM s
                                                    LIMIT 200) SELECT zeroblob(3000) FROM s;
    ANALYZE"""
LOCAL_SCHEMA = """
    CREATE TABLE c(n); INSERT INTO c VALUES (0); CREATE INDEX j ON c(n);
    CREATE VIRTUAL TABLE g USING fts5(body)"""
FAILURE_CODES = ("SQLITE_IOERR", "SQLITE_ABORT", "SQLITE_INTERRUPT")
WRITE = "BEGIN; UPDATE a SET n = 1"
READ = "BEGIN; SELECT * FROM a"


@dataclasses.dataclass
class Case:
    """The node stops between `script` and `statement`, which must fail with one of `codes`."""

    script: str
    statement: str
    codes: tuple = FAILURE_CODES


# SQLite discards or replaces the code of the VFS in most of these.
CASES = {
    "schema load": [
        Case(f"BEGIN; CREATE TABLE x(n); ROLLBACK; {begin}; PRAGMA {{local}}.user_version=1",
             "PRAGMA writable_schema=RESET; UPDATE a SET n = 1")
        for begin in ("BEGIN", "SAVEPOINT s")] + [
        Case("BEGIN; CREATE TABLE {local}.x(n); SAVEPOINT s; ROLLBACK TO s",
             "INSERT INTO x VALUES (1)"),
        Case("BEGIN; CREATE TABLE x(n); UPDATE a SET n = 1",
             "ATTACH '{path}-late' AS late; SELECT * FROM late.sqlite_schema"),
        Case("BEGIN", "SELECT * FROM missing", ("SQLITE_ERROR",))],
    "release": [
        Case(f"PRAGMA {{local}}.journal_mode={journal_mode}; SAVEPOINT s; {change}", "RELEASE s")
        for journal_mode in ("DELETE", "WAL")
        for change in ("UPDATE a SET n = 1", "UPDATE c SET n = (SELECT n + 1 FROM a)")],
    "statistics": [
        Case(WRITE, "ALTER TABLE a ADD COLUMN m; COMMIT"),
        Case("BEGIN; SELECT * FROM r_node", "SELECT label FROM r WHERE id = 1"),
        Case(WRITE + "; CREATE TEMP TABLE x(n); SELECT * FROM r_node",
             "INSERT INTO r VALUES (2, 0, 1, 'second')")],
    "table_list": [
        Case(script, statement)
        for script in (READ, WRITE, "BEGIN; SELECT * FROM f_idx; CREATE TABLE {local}.x(n)")
        for statement in ("PRAGMA table_list", "SELECT * FROM pragma_table_list")] + [
        Case(WRITE, "PRAGMA {local}.table_list")],
    "temporary view": [
        Case("CREATE TEMP VIEW w AS SELECT * FROM f", "PRAGMA temp.table_list(w)")],
    "alter table": [
        Case(WRITE + pragma, statement, (*FAILURE_CODES, "SQLITE_ERROR"))
        for pragma, statement in (("", "ALTER TABLE b RENAME TO x"),
                                  ("", "ALTER TABLE b DROP COLUMN m"),
                                  ("; PRAGMA writable_schema=ON", "ALTER TABLE b RENAME m TO k"))],
    "constructor": [
        Case(f"BEGIN; {ddl}", "SELECT * FROM f")
        for ddl in ("DROP INDEX i", "DROP INDEX j", "DROP TABLE a", "CREATE TEMP TABLE x(n)",
                    "ALTER TABLE padding ADD COLUMN m")] + [
        Case("CREATE TEMP TRIGGER t UPDATE ON a BEGIN DELETE FROM b; END; BEGIN; DROP TRIGGER t",
             "SELECT * FROM f"),
        Case("BEGIN; DROP INDEX i", "SELECT * FROM g"),
        Case("BEGIN; INSERT INTO f VALUES ('other'); CREATE TEMP TABLE x(n)", "DELETE FROM r")],
    "partial statement": [
        Case(f"BEGIN; CREATE TEMP TABLE x(name); INSERT INTO x VALUES ('c'), ('f'); {change}",
             "INSERT INTO c SELECT y.name FROM x, pragma_table_info(x.name) AS y")
        for change in ("", "UPDATE c SET n = 1")],
    "virtual table method": [
        Case("SELECT * FROM f_idx; BEGIN; INSERT INTO b VALUES (1, 1); SELECT * FROM f WHERE 0",
             "INSERT INTO f VALUES ('other'); COMMIT"),
        Case("BEGIN; INSERT INTO f VALUES ('other')", "PRAGMA integrity_check")]}


@contextlib.contextmanager
def keep_second_node_stopped(cluster):
    cluster.stop_node(1, signal.SIGKILL)
    cluster.wait_for_members([0])
    yield
    cluster.start_node(1)
    cluster.wait_for_members([0, 1])


def run_statements(connection, script):
    """Unlike executescript(), it keeps the transaction open."""
    for sql in script.split(";"):
        connection.execute(sql).fetchall()


def assert_commit_fails_if_open(connection):
    if connection.in_transaction:
        with pytest.raises(sqlite3.DatabaseError):
            connection.commit()


@both_modes
@pytest.mark.parametrize("group", [
    pytest.param(group, marks=pytest.mark.bug("SQL-49" if group == "temporary view" else "SQL-47"))
    for group in CASES])
def test_failure_stores_nothing_and_disables_the_connection(create_cluster, open_uri, tmp_path,
                                                            monkeypatch, mode, group):
    monkeypatch.chdir(tmp_path)
    cluster = create_cluster(2).start()
    trials = []
    for case in CASES[group]:
        for is_main_local in (False, True):
            path = tmp_path / f"{len(trials)}.db"
            observers = [open_uri(get_uri(cluster, 0, len(trials))), open_uri(f"file:{path}")]
            for observer, schema in zip(observers, (SHARED_SCHEMA, LOCAL_SCHEMA)):
                observer.executescript(f"BEGIN; {schema}; COMMIT")
            expected = [read_database(observer) for observer in observers]
            uri = get_uri(cluster, 1, len(trials)) + get_mode_parameter(mode, 0)
            connection = (open_uri(get_local_uri(path), shared=uri) if is_main_local
                          else open_uri(uri, local=str(path)))
            names = {"local": "main" if is_main_local else "local", "path": path}
            connection.executescript(case.script.format(**names))
            trials.append((case, case.statement.format(**names), connection, observers, expected))
    with keep_second_node_stopped(cluster):
        for case, statement, connection, *_ in trials:
            with pytest.raises(sqlite3.DatabaseError) as caught:
                run_statements(connection, statement)
            assert caught.value.sqlite_errorname.startswith(case.codes), case
            # That code tells the program to retry on the same connection.
            assert caught.value.sqlite_errorname != "SQLITE_IOERR_BLOCKED", case
    for case, _, connection, observers, expected in trials:
        assert_commit_fails_if_open(connection)
        assert_disabled(connection)
        for sql in ("UPDATE a SET n = 2", "UPDATE c SET n = 2"):
            with pytest.raises(sqlite3.OperationalError):
                connection.execute(sql)
        connection.close()
        assert [read_database(observer) for observer in observers] == expected, case
        assert query_value(observers[1], "PRAGMA user_version") == 0, case
        for observer in observers:
            assert_intact(observer)


def test_failed_backup_disables_the_connection_but_leaves_its_memory_readable(create_cluster,
                                                                              open_uri):
    cluster = create_cluster(2).start()
    source, copy = open_uri(get_uri(cluster, 1, "db"), memory=":memory:"), open_uri(":memory:")
    create_counters(source, "a", "memory.b")
    source.execute("BEGIN")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        source.backup(copy)
    source.rollback()
    assert not source.in_transaction
    assert_disabled(source)
    source.backup(copy, name="memory")
    assert query_value(copy, "SELECT n FROM b") == 0


@both_modes
@pytest.mark.parametrize("change", ["UPDATE a SET n = 1",
                                    "UPDATE b SET n = (SELECT n + 1 FROM a)"])
def test_failed_release_beside_an_exclusive_local_file_stores_nothing(create_cluster, open_uri,
                                                                      tmp_path, mode, change):
    cluster = create_cluster(2).start()
    local_uri = f"file:{tmp_path}/local.db"
    connection = open_uri(get_uri(cluster, 1, "db") + get_mode_parameter(mode, 0), local=local_uri)
    connection.execute("PRAGMA local.locking_mode=EXCLUSIVE").fetchall()
    create_counters(connection, "a", "local.b")
    connection.executescript(f"SAVEPOINT s; {change}")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("RELEASE s")
    assert_commit_fails_if_open(connection)
    assert_disabled(connection)
    connection.close()
    assert query_value(open_uri(get_uri(cluster, 0, "db")), "SELECT n FROM a") == 0
    assert query_value(open_uri(local_uri), "SELECT n FROM b") == 0


@pytest.mark.parametrize("schema", ["main", "temp"])
def test_failure_within_an_integrity_check_keeps_no_lock(create_cluster, open_uri, schema):
    """The open blob handle of FTS5 keeps SQLite's interrupt flag set, so ROLLBACK fails too."""
    cluster = create_cluster(2).start()
    observer = open_uri(get_uri(cluster, 0, "db"))
    insert_rows(observer, "padding", row_count=300, size=3000)
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript(f"CREATE VIRTUAL TABLE {schema}.f USING fts5(body)")
    expected = read_database(observer)
    connection.executescript("BEGIN; INSERT INTO f VALUES ('word')")
    with contextlib.ExitStack() as stack:
        stops = [keep_second_node_stopped(cluster)]
        # The handler's first call follows the statement's locks.
        connection.set_progress_handler(lambda: stops and stack.enter_context(stops.pop()), 1)
        with expect_code(sqlite3.SQLITE_INTERRUPT):
            assert_intact(connection)
    assert not stops
    assert_commit_fails_if_open(connection)
    assert_disabled(connection)
    assert read_database(observer) == expected
    observer.execute("DELETE FROM padding")


def test_open_blob_handle_commits_nothing_after_a_failure(create_cluster, open_uri, tmp_path):
    cluster = create_cluster(2).start()
    local = open_uri(f"file:{tmp_path}/local.db")
    local.execute("CREATE TABLE b AS SELECT x'00' AS body")
    connection = open_uri(get_uri(cluster, 1, "db"), local=str(tmp_path / "local.db"))
    blob = connection.blobopen("b", "body", 1, name="local")
    blob.write(b"\1")
    with keep_second_node_stopped(cluster), expect_code(sqlite3.SQLITE_IOERR):
        connection.backup(open_uri(":memory:"))
    blob.close()
    assert query_value(local, "SELECT body FROM b") == b"\0"


def test_failed_content_scan_of_fts4_is_not_reported_as_damage(create_cluster, open_uri):
    cluster = create_cluster(2).start()
    creator = open_uri(get_uri(cluster, 0, "db"))
    creator.execute("CREATE VIRTUAL TABLE f USING fts4(body)")
    creator.execute("INSERT INTO f VALUES (?)", ("word".ljust(1 << 20),))
    connection = open_uri(get_uri(cluster, 1, "db"))
    connection.executescript("BEGIN IMMEDIATE; SELECT docid FROM f WHERE f MATCH 'word'")
    with keep_second_node_stopped(cluster), pytest.raises(MemoryError):
        connection.execute("INSERT INTO f(f) VALUES (?)", ("integrity-check",))
    assert_disabled(connection)
    creator.execute("INSERT INTO f(f) VALUES ('integrity-check')")


@pytest.mark.parametrize("script", ["SELECT * FROM f", "ROLLBACK TO s; SELECT * FROM b",
                                    "PRAGMA table_list"])
def test_journal_error_stores_nothing_and_disables_the_connection(create_cluster, open_uri, script):
    """A cache spill in a constructor or a schema load extends the journal, which is in TMPDIR."""
    uri = get_uri(create_cluster(1, TOLERANT_TIMING).start(), 0, "db")
    observer = open_uri(uri)
    observer.executescript("CREATE VIRTUAL TABLE f USING fts5(body);"
                           f"CREATE TABLE c(n DEFAULT '{'x' * 10000}')")
    insert_rows(observer, "b", row_count=2200, size=3000)
    connection = open_uri(uri)
    connection.executescript("PRAGMA cache_size=10000; BEGIN; CREATE TEMP TABLE a(n);"
                             "UPDATE b SET value = zeroblob(3000); PRAGMA cache_size=1;"
                             "SAVEPOINT s")
    with limit_file_size(0), pytest.raises(sqlite3.OperationalError):
        run_statements(connection, script)
    assert_commit_fails_if_open(connection)
    assert_disabled(connection)
    assert query_value(observer, "SELECT count(*) FROM b WHERE value = zeroblob(3000)") == 0
    assert_intact(observer)


def test_retry_loop_of_the_guide_outlasts_a_conflict_and_a_restart(create_cluster, open_uri):
    namespace = {}
    guide = (REPOSITORY / "docs/guide/sqlite.md").read_text()
    exec(re.search(r"```python\n(.*?)```", guide, re.DOTALL)[1], namespace)
    cluster = create_cluster(2).start()
    other = open_uri(get_uri(cluster, 0, "db") + "&concurrent=1")
    create_counters(other, "a", "b")
    database = namespace["Database"](get_uri(cluster, 1, "db") + "&concurrent=1")
    connections = []

    def run_body(connection):
        connections.append(connection)
        connection.execute("UPDATE a SET n = n + 1")
        if len(connections) == 1:
            other.execute("INSERT INTO b VALUES (zeroblob(20000))")
            connection.execute("SELECT * FROM b").fetchall()
        elif len(connections) == 2:
            with keep_second_node_stopped(cluster):
                pass

    database.run_transaction(run_body)
    database.connection.close()
    assert [connections.index(connection) for connection in connections] == [0, 0, 2]
    assert query_value(other, "SELECT n FROM a") == 1
