# case: RBD-173 @exclusive
# case: RBD-173 --discard-lock-log @exclusive
"""On Ceph, before `upgrade finalize`, a stopped cluster has no backup after a `lockspace` command.

With no member, the command writes the settings to the stamp slot of an unused node ID, and
registers as a writer of incarnation epoch + 1 for that. `backup` takes this entry for a node that
has joined during the copy, and fails each time until a node starts. With --discard-lock-log, the
trigger is `accept-image --discard-lock-log`, which registers in the same way.
--control runs neither command.
"""

import sys

from field_fixture import (IS_CONTROL, create_rbd_voters, run_checked_command, run_command,
                           start_ceph_cluster, stop_nodes)
from harness import run_reproduction

ATTEMPT_COUNT = 3


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.set_initial_protocol_version(8).start()
        stop_nodes(cluster)
        if not IS_CONTROL:
            run_checked_command(cluster, *(
                ("accept-image", "--discard-lock-log") if "--discard-lock-log" in sys.argv
                else ("lockspace", "create", "reports", "--users", "all")))
        results = [run_command(cluster, "backup", cluster.directory / f"backup-{index}.img")
                   for index in range(ATTEMPT_COUNT)]
        errors = [result.stderr.strip() for result in results if result.returncode != 0]
        return bool(errors), f"{len(errors)} of {ATTEMPT_COUNT} backups failed: {errors[:1]}"


run_reproduction(reproduce_bug)
