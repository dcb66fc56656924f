"""A confirmed commit is stored whole, and a failed one changes nothing."""

import contextlib
import signal
import sqlite3

import pytest

from support.cluster import TOLERANT_TIMING
from support.sqlite import connect_uri, get_local_uri, get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_disabled, assert_intact, both_modes, concurrent_mode, create_counters, expect_code,
    get_default_mode, insert_rows, limit_file_size, make_connector, make_opener,
    start_small_cluster)
from support.waiting import wait_until

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


@pytest.fixture(name="local")
def attach_to_local_file(connect, cluster, name, tmp_path):
    """A connection to a local file, with the test's database attached as `shared`."""
    create_counters(connect(), "a")
    with contextlib.closing(connect_uri(get_local_uri(tmp_path / "local.db"))) as local:
        create_counters(local, "b")
        local.execute("ATTACH ? AS shared", (get_uri(cluster, 1, name),))
        yield local


@both_modes
def test_each_attempt_at_a_first_commit_reports_its_error(connect, tmp_path):
    connection = connect()
    connection.execute("ATTACH ? AS local", (str(tmp_path / "local.db"),))
    create_counters(connection, "local.b")
    for _ in range(4):
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.executescript("BEGIN; CREATE TABLE a(n); UPDATE b SET n = 1; COMMIT")
        assert query_value(connection, "SELECT n FROM b") == 0
    create_counters(connect(1), "c")
    assert query_value(connection, "SELECT name FROM sqlite_schema") == "c"


@pytest.mark.bug("SQL-7")
@pytest.mark.parametrize("pragma", ["locking_mode=EXCLUSIVE", "journal_mode=OFF"])
@pytest.mark.parametrize("script", ["", "BEGIN; SELECT * FROM a", "BEGIN IMMEDIATE"])
def test_unqualified_pragma_is_refused_by_a_local_main(connect, local, script, pragma):
    local.executescript(script)
    with pytest.raises(sqlite3.OperationalError, match=f"does not support PRAGMA {pragma}: "):
        local.execute(f"PRAGMA {pragma}")
    local.executescript("BEGIN; UPDATE a SET n = 100; ROLLBACK; UPDATE a SET n = n + 1")
    connect(timeout=0).execute("UPDATE a SET n = n + 2")
    assert query_value(local, "SELECT n FROM a") == 3


@pytest.mark.bug("SQL-7")
@pytest.mark.parametrize("main", [":memory:", "", "file:{}/main.db", "file:/main?vfs=memdb",
                                  "file::memory:?vfs=interlock-local"],
                         ids=["memory", "temporary", "local", "memdb", "memory-with-vfs"])
def test_main_that_hides_its_pragmas_is_refused(connect, cluster, name, open_uri, tmp_path, capfd,
                                                main):
    """The refusal leaves the connection's transaction as it was."""
    create_counters(connect(), "a")
    connection = open_uri(main.format(tmp_path))
    connection.executescript("PRAGMA locking_mode=EXCLUSIVE; BEGIN; CREATE TABLE b AS SELECT 1")
    with expect_code(sqlite3.SQLITE_CANTOPEN):
        connection.execute("ATTACH ? AS shared", (get_uri(cluster, 1, name),))
    assert "vfs=interlock-local" in capfd.readouterr().err
    connect(timeout=0).execute("UPDATE a SET n = 1")
    connection.execute("COMMIT")
    connection.execute("VACUUM INTO ?", (get_uri(cluster, 1, name + "-copy"),))
    assert query_value(connect(suffix="-copy"), "SELECT * FROM b") == 1


@pytest.mark.parametrize("begin", ["IMMEDIATE", "EXCLUSIVE"])
def test_busy_timeout_of_an_attached_database_expires(connect, local, begin):
    connect().execute(f"BEGIN {begin}")
    local.execute("PRAGMA busy_timeout=50")
    with expect_code(sqlite3.SQLITE_BUSY):
        local.execute("UPDATE a SET n = 1")


