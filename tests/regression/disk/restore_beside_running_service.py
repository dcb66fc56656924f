# case: DISK-49
# case: DISK-49 --format
# case: DISK-49 --paused
"""O2, O3: `restore` reports that every incarnation is fenced, while the service keeps running.

The image was renamed, so its file lock does not stop the command.
--format: `accept-image --format` replaces the restore.
--paused: the service is paused during the command.
--control: the image keeps its name.
"""

import signal
import sys

from disk_fixture import IS_CONTROL, run_checked_command
from harness import Cluster, run_reproduction


def restore_beside_service():
    with Cluster(1) as cluster:
        backup_file, image_file = cluster.directory / "backup", cluster.directory / "disk.img"
        run_checked_command(cluster, "backup", backup_file)
        if not IS_CONTROL:
            image_file.rename(cluster.directory / "renamed.img")
        command = (("accept-image", "--format") if "--format" in sys.argv
                   else ("restore", backup_file))
        if "--paused" in sys.argv:
            cluster.disk.send_signal(signal.SIGSTOP)
        result = cluster.run_operator_command(*command)
        cluster.disk.send_signal(signal.SIGCONT)
        return result.returncode == 0 or image_file.exists() != IS_CONTROL, (
            f"expected: a refusal, and no new image; actual: {result.stdout}{result.stderr}")


run_reproduction(restore_beside_service)
