# case: REC-6 @race
# case: REC-6 --sigkill @race
"""A rolling restart of two nodes loses every persistent lock, although one member always serves.

Node 0 keeps LOCK_COUNT orphans. Node 1 is restarted. Once its socket answers as a member with a
lease, node 0 is stopped with SIGTERM. Node 1 must inherit the orphans.

--sigkill stops node 0 with SIGKILL, for which 220,000 locks suffice.
--control waits for a healthy `interlock status` before it stops node 0.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until
from link_fixture import acquire_persistent_locks

IS_CONTROL = "--control" in sys.argv
STOP_SIGNAL, LOCK_COUNT = (
    (signal.SIGKILL, 220_000) if "--sigkill" in sys.argv else (signal.SIGTERM, 800_000)
)


def reproduce():
    with Cluster(2) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        client = cluster.connect(0)
        acquire_persistent_locks(client, b"seat/", LOCK_COUNT)
        assert client.execute("TXN.END", "ORPHAN", timeout_s=60) == LOCK_COUNT

        cluster.start_node(1)
        assert wait_until((cluster.directory / "node-1.sock").exists, 40), cluster.read_log(
            "node-1"
        )
        observer = cluster.connect(1)
        assert wait_until(lambda: observer.execute("LEASE") != 0, 40), "node 1 has no lease"
        if IS_CONTROL:
            cluster.wait_until_healthy(40)
        cluster.stop_node(0, STOP_SIGNAL)
        print(f"node 0 exited with status {cluster.nodes[0].returncode}")

        time.sleep(2)
        assert wait_until(
            lambda: "rebuild_incomplete" not in cluster.run_operator_command("status").stdout, 40
        )
        assert observer.execute("DISK.READ", 0, 1) == "\0", "node 1 did not stay a member"
        orphan_count = len(observer.execute("ORPHAN.LIST", "NAME", "seat/5"))
        reply = observer.execute("LOCK", "seat/5", "EX", "NOWAIT")
        outcome = "granted" if isinstance(reply, int) else reply.get_code()
        return (
            outcome == "granted",
            (
                f"expected: 1 orphan on seat/5, EX gets CONFLICT; actual: {orphan_count} orphans,"
                f" EX {outcome}"
            ),
        )


run_reproduction(reproduce)
