# case: WAIT-2 @race
"""A disk failure delays a queued request by over 10 s, through a holder's pending write.

A session on node 1 holds a row in EX, and pipelines DISK.WRITE and UNLOCKALL. A session on node 0
requests the row. Without a failure it is granted within milliseconds.

Case `staggered`: default timing. The disk is paused for 6.5 s, and the path of node 1 does not
return. Case `outage`: lease_period_ms is 10,000, and the disk stays paused. Case `path`:
suspicion_timeout_ms is 20,000, and only node 1 loses its path to the disk.
--control: the same settings, and no failure.
"""

import signal
import sys
import threading
import time

from harness import Cluster, run_reproduction

FAILURE_BOUND_S = 10
STAGGERED_OUTAGE_S = 6.5
TIMING_SETTINGS = {
    "staggered": "",
    "outage": "lease_period_ms = 10000",
    "path": "suspicion_timeout_ms = 20000",
}


def inject_failure(cluster, case):
    if case != "path":
        cluster.disk.send_signal(signal.SIGSTOP)
    if case != "outage":
        cluster.disk_proxy.round_trip_s = 1000
    if case == "staggered":
        threading.Timer(STAGGERED_OUTAGE_S, cluster.disk.send_signal, [signal.SIGCONT]).start()


def measure_delay(case):
    with Cluster(
        3, proxied_ids=(1,), extra_config=f"[timing]\n{TIMING_SETTINGS[case]}\n"
    ) as cluster:
        waiter, holder = cluster.connect(0), cluster.connect(1)
        holder.acquire_lock("@0/row", "EX")
        time.sleep(3)
        failure_time = time.monotonic()
        if "--control" not in sys.argv:
            inject_failure(cluster, case)
        time.sleep(0.02)
        holder.send("DISK.WRITE", 0, "sold", "@0/row")
        holder.send("UNLOCKALL")
        reply = waiter.execute("LOCK", "@0/row", "EX", timeout_s=30)
        return (
            "a grant" if isinstance(reply, int) else reply.split(":")[0],
            time.monotonic() - failure_time,
        )


def reproduce():
    results = {case: measure_delay(case) for case in TIMING_SETTINGS}
    return any(delay_s > FAILURE_BOUND_S for _, delay_s in results.values()), (
        f"expected: a grant or TRYAGAIN within {FAILURE_BOUND_S} s of the failure; actual: "
        + ", ".join(
            f"{case}: {outcome} after {delay_s:.1f} s"
            for case, (outcome, delay_s) in results.items()
        )
    )


run_reproduction(reproduce)
