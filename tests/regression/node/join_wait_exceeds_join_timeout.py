# case: NODE-2 @race
# case: NODE-2 --cold-start @race
"""A node never joins if its join wait exceeds the 30 s after which an attempt restarts.

Default: with suspicion_timeout_ms = 16000, node 2 is evicted once for a slow disk path, which is
then repaired. Expected: it rejoins by itself (the manual says within 16 s; the script allows 70 s).
--cold-start: with lease_period_ms = 31000, all nodes are killed and restarted, again whenever they
exit, as under systemd. Expected: a node becomes a member within 100 s.
With --control the setting is 4000 instead.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
# The eviction takes 24 s, and each lapse of another member's lease restarts that time.
EVICTION_TIMEOUT_S = 180


def count_events(cluster, text):
    time.sleep(0.25)
    return cluster.run_operator_command("events").stdout.count(text)


def wait_for_join(cluster, timeout_s):
    def has_joined():
        for node_id, process in cluster.nodes.items():
            if process.poll() is not None:
                cluster.start_node(node_id)
        return count_events(cluster, " joined;") > cluster.node_count

    start_time = time.monotonic()
    if wait_until(has_joined, timeout_s):
        return (
            False,
            (
                f"expected: a join within {timeout_s} s; actual: after"
                f" {time.monotonic() - start_time:.0f} s"
            ),
        )
    print(*cluster.read_log("node-2").splitlines()[-3:], sep="\n")
    return True, f"expected: a join within {timeout_s} s; actual: none"


def reproduce_after_eviction():
    config = f"[timing]\nsuspicion_timeout_ms = {4000 if IS_CONTROL else 16000}\n"
    with Cluster(3, proxied_ids=(2,), extra_config=config) as cluster:
        time.sleep(1)
        cluster.disk_proxy.round_trip_s = 0.5
        assert wait_until(
            lambda: count_events(cluster, " evicted ") != 0, EVICTION_TIMEOUT_S
        ), "node 2 was not evicted"
        cluster.disk_proxy.round_trip_s = 0
        return wait_for_join(cluster, 70)


def reproduce_after_cold_start():
    with Cluster(
        3, extra_config=f"[timing]\nlease_period_ms = {4000 if IS_CONTROL else 31000}\n"
    ) as cluster:
        for node_id in cluster.nodes:  # No node may observe another's crash.
            cluster.pause_node(node_id)
        for node_id in cluster.nodes:
            cluster.stop_node(node_id)
        return wait_for_join(cluster, 100)


run_reproduction(
    reproduce_after_cold_start if "--cold-start" in sys.argv else reproduce_after_eviction
)
