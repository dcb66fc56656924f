"""Short runs of scripts/check-sqlite, and proof that each of its checkers can fail."""

import contextlib
import dataclasses
import os
import sqlite3
import subprocess

import pytest

from sqlite_checks import sale
from sqlite_checks.differential import compare_with_stock
from sqlite_checks.growth import check_growth
from sqlite_checks.history_checker import Transaction, check_history
from sqlite_checks.kill_campaign import run_campaign
from sqlite_checks.list_append import check_serializability
from sqlite_checks.read_faults import find_violation
from sqlite_checks.report import Report
from sqlite_checks.sale_audit import audit_database
from support.cluster import BINARY, REPOSITORY
from support.fault_cluster import start_fault_cluster

# Python cannot load a library that needs a sanitizer's runtime.
pytestmark = pytest.mark.release_only


def test_sale_survives_kills_during_commits():
    report = run_campaign(seed=1, node_count=2, fault_count=5, mode="mixed")
    assert report.violations == {}
    assert report.counts["faults in a commit: kill all"] == 1


def test_audit_fails_without_replay():
    def run_command(library, *arguments):
        return subprocess.run(
            [REPOSITORY / "scripts/check-sqlite", *arguments, f"--records={cluster.directory}",
             f"--socket={cluster.get_socket_file(0)}"], stdout=subprocess.PIPE, text=True,
            env=os.environ | {"INTERLOCK_SQLITE_LIBRARY": BINARY.parents[1] / "lib" / library})

    with start_fault_cluster(1) as cluster:
        sale.create_databases(cluster.get_socket_file(0))
        run_command("libinterlock_sqlite.so", "sell", "--id=0", "--sales=1").check_returncode()
        cluster.kill_nodes(0)
        cluster.start_node(0)
        cluster.wait_for_members([0])
        result = run_command("libinterlock_sqlite_without_replay.so", "audit-sale")
        assert result.returncode == 1 and "confirmed sale lost" in result.stdout
        assert run_command("libinterlock_sqlite.so", "audit-sale").returncode == 0


@pytest.fixture(scope="module")
def finished_sale(shared_cluster):
    """The database file and the commits of three sales."""
    socket_file = shared_cluster.get_socket_file(0)
    sale.create_databases(socket_file)
    sale.run_seller(socket_file, 0, shared_cluster.directory, sale_count=3, mode="default")
    with contextlib.closing(sale.connect_database(socket_file, "growing")) as connection:
        return (connection.serialize(),
                sale.read_commits(sale.get_record_file(shared_cluster.directory, 0)))


@pytest.mark.parametrize("sql, extra_commit_fields, expected", [
    ("", None, set()),
    ("", {"ticket": "other", "result": "unknown"}, set()),
    ("", {"ticket": "other", "seats": []}, {"confirmed sale lost"}),
    ("", {"result": "refused", "seats": []}, {"refused sale stored"}),
    ("", {"ticket": "other"}, {"confirmed sale lost", "seat sold twice"}),
    ("INSERT INTO ticket_0 VALUES ('other')", None, {"sale without a COMMIT"}),
    ("DELETE FROM booking_0", None, {"partial sale"}),
    ("UPDATE train SET sold_count = 0", None, {"partial sale"}),
    ("UPDATE document_0 SET body = zeroblob(length(body))", None, {"partial sale"}),
    ("PRAGMA writable_schema = ON;"
     "UPDATE sqlite_schema SET sql = replace(sql, '(train,', '(seat,');"
     "PRAGMA writable_schema = RESET", None, {"integrity_check error"})])
def test_audit_finds_violation(finished_sale, sql, extra_commit_fields, expected):
    image, commits = finished_sale
    if extra_commit_fields:
        commits = [*commits, dataclasses.replace(commits[-1], **extra_commit_fields)]
    report = Report()
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.deserialize(image)
        connection.executescript(sql)
        audit_database(connection, commits, report)
    assert set(report.violations) == expected


@pytest.mark.parametrize("seed, mode", [(3, "mixed"), (4, "default")])
def test_random_sql_matches_stock_sqlite(cluster, seed, mode):
    report = compare_with_stock(cluster, seed, statement_count=600, mode=mode)
    assert report.violations == {}
    assert report.counts["statements with SQLITE_OK"] > 200


