"""Repeats a failed load of sqlite_stat1 in stock SQLite.

SQLite ignores that failure, and then plans with the rows that it has read. A plan decides the order
of a result, so both connections of a comparison need the same failure.
"""

import contextlib
import ctypes
import sqlite3
from collections.abc import Callable, Iterator

from support.sqlite import SQLITE_LIBRARY as library, connect_with_handle

SQLITE_TRACE_ROW = 4
Pointer = ctypes.c_void_p
TraceCallback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_uint, Pointer, Pointer, Pointer)

library.sqlite3_next_stmt.restype = library.sqlite3_sql.restype = Pointer
library.sqlite3_column_name.restype = ctypes.c_char_p


def get_load_column(statement: int) -> bytes | None:
    """Returns the first column's name if `statement` is a running query of a schema load."""
    if library.sqlite3_sql(Pointer(statement)) or not library.sqlite3_stmt_busy(Pointer(statement)):
        return None
    return library.sqlite3_column_name(Pointer(statement), 0)


class StatisticsLoads:
    """Opens a connection, and observes its loads."""

    def __init__(self, connect: Callable[[], sqlite3.Connection]) -> None:
        self.connection, self._handle = connect_with_handle(connect)
        self._row_count = 0
        # The number of rows in the latest load, if none followed a refusal inside it.
        self.row_count_at_refusal: int | None = None

    @contextlib.contextmanager
    def observe_loads(self) -> Iterator[None]:
        callback = TraceCallback(self._record_row)
        library.sqlite3_trace_v2(self._handle, SQLITE_TRACE_ROW, callback, None)
        try:
            yield
        finally:
            library.sqlite3_trace_v2(self._handle, 0, None, None)
            self.connection.set_progress_handler(None, 0)
            self.row_count_at_refusal = None

    def repeat_refusal(self, stock: "StatisticsLoads") -> None:
        """Call it in each refused request. The loads of `stock` then end after the same row."""
        if self._is_loading():
            self.row_count_at_refusal = self._row_count
            # SQLite calls the handler between the trace of a row and its delivery.
            stock.connection.set_progress_handler(
                lambda: self.row_count_at_refusal is not None
                and stock._row_count > self.row_count_at_refusal and stock._is_loading(), 1)

    def _is_loading(self) -> bool:
        statement = None
        while statement := library.sqlite3_next_stmt(self._handle, Pointer(statement)):
            if get_load_column(statement) == b"tbl":
                return True
        return False

    def _record_row(self, _event: int, _context: int, statement: int, _argument: int) -> int:
        column = get_load_column(statement)
        if column == b"type":  # The rows of sqlite_schema precede those of sqlite_stat1.
            self._row_count = 0
        elif column == b"tbl":
            self._row_count += 1
            self.row_count_at_refusal = None
        return 0
