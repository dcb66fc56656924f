# case: OPS-116
"""`unquiesce` prints "is not quiesced" and exits with 0, but the node stays out of service.

A quiesced node is paused until its eviction. The operator runs `unquiesce`, and the node
resumes and rejoins.
Expected: the command fails, or the node accepts transactions and masters resources again.

--control runs the command while the node is a member.
"""

import time

from harness import run_reproduction, wait_until
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def check_unquiesce():
    with ReleaseCluster(3) as cluster:
        cluster.wait_until_serving()
        holder = cluster.connect(0)
        for index in range(300):
            holder.acquire_lock(f"seat/{index}", "PR")
        result = cluster.run_operator_command("quiesce", 1)
        assert result.returncode == 0, result
        if not IS_CONTROL:
            cluster.pause_node(1)
            assert wait_until(lambda: cluster.get_metrics(0)["interlock_members"] == 2, 15)
        result = cluster.run_operator_command("unquiesce", 1)
        if result.returncode != 0:
            assert not IS_CONTROL, result
            return False, f"unquiesce fails: {result.stderr}"
        if not IS_CONTROL:
            cluster.resume_node(1)
            cluster.wait_until_healthy()
        wait_until(lambda: cluster.get_metrics(1)["interlock_live_resources"] != 0, 20)
        time.sleep(2)
        resource_count = int(cluster.get_metrics(1)["interlock_live_resources"])
        reply = cluster.connect(1).execute("LOCK", "fare", "EX")
        return resource_count == 0 or not isinstance(reply, int), (
            f"after {result.stdout.strip()!r}, it masters {resource_count} of 300 resources, LOCK "
            f"gets {reply!r}, and `status` has {cluster.list_status_codes()}")


run_reproduction(check_unquiesce)
