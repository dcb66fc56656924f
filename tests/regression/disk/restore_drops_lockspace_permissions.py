# case: DISK-101
# case: DISK-101 --format
"""Restoring a backup from before `upgrade finalize` deletes lockspaces and their permissions.

Trigger: the operator takes a backup before finalizing an upgrade, finalizes it, creates the
lockspace `reports`, and removes this user from `default`. With the nodes running, the operator then
restores that backup. With `--format`, the image is lost instead, and `accept-image --format`
replaces it.

Expected: "`restore` keeps the newest settings that a node or the replaced image has", and "only the
data and the persistent locks go back". So `reports` exists, and this user gets NOPERM for a lock
and a disk write in `default`. A restore that refuses is accepted.

`--control` takes the backup after `upgrade finalize`.
"""

import argparse

import harness


def run_command(cluster, *arguments):
    result = cluster.run_operator_command(*arguments)
    assert result.returncode == 0, result


def reproduce():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--format", action="store_true")
    options = parser.parse_args()
    cluster = harness.Cluster(2)
    for process_name in ("disk", 0, 1):
        path = cluster.get_config_path(process_name)
        path.write_text("initial_protocol_version = 7\n" + path.read_text())
    with cluster:
        backup_file = cluster.directory / "backup.img"
        steps = [("backup", backup_file), ("upgrade", "finalize")]
        for arguments in reversed(steps) if options.control else steps:
            run_command(cluster, *arguments)
        run_command(cluster, "lockspace", "create", "reports", "--users", "all")
        run_command(cluster, "lockspace", "set", "default", "--users", "none")
        reply = cluster.connect(0).execute("LOCK", "page", "EX")
        assert str(reply).startswith("NOPERM"), reply
        incarnation = cluster.connect(0).get_info()["incarnation"]

        cluster.disk.terminate()
        cluster.disk.wait()
        if options.format and not options.control:
            (cluster.directory / "disk.img").unlink()
            result = cluster.run_operator_command("accept-image", "--format")
        else:
            result = cluster.run_operator_command("restore", backup_file)
        print(result.returncode, result.stdout, result.stderr)
        if result.returncode != 0:
            return False, "the command has refused"
        cluster.start_disk()
        assert harness.wait_until(
            lambda: cluster.connect(0).get_info().get("incarnation", incarnation) != incarnation,
            timeout_s=20)
        cluster.wait_until_healthy()

        problems = []
        if (reply := cluster.connect(0).execute("SELECT", "reports")) != "OK":
            problems.append(f"SELECT reports: {reply}")
        client = cluster.connect(0)
        if isinstance(client.execute("LOCK", "page", "EX"), int):
            problems.append("the removed user has locked in default")
        if client.execute("DISK.WRITE", 0, "new", "page") == "OK":
            problems.append("the removed user has written the disk")
        return bool(problems), "; ".join(problems) or "the settings are in force"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
