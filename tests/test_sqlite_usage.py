"""The SQLite extension, as Debian's sqlite3 shell and Python's sqlite3 module use it."""

import concurrent.futures
import contextlib
import gzip
import os
import random
import signal
import sqlite3

import pytest

from support.cluster import REPOSITORY
from support.sqlite import connect_uri, get_uri, query_value, run_shell, run_transaction
from support.sqlite_fixtures import (  # noqa: F401
    assert_disabled, assert_intact, both_modes, concurrent_mode, create_counters, expect_code,
    get_default_mode, insert_rows, make_connector, set_disk_size, start_small_cluster)
from support.waiting import wait_until

# Neither program can load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


def test_shells_on_two_nodes_share_a_database(cluster, name, tmp_path):
    first = run_shell(get_uri(cluster, 0, name), """
        CREATE TABLE seat(id INTEGER PRIMARY KEY, passenger);
        INSERT INTO seat SELECT value, hex(randomblob(500)) FROM generate_series(1, 2000);""")
    assert (first.returncode, first.stderr) == (0, "")
    second = run_shell(get_uri(cluster, 1, name),
                       f"SELECT count(*) FROM seat;\n.vfsname\n.backup {tmp_path}/copy.db\n")
    assert (second.stdout, second.stderr) == ("2000\ninterlock\n", "")
    third = run_shell(get_uri(cluster, 2, name + "-copy"),
                      f".restore {tmp_path}/copy.db\n"
                      "SELECT count(*) FROM seat; PRAGMA integrity_check;")
    assert (third.stdout, third.stderr) == ("2000\nok\n", "")


def test_databases_are_separate(connect):
    for suffix in ("/a", "%252Fa", "b/a"):
        connect(0, suffix).execute(f"CREATE TABLE t AS SELECT '{suffix}' AS suffix")
    for suffix in ("/a", "%252Fa", "b/a"):
        assert query_value(connect(1, suffix), "SELECT * FROM t") == suffix


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
@concurrent_mode
def test_open_transaction_does_not_block_other_pages_or_growth(connect, begin):
    first, second = connect(0), connect(1)
    create_counters(first, "a")
    insert_rows(first, "b", 1, 1)
    first.executescript(f"{begin}; UPDATE a SET n = 1")
    second.execute(begin)
    insert_rows(second, "b", 500, 1000)
    second.execute("COMMIT")
    first.execute("COMMIT")
    assert query_value(second, "SELECT n + (SELECT count(*) FROM b) FROM a") == 502
    assert_intact(first)


