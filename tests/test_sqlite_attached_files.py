"""Transactions on a shared database and the connection's other files."""

import contextlib
import signal
import sqlite3
import subprocess
import sys
import threading
import time

import pytest

from support.sqlite import EXTENSION, get_local_uri, get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_intact, both_modes, concurrent_mode, create_counters, expect_code, get_default_mode,
    insert_rows, limit_file_size, make_connector, make_opener, start_small_cluster)

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only

# The kernel kills it at its first write to a local file.
KILLED_CLIENT = """
import resource, signal, sqlite3, sys
extension, uri, path, script = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(extension)
connection = sqlite3.connect(uri, uri=True, isolation_level=None)
connection.execute("ATTACH ? AS local", (path,))
connection.executescript(script)
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
connection.execute("COMMIT")
"""
# It prints whether loading the extension has left the registered VFS objects as they were.
VFS_OBSERVER = """
import ctypes, sqlite3, sys
find_vfs = ctypes.CDLL("libsqlite3.so.0").sqlite3_vfs_find
find_vfs.restype = ctypes.c_void_p
def read_objects():
    objects = [ctypes.string_at(find_vfs(name), 168)
               for name in (b"unix", b"unix-dotfile", b"unix-excl", b"unix-none")]
    return [content[:16] + content[24:] for content in objects]  # Without pNext.
loader = sqlite3.connect(":memory:")
expected = read_objects()
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
print(read_objects() == expected)
"""


def kill_second_node(cluster):
    cluster.stop_node(1, signal.SIGKILL)
    cluster.wait_for_members([0])


def test_commit_of_a_file_attached_after_the_read_fails(create_cluster, open_uri, tmp_path):
    cluster = create_cluster(2).start()
    shared_uri = get_uri(cluster, 1, "db")
    create_counters(open_uri(shared_uri), "a")
    connections = []
    for main in ("shared", "local"):
        for journal_mode in ("DELETE", "MEMORY", "WAL"):
            for cache in ("private", "shared"):
                uri = get_local_uri(tmp_path / f"{len(connections)}.db") + f"&cache={cache}"
                owner = open_uri(uri)
                owner.execute(f"PRAGMA journal_mode={journal_mode}").fetchall()
                create_counters(owner, "b")
                connection = open_uri(shared_uri) if main == "shared" else open_uri(
                    get_local_uri(tmp_path / "main.db"), shared=shared_uri)
                connection.executescript("BEGIN; SELECT * FROM a")
                connection.execute("ATTACH ? AS late", (uri,))
                connection.execute(f"PRAGMA late.journal_mode={journal_mode}").fetchall()
                connection.execute("UPDATE b SET n = 1")
                connections.append((connection, owner))
    kill_second_node(cluster)
    for connection, owner in connections:
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("COMMIT")
        assert query_value(owner, "SELECT n FROM b") == 0


def test_result_of_a_commit_matches_a_spilled_file(create_cluster, open_uri, tmp_path):
    """A file that has spilled was exclusive while the shared locks were in force."""
    cluster = create_cluster(2).start()
    create_counters(open_uri(get_uri(cluster, 1, "db")), "a")
    cases = []
    for locking_mode in ("NORMAL", "EXCLUSIVE"):
        for row_count in (1, 100):
            uri = f"file:{tmp_path}/{locking_mode}-{row_count}.db"
            connection = open_uri(get_uri(cluster, 1, "db"), local=uri)
            connection.executescript(
                f"PRAGMA local.cache_size=10; PRAGMA local.locking_mode={locking_mode}")
            create_counters(connection, "local.b")
            connection.executescript("BEGIN; SELECT * FROM a; UPDATE b SET n = 1")
            insert_rows(connection, "local.t", row_count, 3000)
            cases.append((uri, connection, row_count > 1))
    kill_second_node(cluster)
    for uri, connection, has_spilled in cases:
        with contextlib.nullcontext() if has_spilled else expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("COMMIT")
        connection.close()
        assert query_value(open_uri(uri), "SELECT n FROM b") == has_spilled
        assert_intact(open_uri(uri))


@pytest.mark.parametrize("change", [
    "PRAGMA local.journal_mode=WAL; BEGIN; PRAGMA local.user_version=1",
    "PRAGMA local.journal_mode=MEMORY; BEGIN IMMEDIATE"])
