# case: API-40
"""LOCK.ATLEAST times out for a mode that the transaction already holds.

A transaction holds CR. While the master is paused for 0.3 s, it repeats LOCK.ATLEAST in CR with a
timeout of 100 ms. That changes nothing, so it must be granted, if only with an invalid value.

--control does not pause the master.
"""

import sys
import time

import harness


def check_outcome():
    with harness.Cluster(2) as cluster:
        client, master_client = cluster.connect(0), cluster.connect(1)
        master_client.acquire_lock("@1/table", "CW")
        client.acquire_lock("@1/table", "CR")
        if "--control" not in sys.argv:
            cluster.pause_node(1)
        client.send("LOCK.ATLEAST", "@1/table", "CR", "TIMEOUT", 100)
        time.sleep(0.3)
        cluster.resume_node(1)
        reply = client.read_reply()
        return not isinstance(reply, list), f"expected: CR is granted; actual: {reply}"


harness.run_reproduction(check_outcome)
