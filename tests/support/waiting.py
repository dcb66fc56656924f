"""Waiting for conditions."""

import time

# Seconds. It bounds a hang, and is far above any expected delay, also on a busy machine.
TIMEOUT = 60.0


def wait_until(condition, description, timeout=TIMEOUT):
    """Calls condition() until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(0.01)
    return value
