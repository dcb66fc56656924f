# case: SOCK-9 @race
"""A socket client has read the grant of its conversion from CW to PR, but keeps CW.

A waiter for PR is compatible with the new mode. It must be granted once the converter has read
its `granted` push (grant rule 2), although the converter then reads nothing more.
With --control, the converter goes on reading its socket.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

TRIAL_COUNT = 200


def wait_for_push(client, kind, timeout_s):
    deadline = time.monotonic() + timeout_s
    while (push := client.read_push(max(0, deadline - time.monotonic()))) != NO_REPLY:
        if push[0] == kind:
            return True
    return False


def is_waiter_stalled(converter, holder, waiter, name):
    lock_id = converter.acquire_lock(name, "CW")
    holder.acquire_lock(name, "CW")
    converter.execute("CONVERT", lock_id, "PR", "ASYNC")
    assert wait_for_push(converter, "queued", 5)
    waiter.execute("LOCK", name, "PR", "ASYNC")
    assert wait_for_push(waiter, "queued", 5)
    holder.send("UNLOCKALL")
    assert wait_for_push(converter, "granted", 5)
    if "--control" in sys.argv:
        wait_for_push(converter, "none", 0.05)
    is_stalled = not wait_for_push(waiter, "granted", 2)
    holder.read_reply()
    for client in (converter, waiter):
        client.execute("UNLOCKALL")
    for client in (converter, holder, waiter):
        client.pushes.clear()
    return is_stalled


def reproduce_stall():
    with Cluster(3) as cluster:
        clients = [cluster.connect(node_id) for node_id in range(3)]
        for index in range(TRIAL_COUNT):
            if is_waiter_stalled(*clients, f"table/{index}"):
                return True, f"trial {index}: PR is not granted 2 s after the grant was read"
    return False, f"PR was granted in all {TRIAL_COUNT} trials"


run_reproduction(reproduce_stall)