def test_nothing_is_stored_before_a_later_file_has_written(connect, cluster, name, tmp_path,
                                                           change):
    create_counters(connect(), "a")
    process = subprocess.run([sys.executable, "-c", KILLED_CLIENT, EXTENSION,
                              get_uri(cluster, 0, name), tmp_path / "local.db",
                              change + "; UPDATE a SET n = 1"], check=False)
    assert process.returncode == -signal.SIGXFSZ
    assert query_value(connect(1), "SELECT n FROM a") == 0


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"])
@pytest.mark.parametrize("row_count", [1, 100])
@pytest.mark.parametrize("shared_journal_mode", ["DELETE", "MEMORY"])
def test_local_file_is_restored_after_a_shared_change(
        cluster, name, open_uri, tmp_path, begin, row_count, shared_journal_mode):
    connection = open_uri(get_local_uri(tmp_path / "local.db"), shared=get_uri(cluster, 0, name))
    connection.executescript("PRAGMA main.journal_mode=MEMORY; PRAGMA main.cache_size=10;"
                             f"PRAGMA shared.journal_mode={shared_journal_mode}")
    create_counters(connection, "shared.a", "t")
    content = (tmp_path / "local.db").read_bytes()
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.executescript(f"{begin}; UPDATE a SET n = 1;" +
                                 "INSERT INTO t VALUES (zeroblob(3000));" * row_count + "COMMIT")
    assert (tmp_path / "local.db").read_bytes() == content
    assert query_value(connection, "SELECT n FROM a") == 0


@both_modes
@pytest.mark.parametrize("begin", ["BEGIN IMMEDIATE", "BEGIN EXCLUSIVE"])
@pytest.mark.parametrize("order", ["local empty", "empty local", "local other empty",
                                   "other local empty"])
def test_local_file_commits_beside_an_empty_database(cluster, name, open_uri, tmp_path, mode, begin,
                                                     order):
    uris = {key: get_local_uri(tmp_path / "local.db") if key == "local" else
            get_uri(cluster, 0, name + key) + get_mode_parameter(mode, 0) for key in order.split()}
    main, *attached = uris
    schemas = {key: "main" if key == main else key for key in uris}
    connection = open_uri(uris[main], **{key: uris[key] for key in attached})
    connection.execute(f"PRAGMA {schemas['local']}.journal_mode=MEMORY").fetchall()
    create_counters(connection, f"{schemas['local']}.b")
    for change in (f"PRAGMA {schemas['empty']}.user_version=1",
                   f"CREATE TABLE {schemas['empty']}.a(n)"):
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.executescript(f"{begin}; UPDATE b SET n = n + 1; {change}; COMMIT")
    assert query_value(open_uri(uris["empty"]), "PRAGMA page_count") == 0
    connection.executescript(f"{begin}; UPDATE b SET n = n + 2; COMMIT")
    assert query_value(open_uri(uris["local"]), "SELECT n FROM b") == 2
    assert query_value(open_uri(uris["empty"]), "PRAGMA page_count") == 1


def test_commit_with_a_memory_database_succeeds_beside_empty_local_files(cluster, name, open_uri,
                                                                         tmp_path):
    connection = open_uri(get_local_uri(tmp_path / "main.db"), memory=":memory:",
                          shared=get_uri(cluster, 0, name), local=f"file:{tmp_path}/local.db")
    create_counters(connection, "shared.a", "memory.b")
    connection.executescript("BEGIN IMMEDIATE; UPDATE a SET n = 1; UPDATE b SET n = 1; COMMIT")
    assert query_value(open_uri(get_uri(cluster, 1, name)), "SELECT n FROM a") == 1


