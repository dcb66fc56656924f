# case: DL-8 @race
"""The transaction with the highest victim cost is the deadlock victim.

The expensive transaction has two parts. Its original part has TXN.COST 1000 and a lock that blocks
a queued request. Its joined part has no cost and waits. The cheap transaction has TXN.COST 5.

Case `same_node`: both parts are on one node. The cycle consists of two new requests.
Case `owner`: the waiting part is a lock of the `TXN.OWNER` on the same connection.
Case `conversion`: the parts are on two nodes. The cycle consists of two conversions from PR to EX.
--control: the parts are on two nodes, and the cycle consists of two new requests.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction


def wait_for_queued_push(client):
    while (push := client.read_push(5)) != NO_REPLY and push[0] == "blocking":
        pass
    assert push[0] == "queued", f"expected a queued push, got {push}"


def queue_request(client, name, *options):
    lock_id = client.acquire_lock(name, "EX", "ASYNC", *options)
    wait_for_queued_push(client)
    return lock_id


def find_victim(cluster, case):
    original, cheap, bystander = cluster.connect(1), cluster.connect(0), cluster.connect(0)
    assert original.execute("TXN.COST", 1000) == cheap.execute("TXN.COST", 5) == "OK"
    original.acquire_lock(f"{case}/a", "EX")
    joined = original
    if case != "owner":
        joined = cluster.connect(1 if case == "same_node" else 2)
        assert joined.execute("TXN.JOIN", original.execute("TXN.ID")) == "OK"
    if case == "conversion":
        queue_request(bystander, f"{case}/a")
        lock_ids = [client.acquire_lock(f"{case}/b", "PR") for client in (cheap, joined)]
        for client, lock_id in zip((cheap, joined), lock_ids):
            time.sleep(0.2)
            assert client.execute("CONVERT", lock_id, "EX", "ASYNC") == "OK"
            wait_for_queued_push(client)
    else:
        cheap.acquire_lock(f"{case}/b", "EX")
        if case == "owner":
            assert joined.execute("TXN.OWNER", 1) == "OK"
            queue_request(joined, f"{case}/b", "OWNER", 1)
        else:
            queue_request(joined, f"{case}/b")
        time.sleep(0.2)
        queue_request(cheap, f"{case}/a")
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        for cost, client in ((1000, joined), (5, cheap)):
            push = client.read_push(0.005)
            if push != NO_REPLY and push[0] == "failed":
                assert push[2] == "DEADLOCK", f"unexpected push: {push}"
                return cost
    raise AssertionError(f"case={case} had no victim within 5 s")


def reproduce():
    cases = ["control"] if "--control" in sys.argv else ["same_node", "owner", "conversion"]
    with Cluster(3) as cluster:
        victim_costs = {case: find_victim(cluster, case) for case in cases}
    return (
        set(victim_costs.values()) != {5},
        f"expected: victim cost 5 in each case; actual: {victim_costs}",
    )


run_reproduction(reproduce)
