# case: CLIENT-12 @race
"""A deadlock of nested `with` blocks is never broken if the node was at max_transaction_count as it
formed.

Other connections fill max_transaction_count = 8. Two Python clients nest `with client.acquire(...)`
in opposite orders. The other connections end their transactions 0.5 s later. One inner request must
end with an error.

--control ends the other transactions first.
"""

import queue
import sys
import threading
import time

from harness import Cluster, run_reproduction, start_thread

import interlock

TRANSACTION_COUNT = 8


def reproduce():
    with Cluster(
        1, extra_config=f"[limits]\nmax_transaction_count = {TRANSACTION_COUNT}\n"
    ) as cluster:
        outcomes, barrier = queue.SimpleQueue(), threading.Barrier(3)

        def acquire_nested(outer_name, inner_name):
            client = interlock.Client(str(cluster.directory / "node-0.sock"))
            try:
                with client.acquire(outer_name, interlock.Mode.EX):
                    barrier.wait()
                    barrier.wait()
                    with client.acquire(inner_name, interlock.Mode.EX):
                        pass
            except interlock.InterlockError as error:
                outcomes.put(type(error).__name__)

        def end_transactions():
            for connection in connections:
                connection.execute("TXN.END")

        start_thread(acquire_nested, "first", "second")
        start_thread(acquire_nested, "second", "first")
        barrier.wait(10)
        connections = [cluster.connect(0) for _ in range(TRANSACTION_COUNT)]
        for index, connection in enumerate(connections):
            connection.acquire_lock(f"row/{index}", "EX")
        if "--control" in sys.argv:
            end_transactions()
        barrier.wait(10)
        time.sleep(0.5)
        end_transactions()
        try:
            outcome = outcomes.get(timeout=15)
        except queue.Empty:
            outcome = None
        return (
            outcome is None,
            (
                "expected: DeadlockError or TryAgainError within 2 s; actual:"
                f" {outcome or 'both wait after 15 s'}"
            ),
        )


run_reproduction(reproduce)
