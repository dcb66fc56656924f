"""Makes one I/O call fail, on the shared disk or in SQLite's default VFS."""

import contextlib
import ctypes
import errno

from sqlite_checks.lock_faults import LIBRARY

SHARED_FAULTS = ["disk/read", "disk/write"]
WRITE_TYPES = [ctypes.c_ssize_t, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t]
# The system calls of the unix VFS, with their fault, errno, and result and parameter types.
SYSTEM_CALLS = {
    "write": ("local/write", errno.ENOSPC, WRITE_TYPES),
    "pwrite64": ("local/write", errno.ENOSPC, [*WRITE_TYPES, ctypes.c_int64]),
    "read": ("local/read", errno.EIO, WRITE_TYPES),
    "pread64": ("local/read", errno.EIO, [*WRITE_TYPES, ctypes.c_int64]),
    "ftruncate": ("local/truncate", errno.EIO, [ctypes.c_int, ctypes.c_int, ctypes.c_int64]),
    "unlink": ("local/unlink", errno.EIO, [ctypes.c_int, ctypes.c_char_p]),
}
FAULTS = SHARED_FAULTS + sorted({fault for fault, _, _ in SYSTEM_CALLS.values()})


class Vfs(ctypes.Structure):
    """sqlite3_vfs, up to xSetSystemCall."""

    _fields_ = [("integers", ctypes.c_int * 3), ("pointers", ctypes.c_void_p * 16),
                ("set_system_call", ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p,
                                                     ctypes.c_char_p, ctypes.c_void_p))]


class IoFaults(contextlib.ExitStack):
    """Create it before the process loads the extension."""

    def __init__(self):
        super().__init__()
        self._schedule = ctypes.CDLL(str(LIBRARY), ctypes.RTLD_GLOBAL).schedule_lock_faults
        self._fault, self._skip_count = None, 0
        self._replacements = []
        find_vfs = ctypes.CDLL("libsqlite3.so.0").sqlite3_vfs_find
        find_vfs.restype = ctypes.POINTER(Vfs)
        for name, specification in SYSTEM_CALLS.items():
            self._replace_system_call(find_vfs(b"unix"), name, *specification)

    def _replace_system_call(self, vfs, name, fault, error_number, types):
        prototype = ctypes.CFUNCTYPE(*types, use_errno=True)
        original = prototype((name, ctypes.CDLL(None)))

        def run_call(*arguments):
            if fault == self._fault:
                self._skip_count -= 1
                if self._skip_count == -1:
                    ctypes.set_errno(error_number)
                    return -1
            return original(*arguments)

        self._replacements.append(prototype(run_call))
        assert vfs.contents.set_system_call(vfs, name.encode(), self._replacements[-1]) == 0
        self.callback(vfs.contents.set_system_call, vfs, name.encode(), None)

    def run_with_fault(self, operation, fault, call_index):
        """Returns the result of operation(), and whether it reached that call of kind `fault`."""
        self._fault, self._skip_count = fault, call_index
        self._schedule(fault.encode(), b"", call_index, 1)
        result = operation()
        self._fault = None
        return result, bool(self._schedule(b"", b"", 0, 0)) or self._skip_count < 0
