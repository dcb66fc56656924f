# case: DISK-135 @exclusive
# case: DISK-136 --late-change @exclusive
"""On Ceph, a restore with no node running brings back the permissions of the backup.

The operator takes a backup, and then removes every user from `default`. The nodes stop, and the
operator follows the restore procedure of docs/reference/ceph.md. The replaced image has the new
settings in its stamp slots.

Expected: `restore` keeps those settings.

--late-change: the nodes stop before the change.
--control: the nodes run until the restore has ended.
"""

import signal
import sys
import time

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           is_error, run_checked_command, run_command, run_rbd, start_ceph_cluster,
                           start_nodes, stop_nodes)
from harness import run_reproduction


def restore_backup():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        backup_file = cluster.start().directory / "backup"
        run_checked_command(cluster, "backup", backup_file)
        if "--late-change" in sys.argv:
            stop_nodes(cluster)
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        time.sleep(1)
        if not IS_CONTROL:
            stop_nodes(cluster)
        run_rbd(ceph, "rename", "data", "interlock/data-old")
        erase_voter_states(cluster)
        result = run_command(cluster, "restore", backup_file, "--highest-token", 1 << 50)
        assert result.returncode == 0, result
        stop_nodes(cluster, signal.SIGKILL)
        start_nodes(cluster)
        reply = connect_client(cluster, 0).execute("LOCK", "page", "EX")
    return not is_error(reply), f"expected: NOPERM for the removed user; actual: {reply}"


run_reproduction(restore_backup)