@pytest.mark.parametrize("mode, code", [("default", "BUSY"), ("concurrent", "BUSY_SNAPSHOT")])
def test_random_sql_matches_stock_sqlite_under_lock_faults(mode, code):
    """It needs a new process, which has not loaded the extension."""
    result = subprocess.run([REPOSITORY / "scripts/check-sqlite", "random-sql", f"--mode={mode}",
                             "--seeds=1", "--nodes=2", "--statements=1000"],
                            stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    assert f"statements with SQLITE_{code}\n" in result.stdout


@pytest.mark.parametrize("mode", ["default", "concurrent"])
def test_databases_match_the_reported_outcome_under_io_faults(mode):
    """It needs a new process, which has not loaded the extension."""
    result = subprocess.run([REPOSITORY / "scripts/check-sqlite", "io-faults", f"--mode={mode}",
                             "--seeds=1", "--nodes=2", "--rounds=8"],
                            stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    for code in ("OK", "FULL", "IOERR_FSYNC"):
        assert f"transactions with SQLITE_{code}\n" in result.stdout


def test_no_failed_read_gives_a_wrong_result():
    """It needs a new process, which has not loaded the extension."""
    result = subprocess.run([REPOSITORY / "scripts/check-sqlite", "read-faults", "--seeds=1",
                             "--nodes=2", "--cases=20"], stdout=subprocess.PIPE, text=True)
    assert result.returncode == 0, result.stdout
    for code in ("IOERR_READ", "ABORT", "INTERRUPT"):
        assert f"programs with SQLITE_{code}\n" in result.stdout


def make_error(code_name):
    error = sqlite3.DatabaseError()
    error.sqlite_errorname = code_name
    return error


@pytest.mark.parametrize("results, content, expected", [
    ([[1], [2], None], "new", None),
    ([[1], make_error("SQLITE_IOERR"), None], "old", None),
    ([[1], [], None], "new", "wrong result"),
    ([[1], [2], None], "old", "confirmed transaction lost"),
    ([[1], make_error("SQLITE_CORRUPT_VTAB"), None], "old", "failure reported as damage"),
    ([make_error("SQLITE_IOERR"), [2], None], "old", "statement succeeds after a failure"),
    ([[1], make_error("SQLITE_ABORT"), None], "partial", "failed transaction stored")])
def test_read_fault_checker_finds_violation(results, content, expected):
    assert find_violation(results, [[1], [2], None], content, "old", "new") == expected


def test_comparison_finds_an_ignored_rollback(cluster):
    class FaultyConnection(sqlite3.Connection):
        def execute(self, sql, *parameters):
            return super().execute(
                "COMMIT" if sql == "ROLLBACK" and self.in_transaction else sql, *parameters)

    report = compare_with_stock(cluster, 1, 2000, "mixed", None, lambda uri, timeout: (
        sqlite3.connect(uri, timeout, uri=True, isolation_level=None, factory=FaultyConnection)))
    assert set(report.violations) == {"result differs from stock SQLite"}


def test_renumbered_pages_match_stock_sqlite(cluster):
    report = check_growth(cluster, seed=1, round_count=30)
    assert report.violations == {}
    assert report.counts["renumbered"] > 0


@pytest.mark.parametrize("seed, mode", [(1, "concurrent"), (2, "mixed"), (3, "default")])
def test_concurrent_history_is_serializable(cluster, seed, mode):
    report = check_serializability(cluster, seed, transaction_count=300, mode=mode)
    assert report.violations == {}
    assert report.counts["committed"] > 0


def parse_transaction(text):
    """`x+a` appends a to x, `x=ab` reads [a, b] from x, and `x=` reads an empty list."""
    return Transaction([("append", word[0], word[2]) if word[1] == "+"
                        else ("read", word[0], list(word[2:])) for word in text.split()])


def list_violations(transactions, final_x, final_y=""):
    report = Report()
    check_history(transactions, {"x": list(final_x), "y": list(final_y)}, report)
    return list(report.violations)


@pytest.mark.parametrize("history, final_x, final_y, expected", [
    pytest.param("x= y= x+a x=a, x=a y+b, x=a y=b", "a", "b", [], id="serial"),
    pytest.param("y= x+a, x= y+b", "a", "b", ["dependency cycle"], id="write skew"),
    pytest.param("x+a y+b, x= y=b", "a", "b", ["dependency cycle"], id="read skew"),
    pytest.param("x= x=a, x+a", "a", "", ["dependency cycle"], id="phantom"),
    pytest.param("x+a y+a, x+b y+b", "ab", "ba", ["dependency cycle"], id="write cycle"),
    pytest.param("x= y= x+a, y+b, x= y=b", "a", "b", ["dependency cycle"], id="read-only anomaly"),
    pytest.param("x+a, x+b", "b", "", ["lost append"], id="lost update"),
    pytest.param("x+a", "aa", "", ["uncommitted or repeated append"], id="repeated statement"),
    pytest.param("x=a", "", "", ["read of an uncommitted state"], id="dirty read"),
    pytest.param("x+a x=", "a", "", ["read contradicts its own transaction"], id="own write")])
def test_history_checker_finds_anomaly(history, final_x, final_y, expected):
    transactions = list(map(parse_transaction, history.split(",")))
    assert list_violations(transactions, final_x, final_y) == expected


@pytest.mark.parametrize("read_start_time, expected", [(1, []), (3, ["dependency cycle"])])
def test_history_checker_finds_a_stale_read(read_start_time, expected):
    transactions = [Transaction([("append", "x", "a")], 0, 2),
                    Transaction([("read", "x", [])], read_start_time, 4)]
    assert list_violations(transactions, "a") == expected
