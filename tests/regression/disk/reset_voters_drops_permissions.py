# case: DISK-100
"""`reset-voters` deletes every lockspace, and with it the exclusion by its prepared locks.

A transaction is prepared with seat/1 in EX in the lockspace `sales`, and the lockspace `default`
is closed to all users. The voters lose their state files, and the operator follows "Recover from
the loss of two state files". If `sales` is unknown afterwards, the operator creates it again.

Expected: `sales` still lists the transaction, which blocks seat/1, and `default` stays closed.
A `reset-voters` that refuses is accepted only with --stopped.

--stopped: the nodes are stopped first, as for "If the storage is refused".
--control: the voters restart with their state files.
"""

import sys

from field_fixture import (IS_CONTROL, connect_client, create_voters, erase_voter_states,
                           get_incarnations, is_error, is_granted, list_global_ids, prepare_orphan,
                           run_checked_command, run_command, start_nodes, stop_nodes,
                           wait_for_rejoin)
from harness import run_reproduction
from support.voter_cluster import VOTER_IDS


def reproduce_bug():
    with create_voters(2) as cluster:
        cluster.start()
        run_checked_command(cluster, "lockspace", "create", "sales", "--users", "all")
        prepare_orphan(connect_client(cluster, 0, "sales"), "sale-1", "seat/1")
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        assert not is_granted(connect_client(cluster, 1, "sales"), "seat/1")
        incarnations = get_incarnations(cluster)
        if IS_CONTROL:
            cluster.kill_voters(*VOTER_IDS)
            for voter_id in VOTER_IDS:
                cluster.start_voter(voter_id)
            cluster.wait_for_members(cluster.nodes)
        elif "--stopped" in sys.argv:
            stop_nodes(cluster)
            erase_voter_states(cluster)
            result = run_command(cluster, "reset-voters", "--highest-token", 1 << 50)
            if result.returncode != 0:
                return False, f"reset-voters refuses: {result.stderr.strip()}"
            start_nodes(cluster)
        else:
            erase_voter_states(cluster)
            run_checked_command(cluster, "reset-voters")
            wait_for_rejoin(cluster, incarnations)
        selection = connect_client(cluster, 1).execute("SELECT", "sales")
        default_reply = connect_client(cluster, 1).execute("LOCK", "other", "EX")
        print(run_command(cluster, "prepared").stdout)
        if is_error(selection):
            run_checked_command(cluster, "lockspace", "create", "sales", "--users", "all")
        client = connect_client(cluster, 1, "sales")
        global_ids, has_grant = list_global_ids(client), is_granted(client, "seat/1")
        return (global_ids != ["sale-1"] or has_grant or not is_error(default_reply),
                f"SELECT sales: {selection}; prepared in sales: {global_ids}; seat/1 granted in "
                f"EX: {has_grant}; LOCK in the closed lockspace default: {default_reply}")


run_reproduction(reproduce_bug)
