"""The SQL part of scripts/demo."""

import contextlib
import importlib
import os
import sqlite3
import subprocess
import sys

import pytest

from support.cluster import BINARY, REPOSITORY

EXAMPLE_DIRECTORY = REPOSITORY / "examples/sqlite"


@pytest.mark.release_only
def test_audit_passes_after_a_kill_and_a_pause():
    result = subprocess.run(
        [sys.executable, EXAMPLE_DIRECTORY / "sql_demo.py", f"--binary={BINARY}", "--sales=10"],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python")}, capture_output=True,
        text=True, timeout=600, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.endswith("SQL audit passed.\n")


@pytest.mark.parametrize("damage, description", [
    ("INSERT INTO ticket VALUES ('b', 0)", "seats sold twice"),
    ("DELETE FROM ticket; UPDATE seat SET ticket = NULL", "confirmed sales missing"),
    ("UPDATE seat SET ticket = 'b' WHERE id = 1", "partial sales")])
def test_audit_finds_damage(monkeypatch, capsys, damage, description):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    demo, seller = map(importlib.import_module, ("sql_demo", "sql_seller"))
    with contextlib.closing(sqlite3.connect(":memory:", isolation_level=None)) as connection:
        seller.create_tables(connection)
        confirmations = [("a", seller.sell_seat(connection, 0, "a"))]
        connection.executescript(damage)
        assert not demo.audit_database(connection, confirmations)
    assert f"{description:38} 1" in capsys.readouterr().out
