# case: NODE-103
"""A node that gets SIGTERM while its join is being committed exits with 0 but does not leave, so
the members evict it as crashed, and its fence agent reboots the host.

Node 1 has a power agent, and a round trip of 0.3 s to the disk, which only widens the window. It is
stopped as soon as node 0 lists it as a member. It has served no client. Expected: no agent runs.
With --control, it is stopped once it serves its socket.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until

TIMING = "[timing]\nlease_period_ms = 2000\nsuspicion_timeout_ms = 10000\n"


def run_case():
    cluster = Cluster(2, embedded_ids=(1,), proxied_ids=(1,), extra_config=TIMING)
    agent_path, agent_log = cluster.directory / "agent", cluster.directory / "agent.log"
    agent_path.write_text(f"#!/bin/sh\ncat >> {agent_log}\n")
    agent_path.chmod(0o755)
    for name in ("disk", 0, 1):
        path = cluster.get_config_path(name)
        path.write_text(path.read_text().replace(
            "id = 1\n", f'id = 1\nfence_agent = "{agent_path}"\nfence_action = "reboot"\n'))
    with cluster:
        observer = cluster.connect(0)
        cluster.disk_proxy.round_trip_s = 0.3
        cluster.start_node(1)
        assert wait_until(lambda: observer.get_info()["member_ids"] == "0,1", 30)
        if "--control" in sys.argv:
            assert wait_until((cluster.directory / "node-1.sock").exists, 30)
        cluster.stop_node(1, signal.SIGTERM)
        assert wait_until(lambda: observer.get_info()["member_ids"] == "0", 30)
        time.sleep(2)
        print(cluster.run_operator_command("events").stdout)
        actions = agent_log.read_text().split() if agent_log.exists() else []
        return bool(actions), (f"expected no fence agent; actual: {actions}, after exit status "
                               f"{cluster.nodes[1].returncode}")


run_reproduction(run_case)