@pytest.mark.parametrize("page_size", [4096, 65536])
@concurrent_mode
def test_open_transactions_append_pages_without_a_conflict(connect, page_size):
    connections = [connect(node_id) for node_id in range(3)]
    expected = sqlite3.connect(":memory:", isolation_level=None)
    generator = random.Random(1)
    for database in (connections[0], expected):
        database.execute(f"PRAGMA page_size={page_size}")
        for index in range(3):
            database.execute(f"CREATE TABLE t{index}(id INTEGER PRIMARY KEY, value UNIQUE)")
    for _ in range(3):
        for index, connection in enumerate(connections):
            rows = [(generator.getrandbits(64) - 2**63,
                     generator.randbytes(8 + int(generator.random()**3 * 3 * page_size)))
                    for _ in range(2**19 // page_size)]
            connection.execute("BEGIN")
            for database in (connection, expected):
                database.executemany(f"INSERT INTO t{index} VALUES (?, ?)", rows)
        for connection in connections:
            connection.execute("COMMIT")
    assert_intact(connections[2])
    assert list(connections[1].iterdump()) == list(expected.iterdump())


@concurrent_mode
def test_pages_are_not_renumbered_under_an_open_cursor(connect):
    first, second = connect(0), connect(1)
    insert_rows(first, "a", 5, 1)
    insert_rows(first, "b", 1, 1)
    first.execute("BEGIN")
    insert_rows(first, "a", 1, 10000)
    cursor = first.execute("SELECT * FROM a")
    insert_rows(second, "b", 1, 10000)
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        first.execute("COMMIT")
    cursor.close()
    assert not first.in_transaction
    assert_intact(first)


@pytest.mark.parametrize("query", ["SELECT count(*) FROM b", "PRAGMA integrity_check"])
@concurrent_mode
def test_read_of_pages_allocated_after_begin_is_busy(connect, query):
    first, second = connect(0), connect(1)
    create_counters(first, "a")
    insert_rows(first, "b", 1, 1)
    first.executescript("BEGIN; UPDATE a SET n = 1")
    insert_rows(second, "b", 50, 1000)
    for _ in range(2):
        with expect_code(sqlite3.SQLITE_BUSY_SNAPSHOT):
            first.execute(query)
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        first.execute("COMMIT")
    assert not first.in_transaction
    assert query_value(first, "SELECT n + (SELECT count(*) FROM b) FROM a") == 51


@pytest.mark.parametrize("journal_mode", ["delete", "memory", "persist", "truncate"])
@concurrent_mode
def test_write_skew_is_prevented(connect, journal_mode):
    first, second = connect(0, timeout=0), connect(1)
    create_counters(second, "a", "b")
    assert query_value(first, f"PRAGMA journal_mode={journal_mode}") == journal_mode
    first.executescript("BEGIN; UPDATE a SET n = 1 WHERE (SELECT n FROM b) = 0")
    second.executescript("BEGIN; UPDATE b SET n = 1 WHERE (SELECT n FROM a) = 0")
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        first.execute("COMMIT")
    assert not first.in_transaction
    second.execute("COMMIT")
    assert connect(2).execute("SELECT a.n, b.n FROM a, b").fetchall() == [(0, 1)]


@pytest.mark.parametrize("statement, expected", [("SELECT 1", 2), ("ROLLBACK TO s", 1)])
def test_commit_can_be_repeated_after_the_reader_ends(connect, statement, expected):
    writer, reader = connect(0, timeout=0), connect(1)
    create_counters(reader, "a")
    reader.executescript("BEGIN; SELECT * FROM a")
    writer.executescript("BEGIN; UPDATE a SET n = 1; SAVEPOINT s; UPDATE a SET n = 2")
    with expect_code(sqlite3.SQLITE_BUSY):
        writer.execute("COMMIT")
    assert query_value(connect(2), "SELECT n FROM a") == 0
    reader.execute("COMMIT")
    writer.execute("PRAGMA busy_timeout=60000")
    writer.execute(statement)
    writer.execute("COMMIT")
    assert query_value(reader, "SELECT n FROM a") == expected


@both_modes
def test_commit_waits_for_a_reader_within_the_busy_timeout(cluster, connect):
    writer, reader = connect(0), connect(1)
    create_counters(writer, "a")
    reader.executescript("BEGIN; SELECT * FROM a")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        update = executor.submit(writer.execute, "UPDATE a SET n = 1")
        cluster.wait_for_pending_requests(0, 1)
        assert not concurrent.futures.wait([update], timeout=0.5).done
        reader.execute("COMMIT")
        update.result()
    assert query_value(reader, "SELECT n FROM a") == 1


@concurrent_mode
def test_autocommit_statement_runs_once_and_reports_its_conflict(connect):
    first, second = connect(0), connect(1)
    insert_rows(first, "a", 1, 1)
    insert_rows(first, "b", 1, 50000)
    first.execute("DELETE FROM b")  # Both writers need the free list.
    calls = []

    def allocate_pages_once():
        if not calls:
            insert_rows(second, "b", 1, 10000)
        calls.append(None)
        return bytes(10000)

    first.create_function("allocate_pages_once", 0, allocate_pages_once)
    with expect_code(sqlite3.SQLITE_BUSY_SNAPSHOT):
        first.execute("INSERT INTO a(value) VALUES (allocate_pages_once())")
    assert (len(calls), query_value(second, "SELECT count(*) FROM a")) == (1, 1)
    assert_intact(second)


@pytest.mark.parametrize("statement", ["INSERT INTO t(value) VALUES (1)",
                                       "CREATE TEMP TABLE copy AS SELECT * FROM t"])
@concurrent_mode
def test_conflict_after_begin_immediate_is_busy_beside_a_temporary_database(connect, statement):
    first, second = connect(0), connect(1)
    insert_rows(first, "t", 1, 10)
    assert query_value(first, "SELECT count(*) FROM temp.sqlite_schema") == 0
    first.execute("BEGIN IMMEDIATE")
    insert_rows(second, "t", 5, 9000)
    with pytest.raises(sqlite3.OperationalError, match="database is locked"):
        first.execute(statement)
    with expect_code(sqlite3.SQLITE_IOERR_BLOCKED):
        first.execute("COMMIT")
    first.rollback()
    assert query_value(first, "SELECT count(*) FROM temp.sqlite_schema") == 0


@both_modes
def test_many_connections_lose_no_update(connect):
    connections = [connect(index % 3) for index in range(48)]
    create_counters(connections[0], "total")
    for index in range(len(connections)):
        insert_rows(connections[0], f"t{index}", 0, 1)

    def run_session(index):
        for _ in range(5):
            run_transaction(connections[index], lambda c: insert_rows(c, f"t{index}", 1, 1500))
            run_transaction(connections[index], lambda c: c.execute("UPDATE total SET n = n + 1"))

    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(run_session, range(len(connections))))
    assert query_value(connections[0], "SELECT n FROM total") == 5 * len(connections)
    assert_intact(connections[1])


@both_modes
def test_schema_change_reaches_a_prepared_statement(connect):
    first, second = connect(0), connect(1)
    create_counters(first, "a")
    assert second.execute("SELECT * FROM a").fetchall() == [(0,)]
    first.executescript("DROP TABLE a; CREATE TABLE b(x); CREATE TABLE a AS SELECT 1, 2")
    assert second.execute("SELECT * FROM a").fetchall() == [(1, 2)]


@both_modes
def test_cursor_stays_open_across_commits_and_a_rollback(connect):
    connection, other = connect(0), connect(1)
    insert_rows(connection, "source", 20, 1000)
    insert_rows(connection, "copy", 0, 1)
    for row_id, value in connection.execute("SELECT * FROM source"):
        connection.execute("BEGIN")
        connection.execute("INSERT INTO copy VALUES (?, ?)", (row_id, value))
        connection.execute("COMMIT" if row_id % 2 == 0 else "ROLLBACK")
        assert query_value(other, "SELECT count(*) FROM copy") == row_id // 2
    assert_intact(other)


@both_modes
def test_transaction_larger_than_the_cache_the_log_and_the_write_buffer(connect):
    connection = connect(0, parameters="&cache_pages=128")
    blob = os.urandom(12 << 20)
    connection.executescript("CREATE TABLE t(value); BEGIN")
    connection.execute("INSERT INTO t VALUES (?)", (blob,))
    for statement in ("SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s", "COMMIT", "BEGIN",
                      "DELETE FROM t", "ROLLBACK"):
        connection.execute(statement)
    with connection.blobopen("t", "value", 1) as handle:
        handle[-4:] = b"tail"
    assert query_value(connect(1), "SELECT value FROM t") == blob[:-4] + b"tail"


@pytest.mark.parametrize("auto_vacuum", ["none", "full", "incremental"])
@both_modes
def test_vacuum_changes_the_page_size(connect, auto_vacuum):
    first, second = connect(0), connect(1)
    first.execute(f"PRAGMA auto_vacuum={auto_vacuum}")
    for page_size in (512, 65536, 1024, 4096):
        insert_rows(second, "t", 300, 2000)
        second.executescript("DELETE FROM t WHERE id % 3 != 0; PRAGMA incremental_vacuum")
        expected = second.execute("SELECT * FROM t").fetchall()
        first.executescript(f"SELECT * FROM t; PRAGMA page_size={page_size}; VACUUM")
        assert second.execute("SELECT * FROM t").fetchall() == expected
        assert query_value(connect(2), "PRAGMA page_size") == page_size
        assert_intact(second)


def test_import_and_export(connect, cluster, name, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "in.db", isolation_level=None)) as local:
        local.executescript("PRAGMA page_size=8192; PRAGMA journal_mode=WAL")
        insert_rows(local, "t", 500, 1000)
        expected = list(local.iterdump())
        local.backup(connect(0), pages=10)
    connect(1).execute("VACUUM INTO ?", (get_uri(cluster, 2, name + "-copy"),))
    connect(0, "-copy").execute("VACUUM INTO ?", (str(tmp_path / "out.db"),))
    with contextlib.closing(sqlite3.connect(tmp_path / "out.db")) as local:
        assert list(local.iterdump()) == expected
        assert_intact(local)


