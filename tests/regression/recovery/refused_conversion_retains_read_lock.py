# case: REC-20
"""F16, L5: after a failed PERSISTENT conversion, a dead node's plain PR lock is retained.

Node 1 holds "row" in PR. Its conversion to EX with PERSISTENT and NOWAIT gets CONFLICT, so the lock
is not persistent. Node 1 is killed, and no handler recovers it. The PR must end with its lease.

--control leaves PERSISTENT out.
"""

import sys
import time

from harness import Cluster, run_reproduction


def reproduce():
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        holder, writer = cluster.connect(1), cluster.connect(0)
        lock_id = holder.acquire_lock("@2/row", "PR")
        writer.acquire_lock("@2/row", "PR")
        options = [] if "--control" in sys.argv else ["PERSISTENT"]
        reply = holder.execute("CONVERT", lock_id, "EX", "NOWAIT", *options)
        assert reply.startswith("CONFLICT"), reply
        writer.execute("UNLOCKALL")
        cluster.stop_node(1)
        time.sleep(1.5)
        reply = writer.execute("LOCK", "@2/row", "EX", "TIMEOUT", 3000)
        return not isinstance(reply, int), f"expected: a lock ID for EX; actual: {reply}"


if __name__ == "__main__":
    run_reproduction(reproduce)
