# case: DISK-117
"""A3: with `local` and `san`, no command discards a damaged lock log.

One byte of a batch changes while the nodes are stopped. The node stops with `the lock log is
damaged`, and names `accept-image --discard-lock-log`. Expected: the command that it names lets the
node start again, with the user data.

--control: no byte changes.
"""

import os
import re
import sys

from ceph_fixture import create_cluster, write_under_lock
from harness import run_reproduction, wait_until
from support.cluster import run_interlock
from support.voter_cluster import LOCAL_DISK
from support.voter_storage import has_node_started, prepare_orphan

FIRST_BATCH_OFFSET = (1 << 20) + 4096


def discard_damaged_log():
    with create_cluster(1, LOCAL_DISK) as cluster:
        client = cluster.start().connect(0)
        write_under_lock(client, 0, "sold")
        prepare_orphan(client, "xa/1")
        cluster.close_clients()
        assert cluster.stop_node(0) == 0
        if "--control" not in sys.argv:
            with (cluster.directory / "disk.dev").open("r+b") as file:
                os.pwrite(file.fileno(), b"x", FIRST_BATCH_OFFSET + 100)
        process = cluster.spawn_node(0)
        if wait_until(lambda: process.poll() is not None, 4):
            command = re.search("the lock log is damaged.*`interlock ([^`]*)`",
                                cluster.read_log("node-0"))[1].split()
            result = run_interlock(*command, "--highest-token", 0, "--config", cluster.config_file)
            if result.returncode != 0 or not has_node_started(cluster, 0):
                return True, f"expected: {command} succeeds; actual: {result.stderr!r}"
        cluster.wait_for_members([0])
        value = cluster.connect(0).run_command("DISK.READ", 0, 4)
    return value != b"sold", f"expected: b'sold'; actual: {value}"


run_reproduction(discard_damaged_log)
