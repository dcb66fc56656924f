# case: API-23 @race
"""cancel_requests() misses the conversion of a lock from Transaction::attach() while the lease has
lapsed.

Control: the transaction requests the lock itself.
"""

import signal
import sys
import time

from client_program import AttachedProcess
from harness import Cluster, run_reproduction, wait_until


def run_case():
    is_control = "--control" in sys.argv
    with Cluster(2) as cluster:
        session = AttachedProcess(cluster, 0)
        lock_id = session.execute(
            "request_lock", "@1/seat", "PR", "in_transaction" if is_control else ""
        )
        assert session.execute("poll_event", 2000) == "granted PR ok"
        assert is_control or session.execute("attach_lock", lock_id) == "ok"
        assert session.execute("request_conversion", lock_id, "EX") == "ok"
        time.sleep(0.1)
        cluster.disk.send_signal(signal.SIGSTOP)
        assert wait_until(lambda: session.execute("is_lease_valid") == "false", 2)
        assert session.execute("poll_event", 100) == "none"
        session.execute("cancel_requests")
        event = session.wait_for_event(["granted", "failed"], 3000)
        has_fault = not event.endswith("cancelled")
        if event == "none":
            cluster.disk.send_signal(signal.SIGCONT)
            event = (
                "no event for 3 s, and"
                f" {session.wait_for_event(['granted', 'failed'], 3000)!r} after the outage"
            )
        return has_fault, f"after cancel_requests(): expected cancelled, actual {event}"


run_reproduction(run_case)
