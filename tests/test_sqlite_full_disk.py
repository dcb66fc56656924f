"""DROP TABLE frees space on a full disk."""

import sqlite3

import pytest

from support.sqlite import get_local_uri, get_mode_parameter, get_uri, query_value
from support.sqlite_fixtures import (  # noqa: F401
    assert_intact, both_modes, create_counters, expect_code, insert_rows, make_opener,
    start_small_cluster)

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


def fill_disk(connection, tables, row_count=1, size=200_000):
    with expect_code(sqlite3.SQLITE_FULL):
        while True:
            connection.execute("BEGIN")
            for table in tables * row_count:
                insert_rows(connection, table, 1, size)
            connection.execute("COMMIT")


@both_modes
@pytest.mark.parametrize("schema", ["main", "shared"])
def test_later_commits_finish_the_vacuum(create_cluster, open_uri, tmp_path, monkeypatch, mode,
                                         schema):
    monkeypatch.chdir(tmp_path)
    cluster = start_small_cluster(create_cluster, "16MiB")
    uri = get_uri(cluster, 0, "db") + get_mode_parameter(mode, 0)
    writer = open_uri(uri)
    writer.execute("PRAGMA auto_vacuum=FULL")
    create_counters(writer, "a")
    for _ in range(40):
        insert_rows(writer, "history", 1, 200_000)
    fill_disk(writer, ["sales"])
    expected = writer.execute("SELECT * FROM sales").fetchall()
    local_uri = get_local_uri(tmp_path / "local.db")
    create_counters(open_uri(local_uri), "b")
    if schema == "main":
        connection = open_uri(uri, local=local_uri)
    else:
        connection = open_uri(local_uri, shared=uri)
        fill_disk(connection, ["shared.sales"])
    connection.execute("DROP TABLE history")
    assert query_value(writer, "PRAGMA freelist_count") != 0
    for user in (connection, open_uri(local_uri, shared=uri)):
        user.executescript("BEGIN IMMEDIATE; UPDATE b SET n = 1; COMMIT")
    for _ in range(50):
        connection.execute("UPDATE a SET n = n + 1")
    assert query_value(writer, "PRAGMA freelist_count") == 0
    assert writer.execute("SELECT * FROM sales").fetchall() == expected
    assert_intact(writer)


@pytest.mark.parametrize("order, pragma", [
    ("shared memory", ""), ("local memory shared", ""), ("shared temporary", ""),
    ("shared local", "PRAGMA local.journal_mode=MEMORY"), ("local shared", ""),
    ("local shared", "PRAGMA main.journal_mode=WAL"),
    pytest.param("local temporary shared", "", marks=pytest.mark.xfail(
        strict=True, raises=sqlite3.OperationalError,
        reason="SQL-23: the moves cannot be counted after a temporary database's phase one"))])
def test_table_is_dropped_beside_another_file(create_cluster, open_uri, tmp_path, monkeypatch,
                                              order, pragma):
    monkeypatch.chdir(tmp_path)
    uris = {"shared": get_uri(start_small_cluster(create_cluster, "16MiB"), 0, "db"),
            "local": get_local_uri("local.db"), "memory": ":memory:", "temporary": ""}
    main, *attached = order.split()
    connection = open_uri(uris[main], **{f"'{key}'": uris[key] for key in attached})
    schema = "main" if main == "shared" else "shared"
    connection.executescript(f"{pragma}; PRAGMA {schema}.auto_vacuum=FULL")
    insert_rows(connection, f"{schema}.history", 20, 200_000)
    fill_disk(connection, [f"{schema}.sales"])
    connection.executescript("BEGIN IMMEDIATE; DROP TABLE history; COMMIT")
    assert_intact(connection)


@pytest.mark.parametrize("secure_delete", ["OFF", pytest.param("ON", marks=pytest.mark.xfail(
    strict=True, raises=sqlite3.OperationalError,
    reason="SQL-23: the commit changes a part of every stored page"))])
def test_table_with_small_pages_is_dropped(create_cluster, open_uri, secure_delete):
    connection = open_uri(get_uri(start_small_cluster(create_cluster, "16MiB"), 0, "db"))
    connection.executescript(f"PRAGMA page_size=512; PRAGMA secure_delete={secure_delete}")
    fill_disk(connection, ["history"] * 7 + ["sales"], row_count=10, size=2000)
    connection.execute("DROP TABLE history")
    insert_rows(connection, "sales", 1, 200_000)
    assert_intact(connection)


@both_modes
@pytest.mark.parametrize("page_size", [512, 4096])
def test_deletion_at_the_end_of_the_file_is_vacuumed_at_once(create_cluster, open_uri, mode,
                                                             page_size):
    cluster = start_small_cluster(create_cluster, "16MiB")
    connection = open_uri(get_uri(cluster, 0, "db") + get_mode_parameter(mode, 0))
    connection.executescript(f"PRAGMA page_size={page_size}; PRAGMA auto_vacuum=FULL")
    insert_rows(connection, "history", 1, 1)
    insert_rows(connection, "sales", 10, 200_000)
    fill_disk(connection, ["history"])
    connection.executescript("SAVEPOINT s; DELETE FROM history WHERE id > 1; RELEASE s")
    assert query_value(connection, "PRAGMA freelist_count") == 0
    assert_intact(connection)
