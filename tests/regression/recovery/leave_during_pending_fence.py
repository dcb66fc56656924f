# case: REC-53
"""F12 (REC-53): while a fence agent fails, the leave of another node blocks unrelated names.

Node 3 is killed, and its agent fails. Nodes 1 and 2 then leave without locks. Node 0 requests
names that nobody has held. --control omits the leaves.
"""

import signal

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster

# A demotion would also block names.
CONFIG = "[timing]\nsuspicion_timeout_ms = 5000\n[policy]\nis_demotion_enabled = false\n"
NAME_COUNT = 40


def try_unused_names(client, prefix):
    return all(isinstance(client.execute("LOCK", f"{prefix}/{index}", "PR", "TIMEOUT", 5000), int)
               for index in range(NAME_COUNT))


def stop_nodes():
    with FenceAgentCluster(4, extra_config=CONFIG) as cluster:
        client, holder = map(cluster.connect, (0, 3))
        holder.acquire_lock("held", "EX")
        (cluster.directory / "fail-3").touch()
        cluster.stop_node(3)
        assert wait_until(lambda: "off 3" in cluster.read_log("agent"), 30)
        if not try_unused_names(client, "before"):
            return True, "an unused name is blocked before the leaves"
        for node_id in () if IS_CONTROL else (1, 2):
            cluster.stop_node(node_id, signal.SIGTERM)
        are_granted = try_unused_names(client, "after")
        return not are_granted, f"{NAME_COUNT} unused names: expected grants, actual {are_granted=}"


run_reproduction(stop_nodes)
