"""The program tests/attached/hold_locks.cpp."""

import contextlib
import subprocess

from support.cluster import BINARY

HOLDER_PROGRAM = BINARY.with_name("hold_locks")


@contextlib.contextmanager
def start_holder(*arguments, prefix=()):
    """Yields the process once it holds its locks."""
    with subprocess.Popen([*prefix, HOLDER_PROGRAM, *map(str, arguments)], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            yield process
        finally:
            process.kill()
