# case: DISK-3 @race
"""A disk service that waits for the file lock of `restore` continues with the replaced image.

The service loads disk.state, opens the previous image, and waits up to 2 s for its lock. `restore`
renames that file and exits with 0. The service then uses disk.img.replaced-*, and overwrites
disk.state.

late_start     The service starts in the last 2 s of the restore. It and each later start refuse the
restored image. joint_start    `restore` gets the lock between the launcher's open and the plugin's
(SIGSTOP selects that order).
               The service serves the replaced image. Its next start refuses the restored image, and
               the printed
               remedy, accept-image, discards the writes that were confirmed after the restore.

--control: the service starts after `restore` has exited.
"""

import contextlib
import signal
import subprocess
import sys
import time
from pathlib import Path

from disk_fixture import stop_disk
from harness import BINARY, ErrorReply, run_reproduction, wait_until
from sqlite_fixture import create_cluster

FIRST_PART_SIZE = 2 << 20


def execute_under_lock(cluster, *command):
    replies = []

    def try_command():
        with contextlib.suppress(OSError), contextlib.closing(cluster.connect(0)) as client:
            if isinstance(client.execute("LOCK", "seats", "EX"), int):
                replies.append(client.execute(*command))
                return not isinstance(replies[-1], ErrorReply)

    assert wait_until(try_command, 30), f"{command}: {replies[-1:]}"
    return replies[-1]


def wait_for_disk_exit(cluster):
    return wait_until(lambda: cluster.disk.poll() is not None, 3)


def start_disk_and_pause_at_exec(cluster):
    cluster.start_disk()
    name_path, deadline = Path(f"/proc/{cluster.disk.pid}/comm"), time.monotonic() + 5
    while name_path.read_text() != "nbdkit\n" and time.monotonic() < deadline:
        pass
    cluster.disk.send_signal(signal.SIGSTOP)


def run_restore(cluster, backup_bytes, case):
    """Returns the exit status of `restore -`."""
    if case == "joint_start":
        start_disk_and_pause_at_exec(cluster)
    restore = cluster.start_process(
        "restore",
        BINARY,
        "restore",
        "-",
        "--config",
        cluster.get_config_path("disk"),
        stdin=subprocess.PIPE,
    )
    with contextlib.suppress(BrokenPipeError):
        restore.stdin.write(backup_bytes[:FIRST_PART_SIZE])
    if case == "joint_start":
        cluster.disk.send_signal(signal.SIGCONT)
    elif case == "late_start":
        cluster.start_disk()
    time.sleep(0.7)
    restore.communicate(backup_bytes[FIRST_PART_SIZE:], timeout=30)
    return restore.returncode


def run_case(case):
    """Returns the violations."""
    with create_cluster(2, "4MiB") as cluster:
        backup_path = cluster.directory / "backup.img"
        execute_under_lock(cluster, "DISK.WRITE", 0, "restored", "seats")
        assert cluster.run_operator_command("backup", backup_path).returncode == 0
        execute_under_lock(cluster, "DISK.WRITE", 0, "replaced", "seats")
        stop_disk(cluster)

        restore_status = run_restore(cluster, backup_path.read_bytes(), case)
        print(f"{case}: restore exited with {restore_status}")
        if wait_for_disk_exit(cluster):
            cluster.start_disk()
            if wait_for_disk_exit(cluster):
                print(cluster.read_log("disk").splitlines()[-1])
                return [f"a start after the restore exits with {cluster.disk.returncode}"]
        cluster.wait_until_healthy()
        violations = []
        image_name = execute_under_lock(cluster, "DISK.READ", 0, 8)
        if image_name != ("restored" if restore_status == 0 else "replaced"):
            violations.append(f"the {image_name} image is served")
        execute_under_lock(cluster, "DISK.WRITE", 4096, "sold", "seats")

        stop_disk(cluster)
        cluster.start_disk()
        if wait_for_disk_exit(cluster):
            violations.append(f"the next start exits with {cluster.disk.returncode}")
            assert cluster.run_operator_command("accept-image").returncode == 0
            cluster.start_disk()
        cluster.wait_until_healthy()
        if execute_under_lock(cluster, "DISK.READ", 4096, 4) != "sold":
            violations.append("a confirmed write is lost")
        return violations


def reproduce_bug():
    cases = ["control"] if "--control" in sys.argv else ["late_start", "joint_start"]
    actual = {case: run_case(case) for case in cases}
    return any(actual.values()), f"violations: expected none, actual {actual}"


run_reproduction(reproduce_bug)