@both_modes
def test_backup_in_steps_includes_a_commit_between_them(connect):
    source, writer = connect(0), connect(1)
    create_counters(writer, "a")
    insert_rows(writer, "t", 100, 1000)
    create_counters(writer, "b")
    scripts = ["BEGIN; UPDATE a SET n = 1; UPDATE b SET n = 1; COMMIT"]
    with contextlib.closing(sqlite3.connect(":memory:")) as copy:
        source.backup(copy, pages=5, sleep=0,
                      progress=lambda *_: scripts and writer.executescript(scripts.pop()))
        assert copy.execute("SELECT a.n, b.n FROM a, b").fetchall() == [(1, 1)]


@concurrent_mode
def test_export_has_no_conflict_with_a_growing_table(connect, cluster, name, tmp_path):
    writer = connect(1)
    insert_rows(writer, "a", 200, 1000)
    insert_rows(writer, "b", 1, 1)
    script = f"VACUUM INTO '{tmp_path}/out.db';\n.dump\n"
    with concurrent.futures.ThreadPoolExecutor() as executor:
        export = executor.submit(run_shell, get_uri(cluster, 0, name) + "&concurrent=1",
                                 ".timeout 60000\n" + script)
        while not export.done() and writer.total_changes < 2000:
            insert_rows(writer, "b", 1, 5000)
    assert export.result().stderr == ""
    assert export.result().stdout.endswith("\nCOMMIT;\n")


