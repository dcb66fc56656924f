# case: REC-52
"""O23 (REC-52): the fence agent runs after a leave, although no client holds a write lock.

Node 1 leaves with an EX orphan and a held persistent PR, and must not be fenced. Node 2 leaves
with a held persistent EX, and must be. All three locks must last. --control gives node 1 no lock.
"""

import signal

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster

# An eviction would run an agent too.
CONFIG = "[timing]\nsuspicion_timeout_ms = 5000\n[sessions]\nleave_grace_period_ms = 0\n"


def stop_two_nodes():
    with FenceAgentCluster(3, extra_config=CONFIG) as cluster:
        client, creator, reader, writer = map(cluster.connect, (0, 1, 1, 2))

        def is_orphan(name):  # A listing also has the locks that are retained until the fence.
            entries = client.execute("ORPHAN.LIST", "NAME", name)
            return any(entry[entry.index("is_retained") + 1] == 0 for entry in entries)

        def wait_for_orphan(name):
            assert wait_until(lambda: is_orphan(name), 30), name

        writer.acquire_lock("held_exclusive", "EX", "PERSISTENT")
        if not IS_CONTROL:
            reader.acquire_lock("held_shared", "PR", "PERSISTENT")
            creator.acquire_lock("orphaned_exclusive", "EX", "PERSISTENT")
            creator.close()
            wait_for_orphan("orphaned_exclusive")
        cluster.stop_node(1, signal.SIGTERM)
        cluster.stop_node(2, signal.SIGTERM)
        wait_for_orphan("held_exclusive")
        if not IS_CONTROL:
            wait_for_orphan("held_shared")
            wait_for_orphan("orphaned_exclusive")
        fenced_ids = list(filter(cluster.is_fenced, range(3)))
        return fenced_ids != [2], f"fenced nodes: expected [2], actual {fenced_ids}"


run_reproduction(stop_two_nodes)
