# case: OPS-120
"""After a node's second change of address, members use the options of its first host again.

Node 2 moves from db2 to db3, and the options file is corrected only on db3. That goes unnoticed,
since nothing fails. Later db3 is renumbered, with the label that the manual asks for, and hangs
with an EX lock. A member reboots db2.
Expected: the lock is granted only after a reset of db3.

--control omits the renumbering.
"""

import re
import sys

from agent_fixture import format_host_label, has_members, start_agent_cluster, start_holder
from harness import Client, run_reproduction, wait_for_socket, wait_until


def restart_at_address(cluster, host, options):
    """Only the new host of node 2 gets `options`. Every host gets the address."""
    assert cluster.stop_node(2) == 0
    assert wait_until(lambda: has_members(cluster, "0,1"), 30)
    text = re.sub(r'(id = 2\n(?:.*\n)*?address = ")[^:]*', rf"\g<1>{host}",
                  cluster.config_file.read_text(), count=1)
    cluster.config_file.write_text(text)
    (cluster.directory / "db3.fence").write_text(options + format_host_label(host))
    cluster.config_files["node-2"] = cluster.directory / "db3.toml"
    cluster.config_files["node-2"].write_text(text.replace("node-2.fence", "db3.fence"))
    cluster.spawn_node(2)
    assert wait_until(lambda: has_members(cluster, "0,1,2"), 30)
    assert wait_for_socket(cluster.get_socket_file(2), 10)


def fence_twice_moved_node():
    with start_agent_cluster() as (cluster, bmc):
        options = (cluster.directory / "node-2.fence").read_text().replace("/db2", "/db3")
        restart_at_address(cluster, "127.0.0.3", options)
        if "--control" not in sys.argv:
            restart_at_address(cluster, "127.0.0.4", options)
        holder = start_holder(cluster, 2)
        assert not bmc.resets, bmc.resets
        cluster.pause_node(2)
        client = Client(cluster.get_socket_file(0))
        is_granted = wait_until(
            lambda: isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000), int), 15)
        assert holder.poll() is None
        return is_granted and ("db3", "ForceOff") not in bmc.resets, (
            f"expected: no grant before a reset of db3; actual: {is_granted=} {bmc.resets=}")


run_reproduction(fence_twice_moved_node)
