# case: DL-104
"""Thrashing in one lockspace begins a thrashing period in another.

The lockspace `batch` has deadlocks with 40 chained transactions behind them. The lockspace
`default` has only pairs of transactions that deadlock, and no chain behind those.
Expected: `default` has no thrashing period. Actual: it has one, so its transactions are subject to
admission, and `status` names one of its pairs as the deadlock with chained_count=40.

--control: the deadlocks of `batch` have no chained transactions.
"""

import getpass
import sys
import time
import urllib.request

from harness import Cluster, run_reproduction, start_thread

CHAINED_COUNT = 0 if "--control" in sys.argv else 40
PAIR_COUNT = 6
DURATION_S = 6
METRICS_ADDRESS = "127.0.0.1:12500"


def connect(cluster, node_id, lockspace):
    client = cluster.connect(node_id)
    assert client.execute("SELECT", lockspace) == "OK"
    return client


def create_deadlock(cluster, lockspace, prefix, chained_count):
    """Return clients, of which the first closes a cycle with each request for PREFIX/root."""
    victim, root, blocked = (connect(cluster, 1, lockspace) for _ in range(3))
    assert root.execute("TXN.COST", 1) == "OK"
    root.acquire_lock(f"{prefix}/root", "EX")
    root.acquire_lock(f"{prefix}/hot", "EX")
    victim.acquire_lock(f"{prefix}/victim", "EX")
    root.acquire_lock(f"{prefix}/victim", "EX", "ASYNC")
    clients = [connect(cluster, 1, lockspace) for _ in range(chained_count)]
    for index, client in enumerate(clients):
        client.acquire_lock(f"{prefix}/chained/{index}", "EX")
        blocked.acquire_lock(f"{prefix}/chained/{index}", "EX", "ASYNC", "NOTXN")
        client.acquire_lock(f"{prefix}/hot", "EX", "ASYNC")
    return [victim, root, blocked, *clients]


def repeat_deadlock(victim, prefix, end_time):
    while time.monotonic() < end_time:
        victim.execute("LOCK", f"{prefix}/root", "EX", "TIMEOUT", 2000)


def list_thrashing_lockspaces():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{METRICS_ADDRESS}/metrics").read().decode().splitlines()
    return {line.split('lockspace="')[1].split('"')[0] for line in lines
            if line.startswith("interlock_lockspace_thrashing{") and line.endswith(" 1")}


def run_deadlocks():
    # The setting belongs to the last [[node]] table.
    with Cluster(2, extra_config=f'metrics_address = "{METRICS_ADDRESS}"\n') as cluster:
        result = cluster.run_operator_command(
            "lockspace", "create", "batch", "--users", getpass.getuser())
        assert result.returncode == 0, result.stderr
        groups = {"chain": create_deadlock(cluster, "batch", "chain", CHAINED_COUNT)}
        for prefix in (f"pair/{index}" for index in range(PAIR_COUNT)):
            groups[prefix] = create_deadlock(cluster, "default", prefix, 0)
        end_time = time.monotonic() + DURATION_S
        threads = [start_thread(repeat_deadlock, clients[0], prefix, end_time)
                   for prefix, clients in groups.items()]
        lockspaces = set()
        while time.monotonic() < end_time:
            lockspaces |= list_thrashing_lockspaces()
            time.sleep(0.2)
        for thread in threads:
            thread.join()
        print(cluster.run_operator_command("status").stdout)
    return ("default" in lockspaces,
            f"lockspaces with a thrashing period: expected at most batch, actual {lockspaces}")


run_reproduction(run_deadlocks)
