# case: NODE-19 @race
"""O5: a node that is evicted between its first join and its first lease exits with status 1.

Node 1 starts with a disk round trip of 100 ms, and `evict 1` is repeated until it succeeds.
--control: the eviction comes after the node has published its socket.
"""

import signal

from harness import Cluster, run_reproduction, wait_until
from operator_fixture import IS_CONTROL

ATTEMPT_COUNT = 5


def evict_joining_node():
    with Cluster(2, proxied_ids=[1]) as cluster:
        for _ in range(ATTEMPT_COUNT):
            cluster.stop_node(1, signal.SIGTERM)
            cluster.disk_proxy.round_trip_s = 0.1
            cluster.start_node(1)
            if IS_CONTROL:
                assert wait_until((cluster.directory / "node-1.sock").exists, 20)
            assert wait_until(lambda: cluster.run_operator_command("evict", 1).returncode == 0, 20)
            cluster.disk_proxy.round_trip_s = 0
            if wait_until(lambda: cluster.nodes[1].poll() is not None, 1.5):
                return True, (
                    f"expected: a rejoin; actual: exit status {cluster.nodes[1].returncode}, "
                    f"{cluster.read_log('node-1').splitlines()[-1]!r}")
            cluster.wait_until_healthy()
        return False, f"the node rejoined {ATTEMPT_COUNT} times"


run_reproduction(evict_joining_node)
