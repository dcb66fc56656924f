# case: REC-35 @race
"""A leave relies on a member that has already failed, and every persistent lock is lost.

Node 0 keeps LOCK_COUNT orphans. Node 2 restarts. While it receives them, node 1 hangs, and then
node 0 gets SIGTERM. Node 1 still counts as running for a quarter of suspicion_timeout_ms.

--kill and --term send node 1 that signal instead. --kill-later kills it once node 0 has exited.
--control delays the SIGTERM until node 1 no longer counts as running.
"""

import signal
import sys
import time

from harness import run_reproduction, wait_for_socket, wait_until
from link_fixture import SlowLinkCluster, acquire_persistent_locks
from packet_filter import enter_private_namespace

LOCK_COUNT = 50_000
SIGNALS = {"--kill": signal.SIGKILL, "--term": signal.SIGTERM, "--kill-later": 0}


def reproduce():
    with SlowLinkCluster(3) as cluster:
        cluster.stop_node(2, signal.SIGTERM)
        client = cluster.connect(0)
        acquire_persistent_locks(client, b"seat/", LOCK_COUNT)
        assert client.execute("TXN.END", "ORPHAN", timeout_s=60) == LOCK_COUNT
        time.sleep(3)
        epoch = client.get_info()["epoch"]
        cluster.delay_links({2}, 0.04)
        cluster.start_node(2)
        assert wait_until(lambda: client.get_info()["epoch"] != epoch, 20), "node 2 did not join"
        cluster.nodes[1].send_signal(SIGNALS.get(sys.argv[-1], signal.SIGSTOP))
        time.sleep(0.35 if "--control" in sys.argv else 0.01)
        cluster.stop_node(0, signal.SIGTERM)
        if "--kill-later" in sys.argv:
            cluster.stop_node(1)
        assert wait_for_socket(cluster.directory / "node-2.sock", 40)
        observer = cluster.connect(2)
        assert wait_until(
            lambda: isinstance(observer.execute("LOCK", "free", "EX", "NOWAIT"), int), 40)
        time.sleep(4)
        replies = [observer.execute("LOCK", f"seat/{index}", "EX", "NOWAIT")
                   for index in range(0, LOCK_COUNT, LOCK_COUNT // 10)]
        grant_count = sum(isinstance(reply, int) for reply in replies)
        return grant_count != 0, f"EX grants on 10 orphans: expected 0, actual {grant_count}"


enter_private_namespace()
run_reproduction(reproduce)
