# case: RANGE-2
"""Range conversions ahead of range waiters cost cubic time, and get healthy nodes evicted.

Trigger, without any fault: a scan holds PR on 1,500 keys of one name. 1,500 locks hold one key each
in PR, and convert to EX. 1,500 PR requests for all those keys were queued before, behind an
unrelated writer of one further key.

Expected: each conversion is queued, and no node is evicted.

`--control` makes the 1,500 waiters plain locks, which overlap the same keys.
"""

import argparse
import time

import harness
from ranges_fixture import find_name, list_evicted_nodes, run_pipeline, wait_for_outcomes


def reproduce():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--count", type=int, default=1500)
    options = parser.parse_args()
    count = options.count
    waiter_range = () if options.control else ("INTRANGE", 0, count + 1)
    with harness.Cluster(4) as cluster:
        scanner, converter, waiter = map(cluster.connect, range(3))
        name = find_name(scanner, 3)
        scanner.acquire_lock(name, "PR", "INTRANGE", 0, count)
        scanner.acquire_lock(name, "EX", "NOTXN", "INTRANGE", count, count + 1)
        lock_ids = run_pipeline(converter, [("LOCK", name, "PR", "NOTXN", "INTRANGE", key, key + 1)
                                            for key in range(count)])
        run_pipeline(waiter, [("LOCK", name, "PR", "NOTXN", "ASYNC", *waiter_range)] * count)
        assert len(wait_for_outcomes(waiter, count)) == count
        assert not list_evicted_nodes(cluster)

        start_time = time.monotonic()
        run_pipeline(converter, [("CONVERT", lock_id, "EX", "ASYNC") for lock_id in lock_ids])
        queued_count = sum(push[0] == "queued" for push in wait_for_outcomes(converter, count))
        duration_s = time.monotonic() - start_time
        time.sleep(2)
        evicted_nodes = list_evicted_nodes(cluster)
        return bool(evicted_nodes), (f"evicted_nodes={evicted_nodes}; {queued_count} of {count} "
                                     f"conversions were queued after {duration_s:.2f} s")


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
