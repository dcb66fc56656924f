# case: OPS-120
"""A node that has once changed its host no longer rejoins while its options file is unreadable.

Node 2 has `fence_action = "reboot"`, so its join runs no agent. It moves to a new host as the
runbook says, with correct options, and joins. Later its own options file becomes unreadable, and it
is evicted.
Expected: it rejoins by itself.

--control: node 2 restarts on its old host.
"""

import re
import sys

from agent_fixture import format_host_label, has_members, start_agent_cluster, write_agent_options
from harness import run_reproduction, wait_until
from support.cluster import run_interlock


def evict_moved_node():
    with start_agent_cluster() as (cluster, bmc):
        assert cluster.stop_node(2) == 0
        assert wait_until(lambda: has_members(cluster, "0,1"), 30)
        if "--control" not in sys.argv:
            cluster.config_file.write_text(re.sub(
                r'(id = 2\n(?:.*\n)*?address = ")[^:]*', r"\g<1>127.0.0.3",
                cluster.config_file.read_text(), count=1))
            write_agent_options(cluster, bmc, 2, "db3", format_host_label("127.0.0.3"))
        cluster.spawn_node(2)
        assert wait_until(lambda: has_members(cluster, "0,1,2"), 30)
        assert wait_until(cluster.get_socket_file(2).exists, 10)
        (cluster.directory / "node-2.fence").unlink()
        for arguments in (("evict", 2), ("confirm-fence", 2)):
            run_interlock(*arguments, "--config", cluster.config_file)
        assert wait_until(lambda: "evicted" in cluster.read_log("node-0"), 10)
        has_rejoined = wait_until(lambda: has_members(cluster, "0,1,2"), 20)
        return not has_rejoined, (f"expected: node 2 rejoins; actual: {has_rejoined=}, "
                                  f"{cluster.read_log('node-2').splitlines()[-1]}")


run_reproduction(evict_moved_node)
