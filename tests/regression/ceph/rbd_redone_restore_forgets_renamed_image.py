# case: RBD-215 @exclusive
"""On Ceph, a restore that is redone no longer finds the renamed image, and loses its settings.

The operator restores, notices a mistake before any node starts, removes the new image, and repeats
the steps. The first restore has pointed the image ID object at the removed image, so the second
one ignores data-old, and a removed user can lock again. --control restores once.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           run_checked_command, run_rbd, start_ceph_cluster, start_nodes,
                           stop_nodes)
from harness import run_reproduction


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.start()
        backup_file = cluster.directory / "backup.img"
        run_checked_command(cluster, "backup", backup_file)
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        stop_nodes(cluster)
        run_rbd(ceph, "rename", "data", "interlock/data-old")
        if not IS_CONTROL:
            erase_voter_states(cluster)
            run_checked_command(cluster, "restore", backup_file, "--highest-token", 0)
            run_rbd(ceph, "rm", "--no-progress", "data")
        erase_voter_states(cluster)
        output = run_checked_command(cluster, "restore", backup_file, "--highest-token", 0)
        start_nodes(cluster)
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
        return isinstance(reply, int), f"removed user's LOCK: {reply}; restore: {output!r}"


run_reproduction(reproduce_bug)
