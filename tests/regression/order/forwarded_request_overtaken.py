# case: ORDER-32 @race
"""A request that its directory node has not forwarded yet is overtaken by a later one.

Node 0 is the directory node of the name, and node 1 its master. Node 2 sends one request to the
paused node 0, then learns of the master from an earlier answer, and sends the next one to node 1.

--control leaves the pause of node 0 out.
"""

import sys
import time

from harness import Cluster, run_reproduction

CONFIG = ("[timing]\nlease_period_ms = 10000\nsuspicion_timeout_ms = 60000\n"
          "[policy]\nis_demotion_enabled = false\n")


def acquire_assigned_name(client):
    """Adaptive placement makes a node the master of the names that only it uses."""
    for index in range(4000):
        name = f"row/{index % 40}"
        lock = client.acquire_lock(name, "EX")
        if client.execute("LOCATE", name) == [0, 1]:
            return name
        client.execute("UNLOCK", lock)
    raise AssertionError("no name has directory node 0 and master 1")


def reproduce():
    with Cluster(3, extra_config=CONFIG) as cluster:
        holder, client = cluster.connect(1), cluster.connect(2)
        name = acquire_assigned_name(holder)
        cluster.pause_node(1)
        reader = client.acquire_lock(name, "CR", "NOTXN", "ASYNC")
        client.acquire_lock("@0/barrier", "NL", "NOTXN")  # Node 0 has then forwarded the request.
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        earlier = client.acquire_lock(name, "EX", "NOTXN", "ASYNC")
        time.sleep(0.05)
        cluster.resume_node(1)
        assert client.read_push()[:2] == ["queued", reader]
        client.acquire_lock(name, "EX", "NOTXN", "ASYNC")
        time.sleep(0.05)
        cluster.resume_node(0)
        client.execute("UNLOCK", reader)
        holder.execute("UNLOCKALL")
        while (push := client.read_push())[0] != "granted":
            pass
    return push[1] != earlier, f"first granted lock: expected {earlier}, actual {push[1]}"


run_reproduction(reproduce)
