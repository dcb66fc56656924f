# case: OPS-117
"""While the configuration file is invalid, a fence reboots a host that was replaced long ago.

Node 2 stops cleanly, and moves from db2 to db3 under its old address. Its options file then names
db3. Later an edit leaves an unknown key in cluster.toml, and db3 hangs with an EX lock. The
survivors use the options that they read at their start, reboot db2, and count that as the fence.
Expected: the lock is granted only after a reset of db3.

--control omits the unknown key.
"""

import sys

from agent_fixture import has_members, start_agent_cluster, start_holder, write_agent_options
from harness import Client, run_reproduction, wait_for_socket, wait_until


def fence_replaced_host():
    with start_agent_cluster() as (cluster, bmc):
        cluster.stop_node(2)
        assert wait_until(lambda: has_members(cluster, "0,1"), 30)
        write_agent_options(cluster, bmc, 2, "db3")
        cluster.spawn_node(2)
        assert wait_until(lambda: has_members(cluster, "0,1,2"), 30)
        assert wait_for_socket(cluster.get_socket_file(2), 10)
        holder = start_holder(cluster, 2)
        assert not bmc.resets, bmc.resets
        if "--control" not in sys.argv:
            text = cluster.config_file.read_text()
            cluster.config_file.write_text(text + '\nmetrics_adress = "127.0.0.3:9400"\n')
        cluster.pause_node(2)
        client = Client(cluster.get_socket_file(0))
        is_granted = wait_until(
            lambda: isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000), int), 15)
        assert holder.poll() is None
        return is_granted and ("db3", "ForceOff") not in bmc.resets, (
            f"expected: no grant before a reset of db3; actual: {is_granted=} {bmc.resets=}")


run_reproduction(fence_replaced_host)
