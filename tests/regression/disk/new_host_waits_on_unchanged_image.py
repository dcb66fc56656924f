# case: DISK-8
# case: DISK-8 --restore
"""O20: a node on a new host does not join on an unchanged image: "the image was copied or moved".

Both hosts of a cluster die, and the operator runs `evict` for both. Node 0 then starts on a
replacement host, which has no state file, while node 1's host is still silent (SIGSTOP).
--restore: an in-place `restore` instead of the evictions.
--control: neither.
"""

import sys

from harness import Cluster, run_reproduction, wait_until


def start_node_without_state_file():
    with Cluster(2) as cluster:
        backup_file = cluster.directory / "backup"
        assert cluster.run_operator_command("backup", backup_file).returncode == 0
        cluster.pause_node(1)
        cluster.stop_node(0)
        if "--control" in sys.argv:
            pass
        elif "--restore" in sys.argv:
            cluster.disk.terminate()
            cluster.disk.wait()
            assert cluster.run_operator_command("restore", backup_file).returncode == 0
            cluster.start_disk()
        else:
            for node_id in (0, 1):
                assert cluster.run_operator_command("evict", node_id).returncode == 0
        for name in ("node-0.state", "node-0.sock"):
            (cluster.directory / name).unlink()
        cluster.start_node(0)
        assert wait_until(lambda: "confirm-image" in cluster.read_log("node-0"), 20)
        if "copied or moved" in cluster.read_log("node-0"):
            return True, "node 0 takes the image for a copy"
        cluster.confirm_image()
        has_joined = wait_until((cluster.directory / "node-0.sock").exists, 20)
        print(cluster.read_log("node-0")[-500:])
        return not has_joined, f"node 0 serves within 20 s: expected True, actual {has_joined}"


run_reproduction(start_node_without_state_file)