@concurrent_mode
@pytest.mark.parametrize("change", ["UPDATE a SET n = 1", "DROP TABLE a"])
@pytest.mark.parametrize("table", ["a", "b"])
def test_statement_after_a_failed_release_ends_the_transaction(connect, cluster, name, change,
                                                               table):
    writer, reader = connect(0), connect(1)
    writer.execute("ATTACH ? AS other", (get_uri(cluster, 0, name + "-other"),))
    create_counters(writer, "a", "other.b")
    reader.executescript("BEGIN; SELECT * FROM a")
    writer.executescript(f"SAVEPOINT s; {change}; PRAGMA busy_timeout=0")
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        writer.execute("RELEASE s")
    reader.execute("COMMIT")
    writer.execute("PRAGMA busy_timeout=60000")
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        writer.execute(f"UPDATE {table} SET n = n + 2")
    assert not writer.in_transaction
    writer.execute(f"UPDATE {table} SET n = n + 4")
    assert query_value(writer, f"SELECT n FROM {table}") == 4


@concurrent_mode
def test_conflict_in_one_database_prevents_the_commit_of_another(connect, cluster, name):
    first, second = connect(0), connect(1)
    first.execute("ATTACH ? AS other", (get_uri(cluster, 0, name + "-other"),))
    create_counters(first, "a", "other.b")
    insert_rows(first, "t", 1, 1)
    first.executescript("BEGIN; UPDATE b SET n = 1 WHERE (SELECT n FROM a) = 0")
    insert_rows(second, "t", 50, 1000)
    with expect_code(sqlite3.SQLITE_BUSY_SNAPSHOT):
        first.execute("SELECT count(*) FROM t")
    with expect_code(sqlite3.SQLITE_IOERR):
        first.execute("COMMIT")
    assert_disabled(first)
    assert query_value(connect(suffix="-other"), "SELECT n FROM b") == 0


@pytest.mark.parametrize("mode, statement", [("default", "COMMIT"), ("concurrent", "COMMIT"),
                                             ("concurrent", "SELECT * FROM c"),
                                             ("concurrent", "PRAGMA page_count")])
def test_transaction_fails_after_the_node_of_another_database_stops(create_cluster, open_uri, mode,
                                                                    statement):
    cluster = create_cluster(2).start()
    parameter = get_mode_parameter(mode, 0)
    with contextlib.closing(connect_uri(get_uri(cluster, 0, "db") + parameter)) as connection:
        connection.execute("ATTACH ? AS other", (get_uri(cluster, 1, "other") + parameter,))
        create_counters(connection, "a", "other.b", "c")
        connection.executescript("BEGIN; UPDATE a SET n = 1 WHERE (SELECT n FROM b) = 0")
        cluster.stop_node(1, signal.SIGKILL)
        cluster.wait_for_members([0])
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute(statement)
        assert_disabled(connection)
    assert query_value(open_uri(get_uri(cluster, 0, "db")), "SELECT n FROM a") == 0


def test_shared_cache_keeps_a_local_file_of_the_same_name_apart(connect, name, tmp_path,
                                                                monkeypatch):
    monkeypatch.chdir(tmp_path)
    create_counters(connect(parameters="&cache=shared"), "a")
    other = connect(suffix="-other")
    other.execute("ATTACH ? AS local", (f"file:{name}?cache=shared",))
    assert query_value(other, "SELECT count(*) FROM local.sqlite_schema") == 0


@pytest.mark.parametrize("is_local", [False, True])
def test_commit_needs_no_writable_working_directory(connect, cluster, name, tmp_path, monkeypatch,
                                                    is_local):
    monkeypatch.chdir("/proc")
    connection = connect()
    path = str(tmp_path / "local.db") if is_local else get_uri(cluster, 0, name + "-other")
    connection.execute("ATTACH ? AS other", (path,))
    create_counters(connection, "a", "other.b")
    connection.executescript("BEGIN IMMEDIATE; UPDATE a SET n = 1; COMMIT")
    # A changed local file needs the super-journal for its recovery after a crash.
    with expect_code(sqlite3.SQLITE_CANTOPEN if is_local else sqlite3.SQLITE_IOERR):
        connection.executescript("BEGIN; UPDATE a SET n = 2; UPDATE b SET n = 2; COMMIT")
    assert connection.execute("SELECT * FROM a, b").fetchall() == [(1, 0)]


