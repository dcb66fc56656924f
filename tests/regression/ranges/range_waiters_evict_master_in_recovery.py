# case: RANGE-1
"""Any node's failure gets the master of many `fail_if_retained` range waiters evicted.

Trigger: 2,500 PR requests with FAILRETAINED wait for the keys [0, 10) behind a healthy writer. Node
1, which has no lock and does not master that name, is killed.

Expected: only node 1 is evicted.

`--control` uses plain locks.
"""

import argparse
import time

import harness
from ranges_fixture import find_name, list_evicted_nodes, run_pipeline, wait_for_outcomes


def reproduce():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--count", type=int, default=2500)
    options = parser.parse_args()
    range_option = () if options.control else ("INTRANGE", 0, 10)
    with harness.Cluster(4) as cluster:
        holder, waiter = cluster.connect(0), cluster.connect(2)
        name = find_name(holder, 3)
        holder.acquire_lock(name, "EX", *range_option)
        command = ("LOCK", name, "PR", "NOTXN", "ASYNC", "FAILRETAINED", *range_option)
        run_pipeline(waiter, [command] * options.count)
        assert len(wait_for_outcomes(waiter, options.count)) == options.count
        assert not list_evicted_nodes(cluster)

        cluster.stop_node(1)
        time.sleep(5)
        evicted_nodes = list_evicted_nodes(cluster)
        assert 1 in evicted_nodes, evicted_nodes
        return evicted_nodes != [1], f"evicted_nodes={evicted_nodes}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
