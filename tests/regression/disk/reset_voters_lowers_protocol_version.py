# case: DISK-108
"""`reset-voters` returns a finalized cluster to protocol version 7, and then every node aborts.

A cluster starts with `initial_protocol_version = 7`, and is finalized. A transaction is prepared
with a range lock. The voters lose their state files, and the operator follows "Recover from the
loss of two state files". Nodes that have ended are restarted once.

Expected: both nodes run, the version stays finalized, and the prepared range is in force.

--old-node: the configuration has no such key. Instead, the reset follows a full stop, and node 1
has the previous release by mistake when it starts first. It then gets the current one.
--control: the voters restart with their state files.
"""

import contextlib
import sys
import time

from field_fixture import (IS_CONTROL, connect_client, create_voters, erase_voter_states,
                           get_previous_binary, get_report, prepare_orphan, run_checked_command,
                           stop_nodes)
from harness import run_reproduction
from support.cluster import BINARY
from support.voter_cluster import VOTER_IDS


def reset_beside_old_node(cluster):
    stop_nodes(cluster)
    erase_voter_states(cluster)
    run_checked_command(cluster, "reset-voters", "--highest-token", 1 << 50)
    cluster.binary = get_previous_binary()
    cluster.spawn_node(1)
    time.sleep(3)
    print(cluster.read_log("node-1")[-300:])
    cluster.kill_nodes(1)
    cluster.binary = BINARY


def reproduce_bug():
    outcome = None
    # The fixture asserts at its end that no process has crashed.
    with contextlib.suppress(AssertionError), create_voters(2) as cluster:
        if "--old-node" not in sys.argv:
            cluster.set_initial_protocol_version(7)
        cluster.start().finalize_upgrade()
        finalized_version = get_report(cluster, "upgrade", "status")["target_version"]
        prepare_orphan(connect_client(cluster, 0), "sale-1", "seat/1", "INTRANGE", 3, 7)
        if IS_CONTROL:
            cluster.kill_voters(*VOTER_IDS)
            for voter_id in VOTER_IDS:
                cluster.start_voter(voter_id)
        elif "--old-node" in sys.argv:
            reset_beside_old_node(cluster)
        else:
            erase_voter_states(cluster)
            run_checked_command(cluster, "reset-voters")
            time.sleep(6)
        first_statuses = [process.poll() for process in cluster.nodes.values()]
        for node_id in cluster.node_ids:
            if cluster.nodes[node_id].poll() is not None:
                cluster.spawn_node(node_id)
        time.sleep(8)
        statuses = [process.poll() for process in cluster.nodes.values()]
        version = get_report(cluster, "upgrade", "status")["active_version"]
        print(cluster.read_log("node-0").splitlines()[-1])
        reply = statuses == [None, None] and connect_client(cluster, 0).execute(
            "LOCK", "seat/1", "EX", "NOWAIT")
        outcome = (version != finalized_version or not str(reply).startswith("CONFLICT"),
                   f"active version: {version}; exit statuses: {first_statuses}, and after a "
                   f"restart {statuses}; try-lock: {reply}")
    assert outcome is not None, "the setup has failed"
    return outcome


run_reproduction(reproduce_bug)
