"""O2: with no node running, `restore` over a staging image loses the backup's keep-out.

--control: the host has no staging image.
"""

import signal
import sys

from harness import Cluster, run_reproduction, wait_until


def restore_on_staging_host():
    with Cluster(2) as production, Cluster(2) as standby:
        for node_id in range(2):
            standby.stop_node(node_id, signal.SIGTERM)
            (standby.directory / f"node-{node_id}.state").unlink()
        standby.disk.terminate()
        standby.disk.wait()

        def back_up_and_restore(name):
            backup_file = production.directory / name
            assert production.run_operator_command("backup", backup_file).returncode == 0
            result = standby.run_operator_command("restore", backup_file, "--highest-token", 0)
            assert result.returncode == 0, result.stderr

        for name in ("disk.img", "disk.state"):
            (standby.directory / name).unlink()
        if "--control" not in sys.argv:
            back_up_and_restore("drill")
        assert production.run_operator_command("evict", 1, "--keep-out").returncode == 0
        back_up_and_restore("latest")
        standby.start_disk()
        assert wait_until(lambda: standby.run_operator_command("events").returncode == 0, 10)
        is_kept_out = "interlock admit" in standby.run_operator_command("status").stdout
        return not is_kept_out, f"expected: node 1 is kept out; actual: {is_kept_out=}"


run_reproduction(restore_on_staging_host)
