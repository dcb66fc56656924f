# case: DISK-29 @loop
"""B12, DISK-8: failed starts of the service erase the record that disk.address has changed.

All nodes stop, and the disk's host is cloned: the same path, inode and birth time. The clone gets
another disk.address, and its service fails to start 70 times, since nbdkit is missing.
Node 0 runs on the original and is paused while node 1, which has its state file,
starts on the clone. Both get EX. --control: the clone's first start succeeds, and node 1 waits.
"""

import shutil
import signal
import sys
import time

from harness import BINARY, Cluster, find_free_ports, run_reproduction, wait_for_socket, wait_until
from operator_fixture import edit_configs, enter_mount_namespace, run_command

FAILED_START_COUNT = 0 if "--control" in sys.argv else 70


def lock_on_both_copies():
    cluster = Cluster(2)
    directory, volume = cluster.directory, cluster.directory / "volume"
    volume.mkdir()
    run_command("truncate", "--size=64M", directory / "device")
    run_command("mkfs.ext4", "-q", directory / "device")
    run_command("mount", "-o", "loop", directory / "device", volume)
    edit_configs(cluster, "[disk]\n", '[disk]\nimage_file = "volume/disk.img"\nsize = "8MiB"\n')
    with cluster:
        try:
            for node_id in (0, 1):
                cluster.stop_node(node_id, signal.SIGTERM)
            cluster.disk.terminate()
            cluster.disk.wait()
            run_command("umount", volume)
            shutil.copy(directory / "device", directory / "clone")
            shutil.copy(directory / "disk.state", directory / "clone.state")
            run_command("mount", "-o", "loop", directory / "device", volume)
            clone_port = find_free_ports(1)[0]
            config_file = cluster.get_config_path(1)
            config_file.write_text(config_file.read_text().replace(
                f':{cluster.disk_port}"', f':{clone_port}"\npid_file = "clone.pid"'))
            # The clone's host is a mount namespace with the cloned volume at the same path.
            host = cluster.start_process(
                "clone", "unshare", "--mount", "sh", "-c",
                "mount -o loop clone volume && touch mounted && exec sleep 99")
            assert wait_until((directory / "mounted").exists, 10)

            def start_clone(*prefix):
                return cluster.start_process("clone", "nsenter", "--mount", "--target", host.pid,
                                             *prefix, BINARY, "disk", "--config", config_file)

            for _ in range(FAILED_START_COUNT):
                assert start_clone("env", "PATH=/missing").wait() == 1, cluster.read_log("clone")
            start_clone()
            cluster.start_disk()
            cluster.start_node(0)
            cluster.confirm_image()
            assert wait_for_socket(directory / "node-0.sock", 10)
            cluster.pause_node(0)
            cluster.start_node(1)
            if not wait_for_socket(directory / "node-1.sock", 6):
                assert wait_until(lambda: "copied or moved" in cluster.read_log("node-1"), 20)
                return False, "node 1 waits: " + cluster.read_log("node-1").splitlines()[-1]
            cluster.resume_node(0)
            time.sleep(1)
            clients = [cluster.connect(0), cluster.connect(1)]
            replies = [client.execute("LOCK", "seat", "EX", "TIMEOUT", 3000) for client in clients]
            return all(isinstance(reply, int) for reply in replies), f"LOCK EX: {replies}"
        finally:
            run_command("umount", "--lazy", volume)


enter_mount_namespace()
run_reproduction(lock_on_both_copies)
