# case: PREP-11 @race @exclusive
# case: PREP-11 --no-fault @race @exclusive
"""An end by ID reports an unknown ID, and the prepare that preceded it takes effect afterwards.

The link between node 1 and the keeper, node 0, holds its packets for 250 ms. A client of node 1
sends TXN.PREPARE, and loses its connection. As the manual says, it then ends the transaction by its
ID from a new session, on node 2. That is repeated for several names, since their masters differ.

Expected: once PREPARED.END has replied with a number, the transaction is not prepared, and its
lock becomes free. After an error reply, the script repeats the end.

--no-fault: no link is delayed. 1,000 connections close within 0.3 ms after their TXN.PREPARE.
--control: the new session is on node 1.
"""

import random
import sys
import time

from harness import Cluster, run_reproduction
from link_fixture import PausableProxy, SlowLinkCluster
from packet_filter import enter_private_namespace

ATTEMPT_COUNT = 8


def run_attempt(cluster, index):
    """Returns the reply to the end, the number of prepared transactions, and a later try-lock."""
    name, global_id = f"seat/{index}", f"sale-{index}"
    client, successor = cluster.connect(1), cluster.connect(1 if "--control" in sys.argv else 2)
    client.acquire_lock(name, "EX")
    link = [cluster.proxies[0, 1], cluster.proxies[1, 0]]
    for proxy in link:
        proxy.is_forwarding.clear()
    client.execute("TXN.PREPARE", global_id, timeout_s=0.05)
    client.close()
    time.sleep(0.05)
    successor.send("PREPARED.END", global_id)
    time.sleep(0.15)
    for proxy in link:
        proxy.is_forwarding.set()
    reply = successor.read_reply()
    for _ in range(100):
        if not isinstance(reply, int):
            time.sleep(0.05)
            reply = successor.execute("PREPARED.END", global_id)
    time.sleep(1)
    return (reply, len(successor.execute("PREPARED.LIST", "PREFIX", global_id)),
            successor.execute("LOCK", name, "EX", "TIMEOUT", 500))


def race_without_fault():
    with Cluster(3) as cluster:
        successor = cluster.connect(1 if "--control" in sys.argv else 0)
        for index in range(1000):
            client = cluster.connect(1)
            client.acquire_lock(f"seat/{index}", "EX")
            client.send("TXN.PREPARE", f"sale-{index}")
            close_time = time.perf_counter() + random.uniform(0, 0.0003)
            while time.perf_counter() < close_time:
                pass
            client.close()
            assert any(isinstance(successor.execute("PREPARED.END", f"sale-{index}"), int)
                       for _ in range(10_000))
        time.sleep(1)
        count = len(successor.execute("PREPARED.LIST"))
        return count != 0, f"{count} of 1000 transactions are prepared after their end"


def reproduce_bug():
    with SlowLinkCluster(3, PausableProxy, linked_ids=(0, 1)) as cluster:
        assert min(range(3), key=lambda node_id: int(
            cluster.connect(node_id).get_info()["incarnation"])) == 0, "node 0 must be the keeper"
        outcomes = [run_attempt(cluster, index) for index in range(ATTEMPT_COUNT)]
        print(*outcomes, sep="\n")
        print(cluster.run_operator_command("events").stdout)
        failures = [outcome for outcome in outcomes if not isinstance(outcome[2], int)]
        return (bool(failures), f"{len(failures)} of {ATTEMPT_COUNT} locks are held after the end; "
                                f"(reply, prepared count, later request): {failures[:1]}")


enter_private_namespace()
run_reproduction(race_without_fault if "--no-fault" in sys.argv else reproduce_bug)
