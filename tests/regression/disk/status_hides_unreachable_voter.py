# case: DISK-114
"""V2: `status` is healthy while nodes cannot reach a voter, so the restart runbook evicts them.

Voter 2 is cut off from node 1 only, as by a missing firewall rule. The operator follows "Restart or
upgrade the voters": `status` exits with 0, so voter 0 is restarted, which takes 3 s.

Expected: `status` reports the lost redundancy, as a problem or a warning, or node 1 keeps its lock.

--all-nodes: voter 2 is cut off from every node. Only the report is checked.
--control: no link is cut.
"""

import sys
import time

from harness import run_reproduction
from support.namespaces import list_two_way_links
from voters_fixture import IS_CONTROL, Deployment

RESTART_DURATION_S = 3


def list_findings(cluster):
    report = cluster.get_report("status")
    return [finding for finding in report["problems"] + report["warnings"]
            if "voter" in str(finding).lower()]


def restart_voter():
    with Deployment(3, has_network=True) as cluster:
        cluster.start_cluster()
        holder = cluster.connect(1)
        lock_id = holder.acquire_lock("seat", "EX")
        cuts_all_nodes = "--all-nodes" in sys.argv
        if not IS_CONTROL:
            cluster.network.block(list_two_way_links(
                cluster.node_names if cuts_all_nodes else ["node-1"], ["voter-2"]))
        time.sleep(5)
        if findings := list_findings(cluster):
            return False, f"`status` reports {findings}"
        if cuts_all_nodes and not IS_CONTROL:
            return True, "expected: `redundancy_lost`; actual: no problem and no warning"
        cluster.run_checked_command("status")
        cluster.run_checked_command("quiesce", "--voter", 0)
        cluster.stop_process("voter-0")
        time.sleep(RESTART_DURATION_S)
        cluster.start_process("voter-0")
        cluster.wait_until_healthy()
        reply = holder.execute("CONVERT", lock_id, "EX")
        return reply != "OK", (
            f"expected: a report, or the lock stays; actual: no report, and CONVERT gets {reply}")


run_reproduction(restart_voter)