def test_failure_of_a_later_file_stores_nothing_on_a_full_disk(create_cluster, open_uri, tmp_path,
                                                               monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = start_small_cluster(create_cluster, "4MiB")
    connection = open_uri(get_uri(cluster, 0, "db"), local=f"file:{tmp_path}/local.db")
    with expect_code(sqlite3.SQLITE_FULL):
        while True:
            insert_rows(connection, "t", 1, 100_000)
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.executescript("PRAGMA secure_delete=ON; BEGIN; DELETE FROM t;"
                                 "PRAGMA local.user_version=1; COMMIT")
    assert query_value(open_uri(get_uri(cluster, 0, "db")), "SELECT count(*) FROM t") != 0


@concurrent_mode
def test_reader_of_an_empty_database_excludes_its_first_commit(connect):
    reader, writer = connect(0), connect(1, timeout=0)
    reader.executescript("BEGIN; SELECT * FROM sqlite_schema")
    with expect_code(sqlite3.SQLITE_BUSY_SNAPSHOT):
        writer.execute("CREATE TABLE a(n)")


@pytest.mark.parametrize("is_local", [False, True])
def test_refused_commit_rolls_back_a_spilled_temporary_table(cluster, name, open_uri, tmp_path,
                                                             monkeypatch, is_local):
    monkeypatch.chdir(tmp_path)
    connection = open_uri(get_local_uri("local.db") if is_local else get_uri(cluster, 0, name),
                          other=get_uri(cluster, 0, name + "-other"))
    create_counters(connection, "a", "temp.b")
    connection.executescript(
        "PRAGMA temp.cache_size=10; BEGIN; UPDATE a SET n = 1; PRAGMA other.user_version=1;"
        "UPDATE b SET n = 1; CREATE TEMP TABLE t AS SELECT zeroblob(500000)")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("COMMIT")
    assert connection.execute("SELECT * FROM a, b").fetchall() == [(0, 0)]
    assert_intact(connection)
    assert not list(tmp_path.glob("*-mj*"))


def test_extension_changes_no_registered_vfs():
    assert subprocess.check_output([sys.executable, "-c", VFS_OBSERVER, EXTENSION]) == b"True\n"


@pytest.mark.bug("SQL-29")
@pytest.mark.parametrize("parameters", ["", "&cache=shared"])
def test_writable_file_of_another_vfs_is_refused(connect, open_uri, tmp_path, capfd, parameters):
    uri = f"file:{tmp_path}/local.db?vfs=unix{parameters}"
    owner, connection = open_uri(uri), connect()
    create_counters(owner, "b")
    create_counters(connection, "a")
    connection.execute("ATTACH ? AS foreign_file", (uri,))
    connection.executescript("PRAGMA foreign_file.journal_mode=OFF; BEGIN; UPDATE b SET n = 1")
    with expect_code(sqlite3.SQLITE_CANTOPEN):
        connection.execute("UPDATE a SET n = 1")
    assert "a writable file of another VFS" in capfd.readouterr().err
    connection.commit()
    connection.execute("DETACH foreign_file")
    connection.execute("ATTACH ? AS foreign_file", (f"file:{tmp_path}/local.db?vfs=unix&mode=ro",))
    connection.execute("UPDATE a SET n = n + 2 * (SELECT n FROM b)")
    assert query_value(connection, "SELECT n FROM a") == 2


@pytest.mark.parametrize("is_main_local", [False, True])
def test_file_of_another_vfs_that_is_attached_after_the_read_commits_nothing(
        connect, cluster, name, open_uri, tmp_path, is_main_local):
    uri = f"file:{tmp_path}/local.db?vfs=unix"
    create_counters(open_uri(uri), "b")
    create_counters(connect(), "a")
    connection = connect() if not is_main_local else open_uri(
        get_local_uri(tmp_path / "main.db"), shared=get_uri(cluster, 0, name))
    connection.executescript(f"BEGIN; SELECT * FROM a; ATTACH '{uri}' AS late; UPDATE b SET n = 1")
    with expect_code(sqlite3.SQLITE_CONSTRAINT_COMMITHOOK):
        connection.execute("COMMIT")
    assert query_value(connection, "SELECT n FROM b") == 0


def test_file_that_is_never_locked_is_guarded(create_cluster, open_uri, tmp_path):
    cluster = create_cluster(2).start()
    shared_uri = get_uri(cluster, 1, "db")
    create_counters(open_uri(shared_uri), "a")
    connections = []
    for parameter, script in (
            ("nolock=1", ""), ("cache=shared", "PRAGMA own.locking_mode=EXCLUSIVE"),
            ("cache=shared", "PRAGMA own.locking_mode=EXCLUSIVE; PRAGMA own.journal_mode=MEMORY"),
            ("cache=shared", "PRAGMA own.locking_mode=EXCLUSIVE; PRAGMA own.journal_mode=WAL")):
        uri = get_local_uri(tmp_path / f"{len(connections)}.db") + f"&{parameter}"
        owner = open_uri(":memory:", own=uri)
        owner.executescript(script)
        create_counters(owner, "own.b")
        connection = open_uri(shared_uri)
        connection.executescript(
            f"BEGIN; SELECT * FROM a; ATTACH '{uri}' AS late; UPDATE b SET n = 1")
        connections.append((connection, owner))
    kill_second_node(cluster)
    for connection, owner in connections:
        with expect_code(sqlite3.SQLITE_IOERR):
            connection.execute("COMMIT")
        assert query_value(owner, "SELECT n FROM b") == 0


def test_exclusive_file_that_changed_before_the_shared_read_is_refused(cluster, name, open_uri,
                                                                       tmp_path):
    connection = open_uri(get_uri(cluster, 0, name), local=f"file:{tmp_path}/local.db")
    connection.execute("PRAGMA local.locking_mode=EXCLUSIVE").fetchall()
    create_counters(connection, "a", "local.b")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.executescript("BEGIN; UPDATE b SET n = 1; UPDATE a SET n = 1; COMMIT")
    assert connection.execute("SELECT * FROM a, b").fetchall() == [(0, 0)]


@both_modes
def test_nothing_is_stored_before_a_temporary_file_without_a_journal_has_written(connect):
    connection = connect()
    create_counters(connection, "a")
    connection.executescript("PRAGMA temp.journal_mode=OFF; BEGIN; UPDATE a SET n = 1;"
                             "CREATE TEMP TABLE t AS SELECT zeroblob(5000000)")
    with expect_code(sqlite3.SQLITE_IOERR_WRITE), limit_file_size(1 << 20):
        connection.execute("COMMIT")
    assert query_value(connect(1), "SELECT n FROM a") == 0


def test_refused_local_write_rolls_back_a_spilled_temporary_table(cluster, name, open_uri,
                                                                  tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    connection = open_uri(get_uri(cluster, 0, name), local="file:local.db")
    connection.execute("PRAGMA temp.cache_size=10")
    create_counters(connection, "a", "temp.c")
    connection.executescript("BEGIN IMMEDIATE; UPDATE a SET n = 1; PRAGMA local.user_version=1;"
                             "UPDATE c SET n = 1; CREATE TEMP TABLE t AS SELECT zeroblob(500000)")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("COMMIT")
    assert connection.execute("SELECT * FROM a, c").fetchall() == [(0, 0)]
    assert query_value(connection, "PRAGMA local.user_version") == 0
    assert_intact(connection)


def test_failed_lock_of_an_unchanged_file_restores_a_spilled_file(create_cluster, open_uri,
                                                                  tmp_path):
    cluster = create_cluster(2).start()
    path = tmp_path / "main.db"
    connection = open_uri(get_local_uri(path), shared=get_uri(cluster, 1, "db"),
                          other=f"file:{tmp_path}/other.db")
    create_counters(connection, "shared.a", "other.b")
    insert_rows(connection, "t", 100, 3000)
    content = path.read_bytes()
    connection.executescript("PRAGMA main.cache_size=10; BEGIN IMMEDIATE; SELECT * FROM a;"
                             "UPDATE t SET value = zeroblob(3000)")
    assert path.read_bytes() != content
    kill_second_node(cluster)
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("COMMIT")
    assert path.read_bytes() == content


def test_savepoint_rollback_hides_no_change_of_a_new_local_file(cluster, name, open_uri, tmp_path,
                                                                monkeypatch):
    monkeypatch.chdir(tmp_path)
    connection = open_uri(get_uri(cluster, 0, name), local=f"file:{tmp_path}/local.db")
    create_counters(connection, "a")
    connection.executescript(
        "BEGIN; UPDATE a SET n = 1; SAVEPOINT s; CREATE TABLE local.b AS SELECT zeroblob(3000000);"
        "ROLLBACK TO s; CREATE TABLE local.b(n)")
    with expect_code(sqlite3.SQLITE_IOERR):
        connection.execute("COMMIT")
    assert query_value(connection, "SELECT n FROM a") == 0
    assert query_value(connection, "PRAGMA local.page_count") == 0


def test_guard_keeps_the_mutex_of_a_shared_cache(cluster, name, open_uri, tmp_path):
    """SQLite orders the mutexes by address, so each cache takes both roles."""
    uris = [get_local_uri(tmp_path / f"{index}.db") + "&cache=shared" for index in range(2)]
    owners = [open_uri(uri) for uri in uris]
    for owner in owners:
        owner.executescript("PRAGMA journal_mode=WAL; CREATE TABLE t AS SELECT 0 AS n")
        owner.create_function("sleep", 1, time.sleep)
    writers = []

    def try_write(connection, script):
        with contextlib.suppress(sqlite3.OperationalError):
            for sql in script.split(";"):
                connection.execute(sql)
            writers.append(connection)

    def start_threads(_):
        for thread in threads:
            if thread.ident is None:
                thread.start()
                time.sleep(0.1)

    for index in range(2):
        connection = open_uri(get_uri(cluster, 0, name))
        connection.executescript("BEGIN; SELECT * FROM sqlite_schema;"
                                 f"ATTACH '{uris[0]}' AS local0; ATTACH '{uris[1]}' AS local1")
        threads = [
            threading.Thread(target=owners[1 - index].executescript,
                             args=("SELECT sleep(1) FROM t",)),
            threading.Timer(0.5, try_write, (owners[index], "BEGIN; INSERT INTO t VALUES (1)"))]
        connection.set_trace_callback(start_threads)
        try_write(connection, f"INSERT INTO local{index}.t VALUES (2)")
        for thread in threads:
            thread.join()
        assert len(writers) == index + 1
        writers[-1].rollback()
        connection.close()
