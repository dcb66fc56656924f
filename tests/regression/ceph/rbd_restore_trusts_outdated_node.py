# case: RBD-172 @exclusive
"""On Ceph, `restore` takes the lockspaces from an outdated node instead of the replaced image.

Node 1 is paused and evicted. The operator removes every user of `default`, creates a lockspace,
stops node 0, and follows the procedure of docs/reference/ceph.md. Node 1 resumes once the voters
are empty, and answers with its old record. `restore` then does not read the replaced image, whose
stamp slots have the newer settings. --control kills node 1 instead of resuming it.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           run_checked_command, run_command, run_rbd, start_ceph_cluster,
                           start_nodes)
from harness import run_reproduction


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.start()
        backup_file = cluster.directory / "backup.img"
        run_checked_command(cluster, "backup", backup_file)
        cluster.pause_node(1)
        cluster.wait_for_members([0])
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        run_checked_command(cluster, "lockspace", "create", "reports", "--users", "all")
        cluster.stop_node(0)
        run_rbd(ceph, "rename", "data", "interlock/data-old")
        erase_voter_states(cluster)
        if IS_CONTROL:
            cluster.kill_nodes(1)
        else:
            cluster.resume_node(1)
        result = run_command(cluster, "restore", backup_file, "--highest-token", 0)
        assert result.returncode == 0, result
        cluster.kill_nodes(1)
        start_nodes(cluster)
        lock_reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
        select_reply = connect_client(cluster, 0).execute("SELECT", "reports")
        return (isinstance(lock_reply, int) or select_reply != "OK",
                f"the removed user's LOCK: {lock_reply}; SELECT reports: {select_reply}")


run_reproduction(reproduce_bug)
