# case: ORDER-5 @race
# case: ORDER-30 --local @race
"""A master that resumes before its demotion serves a later request of another node first.

Node 0 masters every name, and is paused for 30 ms. Nodes 1 and 2 request a name 15 ms apart.
--local makes the earlier request on node 0. --control leaves the pause out.
"""

import sys
import time

from harness import Client, Cluster, run_reproduction

TRIAL_COUNT = 6


def wait_for_first_grant(clients: list[Client]) -> Client:
    """After a demotion, a `queued` push can precede that grant."""
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        for client in clients:
            if client.read_push(0.01)[0] == "granted":
                return client
    raise AssertionError("no request was granted")


def reproduce():
    overtaken_count = 0
    with Cluster(3) as cluster:
        for index in range(TRIAL_COUNT):
            earlier, later = cluster.connect(1 + index % 2), cluster.connect(2 - index % 2)
            if "--local" in sys.argv:
                earlier = cluster.connect(0)
            unrelated = cluster.connect(2 - index % 2)
            if "--control" not in sys.argv:
                cluster.pause_node(0)
            # The later request's connection becomes readable first.
            unrelated.acquire_lock(f"@0/other/{index}", "EX", "ASYNC")
            for client in (earlier, later):
                client.send("LOCK", f"@0/seat/{index}", "EX", "ASYNC")
                if client is later or "--local" not in sys.argv:
                    assert isinstance(client.read_reply(), int)
                time.sleep(0.015)
            cluster.resume_node(0)
            overtaken_count += wait_for_first_grant([earlier, later]) is later
            time.sleep(0.2)
    return overtaken_count != 0, f"overtaken requests: expected 0, actual {overtaken_count}"


run_reproduction(reproduce)
