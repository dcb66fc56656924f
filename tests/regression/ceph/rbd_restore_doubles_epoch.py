# case: RBD-11 @exclusive
"""C6: each cycle of `backup` and `restore` on RBD doubles the epoch, until restores are refused.

A restore should skip about 20,000 of the 67 million epochs. Expected: none of 5 restores skips more
than 100,000.

--until-refused: runs up to 40 cycles, which takes about 2 minutes. Expected: each succeeds.
--control: each cycle restores the first backup.
"""

import sys

from ceph_fixture import (IMAGE_NAME, create_rbd_cluster, local_ceph, restore_backup, run_rbd,
                          start_ceph_cluster)
from harness import run_reproduction
from support.cluster import run_interlock

IS_UNTIL_REFUSED = "--until-refused" in sys.argv
MAX_SKIPPED_EPOCH_COUNT = 100_000


def restore_repeatedly():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 1, 1 << 20) as cluster:
        epochs, backup_file = [cluster.start().get_info(0)["incarnation"]], cluster.directory / "b"
        for index in range(40 if IS_UNTIL_REFUSED else 5):
            if index == 0 or "--control" not in sys.argv:
                backup_file.unlink(missing_ok=True)
                result = run_interlock("backup", backup_file, "--config", cluster.config_file)
                assert result.returncode == 0, result
            client = cluster.connect(0)
            token = int(client.run_command("LOCK.TOKEN", client.acquire_lock("row", "EX")))
            try:
                restore_backup(ceph, cluster, backup_file, token)
            except AssertionError as error:
                assert "too close to the limit" in str(error), error
                return True, f"restore {index + 1} is refused, after the epochs {epochs}"
            run_rbd(ceph, "rename", f"{IMAGE_NAME}-old", f"{local_ceph.POOL_NAME}/old-{index}")
            epochs.append(cluster.get_info(0)["incarnation"])
    return not IS_UNTIL_REFUSED and epochs[-1] - epochs[-2] > MAX_SKIPPED_EPOCH_COUNT, (
        f"expected: steps of at most {MAX_SKIPPED_EPOCH_COUNT}; actual: the epochs {epochs}")


run_reproduction(restore_repeatedly)
