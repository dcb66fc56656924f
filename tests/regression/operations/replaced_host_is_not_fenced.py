# case: OPS-110
# case: OPS-110 --unchanged-options
# case: OPS-120 --unchanged-options --skip-step
"""With fence agents, "Replace a node's host" fences the wrong host, and a live holder's EX moves.

The agent is Debian's fence_redfish, against a mock BMC. Node 2 moves from db2 to db3.

Default: db2 hangs with an EX lock and its BMC is unreachable, so its fence is pending. The operator
changes the address, and points node-2.fence at db3. The retry for db2's incarnation reboots db3.
--unchanged-options: db2 stops cleanly, and the runbook is followed as written, so node-2.fence
still names db2. When the node on db3 later hangs with an EX lock, the agent reboots db2.

Expected: the lock is granted only after a reset of its holder's host. The second variant is also
fixed if node 2 refuses to join, or if the runbook has a step for the options file.
--skip-step omits that step.

--control: node-2.fence names the holder's host, whose BMC answers.
"""

import sys
import time

from agent_fixture import (format_host_label, has_members, start_agent_cluster, start_holder,
                           write_agent_options)
from harness import Client, find_free_ports, run_reproduction, wait_for_socket, wait_until
from support.cluster import REPOSITORY, run_interlock

IS_CONTROL = "--control" in sys.argv


def change_address(cluster):
    cluster.config_file.write_text(cluster.config_file.read_text().replace(
        f'"{cluster.addresses[3]}"', f'"127.0.0.3:{find_free_ports(1)[0]}"'))


def is_fence_pending(cluster):
    return "exited with status" in run_interlock("status", "--config", cluster.config_file).stdout


def has_options_step():
    manual = (REPOSITORY / "docs/guide/operations.md").read_text()
    return "fence" in manual.split("## Replace a node's host")[1].split("\n## ")[0]


def replace_hung_host(cluster, bmc):
    holder = start_holder(cluster, 2)
    bmc.unreachable_hosts.add("db2")
    cluster.pause_node(2)
    assert wait_until(lambda: is_fence_pending(cluster), 30)
    change_address(cluster)
    if IS_CONTROL:
        time.sleep(3)
        bmc.unreachable_hosts.clear()
    else:
        write_agent_options(cluster, bmc, 2, "db3")
    return holder, "db2"


def replace_stopped_host(cluster, bmc):
    assert cluster.stop_node(2) == 0
    change_address(cluster)
    if IS_CONTROL or (has_options_step() and "--skip-step" not in sys.argv):
        write_agent_options(cluster, bmc, 2, "db3", format_host_label("127.0.0.3"))
    cluster.spawn_node(2)
    if not wait_until(lambda: has_members(cluster, "0,1,2"), 20):
        assert "--skip-step" in sys.argv, cluster.read_log("node-2")
        return None, "db3"
    assert wait_for_socket(cluster.get_socket_file(2), 10)
    holder = start_holder(cluster, 2)
    cluster.pause_node(2)
    return holder, "db3"


def replace_host():
    with start_agent_cluster() as (cluster, bmc):
        replace = replace_stopped_host if "--unchanged-options" in sys.argv else replace_hung_host
        holder, host = replace(cluster, bmc)
        if holder is None:
            return False, "node 2 did not join on db3"
        client = Client(cluster.get_socket_file(0))
        is_granted = wait_until(
            lambda: isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000), int), 20)
        assert holder.poll() is None and (is_granted or not IS_CONTROL)
        return is_granted and (host, "ForceOff") not in bmc.resets, (
            f"expected: no grant before a reset of {host}; actual: {is_granted=} {bmc.resets=}")


run_reproduction(replace_host)
