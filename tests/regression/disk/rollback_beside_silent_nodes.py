# case: DISK-27 no-node --backup
# case: DISK-9 last-member @race
# case: DISK-9 power-loss @loop
# case: DISK-32 absent
# case: DISK-32 absent --backup @race
# case: DISK-39 shared-host
"""K10: a node or `backup` uses an image that lacks a confirmed write, after a rollback of its host.

Node 0 writes. The image and disk.state return to their earlier content, and node 3 reads.
last-member  All other nodes are paused right after the write.
power-loss   Node 3 is the writer and the only member. Its host loses power right after the write.
absent       Node 3 is stopped during the write, and all other nodes are paused after it.
shared-host  The same, but node 3 can read their state files.
--backup: `backup` reads instead, on a host without state files. In the case no-node, none runs.
--control: no rollback.
"""

import contextlib
import re
import shutil
import signal
import subprocess
import sys
import time

from harness import BINARY, Cluster, run_reproduction, wait_until

CASE = sys.argv[1]
DATA_OFFSET = 128 << 10
SNAPSHOT_SIZE = DATA_OFFSET + 4096
REFUSAL_PATTERN = re.compile(r"\bolder\b.*Provide the current image")
REFUSAL_COUNT = 6  # They are 1 s apart, so they outlast the suspicion timeout and the lease.
OBSERVED_WAIT_S = 5  # It outlasts them too.
# Each heartbeat also carries the position, so a long interval makes the result repeatable.
TIMING = """[timing]
renewal_interval_ms = 500
lease_period_ms = 1500
suspicion_timeout_ms = 2000
"""


def run_command(*command):
    subprocess.run(command, check=True, timeout=30, stdout=subprocess.DEVNULL)


def read_snapshot(cluster):
    snapshot = {}
    for file_name in ("disk.img", "disk.state"):
        with open(cluster.directory / file_name, "rb") as file:
            snapshot[file_name] = file.read(SNAPSHOT_SIZE)
    return snapshot


def restart_disk(cluster, snapshot):
    for file_name, content in snapshot.items():
        with open(cluster.directory / file_name, "r+b") as file:
            file.write(content)
    (cluster.directory / "disk.pid").unlink()
    cluster.start_disk()
    assert wait_until((cluster.directory / "disk.pid").exists, 10), cluster.read_log("disk")


def has_refused_image(cluster):
    """Whether node 3 has exited with that refusal, or each of its latest joins has ended in it."""
    has_exited = cluster.nodes[3].poll() is not None
    log = cluster.read_log("node-3")
    if has_exited:
        assert REFUSAL_PATTERN.search(log), log
        return True
    reasons = re.findall("the join failed, and is retried: (.*)", log)[-REFUSAL_COUNT:]
    return len(reasons) == REFUSAL_COUNT and all(map(REFUSAL_PATTERN.search, reasons))


def read_through_node(cluster):
    """Returns None if node 3 awaits the others, or refuses the image and then serves no read."""
    deadline, has_refused, wait_end_time = time.monotonic() + 20, False, None
    while not has_refused:
        assert time.monotonic() < deadline, cluster.read_log("node-3")
        if (CASE in ("absent", "shared-host") and "--control" not in sys.argv
                and "may have used a newer one" in cluster.read_log("node-3")):
            wait_end_time = wait_end_time or time.monotonic() + OBSERVED_WAIT_S
            if time.monotonic() > wait_end_time:
                return None
        has_refused = has_refused_image(cluster)
        with contextlib.suppress(OSError), contextlib.closing(cluster.connect(3)) as client:
            if (reply := client.execute("DISK.READ", 0, 4)) in ("free", "sold"):
                return reply
        time.sleep(0.05)
    assert "--control" not in sys.argv, "node 3 refused the current image"
    return None


def read_through_backup(cluster):
    """Returns None if the backup is refused."""
    host_directory = cluster.directory / "backup-host"
    host_directory.mkdir()
    for name in ("cluster.key", "config-disk.toml"):
        shutil.copy(cluster.directory / name, host_directory)
    backup_file = host_directory / "backup"
    if subprocess.run([BINARY, "backup", backup_file, "--config",
                       host_directory / "config-disk.toml"], timeout=60).returncode != 0:
        return None
    with open(backup_file, "rb") as file:
        file.seek(DATA_OFFSET)
        return file.read(4).decode()


def read_after_rollback():
    with Cluster(4, extra_config=TIMING) as cluster, contextlib.ExitStack() as cleanup:
        device_file, volume = cluster.directory / "device", cluster.directory / "volume"
        if CASE == "power-loss":
            for node_id in range(4):
                cluster.stop_node(node_id, signal.SIGTERM)
            volume.mkdir()
            run_command("mkfs.ext4", "-q", device_file, "8M")
            run_command("mount", "-o", "loop", device_file, volume)
            cleanup.callback(run_command, "umount", "--lazy", volume)
            shutil.copy(cluster.directory / "node-3.state", volume)
            path = cluster.get_config_path(3)
            path.write_text(path.read_text().replace(
                "\nid = 3\n", '\nid = 3\npid_file = "volume/node-3.pid"\n'))
            cluster.start_node(3)
            cluster.confirm_image()
            assert wait_until((cluster.directory / "node-3.sock").exists, 20)
        elif CASE in ("absent", "shared-host", "no-node"):
            cluster.stop_node(3, signal.SIGTERM)
        writer = cluster.connect(3 if CASE == "power-loss" else 0)
        writer.acquire_lock("seat", "EX")
        assert writer.execute("DISK.WRITE", 0, "free", "seat") == "OK"
        time.sleep(1.2)
        snapshot = read_snapshot(cluster)
        if CASE == "power-loss":
            run_command("sync", "-f", volume)
        assert writer.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        cluster.disk.kill()
        cluster.disk.wait()
        if CASE == "power-loss":
            shutil.copy(device_file, cluster.directory / "remains")  # Without the page cache.
            cluster.stop_node(3)
            run_command("umount", volume)
            run_command("mount", "-o", "loop", cluster.directory / "remains", volume)
        else:
            for node_id in range(3):
                cluster.pause_node(node_id)
                if CASE != "shared-host":  # As on a host of its own.
                    (cluster.directory / f"node-{node_id}.state").unlink()
        restart_disk(cluster, {} if "--control" in sys.argv else snapshot)
        if CASE in ("power-loss", "absent", "shared-host"):
            cluster.start_node(3)
            if "--control" in sys.argv:
                cluster.confirm_image()
        value = None if CASE == "no-node" else read_through_node(cluster)
        if "--backup" in sys.argv:
            value = read_through_backup(cluster)
        return value == "free", f"expected: sold, or a refusal; actual: {value or 'a refusal'}"


run_reproduction(read_after_rollback)
