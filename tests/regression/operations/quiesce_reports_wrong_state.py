# case: OPS-102 --force
# case: OPS-102 --pause
# case: OPS-102 --demoted
"""A node for which `quiesce` has printed "safe to stop" masters resources or takes new locks.

--force: with two nodes, where the manual prescribes that option, no resource is handed over.
--pause: the node is paused until its eviction. It rejoins without a restart, and accepts
transactions again.
--demoted: the node was demoted at the command. It is promoted, and gets its share of resources.
Expected: the node masters nothing and refuses transactions until a restart or `unquiesce`, or the
command does not exit with 0. With --control, three nodes run, and nothing else happens.
"""

import sys
import time

from harness import run_reproduction, wait_until
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def has_trigger(option):
    return option in sys.argv and not IS_CONTROL


def reproduce():
    with ReleaseCluster(2 if has_trigger("--force") else 3) as cluster:
        cluster.wait_until_serving()
        holder = cluster.connect(0)
        for index in range(600):
            holder.acquire_lock(f"seat/{index}", "PR")
        if has_trigger("--demoted"):
            cluster.stop_node(1)
            cluster.start_node(1)
            cluster.wait_until_healthy()
        result = cluster.run_operator_command(
            "quiesce", 1, *(["--force"] if "--force" in sys.argv else []))
        if result.returncode != 0:
            assert not IS_CONTROL, result
            return False, f"quiesce refuses: {result.stdout}{result.stderr}"
        if has_trigger("--pause"):
            cluster.pause_node(1)
            assert wait_until(lambda: cluster.get_metrics(0)["interlock_members"] == 2, 15)
            cluster.resume_node(1)
            cluster.wait_until_healthy()
        time.sleep(8 if has_trigger("--demoted") else 2)
        resource_count = int(cluster.get_metrics(1)["interlock_live_resources"])
        reply = cluster.connect(1).execute("LOCK", "fare", "EX")
        return resource_count != 0 or isinstance(reply, int), (
            f"after {result.stdout.strip()!r}, it masters {resource_count} of 600 resources, and "
            f"a new transaction gets {reply!r}")


run_reproduction(reproduce)
