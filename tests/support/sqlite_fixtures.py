"""Fixtures and assertions of the SQLite extension's tests."""

import contextlib
import re
import resource
import sqlite3

import pytest

from support.cluster import TOLERANT_TIMING
from support.sqlite import connect_uri, get_mode_parameter, get_uri, query_value

concurrent_mode = pytest.mark.parametrize("mode", ["concurrent"])
both_modes = pytest.mark.parametrize("mode", ["default", "concurrent"])


@pytest.fixture(name="mode")
def get_default_mode():
    return "default"


@pytest.fixture(name="connect")
def make_connector(cluster, name, mode):
    """Returns a function that opens this test's database through a node."""
    def connect_node(node_id=0, suffix="", parameters="", **options):
        uri = get_uri(cluster, node_id, name + suffix) + get_mode_parameter(mode, 0) + parameters
        return stack.enter_context(contextlib.closing(connect_uri(uri, **options)))

    with contextlib.ExitStack() as stack:
        yield connect_node


@pytest.fixture(name="open_uri")
def make_opener():
    """Returns a function that opens a URI, and attaches others by their schema names."""
    def open_uri(uri, **attached_uris):
        connection = stack.enter_context(contextlib.closing(connect_uri(uri)))
        for schema, attached_uri in attached_uris.items():
            connection.execute(f"ATTACH ? AS {schema}", (attached_uri,))
        return connection

    with contextlib.ExitStack() as stack:
        yield open_uri


def insert_rows(connection, table, row_count, size):
    connection.execute(f"CREATE TABLE IF NOT EXISTS {table}(id INTEGER PRIMARY KEY, value)")
    connection.execute(
        f"WITH RECURSIVE s(i) AS (VALUES(1) UNION ALL SELECT i + 1 FROM s LIMIT {row_count})"
        f" INSERT INTO {table}(value) SELECT randomblob({size}) FROM s")


def create_counters(connection, *tables):
    for table in tables:
        connection.executescript(f"CREATE TABLE {table}(n); INSERT INTO {table} VALUES (0)")


def assert_intact(connection):
    assert query_value(connection, "PRAGMA integrity_check") == "ok"


@contextlib.contextmanager
def expect_code(code):
    with pytest.raises(sqlite3.Error) as caught:
        yield
    assert caught.value.sqlite_errorcode & (0xFF if code == sqlite3.SQLITE_IOERR else ~0) == code


def assert_disabled(connection):
    """No statement succeeds, on any database, also after a rollback."""
    for _ in range(2):
        for sql in ("SELECT * FROM main.sqlite_schema", "CREATE TEMP TABLE disabled(n)",
                    "ATTACH ':memory:' AS disabled", "PRAGMA temp.table_list"):
            with pytest.raises(sqlite3.OperationalError, match="disk I/O error|interrupted"):
                connection.execute(sql).fetchall()
        with contextlib.suppress(sqlite3.OperationalError):
            connection.rollback()


@contextlib.contextmanager
def limit_file_size(size):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def set_disk_size(cluster, disk_size):
    text = re.sub(r"^size = .*\n", "", cluster.config_file.read_text(), flags=re.M)
    cluster.config_file.write_text(text.replace("[disk]\n", f'[disk]\nsize = "{disk_size}"\n'))


def start_small_cluster(create_cluster, disk_size):
    cluster = create_cluster(1, TOLERANT_TIMING)
    set_disk_size(cluster, disk_size)
    return cluster.start()
