# case: DISK-171 @exclusive
"""On Ceph, `restore` over the image of an earlier drill takes the drill's older permissions.

Production takes Monday's backup, removes every user of `default`, and takes Tuesday's. A drill
restores Monday's backup and runs. With no node running, Tuesday's backup then replaces it.
Expected: the removed user gets NOPERM. --control removes the drill's image before the restore.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           is_error, run_checked_command, run_command, run_rbd, start_ceph_cluster,
                           start_nodes, stop_nodes)
from harness import run_reproduction


def restore_over_drill():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 1) as cluster:
        monday_file, tuesday_file = (cluster.directory / name for name in ("monday", "tuesday"))
        cluster.start()
        run_checked_command(cluster, "lockspace", "create", "reports", "--users", "all")
        run_checked_command(cluster, "backup", monday_file)
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        run_checked_command(cluster, "backup", tuesday_file)
        stop_nodes(cluster)
        run_rbd(ceph, "remove", "--no-progress", "data")
        erase_voter_states(cluster)
        run_checked_command(cluster, "restore", monday_file, "--highest-token", 0)
        start_nodes(cluster)
        stop_nodes(cluster)

        run_rbd(ceph, *(("remove", "--no-progress", "data") if IS_CONTROL
                        else ("rename", "data", "interlock/data-old")))
        erase_voter_states(cluster)
        arguments = ("restore", tuesday_file, "--highest-token", 0)
        result = run_command(cluster, *arguments)
        if result.returncode != 0:
            assert "--accept-lost-settings" in result.stderr and not IS_CONTROL, result
            run_checked_command(cluster, *arguments, "--accept-lost-settings")
        start_nodes(cluster)
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
    return not is_error(reply), f"expected: NOPERM for the removed user; actual: {reply}"


run_reproduction(restore_over_drill)
