# case: REC-46 @race
"""A clean stop of a node that never had a client runs its fence agent, if it keeps an orphan.

Node 2 crashes with a persistent PR lock, and node 0 inherits the orphan. SIGTERM of node 0 then
reboots its host. --control purges the orphan first.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until

# Node 0 must remain the recoverer, also on a slow host.
CONFIG = "[timing]\nsuspicion_timeout_ms = 5000\n[policy]\nis_demotion_enabled = false\n"


def reproduce():
    cluster = Cluster(3, extra_config=CONFIG)
    agent_path, log_path = cluster.directory / "agent", cluster.directory / "agent.log"
    agent_path.write_text(f"#!/bin/sh\necho $(cat) >> {log_path}\n")
    agent_path.chmod(0o755)
    for config_id in ("disk", 0, 1, 2):
        text = cluster.get_config_path(config_id).read_text()
        for node_id in range(3):
            options_path = cluster.directory / f"node-{node_id}.fence"
            options_path.write_text(f"plug=host{node_id}\n")
            options_path.chmod(0o600)
            text = text.replace(
                f"\nid = {node_id}\n",
                f'\nid = {node_id}\nfence_agent = "{agent_path}"\nfence_action = "reboot"\n'
                f'fence_options_file = "{options_path}"\n',
            )
        cluster.get_config_path(config_id).write_text(text)
    with cluster:
        owner, observer = cluster.connect(2), cluster.connect(1)
        owner.acquire_lock("prepared", "PR", "PERSISTENT")
        cluster.stop_node(2)

        def is_inherited():
            (fields,) = observer.execute("ORPHAN.LIST") or [["node", None]]
            return fields[fields.index("node") + 1] == 0

        assert wait_until(is_inherited, 20)
        time.sleep(1)
        if "--control" in sys.argv:
            observer.execute("ORPHAN.PURGE", "NAME", "prepared")
        cluster.stop_node(0, signal.SIGTERM)
        time.sleep(3)
        calls = log_path.read_text().splitlines()
        return any("host0" in call for call in calls), f"calls of the fence agent: {calls}"


run_reproduction(reproduce)
