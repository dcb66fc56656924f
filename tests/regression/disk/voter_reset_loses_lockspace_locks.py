# case: DISK-100
"""`reset-voters` must keep the prepared locks of a named lockspace.

Trigger: a transaction with seat/1 in EX is prepared in the lockspace `sales`. The voters lose
their state files, and the operator follows `Recover from the loss of two state files`, which
promises the loss of "no data and no prepared lock". With --stopped, no node runs meanwhile. If the
lockspace is then missing, the operator creates it again.
Expected: `sales` lists the transaction, and seat/1 conflicts. A refusal of the reset also passes.
With --control, the voters restart with their state files.
"""

import sys

from harness import run_reproduction, wait_until
from prepared_fixture import (VoterCluster, execute_until_answered, list_entries, require_command,
                              wait_for_recoveries)


def connect_to_lockspace(cluster, node_id):
    client = cluster.connect(node_id)
    return client if client.execute("SELECT", "sales") == "OK" else None


def reproduce():
    with VoterCluster(2) as cluster:
        require_command(cluster, "lockspace", "create", "sales", "--users", "all")
        client = connect_to_lockspace(cluster, 1)
        token = int(client.execute("LOCK.TOKEN", client.acquire_lock("seat/1", "EX")))
        assert client.execute("TXN.PREPARE", "sale-1") == "OK"
        assert client.execute("TXN.END", "ORPHAN") == 1
        incarnation = client.get_info()["incarnation"]

        is_stopped = "--stopped" in sys.argv or "--control" in sys.argv
        if is_stopped:
            cluster.stop_nodes()
        if "--control" in sys.argv:
            cluster.stop_voters()
            cluster.start_voters()
        else:
            cluster.restart_voters_without_states()
            reset = cluster.run_operator_command(
                "reset-voters", *(["--highest-token", token] if is_stopped else []))
            print(f"reset-voters: {reset.returncode} {reset.stdout}{reset.stderr}")
            if reset.returncode != 0:
                assert "lockspace" in reset.stderr, reset.stderr
                return False, "reset-voters has refused to lose the lockspaces"
        if is_stopped:
            cluster.start_nodes()
        assert wait_until(lambda: cluster.connect(1).get_info().get("incarnation", incarnation)
                          != incarnation, 20), "node 1 has not rejoined"
        wait_for_recoveries(cluster, (0, 1))

        has_lockspace = connect_to_lockspace(cluster, 0) is not None
        if not has_lockspace:
            require_command(cluster, "lockspace", "create", "sales", "--users", "all")
        client = connect_to_lockspace(cluster, 0)
        global_ids = [entry["global_id"] for entry in list_entries(client, "PREPARED.LIST")]
        reply = execute_until_answered(client, "LOCK", "seat/1", "EX", "NOWAIT")
        print(cluster.run_operator_command("prepared").stdout)
        return (global_ids != ["sale-1"] or isinstance(reply, int),
                f"{has_lockspace=} {global_ids=} LOCK seat/1 EX NOWAIT: {reply}")


run_reproduction(reproduce)
