# case: OPS-4 @race
"""A node that rejoins after an eviction applies half of an edited configuration file.

The file gains a fence agent and a stricter socket_mode, and loses idle_transaction_timeout_ms. The
nodes rejoin before their restart. `status` then reports no config_drift, although the socket server
keeps the old settings. --control restarts the nodes instead of evicting them.
"""

import json
import signal
import stat
import sys
import time

from harness import Cluster, ErrorReply, run_reproduction

OLD_SESSIONS = '[sessions]\nsocket_mode = "0666"\nidle_transaction_timeout_ms = 1000\n'


def has_config_drift(cluster):
    report = json.loads(cluster.run_operator_command("status", "--json").stdout)
    return any(warning["code"] == "config_drift" for warning in report["warnings"])


def reproduce_fault():
    with Cluster(2, extra_config=OLD_SESSIONS) as cluster:
        agent_path = cluster.directory / "fence-agent"
        agent_path.write_text("#!/bin/sh\ncat > /dev/null\n")
        agent_path.chmod(0o700)
        for node_id in ("disk", 0, 1):
            path = cluster.get_config_path(node_id)
            text = path.read_text().replace(OLD_SESSIONS, "")
            path.write_text(text.replace("id = 0\n", f'id = 0\nfence_agent = "{agent_path}"\n'))
        assert has_config_drift(cluster), "no config_drift after the edit"
        for node_id in (1, 0):
            if "--control" in sys.argv:
                cluster.stop_node(node_id, signal.SIGTERM)
                cluster.start_node(node_id)
            else:
                assert cluster.run_operator_command("evict", node_id).returncode == 0
            cluster.wait_until_healthy()
        reports_drift = has_config_drift(cluster)
        socket_mode = stat.S_IMODE((cluster.directory / "node-0.sock").stat().st_mode)
        killed_client, idle_client = cluster.connect(0), cluster.connect(0)
        killed_client.acquire_lock("seat/1", "EX")
        idle_client.acquire_lock("seat/2", "EX")
        reply = cluster.connect(0).execute(
            "CLIENT", "KILL", "ID", killed_client.execute("CLIENT", "ID")
        )
        is_kill_refused = isinstance(reply, ErrorReply)
        time.sleep(2)
        other_client = cluster.connect(1)
        lost_count = sum(
            isinstance(other_client.execute("LOCK", f"seat/{index}", "EX", "NOWAIT"), int)
            for index in (1, 2)
        )
        uses_old_settings = socket_mode != 0o600 or not is_kill_refused or lost_count != 0
        return (
            uses_old_settings and not reports_drift,
            (
                "expected config_drift=True, or else socket_mode=600 client_kill_refused=True"
                " lost_lock_count=0; actual "
                f"config_drift={reports_drift} socket_mode={socket_mode:o}"
                f" client_kill_refused={is_kill_refused} "
                f"lost_lock_count={lost_count}"
            ),
        )


run_reproduction(reproduce_fault)
