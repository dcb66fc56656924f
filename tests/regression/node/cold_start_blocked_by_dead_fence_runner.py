# case: NODE-3 @race @slow
"""After a crash of the whole cluster, the first node cannot start if its host failed first.

Node 1 is killed. Node 0 starts the fence agent, and is killed while that runs. No process of either
node or of the agent remains. Node 1 then starts alone. It must join once the attempt can no longer
run (fence_timeout_ms = 2000, plus 2 s), fence node 0, and grant a lock.

--control stops both nodes with SIGSTOP before it kills them, so no agent has started.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
START_TIMEOUT_S = 45
AGENT_SOURCE = """#!/bin/sh
eval "$(cat)"
echo "start $action $target" >> "$log_file"
[ "$action" = off ] && sleep 1
echo "end $action $target" >> "$log_file"
"""


class AgentCluster(Cluster):
    def wait_until_healthy(self, timeout_s=20):
        """Opens no node socket, since a node rejoins only after its previous incarnation's clients
        have exited."""
        assert wait_until(
            lambda: self.run_operator_command("status").returncode == 0, timeout_s
        ), "unhealthy cluster"


def configure_fence_agents(cluster):
    agent_path = cluster.directory / "agent"
    agent_path.write_text(AGENT_SOURCE)
    agent_path.chmod(0o755)
    for node_id in range(cluster.node_count):
        (cluster.directory / f"{node_id}.fence").write_text(
            f"target={node_id}\nlog_file={cluster.directory}/agent.log\n"
        )
    for config_path in cluster.directory.glob("config-*.toml"):
        text = config_path.read_text()
        for node_id in range(cluster.node_count):
            settings = (
                f'fence_agent = "{agent_path}"\nfence_options_file ='
                f' "{node_id}.fence"\nfence_timeout_ms = 2000\n'
            )
            text = text.replace(f"\nid = {node_id}\n", f"\nid = {node_id}\n{settings}")
        config_path.write_text(text)


def can_lock(cluster, node_id):
    try:
        return isinstance(
            cluster.connect(node_id).execute("LOCK", "row", "EX", "TIMEOUT", 1000), int
        )
    except OSError:
        return False


def reproduce():
    cluster = AgentCluster(2)
    configure_fence_agents(cluster)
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
