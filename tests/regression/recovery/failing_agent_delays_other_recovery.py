# case: REC-51
"""F16 (REC-51): a fenced node keeps its write locks while the agent of an older node fails.

Node 0 is the oldest. It is killed, and its agent fails. Node 3 is then killed while it holds EX,
and its agent succeeds. --control lets the agent of node 0 succeed.
"""

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster

# Node 1 must remain a master, also on a slow host.
CONFIG = "[timing]\nsuspicion_timeout_ms = 5000\n[policy]\nis_demotion_enabled = false\n"


def kill_two_nodes():
    with FenceAgentCluster(4, extra_config=CONFIG) as cluster:
        unfenced_holder, client, fenced_holder = map(cluster.connect, (0, 1, 3))
        unfenced_holder.acquire_lock("@1/unfenced", "EX")
        fenced_holder.acquire_lock("@1/fenced", "EX")
        if not IS_CONTROL:
            (cluster.directory / "fail-0").touch()
        cluster.stop_node(0)
        assert wait_until(lambda: "off 0" in cluster.read_log("agent"), 30)
        cluster.stop_node(3)
        assert wait_until(lambda: cluster.is_fenced(3), 30)

        def try_lock(name):
            return isinstance(client.execute("LOCK", name, "EX", "TIMEOUT", 500), int)

        is_granted = wait_until(lambda: try_lock("@1/fenced"), 30)
        assert IS_CONTROL or not try_lock("@1/unfenced"), "the lock of node 0 has ended"
        return not is_granted, f"EX of the fenced node: expected a grant, actual {is_granted=}"


run_reproduction(kill_two_nodes)
