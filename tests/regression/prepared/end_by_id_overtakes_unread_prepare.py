# case: PREP-23 @race
"""An end by ID reports an unknown ID, and a prepare that its node had not read takes effect later.

Node 1 is paused for 70 ms. Its client sends TXN.PREPARE and closes its connection. As the manual
says, it then ends the transaction by its ID from a new session, on node 0.

Expected: once PREPARED.END has replied with a number, the transaction is not prepared.

--control: node 1 is not paused, and the end follows the close after 100 ms.
"""

import sys
import time

from harness import Cluster, run_reproduction

ATTEMPT_COUNT = 30


def run_attempt(cluster, successor, index):
    """Returns the reply to the end."""
    client = cluster.connect(1)
    client.acquire_lock(f"@1/seat/{index}" if index % 2 else f"seat/{index}", "EX",
                        *("PERSISTENT",) * (index % 3 == 0))
    if "--control" not in sys.argv:
        cluster.pause_node(1)
    client.send("TXN.PREPARE", f"sale-{index}")
    client.close()
    time.sleep(0.1 if "--control" in sys.argv else 0.02)
    successor.send("PREPARED.END", f"sale-{index}")
    time.sleep(0.05)
    cluster.resume_node(1)
    reply = successor.read_reply()
    for _ in range(100):
        if not isinstance(reply, int):
            time.sleep(0.05)
            reply = successor.execute("PREPARED.END", f"sale-{index}")
    time.sleep(0.2)
    return reply


def run_scenario():
    with Cluster(3) as cluster:
        successor = cluster.connect(0)
        print([run_attempt(cluster, successor, index) for index in range(ATTEMPT_COUNT)])
        time.sleep(1)
        count = len(successor.execute("PREPARED.LIST"))
        return count != 0, f"{count} of {ATTEMPT_COUNT} transactions are prepared after their end"


run_reproduction(run_scenario)
