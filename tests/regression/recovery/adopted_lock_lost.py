# case: REC-3 @race
"""An attached handler follows embedding.md (adopt, complete_recovery, repair) and dies before the
repair.

Another session is then granted the lock and reads the unrepaired data, and no handler is asked to
repair it.
Control: the handler dies before complete_recovery().
"""

import contextlib
import sys
import time

from client_program import AttachedProcess
from harness import Cluster, run_reproduction


def run_case():
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        handlers = [AttachedProcess(cluster, node_id) for node_id in (0, 1)]
        for handler in handlers:
            assert handler.execute("subscribe_membership") == "ok"
        writer = cluster.connect(2)
        writer.acquire_lock("@1/seat", "EX")
        assert writer.execute("DISK.WRITE", 0, "torn", "@1/seat") == "OK"
        cluster.stop_node(2)
        assert handlers[0].wait_for_event(["recovery_requested"], 5000) != "none"
        assert handlers[0].execute("adopt_lock", "@1/seat", "EX").isdigit()
        assert handlers[0].wait_for_event(["granted", "failed"], 5000).startswith("granted")
        if "--control" not in sys.argv:
            handlers[0].execute("complete_recovery")
        time.sleep(0.5)
        reader = cluster.connect(1)
        assert not isinstance(reader.execute("LOCK", "@1/seat", "PR", "TIMEOUT", 300), int)
        handlers[0].process.kill()
        handlers[0].process.wait()
        time.sleep(0.2)
        del handlers[0]
        with contextlib.suppress(AssertionError):  # Node 0 may have fenced itself.
            handlers.append(AttachedProcess(cluster, 0))
            handlers[-1].execute("subscribe_membership")
        reply = reader.execute("LOCK", "@1/seat", "PR", "TIMEOUT", 2000)
        is_granted = isinstance(reply, int)
        request_count = sum(
            handler.wait_for_event(["recovery_requested"], 500) != "none" for handler in handlers
        )
        outcome = (
            f"granted, data {reader.execute('DISK.READ', 0, 4)!r}"
            if is_granted
            else reply.get_code()
        )
        return (
            is_granted,
            (
                f"PR before the repair: expected no grant, actual {outcome}; new recovery requests:"
                f" {request_count}"
            ),
        )


run_reproduction(run_case)
