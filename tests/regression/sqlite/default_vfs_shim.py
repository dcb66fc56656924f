# case: SQL-48
"""A method of the default VFS is called with another VFS, which crashes a shim that reads pAppData.

The shim's clock records its first argument. SQLite also reads that clock to time a traced
statement, so the number of calls varies. With --control, the database is a local file.
"""

import ctypes
import sys

from harness import run_reproduction

Pointer = ctypes.c_void_p
Clock = ctypes.CFUNCTYPE(ctypes.c_int, Pointer, ctypes.POINTER(ctypes.c_int64))
UNIX_EPOCH_JULIAN_MS = 210_866_760_000_000


class ShimVfs(ctypes.Structure):
    """sqlite3_vfs of version 3."""

    _fields_ = [("integers", ctypes.c_int * 3), ("next", Pointer), ("name", ctypes.c_char_p),
                ("pointers", Pointer * 13), ("get_time", Clock), ("system_calls", Pointer * 3)]


def record_clock_call(vfs_address: int, time_ms: "ctypes._Pointer[ctypes.c_int64]") -> int:
    vfs_addresses.append(vfs_address)
    time_ms[0] = UNIX_EPOCH_JULIAN_MS
    return 0


def reproduce_fault() -> tuple[bool, str]:
    shim.name, shim.get_time = b"shim", Clock(record_clock_call)
    assert library.sqlite3_vfs_register(ctypes.byref(shim), True) == 0
    # The extension must load after the shim has become the default.
    from sqlite_fixture import open_backends, query_value

    with open_backends(node_count=1) as (stock, shared):
        connection = (stock if "--control" in sys.argv else shared).open_connection(0)
        actual = (query_value(connection, "SELECT CURRENT_DATE"), set(vfs_addresses))
    expected = ("1970-01-01", {ctypes.addressof(shim)})
    return actual != expected, f"date and VFS addresses: expected {expected}, actual {actual}"


library = ctypes.CDLL("libsqlite3.so.0")
library.sqlite3_vfs_find.restype = ctypes.POINTER(ShimVfs)
shim = ShimVfs.from_buffer_copy(library.sqlite3_vfs_find(None).contents)
vfs_addresses: list[int] = []
run_reproduction(reproduce_fault)
