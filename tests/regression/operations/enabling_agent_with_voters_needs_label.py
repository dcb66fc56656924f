# case: OPS-214
"""With voters, a node that gets a fence agent on its first and only host does not start.

The cluster runs without agents. The operator adds the `fence_*` keys and correct options, and
restarts node 2, as in "Change a setting". With voters it has no file that shows an earlier run on
this host, so it waits for a host label. --control uses the disk service, where the node joins.
"""

from harness import run_reproduction, wait_until
from host_fixture import HostCluster
from voters_fixture import IS_CONTROL


def reproduce_bug():
    with HostCluster(has_voters=not IS_CONTROL) as cluster:
        lines = cluster.config_path.read_text().splitlines(keepends=True)
        cluster.config_path.write_text(
            "".join(line for line in lines if not line.startswith("fence_")))
        cluster.start_services()
        for name in cluster.node_names:
            cluster.start_process(name)
        cluster.wait_until_serving()
        cluster.stop_process("node-2")
        cluster.write_config()
        cluster.start_process("node-2")
        has_joined = wait_until(cluster.is_healthy, 30)
        return not has_joined, f"{has_joined=}; problems: {cluster.list_problems()}"


run_reproduction(reproduce_bug)
