# case: OPS-111
"""After "Remove a node", an evicted node exits instead of rejoining.

Node 2 is removed as the runbook says, and its node-2.fence, which has a BMC password, is deleted.
`status` is healthy. Node 1 is later evicted, and has no client.
Expected: it rejoins by itself, since no current table names that file.

--control: node-2.fence is kept.
"""

import re
import sys

from agent_fixture import has_members, start_agent_cluster
from harness import run_reproduction, wait_until
from support.cluster import run_interlock


def is_successful(cluster, *arguments):
    return run_interlock(*arguments, "--config", cluster.config_file).returncode == 0


def remove_node():
    with start_agent_cluster() as (cluster, _):
        assert cluster.stop_node(2) == 0
        assert is_successful(cluster, "evict", 2, "--keep-out")
        cluster.config_file.write_text(
            re.sub(r"\[\[node]]\nid = 2\n([^[\n].*\n)*", "", cluster.config_file.read_text()))
        if "--control" not in sys.argv:
            (cluster.directory / "node-2.fence").unlink()
        assert wait_until(lambda: is_successful(cluster, "status"), 10)
        assert is_successful(cluster, "evict", 1)
        assert wait_until(lambda: not has_members(cluster, "0,1"), 10)
        node = cluster.nodes[1]
        assert wait_until(lambda: node.poll() is not None or has_members(cluster, "0,1"), 30)
        return node.poll() is not None, (
            f"expected: node 1 rejoins; actual: exit_status={node.poll()},"
            f" {cluster.read_log('node-1').splitlines()[-1]}")


run_reproduction(remove_node)
