# case: OPS-210
"""A former host with state files of 0.5.0 counts as the node's first, so stale options are used.

Node 2 moves from db2 to db3, and back. db2 has no host file, as if 0.5.0 had run the node there.
The options still select db3, and have no label. Expected: the node waits for its label.
"""

from harness import run_reproduction, wait_until
from host_fixture import HostCluster


def reproduce_bug():
    with HostCluster() as cluster:
        cluster.start_hosts()
        cluster.move_node(2, 3)
        cluster.write_options(2, 3, has_label=True)
        cluster.start_process("node-2")
        cluster.wait_until_serving()
        cluster.move_node(2, 2)
        (cluster.directory / "db2/node-2.host").unlink()
        cluster.write_options(2, 3)
        cluster.start_process("node-2")
        is_refused = wait_until(
            lambda: "node 2 may have run on another host" in cluster.read_log("node-2"), 30)
        return not is_refused, f"{is_refused=}; problems: {cluster.list_problems()}"


run_reproduction(reproduce_bug)
