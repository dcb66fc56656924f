# case: DISK-171
# case: DISK-171 --version
"""`restore` over the image of an earlier drill replaces the backup's permissions with older ones.

A drill restores Monday's backup on a standby host, with the same cluster_id and addresses of its
own. Production then removes every user of `default`, and takes Tuesday's backup. The disk's host is
lost, and no node runs. Tuesday's backup is restored on the standby host. The drill's image has the
higher revision, since each restore adds 10,000, so its settings count as the newest.
With --version, the drill runs `upgrade finalize` instead, and the restore finalizes production.
--control deletes the drill's image before the restore.
"""

import shutil
import signal
import sys

from field_fixture import (IS_CONTROL, connect_client, create_disk_service, get_report,
                           run_checked_command, run_command, start_nodes, stop_nodes)
from harness import run_reproduction

CHECKS_VERSION = "--version" in sys.argv


def stop_cluster(cluster):
    stop_nodes(cluster)
    cluster.disk.send_signal(signal.SIGTERM)
    cluster.disk.wait()


def reproduce_bug():
    with create_disk_service(2) as production, create_disk_service(2) as standby:
        cluster_id_line = next(line for line in production.config_file.read_text().splitlines()
                               if line.startswith("cluster_id"))
        standby.config_file.write_text("\n".join(
            cluster_id_line if line.startswith("cluster_id") else line
            for line in standby.config_file.read_text().splitlines()) + "\n")
        shutil.copy(production.directory / "cluster.key", standby.directory)
        monday_file, tuesday_file = (production.directory / name for name in ("mon.img", "tue.img"))
        if CHECKS_VERSION:
            production.set_initial_protocol_version(8)
        production.start()
        run_checked_command(production, "lockspace", "create", "reports", "--users", "all")
        run_checked_command(production, "backup", monday_file)
        run_checked_command(standby, "restore", monday_file, "--highest-token", 0)
        standby.start()
        if CHECKS_VERSION:
            standby.finalize_upgrade()
        stop_cluster(standby)

        run_checked_command(production, "lockspace", "set", "default", "--users", "none")
        run_checked_command(production, "backup", tuesday_file)
        stop_cluster(production)

        # "Recover from the loss of the disk's host": only disk.address and the image's host change.
        for name in ("disk.img", "disk.state"):
            shutil.move(standby.directory / name, production.directory / name)
        production.config_file.write_text(production.config_file.read_text().replace(
            production.addresses[0], standby.addresses[0]))
        if IS_CONTROL:
            (production.directory / "disk.img").unlink()
        result = run_command(production, "restore", tuesday_file, "--highest-token", 0)
        if result.returncode != 0:
            assert "--accept-lost-settings" in result.stderr and not IS_CONTROL, result
            run_checked_command(production, "restore", tuesday_file, "--highest-token", 0,
                                "--accept-lost-settings")
        production.start_disk()
        start_nodes(production)
        if CHECKS_VERSION:
            version = get_report(production, "upgrade", "status")["active_version"]
            return version != 8, f"the backup has protocol version 8, and the cluster {version}"
        reply = connect_client(production, 0).execute("LOCK", "seat", "EX")
        return isinstance(reply, int), f"the LOCK of the user that the backup excludes: {reply}"


run_reproduction(reproduce_bug)
