# case: DISK-33
"""O2, O5: `restore` ends a keep-out if the only member has fenced itself since the image's loss.

The member fences itself because its attached handler dies during a repair.
--control: the handler stays alive.
"""

import json
import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler


def restore_after_self_fence():
    with Cluster(2, extra_config=HANDLER_CONFIG) as cluster:
        assert cluster.run_operator_command("backup", cluster.directory / "backup").returncode == 0
        handler, owner = RecoveryHandler(cluster, 0), cluster.connect(1)
        owner.acquire_lock("row", "EX")
        cluster.stop_node(1)
        assert cluster.run_operator_command("evict", 1, "--keep-out").returncode == 0
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"adopt_lock row EX;complete_recovery {incarnation}")
        time.sleep(1)
        cluster.disk.kill()
        cluster.disk.wait()
        for name in ("disk.img", "disk.state"):
            (cluster.directory / name).unlink()
        if "--control" not in sys.argv:
            handler.process.kill()
            assert wait_until(
                lambda: "joining" in cluster.run_operator_command("status").stdout, 10)
        result = cluster.run_operator_command("restore", cluster.directory / "backup")
        assert result.returncode == 0, result.stderr
        cluster.start_disk()
        assert wait_until(lambda: cluster.run_operator_command("events").returncode == 0, 10)
        status = json.loads(cluster.run_operator_command("status", "--json").stdout)
        nodes = status["kept_out_nodes"]
        return nodes != [1], f"kept_out_nodes: expected [1], actual {nodes}"


run_reproduction(restore_after_self_fence)
