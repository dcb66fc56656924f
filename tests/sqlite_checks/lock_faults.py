"""Makes the extension's lock requests fail, through libinterlock_lock_faults.so."""

import contextlib
import ctypes
import fnmatch
import os
import random

from support.cluster import BINARY

LIBRARY = os.environ.get("INTERLOCK_LOCK_FAULTS_LIBRARY",
                         BINARY.parents[1] / "lib/libinterlock_lock_faults.so")
# Every request that the extension makes: the last component of the lock's name, and the modes.
MODES = {"access": "NL CR CW PR PW EX", "writer": "CW EX", "page": "NL CR PW EX", "log": "NL EX",
         "home": "EX", "volume": "EX"}
# A try-lock gets `conflict` in place of the first two.
STATUSES = ["timeout", "deadlock", "retryable"]
FAULTS = [f"{kind}/{mode}/{status}" for kind, modes in MODES.items() for mode in modes.split()
          for status in STATUSES]


class LockFaults:
    """Create it before the process loads the extension. `pattern` selects from FAULTS."""

    def __init__(self, seed, pattern):
        self._library = ctypes.CDLL(str(LIBRARY), ctypes.RTLD_GLOBAL)
        self._schedule = self._library.schedule_lock_faults
        self._random = random.Random(f"faults {seed}")
        self._faults = fnmatch.filter(FAULTS, pattern)

    @contextlib.contextmanager
    def observe_refusals(self, record_refusal):
        callback = ctypes.CFUNCTYPE(None)(record_refusal)
        self._library.set_refusal_callback(callback)
        try:
            yield
        finally:
            self._library.set_refusal_callback(None)

    def run_with_fault(self, operation):
        """Returns the result of operation(), and the refused kind of request or None."""
        target, _, status = self._random.choice(self._faults).rpartition("/")
        max_skip_count = 40 if target.startswith("page") else 2
        skip_count = self._random.randrange(self._random.choice([1, 1, 3, max_skip_count]))
        self._schedule(target.encode(), status.encode(), skip_count, self._random.choice([1, 3, 9]))
        result = operation()
        return result, target if self._schedule(b"", b"", 0, 0) else None
