# case: DISK-35 evict @race
# case: DISK-35 admit @race
# case: DISK-35 drain @race
# case: DISK-47 evict --silent @race
"""O2, O5, O6: a confirmed keep-out ends if the image is lost just after it, although nodes run.

The nodes are paused for 0.4 s from the start of the command, which widens the interval until they
read the record. The service and its files are lost when the command returns.
admit, drain: the same for `admit`, and for `drain --no-wait`.
--silent: the nodes stay paused until the loss (DISK-47).
--control: the loss follows 1 s later.
"""

import json
import sys
import threading
import time

from disk_fixture import IS_CONTROL, run_checked_command, start_disk
from harness import Cluster, run_reproduction

COMMAND, STATUS_FIELD, EXPECTED_NODES = {
    "evict": (("evict", 2, "--keep-out"), "kept_out_nodes", [2]),
    "admit": (("admit", 2), "kept_out_nodes", []),
    "drain": (("drain", 2, "--no-wait"), "drained_nodes", [2])}[sys.argv[1]]
IS_SILENT = "--silent" in sys.argv and not IS_CONTROL


def lose_image_after_command():
    with Cluster(3) as cluster:
        run_checked_command(cluster, "backup", cluster.directory / "backup")
        if COMMAND[0] == "admit":
            run_checked_command(cluster, "evict", 2, "--keep-out")
            time.sleep(2)
        for node_id in range(3):
            cluster.pause_node(node_id)
            if not IS_SILENT:
                threading.Timer(0.4, cluster.resume_node, [node_id]).start()
        result = cluster.run_operator_command(*COMMAND)
        if IS_SILENT and result.returncode == 1 and "not safely stored" in result.stderr:
            return False, "the command did not confirm the change"
        assert result.returncode == 0, result.stderr
        time.sleep(1 if IS_CONTROL else 0)
        cluster.disk.kill()
        cluster.disk.wait()
        for name in ("disk.img", "disk.state"):
            (cluster.directory / name).unlink()
        if IS_SILENT:
            for node_id in range(3):
                cluster.resume_node(node_id)
        time.sleep(1)
        run_checked_command(cluster, "restore", cluster.directory / "backup")
        start_disk(cluster)
        nodes = json.loads(cluster.run_operator_command("status", "--json").stdout)[STATUS_FIELD]
        return nodes != EXPECTED_NODES, f"{STATUS_FIELD}: expected {EXPECTED_NODES}, actual {nodes}"


run_reproduction(lose_image_after_command)