@both_modes
@pytest.mark.parametrize("has_open_cursor", [False, True])
def test_shrinking_commit_is_reversed_after_a_later_file_fails(connect, cluster, name, tmp_path,
                                                               mode, has_open_cursor):
    """`later` writes only in its own commit. The rollback of `main` deletes the super-journal."""
    observer = connect(1)
    observer.execute("PRAGMA auto_vacuum=FULL")
    for table in "ab":
        insert_rows(observer, table, 80, 3000)
    expected = list(observer.iterdump())
    with contextlib.closing(connect_uri(get_local_uri(tmp_path / "empty.db"))) as connection:
        connection.execute("ATTACH ? AS shared",
                           (get_uri(cluster, 0, name) + get_mode_parameter(mode, 0),))
        connection.execute("ATTACH ? AS later", (str(tmp_path / "later.db"),))
        connection.executescript("PRAGMA later.journal_mode=WAL; PRAGMA cache_spill=OFF;"
                                 "CREATE TABLE later.t(body)")
        cursor = connection.execute("SELECT id FROM b WHERE ?", (has_open_cursor,))
        connection.executescript(
            "BEGIN IMMEDIATE; DELETE FROM a; INSERT INTO t VALUES (zeroblob(2000000))")
        with expect_code(sqlite3.SQLITE_IOERR_WRITE), limit_file_size(1 << 20):
            connection.execute("COMMIT")
        assert query_value(connection, "SELECT count(*) FROM a") == 80
        assert list(observer.iterdump()) == expected
        cursor.close()
    assert_intact(observer)


@both_modes
def test_empty_attached_database_does_not_fail_a_commit_on_a_full_disk(create_cluster, mode):
    cluster = start_small_cluster(create_cluster, "4MiB")
    parameter = get_mode_parameter(mode, 0)
    with contextlib.closing(connect_uri(get_uri(cluster, 0, "db") + parameter)) as connection:
        connection.execute("ATTACH ? AS empty", (get_uri(cluster, 0, "empty") + parameter,))
        with expect_code(sqlite3.SQLITE_FULL):
            while True:
                insert_rows(connection, "t", 1, 100_000)
        connection.executescript("BEGIN IMMEDIATE; DROP TABLE t; COMMIT; VACUUM")
        create_counters(connection, "empty.a")
        assert_intact(connection)


@concurrent_mode
def test_commit_that_renumbers_pages_leaves_no_stale_shared_cache(connect):
    writer, reader = (connect(0, parameters="&cache=shared") for _ in range(2))
    for table in "abc":
        insert_rows(writer, table, 1, 1)
    reader.executescript("BEGIN; SELECT * FROM c")
    writer.execute("BEGIN")
    insert_rows(writer, "a", 1, 20000)
    insert_rows(connect(1), "b", 1, 20000)
    writer.execute("COMMIT")
    assert query_value(writer, "SELECT count(*) FROM a, b") == 4


@both_modes
def test_running_transaction_commits_while_its_node_leaves(create_cluster, mode):
    cluster = create_cluster(
        2, TOLERANT_TIMING + "[sessions]\nleave_grace_period_ms = 60000\n").start()
    writer, probe, reader = (
        connect_uri(get_uri(cluster, node_id, "db") + get_mode_parameter(mode, 0))
        for node_id in (0, 0, 1))
    probe.execute("PRAGMA busy_timeout=0")

    def is_node_leaving():
        try:
            probe.execute("SELECT * FROM t").fetchall()
        except sqlite3.OperationalError:
            return True
        return False

    with contextlib.closing(writer), contextlib.closing(probe), contextlib.closing(reader):
        insert_rows(writer, "t", 1, 1)
        writer.execute("BEGIN IMMEDIATE")
        insert_rows(writer, "t", 1, 500_000)
        cluster.nodes[0].terminate()
        wait_until(is_node_leaving, "the node refuses new transactions")
        writer.execute("COMMIT")
        assert query_value(reader, "SELECT count(*) FROM t") == 2


@pytest.mark.parametrize("pragma", ["journal_mode=DELETE", "journal_mode=MEMORY",
                                    "journal_mode=WAL"])
