# case: RBD-10 @race @exclusive
"""C6: a restore on RBD that is interrupted after it has founded the voters cannot be repeated.

The procedure is that of docs/reference/ceph.md, with a running node and so without
--highest-token. `restore` is killed once the voters have a state, before it has named the image.
Expected: the same command succeeds, at least with --highest-token.

--control: the first `restore` is killed while it copies.
"""

import subprocess
import sys
import time

from ceph_fixture import (IMAGE_NAME, create_rbd_cluster, local_ceph, run_rbd, start_ceph_cluster,
                          write_under_lock)
from harness import run_reproduction, wait_until
from support.cluster import BINARY, run_interlock
from support.voter_cluster import VOTER_IDS


def repeat_restore():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2) as cluster:
        client = cluster.start().connect(0)
        write_under_lock(client, 0, "sold")
        backup_file = cluster.directory / "backup"
        arguments = [backup_file, "--config", cluster.config_file]
        assert run_interlock("backup", *arguments).returncode == 0
        assert cluster.stop_node(1) == 0
        cluster.start_node(1)
        token = int(client.run_command("LOCK.TOKEN", client.acquire_lock("row", "EX")))
        run_rbd(ceph, "rename", IMAGE_NAME, f"{local_ceph.POOL_NAME}/old")
        cluster.kill_voters(*VOTER_IDS)
        for voter_id in VOTER_IDS:
            cluster.get_state_file(voter_id).unlink()
            cluster.start_voter(voter_id)
        restore = subprocess.Popen([BINARY, "restore", "-", *arguments[1:]], stdin=subprocess.PIPE)
        restore.stdin.write(backup_file.read_bytes()[:8 << 20 if "--control" in sys.argv else None])
        if "--control" not in sys.argv:
            restore.stdin.close()
            deadline = time.monotonic() + 30
            while not any(cluster.get_state_file(voter_id).exists() for voter_id in VOTER_IDS):
                assert time.monotonic() < deadline
        restore.kill()
        restore.wait()
        if IMAGE_NAME in run_rbd(ceph, "list").split():
            return False, "the image had its name before the interruption"
        wait_until(lambda: all(node.poll() is not None for node in cluster.nodes.values()), 5)
        errors = []
        for options in ([], ["--highest-token", token]):
            result = run_interlock("restore", *arguments, *options)
            if result.returncode == 0:
                return False, f"the restore has succeeded with the options {options}"
            errors.append(result.stderr.strip())
    return True, f"expected: the restore can be repeated; actual: {errors}"


run_reproduction(repeat_restore)
