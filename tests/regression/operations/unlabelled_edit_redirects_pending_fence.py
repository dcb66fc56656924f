# case: OPS-170
"""A pending fence reboots a new host under the old address, if its options get no host label.

db2 hangs with an EX lock and its BMC is unreachable, so its fence is pending. db3 is to take over
its address, and the operator points node-2.fence at db3, but omits the label. The retry takes that
for a correction, reboots db3, and counts it as the fence of db2.
Expected: the lock is granted only after a reset of db2.

--control: the edit adds the label of db3, as the manual says.
"""

import sys

from agent_fixture import start_agent_cluster, start_holder, write_agent_options
from harness import Client, run_reproduction, wait_until
from support.cluster import run_interlock

LABEL = "# interlock_host=127.0.0.1/db3\n" if "--control" in sys.argv else ""


def is_fence_pending(cluster):
    return "exited with status" in run_interlock("status", "--config", cluster.config_file).stdout


def redirect_pending_fence():
    with start_agent_cluster() as (cluster, bmc):
        holder = start_holder(cluster, 2)
        bmc.unreachable_hosts.add("db2")
        cluster.pause_node(2)
        assert wait_until(lambda: is_fence_pending(cluster), 30)
        write_agent_options(cluster, bmc, 2, "db3", LABEL)
        client = Client(cluster.get_socket_file(0))
        is_granted = wait_until(
            lambda: isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000), int), 30)
        assert holder.poll() is None
        return is_granted and ("db2", "ForceOff") not in bmc.resets, (
            f"expected: no grant before a reset of db2; actual: {is_granted=} {bmc.resets=}")


run_reproduction(redirect_pending_fence)
