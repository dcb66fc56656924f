# case: CLIENT-100
"""One thread is two owners if it takes its first lock in a copy of its context.

A thread takes a lock inside contextvars.Context.run(), as asyncio.run() and many frameworks call
application code, and then waits for the same name. Expected: DeadlockError within 2 s.

--control takes the first lock by a plain call.
"""

import contextvars
import sys

import harness
import interlock


def check_detection():
    with harness.Cluster(2) as cluster:
        client = interlock.Client(cluster.directory / "node-0.sock")
        if "--control" in sys.argv:
            lock = client.acquire("seat", "EX")
        else:
            lock = contextvars.copy_context().run(client.acquire, "seat", "EX")
        try:
            client.acquire("seat", "EX", timeout=5)
            outcome = "a grant"
        except interlock.InterlockError as error:
            outcome = type(error).__name__
        lock.release()
        return outcome != "DeadlockError", f"expected: DeadlockError; actual: {outcome}"


harness.run_reproduction(check_detection)
