# case: WAIT-8
"""B18, F13: failures of under 7.5 s with short gaps add up, and no request gets TRYAGAIN.

Default settings. The disk is paused for 6 s, four times, 0.4 s apart. The holder of "row" makes one
write every 0.5 s, four in all, and then releases. A request waits for it.

--control makes it one pause of 12 s.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, start_thread


def reproduce():
    with Cluster(2) as cluster:
        holder, waiter = cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("row", "EX")

        def pause_disk():
            for duration_s in [12] if "--control" in sys.argv else [6] * 4:
                cluster.disk.send_signal(signal.SIGSTOP)
                time.sleep(duration_s)
                cluster.disk.send_signal(signal.SIGCONT)
                time.sleep(0.4)

        def run_transaction():
            for _ in range(4):
                time.sleep(0.5)
                holder.execute("DISK.WRITE", 0, "data", "row", timeout_s=40)
            holder.execute("UNLOCKALL")

        start_time = time.monotonic()
        waiter.send("LOCK", "row", "EX")
        start_thread(pause_disk)
        start_thread(run_transaction)
        time.sleep(0.5)
        other_client = cluster.connect(0)
        other_client.send("LOCK", "other", "EX")  # Its refusal rules WAIT-2 out.
        reply = waiter.read_reply(40)
        wait_s = time.monotonic() - start_time
        return wait_s > 10, f"expected: an outcome within 10 s; actual: {wait_s:.1f} s, {reply}"


if __name__ == "__main__":
    run_reproduction(reproduce)