@both_modes
def test_large_backup_restarts_after_a_commit_between_its_steps(connect):
    source, writer = connect(0), connect(1)
    writer.execute("PRAGMA page_size=512")
    create_counters(writer, "a")
    insert_rows(writer, "t", 1, 600_000)
    statements = ["UPDATE a SET n = n + 1"] * 2
    with contextlib.closing(sqlite3.connect(":memory:")) as copy:
        source.backup(copy, pages=1100,
                      progress=lambda *_: statements and writer.execute(statements.pop()))
        assert query_value(copy, "SELECT n FROM a") == 2
        assert_intact(copy)


def test_backup_waits_instead_of_skipping_a_locked_page(create_cluster):
    cluster = start_small_cluster(create_cluster, "8MiB")
    copy = connect_uri("file::memory:")
    with (contextlib.closing(connect_uri(get_uri(cluster, 0, "db"), timeout=0)) as source,
          concurrent.futures.ThreadPoolExecutor() as executor):
        insert_rows(source, "t", 1, 400_000)
        holder = cluster.connect(0)
        holder.run_command("LOCK", "sqlite/200/page", "EX")
        backup = executor.submit(connect_uri(get_uri(cluster, 0, "db"), timeout=0).backup, copy)
        cluster.wait_for_pending_requests(0, 1)
        assert not concurrent.futures.wait([backup], timeout=0.5).done
        cluster.close_clients()
        backup.result()
        assert list(copy.iterdump()) == list(source.iterdump())


@concurrent_mode
def test_conflict_leaves_no_half_statement_in_another_database(connect):
    first, second = connect(0), connect(1)
    insert_rows(first, "a", 1, 1)
    first.executescript("CREATE TEMP TABLE copy(id); BEGIN; SELECT * FROM sqlite_schema")
    insert_rows(second, "a", 50, 1000)
    with expect_code(sqlite3.SQLITE_IOERR):
        first.execute("INSERT INTO copy SELECT 0 UNION ALL SELECT id FROM a")
    assert not first.in_transaction
    assert query_value(first, "SELECT count(*) FROM copy") == 0


@both_modes
def test_begin_exclusive_excludes_other_transactions(connect):
    owner, other = connect(0), connect(1, timeout=0)
    create_counters(owner, "a", "b")
    owner.executescript("BEGIN; SELECT * FROM a")
    with expect_code(sqlite3.SQLITE_BUSY):
        other.execute("BEGIN EXCLUSIVE")
    owner.executescript("BEGIN EXCLUSIVE")
    for statement in ("SELECT * FROM b", "UPDATE b SET n = 1"):
        with expect_code(sqlite3.SQLITE_BUSY):
            other.execute(statement)


@both_modes
def test_exclusive_transactions_and_vacuum_need_no_retry(connect):
    connections = [connect(index % 3) for index in range(6)]
    insert_rows(connections[0], "t", 0, 1)

    def run_session(connection):
        for _ in range(3):
            connection.executescript(
                "BEGIN EXCLUSIVE; INSERT INTO t(value) VALUES (zeroblob(3000)); COMMIT; VACUUM")

    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(run_session, connections))
    assert query_value(connections[0], "SELECT count(*) FROM t") == 3 * len(connections)


@pytest.mark.parametrize("pragma", ["journal_mode=WAL", "journal_mode=off", "mmap_size=1000000",
                                    "locking_mode=EXCLUSIVE"])
def test_unsupported_pragma_is_refused(connect, pragma):
    with pytest.raises(sqlite3.OperationalError, match=f"does not support PRAGMA {pragma}: "):
        connect().execute(f"PRAGMA {pragma}")


