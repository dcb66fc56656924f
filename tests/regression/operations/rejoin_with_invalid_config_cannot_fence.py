# case: OPS-121
"""Nodes that rejoin while the configuration file is invalid can no longer run a fence agent.

Only node 2 has an agent. An edit leaves an unknown key in cluster.toml. Nodes 0 and 1 are paused,
evicted and rejoin, one after the other. Then node 2 hangs with an EX lock.
Expected: db2 is reset and the lock is granted, since both nodes knew that host at their start.

--control omits the pauses of nodes 0 and 1.
"""

import re
import sys
import time

from agent_fixture import start_bmc, start_holder, write_agent_options
from harness import Client, run_reproduction, wait_until
from support.cluster import Cluster
from support.fault_cluster import FAULT_TIMING


def has_members(cluster, node_id, member_ids):
    info = cluster.get_info(node_id)
    return str(info.get("member_ids")) == member_ids and not info["rebuilding"]


def fence_after_rejoins(cluster):
    bmc = start_bmc(cluster.directory)
    write_agent_options(cluster, bmc, 2, "db2")
    text = re.sub(r"^id = 2$", 'id = 2\nfence_agent = "fence_redfish"\nfence_action = "reboot"\n'
                  'fence_options_file = "node-2.fence"', cluster.config_file.read_text(),
                  flags=re.M)
    cluster.config_file.write_text(text)
    cluster.start_disk()
    for node_id in range(3):
        cluster.spawn_node(node_id)
    assert wait_until(lambda: has_members(cluster, 2, "0,1,2"), 30)
    start_holder(cluster, 2)
    cluster.config_file.write_text(text + '\nmetrics_adress = "127.0.0.3:9400"\n')
    for node_id in () if "--control" in sys.argv else (0, 1):
        cluster.pause_node(node_id)
        assert wait_until(lambda: has_members(cluster, 2, f"{1 - node_id},2"), 20)
        cluster.resume_node(node_id)
        assert wait_until(lambda: has_members(cluster, 2, "0,1,2"), 20)
    time.sleep(1)
    cluster.pause_node(2)
    client = Client(cluster.get_socket_file(0))
    is_granted = wait_until(
        lambda: isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000), int), 15)
    for log_file in cluster.directory.glob("node-[01]*.log"):
        print(*(line for line in log_file.read_text().splitlines() if "retried" in line), sep="\n")
    return not is_granted, f"expected: a reset of db2; actual: {is_granted=} {bmc.resets=}"


def run_scenario():
    cluster = Cluster(3, FAULT_TIMING)
    try:
        return fence_after_rejoins(cluster)
    finally:
        for process in cluster._processes:
            process.kill()
            process.wait()
        cluster.close()


run_reproduction(run_scenario)
