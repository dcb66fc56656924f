# case: RBD-170 @exclusive
"""On Ceph, `restore` does not skip the epoch of the settings that a command has stored.

A restore gets a high --highest-token. Before any node has run, the operator restores again, with 0.
The replaced image has the first restore's epoch only in its settings slot.
Expected: tokens exceed the value that the first restore was given, as after two `reset-voters`.

--control: the nodes run between the two restores.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           run_checked_command, run_rbd, start_ceph_cluster, start_nodes,
                           stop_nodes)
from harness import run_reproduction

TOKEN = 1 << 58


def restore_twice():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 1) as cluster:
        backup_file = cluster.start().directory / "backup"
        run_checked_command(cluster, "backup", backup_file)
        for highest_token in (TOKEN, 0):
            stop_nodes(cluster)
            run_rbd(ceph, "rename", "data", f"interlock/data-{highest_token}")
            erase_voter_states(cluster)
            run_checked_command(cluster, "restore", backup_file, "--highest-token", highest_token)
            if IS_CONTROL or highest_token == 0:
                start_nodes(cluster)
        client = connect_client(cluster, 0)
        token = int(client.execute("LOCK.TOKEN", client.acquire_lock("seat", "EX")))
    return token <= TOKEN, f"expected: a token above {TOKEN}; actual: {token}"


run_reproduction(restore_twice)
