# case: WAIT-1 @race
"""In a long recovery, requests wait for over 10 s with the default timing.

Node 2 holds a seat in EX and is killed. No recovery handler completes, so the lock is retained.
120 sessions each lock the train with no timeout, request the seat, and release both.

Trigger: the seat requests have TIMEOUT 200.
--control: they have TIMEOUT 1000.
"""

import sys
import time

from harness import Cluster, run_reproduction, start_thread

FAILURE_BOUND_S = 10
SESSION_COUNT = 120


def reproduce():
    seat_timeout_ms = 1000 if "--control" in sys.argv else 200
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        holder = cluster.connect(2)
        holder.acquire_lock("@0/seat", "EX")
        clients = [cluster.connect(index % 2) for index in range(SESSION_COUNT)]
        cluster.stop_node(2)
        wait_times_s = []

        def book_seat(client):
            start_time = time.monotonic()
            reply = client.execute("LOCK", "@1/train", "EX", timeout_s=40)
            wait_times_s.append(time.monotonic() - start_time)
            if isinstance(reply, int):
                client.execute("LOCK", "@0/seat", "EX", "TIMEOUT", seat_timeout_ms)
                client.execute("UNLOCKALL")

        for thread in [start_thread(book_seat, client) for client in clients]:
            thread.join()
        assert (
            "recovery_pending" in cluster.run_operator_command("status").stdout
        ), "the recovery has completed"
    late_count = sum(wait_time_s > FAILURE_BOUND_S for wait_time_s in wait_times_s)
    return (
        late_count != 0,
        (
            f"expected: each train request ends within {FAILURE_BOUND_S} s; actual: {late_count} of"
            f" {SESSION_COUNT} waited longer, and the longest wait was {max(wait_times_s):.1f} s"
        ),
    )


run_reproduction(reproduce)
