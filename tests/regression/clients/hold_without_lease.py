# case: CLIENT-46
"""Python's hold_at_least reports CW on a paused node that has been evicted.

A conversion from PR to CW is granted but not awaited, so the client answers without a request.
With --control, the conversion's target is EX.
"""

import sys

import harness
import interlock


def check_hold():
    with (harness.Cluster(2) as cluster,
          interlock.Client(cluster.directory / "node-0.sock") as client):
        transaction = client.begin_transaction()
        lock = transaction.acquire("row", "PR")
        lock.request_conversion("EX" if "--control" in sys.argv else "CW")
        assert not lock.wait_until_queued()
        cluster.pause_node(0)
        cluster.connect(1).acquire_lock("row", "EX")
        try:
            transaction.hold_at_least("row", "CW", timeout=0.1)
            outcome = "granted"
        except interlock.LockTimeoutError:
            outcome = "timeout"
    return outcome != "timeout", f"CW beside another node's EX: expected timeout, actual {outcome}"


harness.run_reproduction(check_hold)
