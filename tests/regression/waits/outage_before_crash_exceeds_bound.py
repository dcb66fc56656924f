# case: WAIT-8
"""F13, "failures less than 2 s apart count as one": a disk outage and a crash do not add up.

Default timing. A request waits for a row that node 2 holds in EX. The disk is paused for 6 s, and
node 2 is killed 0.8 s after it resumes. No recovery handler completes, so the lock is retained.

--control leaves the disk outage out.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction


def reproduce():
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        holder, waiter = cluster.connect(2), cluster.connect(1)
        holder.acquire_lock("@0/row", "EX")
        time.sleep(3)  # The rebuilds of the joins count as a failure for 2 s.
        start_time = time.monotonic()
        waiter.send("LOCK", "@0/row", "EX")
        if "--control" not in sys.argv:
            cluster.disk.send_signal(signal.SIGSTOP)
            time.sleep(6)
            cluster.disk.send_signal(signal.SIGCONT)
        time.sleep(0.8)
        cluster.stop_node(2)
        reply = waiter.read_reply(40)
        wait_s = time.monotonic() - start_time
        return wait_s > 10, f"expected: an outcome within 10 s; actual: {wait_s:.1f} s, {reply}"


if __name__ == "__main__":
    run_reproduction(reproduce)
