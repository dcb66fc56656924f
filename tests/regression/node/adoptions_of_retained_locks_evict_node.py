# case: NODE-23 @race
"""Adoptions on a hot table during a recovery get the adopters' healthy node evicted.

Node 2 holds LOCK_COUNT persistent CW locks on one table, and is killed. CLIENT_COUNT connections
of node 1 each send one `LOCK table CW ADOPT` before the recovery ends. Each must get TRYAGAIN.
--control sends the adoptions one after another.
"""

import collections
import resource
import sys
import time

from harness import Cluster, encode_command, run_reproduction

LOCK_COUNT, CLIENT_COUNT = 60000, 2000


def reproduce():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        owner = cluster.connect(2)
        for _ in range(LOCK_COUNT // 1000):
            owner.socket.sendall(
                encode_command("LOCK", "table", "CW", "PERSISTENT", "ASYNC") * 1000)
            assert all(owner.read_push()[0] == "granted" for _ in range(1000))
        clients = [cluster.connect(1) for _ in range(CLIENT_COUNT)]
        cluster.stop_node(2)
        time.sleep(1)
        for client in clients:
            client.send("LOCK", "table", "CW", "ADOPT")
            if "--control" in sys.argv:
                client.receive_frames(15)
        codes = collections.Counter(str(client.read_reply()).split()[0] for client in clients)
        return set(codes) != {"TRYAGAIN"}, f"expected: only TRYAGAIN; actual: {dict(codes)}"


run_reproduction(reproduce)
