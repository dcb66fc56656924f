# case: LOCK-6
# case: LOCK-6 --same-name
"""During a long recovery, each queued range request gets `retryable` after 0.5 s.

Trigger: node 2 fails with an EX lock, and its recovery takes over 8 s. A session of node 0 then
holds [20, 30) of an unrelated name for 2 s, and one of node 1 waits for those keys. With
`--same-name`, the retained lock is the disjoint range [0, 10) of that name.

Expected: the waiter's only blocker is healthy, and it waits far less than 8.5 s. So it keeps its
position, and is granted after the release, as a plain request is.

`--control` uses plain locks on the unrelated name.
"""

import sys
import time

import harness
from ranges_fixture import find_name


def reproduce():
    is_control = "--control" in sys.argv
    range_option = () if is_control else ("INTRANGE", 20, 30)
    # No handler attaches, so the recovery does not end.
    cluster = harness.Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n")
    with cluster:
        holder, waiter, failing_client = map(cluster.connect, range(3))
        name = find_name(holder, 0)
        has_same_name = "--same-name" in sys.argv and not is_control
        failing_client.acquire_lock(name if has_same_name else find_name(holder, 0, "other"), "EX",
                                    "INTRANGE", 0, 10)
        cluster.stop_node(2)
        time.sleep(9)

        lock_id = holder.acquire_lock(name, "EX", *range_option)
        start_time = time.monotonic()
        waiter.send("LOCK", name, "EX", *range_option)
        reply = waiter.read_reply(2)
        wait_s = time.monotonic() - start_time
        assert holder.execute("UNLOCK", lock_id) == "OK"
        if reply == harness.NO_REPLY:
            reply = waiter.read_reply()
        return not isinstance(reply, int), f"after {wait_s:.2f} s the waiter got {reply}"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
