# case: OPS-5 @race
"""`terminate` ends a session and reports that it has refused to.

The operator's file has gained a fence agent, and the node has not been restarted yet, as during any
rolling change. --control leaves the file unchanged.
"""

import json
import sys
import time

from harness import Cluster, run_reproduction


def reproduce_fault():
    with Cluster(2) as cluster:
        holder = cluster.connect(0)
        holder.acquire_lock("seat", "EX")
        if "--control" not in sys.argv:
            path = cluster.get_config_path("disk")
            path.write_text(
                path.read_text().replace("id = 0\n", 'id = 0\nfence_agent = "./fence-agent"\n')
            )
        result = cluster.run_operator_command("terminate", holder.execute("TXN.ID"), "--json")
        is_terminated = bool(result.stdout) and json.loads(result.stdout)["is_terminated"]
        time.sleep(0.5)
        has_lost_lock = isinstance(cluster.connect(1).execute("LOCK", "seat", "EX", "NOWAIT"), int)
        return (
            is_terminated != has_lost_lock,
            (
                "expected is_terminated equal to has_lost_lock; "
                "actual"
                f" is_terminated={is_terminated} exit_status={result.returncode}"
                f" has_lost_lock={has_lost_lock}"
            ),
        )


run_reproduction(reproduce_fault)
