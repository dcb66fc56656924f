# case: NODE-3 @race
"""After a crash of the whole cluster, the first node cannot start if its host failed first.

Node 1 is killed. Node 0 starts the fence agent, and is killed while that runs. No process of either
node or of the agent remains. Node 1 then starts alone. It must join once the attempt can no longer
run (fence_timeout_ms = 2000, plus 2 s), fence node 0, and grant a lock.

--control stops both nodes with SIGSTOP before it kills them, so no agent has started.
"""

import sys
import time

from harness import run_reproduction, wait_until
from operator_fixture import AgentCluster, configure_fence_agents

IS_CONTROL = "--control" in sys.argv
START_TIMEOUT_S = 45
AGENT_SOURCE = """#!/bin/sh
eval "$(cat)"
echo "start $action $target" >> "$log_file"
[ "$action" = off ] && sleep 1
echo "end $action $target" >> "$log_file"
"""


def can_lock(cluster, node_id):
    try:
        return isinstance(
            cluster.connect(node_id).execute("LOCK", "row", "EX", "TIMEOUT", 1000), int
        )
    except OSError:
        return False


def reproduce():
    cluster = AgentCluster(2)
    configure_fence_agents(cluster, AGENT_SOURCE, "fence_timeout_ms = 2000\n")
    with cluster:
        if IS_CONTROL:
            cluster.pause_node(0)
        cluster.stop_node(1)
        if not IS_CONTROL:
            assert wait_until(
                lambda: "start off 1" in cluster.read_log("agent"), 10
            ), "no agent started"
        cluster.stop_node(0)
        time.sleep(2)
        start_time = time.monotonic()
        has_granted = False
        while not has_granted and time.monotonic() - start_time < START_TIMEOUT_S:
            if cluster.nodes[1].poll() is not None:
                cluster.start_node(1)
                cluster.confirm_image()
            time.sleep(0.5)
            has_granted = can_lock(cluster, 1)
        elapsed_s = time.monotonic() - start_time
        print("".join(cluster.read_log("node-1").splitlines(True)[-3:]), end="")
        if not has_granted:
            result = cluster.run_operator_command("confirm-fence", 1)
            print(f"confirm-fence: {(result.stdout + result.stderr).strip()}")
            print(
                "granted within 8 s of confirm-fence:"
                f" {wait_until(lambda: can_lock(cluster, 1), 8)}"
            )
        outcome = "granted a lock" if has_granted else "has not joined"
        return (
            not has_granted,
            (
                f"expected: node 1 starts alone and grants a lock; actual: it {outcome} after"
                f" {elapsed_s:.0f} s"
            ),
        )


run_reproduction(reproduce)
