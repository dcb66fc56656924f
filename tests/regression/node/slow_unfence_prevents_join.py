# case: NODE-2 @race
"""A node never joins if its fence agent's `action=on` takes 35 s, although fence_timeout_ms is
60,000.

Node 1 is killed and fenced by a mock agent, and is restarted whenever it exits, as the systemd unit
does.

--control makes `action=on` take 20 s.
"""

import sys
import time

from harness import run_reproduction, wait_until
from operator_fixture import AgentCluster, configure_fence_agents

UNFENCE_DURATION_S = 20 if "--control" in sys.argv else 35
AGENT_SOURCE = """#!/bin/sh
eval "$(cat)"
echo "start $action $target" >> "$directory/agent.log"
[ "$action" = on ] && [ -e "$directory/duration" ] && sleep "$(cat "$directory/duration")"
echo "end $action $target" >> "$directory/agent.log"
"""


def reproduce():
    cluster = AgentCluster(2)
    configure_fence_agents(cluster, AGENT_SOURCE)
    with cluster:
        (cluster.directory / "agent.log").write_text("")
        (cluster.directory / "duration").write_text(str(UNFENCE_DURATION_S))
        cluster.stop_node(1)
        assert wait_until(
            lambda: "end off 1" in cluster.read_log("agent"), 15
        ), "no agent fenced node 1"
        start_time, has_joined = time.monotonic(), False
        while not has_joined and time.monotonic() - start_time < 100:
            if cluster.nodes[1].poll() is not None:
                cluster.start_node(1)
            time.sleep(1)
            has_joined = cluster.run_operator_command("status").returncode == 0
        elapsed_s = time.monotonic() - start_time
        print("".join(cluster.read_log("node-1").splitlines(True)[-8:]), end="")
        log = cluster.read_log("agent")
        cluster.nodes[1].terminate()
        cluster.nodes[1].wait(15)
        outcome = "joined" if has_joined else "is not a member"
        return (
            not has_joined,
            (
                f"expected: node 1 joins after about {UNFENCE_DURATION_S} s; actual: it"
                f" {outcome} after {elapsed_s:.0f} s, with {log.count('start on 1')} agents started"
                f" and {log.count('end on 1')} finished"
            ),
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
