# case: NODE-18 @race
"""F9: a network outage of 0.66 s on one node's disk path evicts it. F9 promises 750 ms.

Default settings, no load. --control shortens the outage to 0.4 s. --outage-s=N sets it.
"""

import random
import sys
import time

from harness import Cluster, run_reproduction
from packet_filter import drop_packets, enter_private_namespace

TRIAL_COUNT = 12
PROMISED_OUTAGE_S = 0.75


def get_outage_s():
    values = [item.split("=")[1] for item in sys.argv if item.startswith("--outage-s=")]
    return float(values[0]) if values else 0.4 if "--control" in sys.argv else 0.66


def run_trial():
    """Return (an upper bound of the outage in seconds, whether node 2 was evicted)."""
    with Cluster(3, proxied_ids=(2,)) as cluster:
        holder = cluster.connect(2)
        lock_id = holder.acquire_lock("row", "EX")
        time.sleep(0.3 + random.random() * 0.05)
        start_time = time.monotonic()
        with drop_packets([cluster.disk_proxy.port]):
            time.sleep(get_outage_s())
        outage_s = time.monotonic() - start_time
        time.sleep(1.2)
        return outage_s, str(holder.execute("UNLOCK", lock_id)).startswith("FENCED")


def reproduce():
    trials = [run_trial() for _ in range(TRIAL_COUNT)]
    trials = [trial for trial in trials if trial[0] < PROMISED_OUTAGE_S]
    assert trials, f"every outage exceeded {PROMISED_OUTAGE_S} s"
    outages_s = [round(outage_s, 2) for outage_s, is_evicted in trials if is_evicted]
    return bool(outages_s), (
        f"expected: no eviction; actual: {len(outages_s)} in {len(trials)} trials, "
        f"after outages of at most {outages_s} s"
    )


if __name__ == "__main__":
    enter_private_namespace()
    run_reproduction(reproduce)
