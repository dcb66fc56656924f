# case: PREP-22
"""A paused node must not delay the orphaning and adoption of locks on names that it never used.

Node 3 masters a table, holds it in CW, and pauses. After its demotion, a session with a prepared CW
lock on that table closes. Another transaction, on a name of node 1, is then prepared, orphaned and
adopted. With --control the first session stays open. With the default suspicion timeout
(--default-timing) the delay ends at the eviction, after about 1 s.
"""

import itertools
import sys
import time

from harness import Cluster, run_reproduction, wait_until

CONFIG = "" if "--default-timing" in sys.argv else "[timing]\nsuspicion_timeout_ms = 20000\n"


def find_name(client, prefix, directory_id):
    return next(name for name in map(f"{prefix}/{{}}".format, itertools.count())
                if client.execute("LOCATE", name)[0] == directory_id)


def reproduce():
    with Cluster(4, extra_config=CONFIG) as cluster:
        paused, first, second = cluster.connect(3), cluster.connect(1), cluster.connect(2)
        table_name, seat_name = find_name(first, "table", 3), find_name(first, "seat", 1)
        paused.acquire_lock(table_name, "CW")
        first.acquire_lock(table_name, "CW")
        assert first.execute("TXN.PREPARE", "first") == "OK"
        time.sleep(1.5)
        cluster.pause_node(3)
        assert wait_until(lambda: second.execute("LOCATE", table_name)[0] != 3, 15), "no demotion"
        if "--control" not in sys.argv:
            first.close()
        time.sleep(0.05)
        second.acquire_lock(seat_name, "EX")
        assert second.execute("TXN.PREPARE", "second") == "OK"
        second.close()
        time.sleep(0.05)
        start_time = time.monotonic()
        reply = cluster.connect(1).execute("TXN.ADOPT", "second")
        elapsed_s = time.monotonic() - start_time
        outcome = "succeeded" if isinstance(reply, list) else f"got {reply[:40]!r}"
        return (not isinstance(reply, list) or elapsed_s > 0.4,
                f"the unrelated TXN.ADOPT {outcome} after {elapsed_s:.3f} s")


run_reproduction(reproduce)
