# case: DISK-109
"""`accept-image --format` finalizes a running upgrade, so the node of 0.4.0 exits.

Nodes 0 and 1 run this release, and node 2 the previous one. The image is lost, and the operator
accepts a formatted one. Expected: the version stays 7, and all three rejoin. With --control, the
image is kept, and accepted without --format. Needs INTERLOCK_PREVIOUS_RELEASE.
"""

import signal
import time

from harness import BINARY, run_reproduction, wait_until
from upgrade_fixture import IS_CONTROL, ReleaseCluster, get_previous_binary


def reproduce():
    with ReleaseCluster(3, binary=get_previous_binary()) as cluster:
        cluster.binary = BINARY
        for node_id in (0, 1):
            cluster.stop_node(node_id, signal.SIGTERM)
            cluster.start_node(node_id)
            cluster.wait_until_healthy()
        cluster.disk.terminate()
        cluster.disk.wait()
        if not IS_CONTROL:
            (cluster.directory / "disk.img").unlink()
        result = cluster.run_operator_command("accept-image", *([] if IS_CONTROL else ["--format"]))
        assert result.returncode == 0, result
        # An upgraded node must be the first to join.
        cluster.pause_node(2)
        cluster.start_disk()
        time.sleep(2)
        cluster.run_operator_command("confirm-image", "--timeout", 3000)
        assert wait_until(lambda: cluster.get_metrics(0)["interlock_lease_valid"], 15)
        cluster.resume_node(2)
        wait_until(lambda: cluster.nodes[2].poll() is not None, 5)
        version = cluster.get_report("upgrade", "status")["active_version"]
        return version != 7, (
            f"the active version is {version}; node 2's exit status is {cluster.nodes[2].poll()}")


run_reproduction(reproduce)
