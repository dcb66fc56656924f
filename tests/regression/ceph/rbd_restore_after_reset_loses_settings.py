# case: RBD-213 @exclusive
"""On Ceph, a restore of a backup from before an earlier restore can only lose the newer settings.

The operator restores a backup, and production continues. A user is removed from `default`. The
nodes stop, and the same backup is restored again, as in docs/reference/ceph.md. `restore` refuses
after the voters' states are deleted, so no node can get a record. Expected: an option keeps the
removed user out. --control leaves the first restore out.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           run_checked_command, run_command, run_rbd, start_ceph_cluster,
                           start_nodes, stop_nodes)
from harness import run_reproduction


def prepare_restore(ceph, cluster, old_name):
    stop_nodes(cluster)
    run_rbd(ceph, "rename", "data", f"interlock/{old_name}")
    erase_voter_states(cluster)


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.start()
        backup_file = cluster.directory / "backup.img"
        arguments = ("restore", backup_file, "--highest-token", 0)
        run_checked_command(cluster, "backup", backup_file)
        if not IS_CONTROL:
            prepare_restore(ceph, cluster, "data-1")
            run_checked_command(cluster, *arguments)
            start_nodes(cluster)
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        prepare_restore(ceph, cluster, "data-2")
        result = run_command(cluster, *arguments)
        if result.returncode != 0:
            assert "--take-replaced-settings" in result.stderr, result
            run_checked_command(cluster, *arguments, "--take-replaced-settings")
        start_nodes(cluster)
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
        return isinstance(reply, int), f"restore: {result.stderr!r}; removed user's LOCK: {reply}"


run_reproduction(reproduce_bug)