def test_local_commit_fails_after_the_loss_of_shared_read_locks(create_cluster, open_uri, tmp_path,
                                                                pragma):
    cluster = create_cluster(2).start()
    with contextlib.closing(connect_uri(get_local_uri(tmp_path / "local.db"))) as connection:
        connection.execute(f"PRAGMA main.{pragma}").fetchall()
        connection.execute("ATTACH ? AS shared", (get_uri(cluster, 1, "db"),))
        create_counters(connection, "a", "shared.b")
        connection.executescript("BEGIN; UPDATE a SET n = 1 WHERE (SELECT n FROM b) = 0")
        cluster.stop_node(1, signal.SIGKILL)
        cluster.wait_for_members([0])
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("COMMIT")
        assert_disabled(connection)
    assert query_value(open_uri(f"file:{tmp_path}/local.db"), "SELECT n FROM a") == 0


def test_commit_is_reversed_on_a_full_disk(create_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = start_small_cluster(create_cluster, "4MiB")
    with contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as connection:
        connection.execute("ATTACH ? AS empty", (get_uri(cluster, 0, "empty"),))
        with expect_code(sqlite3.SQLITE_FULL):
            while True:
                insert_rows(connection, "t", 1, 100_000)
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.executescript("PRAGMA secure_delete=ON; BEGIN; DELETE FROM t;"
                                     "PRAGMA empty.user_version=1; COMMIT")
        assert query_value(connection, "SELECT count(*) FROM t") != 0


def test_new_local_file_is_a_change_without_cache_spill(connect, tmp_path):
    connection = connect()
    create_counters(connection, "a")
    connection.execute("ATTACH ? AS local", (str(tmp_path / "local.db"),))
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.executescript(
            "PRAGMA cache_spill=OFF; BEGIN; CREATE TABLE local.b(n); DELETE FROM a; COMMIT")
    assert query_value(connection, "SELECT n FROM a") == 0


def test_failed_page_count_disables_the_connection(connect, monkeypatch):
    connection = connect()
    create_counters(connection, "a")
    connection.execute("CREATE TABLE t AS SELECT zeroblob(9000000)")
    monkeypatch.setenv("TMPDIR", "/proc")
    connection.executescript("BEGIN; UPDATE a SET n = 1")
    assert query_value(connection, "SELECT * FROM pragma_page_count()") > 2048
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("PRAGMA page_count")
    with pytest.raises(sqlite3.OperationalError):
        connection.commit()
    assert_disabled(connection)
    assert query_value(connect(), "SELECT n FROM a") == 0


def test_local_wal_file_is_checkpointed(local, tmp_path):
    local.executescript("PRAGMA main.journal_mode=WAL; PRAGMA wal_autocheckpoint=10")
    for _ in range(10):
        local.executescript(
            "BEGIN; INSERT INTO b VALUES (zeroblob(100000)); UPDATE a SET n = n + 1; COMMIT")
    assert (tmp_path / "local.db-wal").stat().st_size < 300_000


@both_modes
def test_each_connection_has_a_private_cache(connect):
    writer, reader = (connect(0, parameters="&cache=shared") for _ in range(2))
    create_counters(writer, "a")
    writer.executescript("BEGIN; UPDATE a SET n = 1")
    assert query_value(reader, "SELECT n FROM a") == 0


@pytest.mark.parametrize("page_size", [1024, 4096])
def test_schema_version_is_the_stored_one_after_a_node_restart(create_cluster, page_size):
    cluster = create_cluster(2).start()
    with (contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as first,
          contextlib.closing(connect_uri(get_uri(cluster, 1, "db"))) as second):
        first.execute(f"PRAGMA page_size={page_size}")
        create_counters(first, "a")
        second.executescript("PRAGMA user_version=3; UPDATE a SET n = 1; PRAGMA user_version=4")
        cluster.stop_node(0, signal.SIGKILL)
        cluster.wait_for_members([1])
        cluster.start_node(0)
        cluster.wait_for_members([0, 1])
        assert query_value(first, "PRAGMA schema_version") == 1


def test_header_of_an_empty_local_file_is_a_change(connect, tmp_path):
    connection = connect()
    create_counters(connection, "a")
    connection.execute("ATTACH ? AS local", (str(tmp_path / "local.db"),))
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.executescript("BEGIN; DELETE FROM a; PRAGMA local.user_version=1; COMMIT")
    assert query_value(connect(1), "SELECT n FROM a") == 0
    assert query_value(connection, "PRAGMA local.user_version") == 0


@pytest.mark.bug("SQL-29")
@pytest.mark.parametrize("is_main", [False, True])
@pytest.mark.parametrize("script", ["", "BEGIN IMMEDIATE"])
def test_local_file_keeps_its_journal(connect, cluster, name, open_uri, tmp_path, is_main, script):
    """The transaction spills the local cache before it changes the shared database."""
    create_counters(connect(), "a")
    shared_uri, path = get_uri(cluster, 0, name), tmp_path / "local.db"
    connection = (open_uri(get_local_uri(path), other=shared_uri) if is_main
                  else open_uri(shared_uri, other=str(path)))
    schema = "main" if is_main else "other"
    insert_rows(connection, f"{schema}.t", 100, 3000)
    content = path.read_bytes()
    connection.executescript(f"PRAGMA {schema}.cache_size=10; {script}")
    with pytest.raises(sqlite3.OperationalError, match="not support PRAGMA journal_mode=OFF"):
        connection.execute(f"PRAGMA {schema}.journal_mode=OFF")
    for sql in ("SELECT 1" if script else "BEGIN", "UPDATE t SET value = zeroblob(3000)",
                "UPDATE a SET n = 1"):
        connection.execute(sql)
    assert path.read_bytes() != content
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("COMMIT")
    assert path.read_bytes() == content
    assert query_value(connection, "SELECT n FROM a") == 0


@pytest.mark.parametrize("change", ["UPDATE b SET n = 1", "PRAGMA new.user_version=1"])
def test_refused_release_beside_a_local_file_disables_the_connection(connect, local, open_uri,
                                                                     tmp_path, change):
    local.execute("ATTACH ? AS new", (str(tmp_path / "new.db"),))
    local.executescript(f"SAVEPOINT s; UPDATE a SET n = 1; {change}")
    with expect_code(sqlite3.SQLITE_IOERR):
        local.execute("RELEASE s")
    assert_disabled(local)
    assert query_value(connect(), "SELECT n FROM a") == 0
    assert query_value(open_uri(f"file:{tmp_path}/local.db"), "SELECT n FROM b") == 0
    assert query_value(open_uri(f"file:{tmp_path}/new.db"), "PRAGMA user_version") == 0


def test_backup_is_stored_beside_a_transaction_on_an_empty_database(connect, cluster, name):
    source, target = connect(suffix="-source"), connect()
    create_counters(source, "a")
    target.execute("ATTACH ? AS empty", (get_uri(cluster, 0, name + "-empty"),))
    target.executescript("BEGIN; PRAGMA empty.user_version=0")
    source.backup(target)
    assert query_value(connect(1), "SELECT n FROM a") == 0


@concurrent_mode
def test_conflict_commits_no_later_wal_file(connect, cluster, name, tmp_path):
    writer, reader = connect(), connect(1)
    writer.execute("ATTACH ? AS local", (str(tmp_path / "local.db"),))
    writer.execute("PRAGMA local.journal_mode=WAL").fetchall()
    writer.execute("ATTACH ? AS empty", (get_uri(cluster, 0, name + "-empty"),))
    create_counters(writer, "a", "local.b")
    reader.executescript("BEGIN; SELECT * FROM a")
    writer.executescript(
        "BEGIN IMMEDIATE; UPDATE a SET n = 1; UPDATE b SET n = 1; PRAGMA busy_timeout=0")
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        writer.execute("COMMIT")
    assert query_value(writer, "SELECT n FROM b") == 0


@concurrent_mode
@pytest.mark.parametrize("main, code", [("shared", sqlite3.SQLITE_BUSY_SNAPSHOT),
                                        ("local", sqlite3.SQLITE_INTERRUPT)])
def test_integrity_check_reports_no_conflict_as_damage(connect, cluster, name, tmp_path, main,
                                                       code):
    writer = connect(1)
    create_counters(writer, "a", "b")
    uri = (get_uri(cluster, 0, name + "-main") if main == "shared"
           else get_local_uri(tmp_path / "main.db"))
    with contextlib.closing(connect_uri(uri)) as checker:
        checker.execute("ATTACH ? AS other", (get_uri(cluster, 0, name) + "&concurrent=1",))
        checker.executescript("BEGIN; SELECT * FROM a")
        writer.execute("INSERT INTO b VALUES (zeroblob(20000))")
        with expect_code(code):
            checker.execute("PRAGMA integrity_check(1)").fetchall()
        checker.rollback()
        assert_intact(checker)


def test_integrity_check_reports_no_node_failure_as_damage(create_cluster):
    cluster = create_cluster(2).start()
    with (contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as writer,
          contextlib.closing(connect_uri(get_uri(cluster, 1, "db"))) as checker):
        insert_rows(writer, "t", 100, 3000)
        checker.executescript("BEGIN; SELECT * FROM sqlite_schema")
        cluster.stop_node(1, signal.SIGKILL)
        with expect_code(sqlite3.SQLITE_INTERRUPT):
            checker.execute("PRAGMA integrity_check(1)").fetchall()


def test_integrity_check_reports_no_failed_cache_spill_as_damage(create_cluster):
    cluster = create_cluster(2).start()
    with (contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as reader,
          contextlib.closing(connect_uri(get_uri(cluster, 1, "db"))) as checker):
        insert_rows(reader, "t", 100, 3000)
        reader.executescript("BEGIN; SELECT * FROM sqlite_schema")
        checker.executescript("PRAGMA cache_size=10; BEGIN IMMEDIATE; PRAGMA busy_timeout=0")
        insert_rows(checker, "t", 100, 3000)
        cluster.stop_node(1, signal.SIGKILL)
        with expect_code(sqlite3.SQLITE_INTERRUPT):
            checker.execute("PRAGMA integrity_check(1)").fetchall()


@both_modes
@pytest.mark.parametrize("cache_pages", [128, 8192])
def test_query_reads_more_pages_than_the_lock_limit(create_cluster, mode, cache_pages):
    cluster = create_cluster(2, TOLERANT_TIMING + "[limits]\nmax_lock_count = 1000\n").start()
    uri = get_uri(cluster, 0, "db") + f"&cache_pages={cache_pages}" + get_mode_parameter(mode, 0)
    with contextlib.closing(connect_uri(uri)) as connection:
        create_counters(connection, "a")
        for _ in range(15):
            insert_rows(connection, "t", 100, 4000)
        connection.executescript(
            "BEGIN; UPDATE a SET n = (SELECT count(*) FROM t WHERE value > x'00'); COMMIT")
        assert query_value(connection, "SELECT count(*) FROM t WHERE value > x'00'") == 1500
        assert query_value(connection, "SELECT n FROM a") == 1500
        assert len(connection.serialize()) > 1500 * 4000


@pytest.mark.parametrize("has_commit", [False, True])
def test_backup_without_a_content_id_restarts_only_after_a_commit(create_cluster, has_commit):
    """The socket's lock stands for a reader that was open when a node failure erased the ID."""
    cluster = start_small_cluster(create_cluster, "8MiB")
    uri = get_uri(cluster, 0, "db")
    reader = cluster.connect(0)
    remaining_counts = []

    def commit_and_lock():
        writer.execute("UPDATE a SET n = n + 1")
        return reader.run_command("LOCK", "sqlite/128/access", "PR")

    def record_step(_, remaining_count, __):
        remaining_counts.append(remaining_count)
        assert len(remaining_counts) < 20
        if has_commit and len(remaining_counts) == 2:
            reader.run_command("UNLOCK", lock_id)
            commit_and_lock()

    with (contextlib.closing(connect_uri(uri + "&concurrent=1")) as writer,
          contextlib.closing(connect_uri(uri)) as source,
          contextlib.closing(connect_uri(":memory:")) as copy):
        create_counters(writer, "a")
        insert_rows(writer, "t", 40, 3000)
        lock_id = commit_and_lock()
        source.backup(copy, pages=10, progress=record_step, sleep=0)
        assert len(remaining_counts) == 5 + 2 * has_commit
        assert query_value(copy, "SELECT n FROM a") == 1 + has_commit
