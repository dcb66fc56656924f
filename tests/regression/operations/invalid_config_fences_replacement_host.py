# case: OPS-117
"""While the configuration file is invalid, a pending fence reboots the replacement host.

db2 hangs with an EX lock and its BMC is unreachable, so its fence is pending. The operator follows
"Replace a node's host": first the address, then the options. A later edit leaves an unknown key in
cluster.toml, which the running nodes do not use. The next retry reboots db3, and counts that as the
fence of db2. Expected: the lock is granted only after a reset of its holder's host.

--control omits the unknown key.
"""

import sys
import time

from agent_fixture import start_agent_cluster, start_holder, write_agent_options
from harness import Client, find_free_ports, run_reproduction, wait_until
from support.cluster import run_interlock


def is_fence_pending(cluster):
    return "exited with status" in run_interlock("status", "--config", cluster.config_file).stdout


def replace_hung_host():
    with start_agent_cluster() as (cluster, bmc):
        holder = start_holder(cluster, 2)
        bmc.unreachable_hosts.add("db2")
        cluster.pause_node(2)
        assert wait_until(lambda: is_fence_pending(cluster), 30)
        text = cluster.config_file.read_text().replace(
            f'"{cluster.addresses[3]}"', f'"127.0.0.3:{find_free_ports(1)[0]}"')
        staged_file = cluster.directory / "staged.toml"
        staged_file.write_text(text)
        staged_file.replace(cluster.config_file)
        write_agent_options(cluster, bmc, 2, "db3")
        time.sleep(3)
        if "--control" not in sys.argv:
            staged_file.write_text(text + '\nmetrics_adress = "127.0.0.3:9400"\n')
            staged_file.replace(cluster.config_file)
        client = Client(cluster.get_socket_file(0))
        is_granted = wait_until(
            lambda: isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000), int), 15)
        assert holder.poll() is None
        return is_granted and ("db2", "ForceOff") not in bmc.resets, (
            f"expected: no grant before a reset of db2; actual: {is_granted=} {bmc.resets=}")


run_reproduction(replace_hung_host)
