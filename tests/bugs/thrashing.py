"""Begins a thrashing period in a cluster of the harness, by repeated deadlocks on node 1."""

import time

CHAINED_COUNT = 40
# A request that times out is no victim, and a detection may take up to 2 s.
VICTIM_TIMEOUTS_MS = (200, 400, 800, 2000, 2000)


def repeat_deadlock_until_thrashing(cluster, victim):
    for timeout_ms in VICTIM_TIMEOUTS_MS:
        end_time = time.monotonic() + 1.5
        while time.monotonic() < end_time:
            victim.execute("LOCK", "root", "EX", "TIMEOUT", timeout_ms)
        if "thrashing" in cluster.run_operator_command("status").stdout:
            return
    raise AssertionError("no thrashing period has begun")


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
    repeat_deadlock_until_thrashing(cluster, victim)
    for client in (root, victim, blocked, *clients):
        client.close()