@pytest.mark.parametrize("parameter", ["lockspace=sales", "cache_size=200", "Concurrent=1"])
def test_uri_parameter_that_resembles_a_known_one_is_refused(connect, parameter, capfd):
    with pytest.raises(sqlite3.OperationalError, match="unable to open"):
        connect(parameters=f"&{parameter}")
    assert f'"{parameter.split("=")[0]}" is unknown' in capfd.readouterr().err
    assert query_value(connect(parameters="&cache=private&application=kiosk"), "SELECT 1") == 1


def test_synchronous_off_still_commits(connect):
    connect(0).executescript("PRAGMA synchronous=OFF; CREATE TABLE t AS SELECT 1")
    assert query_value(connect(1), "SELECT * FROM t") == 1


@pytest.mark.parametrize("is_local", [False, True])
@both_modes
def test_transaction_may_change_only_one_database(connect, cluster, name, tmp_path, is_local,
                                                  capfd):
    connection = connect()
    path = str(tmp_path / "local.db") if is_local else get_uri(cluster, 0, name + "-other")
    connection.execute("ATTACH ? AS other", (path,))
    create_counters(connection, "a", "other.b", "temp.c")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.executescript("BEGIN; UPDATE a SET n = 1; UPDATE b SET n = 1; COMMIT")
    assert "cannot commit atomically" in capfd.readouterr().err
    connection.executescript(
        "BEGIN IMMEDIATE; UPDATE a SET n = n + 2 + (SELECT n FROM b); UPDATE c SET n = 3; COMMIT")
    assert connection.execute("SELECT * FROM a, b, c").fetchall() == [(2, 0, 3)]
    assert os.path.exists(path) == is_local


def test_open_reports_its_cause(connect, name, capfd):
    for parameters, cause in [("", "needs socket=PATH"), ("&socket=/missing", "cannot attach")]:
        with expect_code(sqlite3.SQLITE_CANTOPEN):
            connect_uri(f"file:{name}?vfs=interlock{parameters}")
        assert cause in capfd.readouterr().err
    for parameters, cause in [("&mode=rw", "has no database"), ("&cache_pages=x", "at least 128"),
                              ("&nolock=1", "nolock=1 is not supported"),
                              ("&concurrent=maybe", "must be 0 or 1")]:
        with expect_code(sqlite3.SQLITE_CANTOPEN):
            connect(parameters=parameters)
        assert cause in capfd.readouterr().err
    create_counters(connect(), "a")
    with expect_code(sqlite3.SQLITE_READONLY):
        connect(parameters="&mode=ro").execute("UPDATE a SET n = 1")


@both_modes
def test_stopped_child_blocks_nobody(connect):
    connection = connect()
    create_counters(connection, "a")
    child = os.fork()
    if child == 0:
        try:
            connection.execute("UPDATE a SET n = n + 1")
            os.kill(os.getpid(), signal.SIGSTOP)
        finally:
            os._exit(1)
    try:
        assert os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
        connection.executescript("UPDATE a SET n = n + 1; VACUUM")
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)
    assert query_value(connection, "SELECT n FROM a") == 2


def test_close_frees_the_descriptors_of_a_connection_that_another_thread_used(connect):
    create_counters(connect(), "a")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        descriptors = set(os.listdir("/proc/self/fd"))
        connections = [connect() for _ in range(5)]
        for connection in connections:
            executor.submit(query_value, connection, "SELECT n FROM a").result()
        for connection in connections:
            connection.close()
        assert len(os.listdir("/proc/self/fd")) <= len(descriptors)


def test_only_an_idle_connection_continues_after_its_node_restarts(create_cluster):
    cluster = create_cluster(2).start()
    with (contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as connection,
          contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as idle):
        create_counters(idle, "a")
        connection.executescript("BEGIN; UPDATE a SET n = 100")
        cluster.stop_node(0, signal.SIGKILL)
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("COMMIT")
        cluster.wait_for_members([1])
        assert run_shell(get_uri(cluster, 1, "db"), "UPDATE a SET n = n + 1;").stderr == ""
        cluster.start_node(0)
        cluster.wait_for_members([0, 1])
        assert_disabled(connection)
        assert query_value(idle, "SELECT n FROM a") == 1


