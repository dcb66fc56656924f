"""Begins a thrashing period in a cluster of the harness, by repeated deadlocks on node 1."""

import time

CHAINED_COUNT = 40


def begin_thrashing_period(cluster):
    root, victim, blocked = (cluster.connect(1) for _ in range(3))
    assert root.execute("TXN.COST", 1) == "OK"
    root.acquire_lock("root", "EX")
    victim.acquire_lock("victim", "EX")
    root.acquire_lock("hot", "EX")
    root.acquire_lock("victim", "EX", "ASYNC")
    clients = [cluster.connect(1) for _ in range(CHAINED_COUNT)]
    for index, client in enumerate(clients):
        client.acquire_lock(f"chained/{index}", "EX")
        blocked.acquire_lock(f"chained/{index}", "EX", "ASYNC", "NOTXN")
        client.acquire_lock("hot", "EX", "ASYNC")
    end_time = time.monotonic() + 1.5
    while time.monotonic() < end_time:
        victim.execute("LOCK", "root", "EX", "TIMEOUT", 200)
    assert (
        "thrashing" in cluster.run_operator_command("status").stdout
    ), "no thrashing period has begun"
    for client in (root, victim, blocked, *clients):
        client.close()
