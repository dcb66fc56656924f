"""SQLite answers from its cache only under the locks, also while a cursor keeps its SHARED lock."""

import contextlib
import itertools
import signal
import sqlite3

import pytest

from support.cluster import TOLERANT_TIMING
from support.sqlite import get_local_uri, get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import both_modes, make_opener  # noqa: F401

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only

SCHEMA = """CREATE TABLE seat(id INTEGER PRIMARY KEY, owner);
            INSERT INTO seat VALUES (1, 'free'), (2, 'free'), (3, 'free')"""
QUERY = "SELECT owner FROM seat WHERE id = 1"


def deny_pragmas(action, *_):
    return sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK


def open_cursor(connection):
    cursor = connection.execute("SELECT * FROM seat")
    cursor.fetchone()
    return cursor


def restart_node(cluster):
    cluster.stop_node(1, signal.SIGTERM)
    cluster.start_node(1)


@pytest.mark.parametrize("setup", ["handlers", "authorizer", "mmap_size", "attached"])
@both_modes
def test_cached_page_is_refused_after_node_restart(create_cluster, open_uri, tmp_path, mode, setup):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    seller_uri, uri = (get_uri(cluster, node_id, "tickets") + get_mode_parameter(mode, 0)
                       for node_id in (0, 1))
    seller = open_uri(seller_uri)
    seller.executescript(SCHEMA)
    reader = (open_uri(get_local_uri(tmp_path / "local.db"), shared=uri) if setup == "attached"
              else open_uri(uri))
    if setup == "authorizer":
        reader.set_authorizer(deny_pragmas)
    with contextlib.closing(open_cursor(reader)):
        if setup in ("mmap_size", "attached"):
            assert query_value(reader, "PRAGMA mmap_size=0") == 0
        assert query_value(reader, QUERY) == "free"
        restart_node(cluster)
        seller.execute("UPDATE seat SET owner = 'alice' WHERE id = 1")
        for _ in range(2):
            reader.set_progress_handler(None, 0)
            reader.set_trace_callback(None)
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
                query_value(reader, QUERY)


@pytest.mark.parametrize("query", ["PRAGMA user_version", "SELECT count(*) FROM sqlite_schema"])
def test_first_page_is_refused_after_node_restart(create_cluster, open_uri, query):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    writer, reader = (open_uri(get_uri(cluster, node_id, "tickets")) for node_id in (0, 1))
    writer.executescript(f"{SCHEMA}; PRAGMA user_version = 1")
    with contextlib.closing(open_cursor(reader)):
        assert query_value(reader, query) == 1
        restart_node(cluster)
        writer.executescript("CREATE TABLE fare(price); PRAGMA user_version = 2")
        with pytest.raises(sqlite3.OperationalError, match="interrupted"):
            query_value(reader, query)


@pytest.mark.parametrize("schema", ["main", "shared"])
def test_first_page_is_refused_beside_own_callback(create_cluster, open_uri, tmp_path, schema):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    writer, uri = open_uri(get_uri(cluster, 0, "tickets")), get_uri(cluster, 1, "tickets")
    writer.executescript(SCHEMA)
    statements = (f"PRAGMA {schema}.user_version", f"DROP TABLE IF EXISTS {schema}.fare")
    with contextlib.ExitStack() as stack:
        readers = []
        for statement, callback in itertools.product(statements, ("trace", "late", "progress")):
            reader = (open_uri(uri) if schema == "main"
                      else open_uri(get_local_uri(tmp_path / "local.db"), shared=uri))
            if callback == "trace":
                reader.set_trace_callback(lambda _: None)
            elif callback == "progress":
                reader.set_progress_handler(lambda: 0, 1000)
            stack.enter_context(contextlib.closing(open_cursor(reader)))
            reader.execute(statement).fetchall()
            if callback == "late":
                reader.set_trace_callback(lambda _: None)
            readers.append((reader, statement))
        restart_node(cluster)
        writer.executescript("CREATE TABLE fare(price); PRAGMA user_version = 2")
        for reader, statement in readers:
            with pytest.raises(sqlite3.OperationalError, match="interrupted"):
                reader.execute(statement)


def test_commit_without_changed_page_verifies_its_locks(create_cluster, open_uri):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    writer = open_uri(get_uri(cluster, 1, "tickets"))
    writer.executescript(f"{SCHEMA}; BEGIN EXCLUSIVE; UPDATE seat SET owner = 'free' WHERE id = 1")
    restart_node(cluster)
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        writer.execute("COMMIT")


def test_local_file_keeps_its_mmap_size(cluster, name, open_uri, tmp_path):
    connection = open_uri(get_local_uri(tmp_path / "local.db"))
    connection.execute("PRAGMA mmap_size=1048576")
    connection.execute("ATTACH ? AS shared", (get_uri(cluster, 0, name),))
    connection.execute("CREATE TABLE shared.t(n)")
    assert query_value(connection, "PRAGMA main.mmap_size") == 1048576
    assert query_value(connection, "PRAGMA shared.mmap_size") == 0
