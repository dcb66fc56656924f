# case: DISK-101
"""`restore` of a backup from before `upgrade finalize` deletes every lockspace and permission.

The backup is taken at protocol version 7. The operator then finalizes the upgrade, creates the
lockspace `reports`, and closes `default` to all users. The backup is restored beside the running
nodes. Expected: only the data and the persistent locks go back. So `reports` exists, `default`
refuses the user, and range locks work. A `restore` that refuses the backup is accepted.

--control: the backup is taken after the finalization.
"""

from field_fixture import (IS_CONTROL, connect_client, create_disk_service, get_incarnations,
                           get_report, is_error, run_checked_command, run_command,
                           wait_for_rejoin)
from harness import run_reproduction


def reproduce_bug():
    with create_disk_service(2) as cluster:
        cluster.set_initial_protocol_version(7).start()
        backup_file = cluster.directory / "backup.img"
        if IS_CONTROL:
            cluster.finalize_upgrade()
        run_checked_command(cluster, "backup", backup_file)
        cluster.finalize_upgrade()
        run_checked_command(cluster, "lockspace", "create", "reports", "--users", "all")
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        assert connect_client(cluster, 0).execute("LOCK", "row", "EX").startswith("NOPERM")
        incarnations = get_incarnations(cluster)
        cluster.disk.terminate()
        cluster.disk.wait()
        result = run_command(cluster, "restore", backup_file)
        print(result.stdout, result.stderr)
        if result.returncode != 0:
            return False, "restore refuses the backup"
        cluster.start_disk()
        wait_for_rejoin(cluster, incarnations)
        excluded_client = connect_client(cluster, 0)
        excluded_client.execute("LOCK", "row", "EX")
        write_reply = excluded_client.execute("DISK.WRITE", 0, "data", "row")
        client = connect_client(cluster, 1)
        selection = client.execute("SELECT", "reports")
        range_reply = client.execute("LOCK", "index", "EX", "INTRANGE", 1, 2)
        version = get_report(cluster, "upgrade", "status")["active_version"]
        return (not is_error(write_reply) or is_error(selection) or is_error(range_reply),
                f"DISK.WRITE of the excluded user: {write_reply}; SELECT reports: {selection}; "
                f"range lock: {range_reply}; active version: {version}")


run_reproduction(reproduce_bug)
