# case: NODE-37 @race
"""With a lease of 15 s, a request waits 16 s for a client that a leave has already stopped.

--control uses SIGKILL, after which the request gets TRYAGAIN within 10 s.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction


def reproduce():
    with Cluster(3, extra_config="[timing]\nlease_period_ms = 15000\n") as cluster:
        holder, waiter = cluster.connect(2), cluster.connect(0)
        holder.acquire_lock("row", "PR")
        cluster.nodes[2].send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGTERM)
        start_time = time.monotonic()
        outcome = waiter.execute("LOCK", "row", "EX", timeout_s=10.5)
        duration_s = time.monotonic() - start_time
        return duration_s > 10, f"outcome after {duration_s:.1f} s: {outcome}"


run_reproduction(reproduce)
