# case: API-24 @race
"""After two unpolled EX grants on one lock, a conversion ignores its timeout and the 10 s bound.

The lock goes from PR to EX, PR and EX without a poll. The first two grants are polled, and the disk
service is paused. A conversion to CW with a timeout of 200 ms follows. Control: the first two
grants are polled before the third request.
"""

import signal
import sys
import time

from client_program import AttachedProcess
from harness import Cluster, run_reproduction, wait_until


def run_case():
    with Cluster(2) as cluster:
        session = AttachedProcess(cluster, 0)
        lock_id = session.execute("request_lock", "@1/seat", "PR")
        assert session.execute("poll_event", 2000) == "granted PR ok"
        pending_count = 0
        for step in (
            ["EX", "PR", "poll", "poll", "EX"]
            if "--control" in sys.argv
            else ["EX", "PR", "EX", "poll", "poll"]
        ):
            if step == "poll":
                pending_count -= session.execute("poll_event", 500).startswith("granted")
            else:
                pending_count += session.execute("request_conversion", lock_id, step) == "ok"
                time.sleep(0.1)
        cluster.disk.send_signal(signal.SIGSTOP)
        assert wait_until(lambda: session.execute("is_lease_valid") == "false", 2)
        start_time = time.monotonic()
        reply = session.execute("request_conversion", lock_id, "CW", "timeout_ms=200")
        if reply != "ok":
            return (
                False,
                f"conversion to CW: expected an outcome within 10 s, actual {reply} at once",
            )
        pending_count += 1
        while pending_count and time.monotonic() - start_time < 20:
            if (event := session.wait_for_event(["granted", "failed"], 100)) != "none":
                print(f"{event} after {time.monotonic() - start_time:.1f} s")
                pending_count -= 1
        elapsed_s = time.monotonic() - start_time
        return (
            elapsed_s > 10,
            (
                "conversion to CW: expected an outcome within 10 s, "
                f"actual {'none' if pending_count else event} after {elapsed_s:.1f} s"
            ),
        )


run_reproduction(run_case)
