# case: NODE-2 @race
"""A node never rejoins if a member departed while it ran that node's fence agent.

Node 2 is evicted. Node 0 starts its fence agent, which takes 3 s, and is restarted (SIGTERM)
meanwhile. Node 1 repeats the agent successfully. Node 2 must rejoin once node 0's attempt can no
longer run, which is fence_timeout_ms + 2 s later. All settings have their defaults
(fence_timeout_ms = 60000). The script restarts node 2 whenever it exits, as the systemd unit does.

--control restarts node 0 after the agent has finished.
--wait SECONDS overrides REJOIN_TIMEOUT_S.
"""

import json
import signal
import sys
import time

from harness import run_reproduction, wait_until
from operator_fixture import AgentCluster, configure_fence_agents

IS_CONTROL = "--control" in sys.argv
REJOIN_TIMEOUT_S = float(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 95
AGENT_SOURCE = """#!/bin/sh
eval "$(cat)"
echo "start $action $target" >> "$log_file"
[ "$action" = off ] && sleep 3
echo "end $action $target" >> "$log_file"
"""


def can_lock(cluster, node_id):
    """Connects only to a member, since a node waits for the exit of its previous incarnation's
    clients."""
    if cluster.run_operator_command("status").returncode != 0:
        return False
    try:
        return isinstance(
            cluster.connect(node_id).execute("LOCK", "row", "EX", "TIMEOUT", 1000), int
        )
    except OSError:
        return False


def reproduce():
    cluster = AgentCluster(3)
    configure_fence_agents(cluster, AGENT_SOURCE)
    with cluster:
        assert cluster.run_operator_command("evict", 2).returncode == 0
        assert wait_until(
            lambda: "start off 2" in cluster.read_log("agent"), 10
        ), "no agent started"
        status_text = cluster.run_operator_command("status", "--timeout", 0.3).stdout
        runner_id = 1 if "node 1 runs attempt" in status_text else 0
        if IS_CONTROL:
            assert wait_until(
                lambda: "end off 2" in cluster.read_log("agent"), 10
            ), "the agent did not end"
            time.sleep(0.5)
        else:
            assert "end off 2" not in cluster.read_log(
                "agent"
            ), "the agent ended before the restart"
        cluster.stop_node(runner_id, signal.SIGTERM)
        start_time = time.monotonic()
        cluster.start_node(runner_id)
        assert wait_until(
            lambda: "end off 2" in cluster.read_log("agent"), 15
        ), "no agent succeeded"
        has_rejoined = False
        while not has_rejoined and time.monotonic() - start_time < REJOIN_TIMEOUT_S:
            time.sleep(1)
            if cluster.nodes[2].poll() is not None:
                cluster.start_node(2)
            has_rejoined = can_lock(cluster, 2)
        elapsed_s = time.monotonic() - start_time
        if not has_rejoined:
            print("".join(cluster.read_log("node-2").splitlines(True)[-4:]), end="")
            for command in ("confirm-fence", "admit"):
                result = cluster.run_operator_command(command, 2)
                print(f"{command}: {(result.stdout + result.stderr).strip()}")
            time.sleep(3)
            problems = json.loads(cluster.run_operator_command("status", "--json").stdout)[
                "problems"
            ]
            print(f"problems after confirm-fence and admit: {problems}")
        outcome = "rejoined" if has_rejoined else "is still not a member"
        return (
            not has_rejoined,
            (
                f"expected: node 2 rejoins within about 64 s; actual: it {outcome} after"
                f" {elapsed_s:.0f} s"
            ),
        )


run_reproduction(reproduce)
