# case: DL-103 @race
"""A cycle among healthy nodes stays unbroken for as long as an unrelated node is paused.

`suspicion_timeout_ms` is 20 s, and node 3, which has no lock, pauses. A transaction has a part on
node 1 and one on node 2. The part on node 1 waits for another transaction, which waits for a cached
lock on node 2. TXN.ATTACH of that lock closes the cycle, on a node that has no queued request.
Expected: a victim within 2 s, since a paused node delays only the deadlocks that it is part of.
Actual: none until node 3 resumes or is evicted.

--control: node 3 does not pause.
"""

import sys
import time

from harness import Cluster, run_reproduction

OBSERVATION_TIME_S = 5
TIMING_CONFIG = "[timing]\nsuspicion_timeout_ms = 20000\n"


def queue_request(client, name):
    client.acquire_lock(name, "EX", "ASYNC")
    while (push := client.read_push())[0] == "blocking":
        pass
    assert push[0] == "queued", push


def wait_for_victim(clients):
    """Return the seconds until one of `clients` gets the deadlock error, or None."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < OBSERVATION_TIME_S:
        if any(client.read_push(0.005)[-1] == "DEADLOCK" for client in clients):
            return round(time.monotonic() - start_time, 3)
    return None


def run_trial(cluster, index):
    waiting_part, holding_part, other = map(cluster.connect, (1, 2, 0))
    assert holding_part.execute("TXN.JOIN", waiting_part.execute("TXN.ID")) == "OK"
    cached_lock = holding_part.acquire_lock(f"@2/cached/{index}", "EX", "NOTXN")
    other.acquire_lock(f"@0/row/{index}", "EX")
    queue_request(waiting_part, f"@0/row/{index}")
    queue_request(other, f"@2/cached/{index}")
    if "--control" not in sys.argv:
        cluster.pause_node(3)
    time.sleep(1)
    # Any wait begins a round, so that the pause is noticed.
    unrelated = cluster.connect(0)
    queue_request(unrelated, f"@0/row/{index}")
    time.sleep(0.1)
    queue_request(unrelated, f"@0/row/{index}")
    time.sleep(0.5)
    assert holding_part.execute("TXN.ATTACH", cached_lock) == "OK"
    delay_s = wait_for_victim((waiting_part, other))
    cluster.resume_node(3)
    for client in (waiting_part, holding_part, other, unrelated):
        client.close()
    cluster.wait_until_healthy()
    return delay_s


def run_trials():
    with Cluster(4, extra_config=TIMING_CONFIG) as cluster:
        delays_s = [run_trial(cluster, index) for index in range(3)]
    return (any(delay_s is None or delay_s > 2 for delay_s in delays_s),
            f"seconds until a victim (None: over {OBSERVATION_TIME_S}): expected at most 2,"
            f" actual {delays_s}")


run_reproduction(run_trials)
