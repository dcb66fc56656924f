# case: CLIENT-13
# case: CLIENT-13 --earlier-group
"""LOCK.GROUP replies 1, but omits a listed lock that is attached. The cycle is never broken.

Connection A holds `x` as a NOTXN lock, requests `y` as a NOTXN lock with ASYNC, and sends
`LOCK.GROUP y x`. Connection B holds `y` and requests `x`.

Trigger: A has sent `TXN.ATTACH x` before.
--earlier-group: another trigger. `x` was in the group of an earlier request of A, which ends
    before the cycle closes.
--control: neither.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

DEADLOCK_BOUND_S = 2
OBSERVATION_TIME_S = 12


def read_request_push(client, timeout_s):
    """Return the next push other than `blocking`, or NO_REPLY."""
    while (push := client.read_push(timeout_s)) != NO_REPLY and push[0] == "blocking":
        pass
    return push


def queue_request(client, name, *options):
    lock_id = client.acquire_lock(name, "EX", "ASYNC", *options)
    push = read_request_push(client, 5)
    assert push == ["queued", lock_id, "EX"], f"expected a queued push, got {push}"
    return lock_id


def reproduce():
    with Cluster(3) as cluster:
        first, second, third = (cluster.connect(node_id) for node_id in range(3))
        held_lock_id = first.acquire_lock("x", "EX", "NOTXN")
        second.acquire_lock("y", "EX")
        if "--control" in sys.argv:
            pass
        elif "--earlier-group" in sys.argv:
            third.acquire_lock("z", "EX")
            assert (
                first.execute("LOCK.GROUP", queue_request(first, "z", "NOTXN"), held_lock_id) == 1
            )
        else:
            assert first.execute("TXN.ATTACH", held_lock_id) == "OK"
        group_reply = first.execute("LOCK.GROUP", queue_request(first, "y", "NOTXN"), held_lock_id)
        if group_reply != 1:
            return (
                False,
                f"expected: a deadlock error or a refusal of LOCK.GROUP; actual: {group_reply}",
            )
        if third.execute("UNLOCKALL") == 1:
            assert (
                read_request_push(first, 5)[0] == "granted"
            ), "the earlier request was not granted"
        queue_request(second, "x")
        start_time = time.monotonic()
        outcomes = []
        while not outcomes and time.monotonic() - start_time < OBSERVATION_TIME_S:
            pushes = (read_request_push(client, 0.01) for client in (first, second))
            outcomes = [push[2] for push in pushes if push != NO_REPLY]
        elapsed_s = time.monotonic() - start_time
        return (
            outcomes != ["DEADLOCK"] or elapsed_s > DEADLOCK_BOUND_S,
            (
                f"expected: one DEADLOCK within {DEADLOCK_BOUND_S} s, since LOCK.GROUP replied 1; "
                f"actual: {outcomes or 'both requests still wait'} after {elapsed_s:.2f} s"
            ),
        )


run_reproduction(reproduce)
