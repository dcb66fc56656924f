"""Connections to databases on a cluster's shared disk."""

import contextlib
import ctypes
import functools
import os
import sqlite3
import subprocess

from support.cluster import BINARY
from support.waiting import TIMEOUT

EXTENSION = os.environ.get("INTERLOCK_SQLITE_LIBRARY",
                           BINARY.parents[1] / "lib/libinterlock_sqlite.so")
SQLITE_LIBRARY = ctypes.CDLL("libsqlite3.so.0")
LOCKING_MODES = ("default", "concurrent", "mixed")


@functools.cache
def load_extension():
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        connection.enable_load_extension(True)
        connection.execute("SELECT load_extension(?, 'sqlite3_interlocksqlite_init')",
                           (str(EXTENSION),))


def get_uri(cluster, node_id, name):
    return f"file:{name}?vfs=interlock&socket={cluster.get_socket_file(node_id)}"


def get_local_uri(path):
    """For a `main` beside which shared databases can be attached."""
    return f"file:{path}?vfs=interlock-local"


def get_mode_parameter(mode, connection_index):
    """`mode` is one of LOCKING_MODES."""
    is_concurrent = mode == "concurrent" or (mode == "mixed" and connection_index % 4 != 0)
    return "&concurrent=1" if is_concurrent else ""


def connect_uri(uri, timeout=TIMEOUT):
    """Returns a connection in autocommit mode. `timeout` is its busy timeout in seconds."""
    load_extension()
    return sqlite3.connect(uri, uri=True, timeout=timeout, isolation_level=None,
                           check_same_thread=False)


def connect_with_handle(connect):
    """Returns the connection that connect() opens, and its handle for SQLITE_LIBRARY."""
    handles = []
    entry_point = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 3)(
        lambda handle, *_: handles.append(handle) or sqlite3.SQLITE_OK)
    SQLITE_LIBRARY.sqlite3_auto_extension(entry_point)
    try:
        return connect(), ctypes.c_void_p(handles[-1])
    finally:
        SQLITE_LIBRARY.sqlite3_cancel_auto_extension(entry_point)


def query_value(connection, sql, *parameters):
    (value,), = connection.execute(sql, parameters).fetchall()
    return value


def is_lock_conflict(error):
    return (error.sqlite_errorcode & 0xFF == sqlite3.SQLITE_BUSY
            or error.sqlite_errorcode == sqlite3.SQLITE_IOERR_BLOCKED)


def run_transaction(connection, run_body):
    """Commits run_body(connection), which runs again after each conflict. Returns its result."""
    while True:
        try:
            connection.execute("BEGIN")
            result = run_body(connection)
            connection.execute("COMMIT")
            return result
        except sqlite3.OperationalError as error:
            connection.rollback()
            if not is_lock_conflict(error):
                raise


def run_shell(uri, script):
    """Runs `script` in the sqlite3 shell, and returns the CompletedProcess with text output."""
    return subprocess.run(
        ["sqlite3", "-bail", "-cmd", f".load {EXTENSION}", "-cmd", f".open {uri}"], input=script,
        capture_output=True, text=True, timeout=TIMEOUT, check=False)
