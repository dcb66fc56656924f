# case: WAIT-7
"""B18, F13: with renewal_interval_ms = 10000, a request waits over 10 s for an evicted node's lock.

The members learn of `interlock evict` only with their next read of the heartbeats.

--control sets renewal_interval_ms = 100, with the same lease and suspicion timeout.
"""

import sys
import time

from harness import Cluster, run_reproduction, start_thread


def reproduce():
    interval_ms = 100 if "--control" in sys.argv else 10000
    timing = (
        f"[timing]\nrenewal_interval_ms = {interval_ms}\n"
        "lease_period_ms = 20000\nsuspicion_timeout_ms = 40000\n"
    )
    with Cluster(2, extra_config=timing) as cluster:
        holder, waiter = cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("@0/row", "EX")
        time.sleep(10.3 - time.time() % 10)  # Renewals are aligned with the wall clock.
        start_thread(cluster.run_operator_command, "evict", 1)
        time.sleep(0.3)
        start_time = time.monotonic()
        reply = waiter.execute("LOCK", "@0/row", "EX", timeout_s=40)
        wait_s = time.monotonic() - start_time
        return wait_s > 10, f"expected: an outcome within 10 s; actual: {wait_s:.1f} s, {reply}"


if __name__ == "__main__":
    run_reproduction(reproduce)