def test_full_disk_loses_nothing_and_space_is_reused(create_cluster):
    cluster = start_small_cluster(create_cluster, "8MiB")
    row_counts = []
    for database in ("first", "second"):
        with contextlib.closing(connect_uri(get_uri(cluster, 0, database))) as connection:
            with expect_code(sqlite3.SQLITE_FULL):
                insert_rows(connection, "t", 90, 100_000)
            row_count = 0
            with expect_code(sqlite3.SQLITE_FULL):
                while True:
                    insert_rows(connection, "t", 1, 100_000)
                    row_count += 1
            assert query_value(connection, "SELECT count(*) FROM t") == row_count
            assert_intact(connection)
            connection.executescript("DELETE FROM t; VACUUM")
            row_counts.append(row_count)
    assert min(row_counts) >= 65


@pytest.mark.parametrize("offset", [0, 5_000_000])
def test_disk_of_another_application_is_not_changed(create_cluster, offset, capfd):
    cluster = start_small_cluster(create_cluster, "8MiB")
    client = cluster.connect(0)
    client.run_command("DISK.UNGUARDED")
    client.run_command("DISK.WRITE", offset, "data")
    with expect_code(sqlite3.SQLITE_CANTOPEN):
        connect_uri(get_uri(cluster, 0, "db"))
    assert "another application's data" in capfd.readouterr().err
    content = b"".join(client.run_command("DISK.READ", start, 1 << 20)
                       for start in range(0, 8 << 20, 1 << 20))
    assert content.strip(b"\0") == b"data"


def restart_disk(cluster):
    cluster.disk.terminate()
    cluster.disk.wait()
    cluster.start_disk()


def test_other_writes_to_the_extensions_disk_are_refused(create_cluster):
    cluster = start_small_cluster(create_cluster, "8MiB")
    client = cluster.connect(0)
    client.run_command("DISK.UNGUARDED")
    assert run_shell(get_uri(cluster, 0, "db"), "CREATE TABLE t AS SELECT 7;").stderr == ""
    for offset in (8, 5_000_000):
        reply = client.run_command("DISK.WRITE", offset, "\1")
        assert "belongs to the SQLite extension" in str(reply)
        restart_disk(cluster)
    assert run_shell(get_uri(cluster, 0, "db"), "SELECT * FROM t;").stdout == "7\n"


def test_running_node_and_open_connection_use_a_grown_disk(create_cluster):
    cluster = start_small_cluster(create_cluster, "4MiB")
    client = cluster.connect(0)
    with contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as connection:
        with expect_code(sqlite3.SQLITE_FULL):
            insert_rows(connection, "t", 1, 5 << 20)
        set_disk_size(cluster, "16MiB")
        restart_disk(cluster)
        wait_until(lambda: client.run_command("DISK.SIZE") == 16 << 20, "the node knows the size")
        insert_rows(connection, "t", 1, 5 << 20)
        assert_intact(connection)


def start_cluster_with_content(create_cluster, content):
    cluster = start_small_cluster(create_cluster, "8MiB")
    client = cluster.connect(0)
    client.run_command("DISK.UNGUARDED")
    for offset in range(0, len(content), 1 << 19):
        client.run_command("DISK.WRITE", offset, content[offset:offset + (1 << 19)])
    return cluster


def test_format_1_is_read(create_cluster):
    """The fixture is a 2 MiB disk with one row in home frames, and one only in the redo log."""
    content = gzip.decompress((REPOSITORY / "tests/fixtures/sqlite-format-1.gz").read_bytes())
    cluster = start_cluster_with_content(create_cluster, content)
    with contextlib.closing(connect_uri(get_uri(cluster, 0, "db"))) as connection:
        assert connection.execute("SELECT * FROM t").fetchall() == [
            ("checkpointed", bytes(300_000)), ("logged", bytes(5000))]
        insert_rows(connection, "beyond_the_formatted_size", 1, 2 << 20)
        assert_intact(connection)


def test_format_2_is_read(create_cluster):
    """Release 0.3.2 formatted 2 MiB for 16 databases, and created 20 after the disk had grown."""
    content = gzip.decompress((REPOSITORY / "tests/fixtures/sqlite-format-2.gz").read_bytes())
    assert content[12] == 2
    cluster = start_cluster_with_content(create_cluster, content)
    for index in range(20):
        uri = get_uri(cluster, 0, f"db{index}") + "&concurrent=1"
        with contextlib.closing(connect_uri(uri)) as connection:
            connection.execute("UPDATE t SET n = n + 100")
            assert connection.execute("SELECT * FROM t").fetchall() == [
                (index + 100, bytes(5000 if index else 300_000))]
            assert_intact(connection)
