# case: OPS-103
"""A `quiesce` that fails since its node is silent changes the record, and `status` hides that.

The node is paused during the command, with demotions off and a long suspicion timeout. Expected:
"Nothing changes", so it masters its share afterwards, or `status` has a warning. Instead it masters
nothing, and `quiesce` of another node is refused. With --control, only the pause happens.
"""

import time

from harness import run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster

SETTINGS = "[timing]\nsuspicion_timeout_ms = 20000\n[policy]\nis_demotion_enabled = false\n"


def reproduce():
    with ReleaseCluster(3, extra_config=SETTINGS) as cluster:
        holder = cluster.connect(0)
        for index in range(300):
            holder.acquire_lock(f"seat/{index}", "PR")
        cluster.pause_node(2)
        if IS_CONTROL:
            time.sleep(4)
        else:
            assert cluster.run_operator_command("quiesce", 2, "--wait", 5000).returncode == 1
        cluster.resume_node(2)
        time.sleep(3)
        resource_count = int(cluster.get_metrics(2)["interlock_live_resources"])
        codes = [code for code in cluster.list_status_codes() if code != "no_cpu_protection"]
        result = cluster.run_operator_command("quiesce", 1)
        return resource_count == 0 and not codes, (
            f"node 2 masters {resource_count} of 300 resources, and `status` has {codes}; "
            f"`quiesce 1` prints {(result.stdout + result.stderr).strip()!r}")


run_reproduction(reproduce)
