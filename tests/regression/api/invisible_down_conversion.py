# case: API-21 @race
"""An acknowledged down-conversion replies OK at its timeout, and a later try-lock still conflicts.

The links of the holder's node have a round trip of 0.4 s. Control: CONVERT has no TIMEOUT. Needs
root and nft.
"""

import sys
import time

from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace


def run_case():
    enter_private_namespace()
    sys.argv.remove("--in-namespace")
    with SlowLinkCluster(3) as cluster:
        holder, other = cluster.connect(2), cluster.connect(0)
        lock_ids = [holder.acquire_lock(f"@0/seat/{index}", "EX") for index in range(5)]
        cluster.delay_links({2}, 0.4)
        time.sleep(3)
        options = [] if "--control" in sys.argv else ["TIMEOUT", 50]
        conflict_count = 0
        for index, lock_id in enumerate(lock_ids):
            if holder.execute("CONVERT", lock_id, "NL", *options) == "OK":
                conflict_count += str(
                    other.execute("LOCK", f"@0/seat/{index}", "EX", "NOWAIT")
                ).startswith("CONFLICT")
        return (
            conflict_count > 0,
            (
                "try-lock conflicts after CONVERT to NL replied OK: expected 0, actual"
                f" {conflict_count} of 5"
            ),
        )


run_reproduction(run_case)
