# case: DL-15 @race
"""B16, D10: a conversion deadlock waits for a resolver that is no part of it. Needs root and nft.

Three nodes, of which node 0 is the resolver. Two transactions hold a row that node 1 masters in PR,
and convert it to EX. Node 1 alone is no majority, so it cannot replace the resolver.
  slow_link: default settings. The transactions are on nodes 2 and 1, and only the link between
             nodes 0 and 1 has a round trip of 0.85 s;
  pause:     suspicion_timeout_ms = 30000. Both are on node 1, and nodes 0 and 2 are paused.

--control leaves the faults out.
"""

import sys
import time

from harness import NO_REPLY, run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace


def measure_deadlock(case):
    """Return the first error codes, and the seconds since the later `queued` push."""
    is_paused = case == "pause"
    config = "[timing]\nsuspicion_timeout_ms = 30000\n" * is_paused
    with SlowLinkCluster(3, linked_ids=(0, 1), extra_config=config) as cluster:
        clients = [cluster.connect(1 if is_paused else 2), cluster.connect(1)]
        lock_ids = [client.acquire_lock("@1/row", "PR") for client in clients]
        time.sleep(1)
        if "--control" not in sys.argv:
            for node_id in (0, 2) if is_paused else ():
                cluster.pause_node(node_id)
            for proxy in cluster.proxies.values():
                proxy.round_trip_s = 0 if is_paused else 0.85
        for client, lock_id in zip(clients, lock_ids):
            assert client.execute("CONVERT", lock_id, "EX", "ASYNC") == "OK"
            while (push := client.read_push(5))[0] == "blocking":
                pass
            assert push[0] == "queued", f"expected a queued push, got {push}"
        start_time, codes = time.monotonic(), []
        while not codes and time.monotonic() - start_time < 15:
            pushes = [client.read_push(0.005) for client in clients]
            codes = [push[2] for push in pushes if push != NO_REPLY and push[0] == "failed"]
        return codes, round(time.monotonic() - start_time, 2)


def reproduce():
    enter_private_namespace()
    outcomes = {case: measure_deadlock(case) for case in ("slow_link", "pause")}
    return (
        any(codes != ["DEADLOCK"] or wait_s > 2 for codes, wait_s in outcomes.values()),
        f"expected: one DEADLOCK within 2 s; actual: {outcomes}",
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
