# case: ORDER-4 @race
"""A lock whose release was acknowledged fails a later try-lock on another node.

Node 0 holds EX on a name that it masters, and is then cut off from its peers. UNLOCK replies OK.
Only then does node 1 send a try-lock. Expected: no CONFLICT, or no OK for the UNLOCK.
With --control the UNLOCK precedes the partition by 50 ms.
Needs root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time

from harness import Cluster, run_reproduction

MASTER_ID = 0  # The oldest member accepts all its peer connections, so its port identifies them.
TRIAL_COUNT = 3


def block_port(port):
    rules = (
        "add table inet faults\nflush table inet faults\nadd chain inet faults links { type"
        f" filter hook input priority 0; }}\nadd rule inet faults links tcp dport {port} drop\nadd"
        f" rule inet faults links tcp sport {port} drop\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def run_trial():
    with Cluster(3) as cluster:
        holder, requester = cluster.connect(MASTER_ID), cluster.connect(1)
        name = next(
            name
            for name in (f"seat/{index}" for index in range(1000))
            if holder.execute("LOCATE", name)[0] == MASTER_ID
        )
        lock_id = holder.acquire_lock(name, "EX")
        time.sleep(0.3)
        if "--control" not in sys.argv:
            block_port(cluster.node_ports[MASTER_ID])
        release_reply = holder.execute("UNLOCK", lock_id)
        if "--control" in sys.argv:
            time.sleep(0.05)
            block_port(cluster.node_ports[MASTER_ID])
        reply = requester.execute("LOCK", name, "EX", "NOWAIT")
    subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
    return release_reply.split()[0], "granted" if isinstance(reply, int) else reply.split()[0]


def reproduce_conflict():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    outcomes = [run_trial() for _ in range(TRIAL_COUNT)]
    return (
        ("OK", "CONFLICT") in outcomes,
        f"expected: no CONFLICT after OK; actual (UNLOCK, try-lock): {outcomes}",
    )


run_reproduction(reproduce_conflict)
