# case: DISK-109
"""`reset-voters` in the middle of a rolling upgrade finalizes it, and locks the old nodes out.

A cluster of the previous release has upgraded its voters and node 0. Node 1 still runs the
previous release. The voters lose their state files, and the operator follows "Recover from the
loss of two state files". Node 1 is paused until node 0 has rejoined, to fix the order of the joins.

Expected: the active protocol version stays 7 until `upgrade finalize`, and node 1 rejoins.

--control: the voters restart with their state files, and both nodes are evicted.
"""

import time

from field_fixture import (IS_CONTROL, create_voters, erase_voter_states, get_incarnations,
                           get_previous_binary, get_report, run_checked_command)
from harness import run_reproduction, wait_until
from support.cluster import BINARY
from support.voter_cluster import VOTER_IDS


def reproduce_bug():
    with create_voters(2) as cluster:
        cluster.binary = get_previous_binary()
        cluster.start()
        cluster.binary = BINARY
        for voter_id in VOTER_IDS:
            cluster.kill_voters(voter_id)
            cluster.start_voter(voter_id)
            cluster.wait_for_redundancy()
        cluster.stop_node(0)
        cluster.start_node(0)
        cluster.wait_for_members(cluster.nodes)
        assert get_report(cluster, "upgrade", "status")["active_version"] == 7
        incarnations = get_incarnations(cluster)
        if IS_CONTROL:
            cluster.pause_node(1)
            run_checked_command(cluster, "evict", 0)
        else:
            erase_voter_states(cluster)
            cluster.pause_node(1)
            run_checked_command(cluster, "reset-voters")

        def has_rejoined(node_id):
            return cluster.get_info(node_id).get("incarnation", 0) > incarnations[node_id]

        assert wait_until(lambda: has_rejoined(0), 30), cluster.read_log("node-0")
        time.sleep(3)
        cluster.resume_node(1)
        wait_until(lambda: cluster.nodes[1].poll() is not None or has_rejoined(1), 20)
        version = get_report(cluster, "upgrade", "status")["active_version"]
        print(cluster.read_log("node-1")[-600:])
        return (version != 7 or not has_rejoined(1),
                f"active version: {version}; node 1 has rejoined: {has_rejoined(1)}; its exit "
                f"status: {cluster.nodes[1].poll()}")


run_reproduction(reproduce_bug)
