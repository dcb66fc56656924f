# case: CLIENT-5 @race
"""The manual's book_seat() sells seats twice beside its drop_cached_locks() thread.

Both functions are read from docs/reference/python.md, and share one client per node.
No fault is injected. --control does not start drop_cached_locks().
"""

import ast
import collections
import contextlib
import re
import sys
import threading
from pathlib import Path

from harness import Cluster, run_reproduction, start_thread

import interlock

IS_CONTROL = "--control" in sys.argv
NODE_COUNT = 3
SEAT_COUNT = 2000


def load_examples():
    """Return the imports, aliases and functions of the manual's Python blocks."""
    namespace = {}
    for source in re.findall(
        r"```python\n(.*?)```", Path("docs/reference/python.md").read_text(), re.S
    ):
        module = ast.parse(source)
        module.body = [item for item in module.body if not isinstance(item, (ast.With, ast.Expr))]
        exec(compile(module, "python.md", "exec"), namespace)
    return namespace


def run_scenario():
    examples, barrier, sold_seats, errors = load_examples(), threading.Barrier(NODE_COUNT), [], []

    def serve_notices(client):
        with contextlib.suppress(interlock.ConnectionClosedError):
            examples["drop_cached_locks"](client, {})

    def sell_seats(socket_path):
        with interlock.Client(socket_path) as client:
            if not IS_CONTROL:
                start_thread(serve_notices, client)
            for seat in range(SEAT_COUNT):
                barrier.wait(30)
                try:
                    if examples["book_seat"](client, seat):
                        sold_seats.append(seat)
                except (interlock.CancelledError, interlock.CommandError) as error:
                    errors.append(error)

    with Cluster(NODE_COUNT) as cluster:
        for thread in [
            start_thread(sell_seats, cluster.directory / f"node-{node_id}.sock")
            for node_id in range(NODE_COUNT)
        ]:
            thread.join()
    assert not barrier.broken, "a seller has failed"
    duplicate_count = sum(count > 1 for count in collections.Counter(sold_seats).values())
    return (
        duplicate_count > 0,
        (
            f"expected: each of {SEAT_COUNT} seats is sold once; actual: {duplicate_count} were"
            f" sold more than once, and {len(errors)} bookings failed on a lock that had been"
            " released"
        ),
    )


run_reproduction(run_scenario)
