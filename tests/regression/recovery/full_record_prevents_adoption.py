# case: REC-38
"""With 320 unrecovered departures, the handler of a provisional member cannot adopt.

The only node is killed CRASH_COUNT times. From the 257th incarnation on, only an adoption makes its
departure need recovery. The short lease only saves time. --control crashes 319 times.
"""

import sys

from harness import Cluster, run_reproduction, wait_for_socket
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

CRASH_COUNT = 319 if "--control" in sys.argv else 320
BACKLOG_LIMIT = 256
SHORT_TIMING = "[timing]\nlease_period_ms = 40\nrenewal_interval_ms = 5\n"


def reproduce():
    with Cluster(1, extra_config=HANDLER_CONFIG + SHORT_TIMING) as cluster:
        cluster.connect(0).acquire_lock("row", "EX")
        socket_path = cluster.directory / "node-0.sock"
        for crash_count in range(1, CRASH_COUNT + 1):
            cluster.stop_node(0)
            socket_path.unlink()
            cluster.start_node(0)
            assert wait_for_socket(socket_path, 20), cluster.read_log("node-0")[-1000:]
            if crash_count >= BACKLOG_LIMIT:
                handler = RecoveryHandler(cluster, 0)
                handler.wait_for_recovery()
                outcome = handler.run_commands("adopt_lock row EX")
                handler.process.kill()
                if not outcome.isdigit():
                    break
        return (not outcome.isdigit(),
                f"adopt_lock after {crash_count} crashes: expected a lock ID, actual {outcome}")


run_reproduction(reproduce)
