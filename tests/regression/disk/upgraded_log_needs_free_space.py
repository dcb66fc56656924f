# case: DISK-134
"""A lock log of 0.5.0 accepts no release on a full storage once the keeper is upgraded.

INTERLOCK_PREVIOUS_RELEASE is a built 0.4.0 or 0.5.0. Its nodes prepare three transactions, the
storage fills up, and the nodes are upgraded one at a time.

Expected: each PREPARED.END succeeds, since "a release never needs free space".

Default: disk.backend = local on a tmpfs, which another file fills.
--rbd: disk.backend = rbd. The pool is filled by lowering full_ratio.
--control: the nodes restart with 0.5.0. With --rbd, where 0.5.0 has RBD-8, they never use 0.5.0.
"""

import contextlib
import pathlib
import subprocess
import sys
import tempfile

from ceph_fixture import fill_pool
from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, create_voters,
                           get_previous_binary, is_error, prepare_orphan, start_ceph_cluster,
                           write_data)
from harness import run_reproduction, wait_until
from support.cluster import BINARY

TRANSACTION_COUNT = 3
END_TIMEOUT_S = 12


def create_storage(stack):
    """Returns a cluster that has not started, and a function that fills its storage."""
    if "--rbd" in sys.argv:
        ceph = stack.enter_context(start_ceph_cluster())
        return stack.enter_context(create_rbd_voters(ceph, 2)), lambda: fill_pool(ceph)
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)
    stack.callback(subprocess.run, ["umount", directory], check=True)

    def fill_file_system():
        with contextlib.suppress(OSError):
            pathlib.Path(directory, "zeros").write_bytes(bytes(64 << 20))

    return stack.enter_context(create_voters(
        2, f'[disk]\nbackend = "local"\ndevice_file = "{directory}/disk.dev"\n')), fill_file_system


def end_transactions():
    with contextlib.ExitStack() as stack:
        cluster, fill_storage = create_storage(stack)
        cluster.binary = BINARY if IS_CONTROL and "--rbd" in sys.argv else get_previous_binary()
        client = connect_client(cluster.start(), 0)
        write_data(client, 0, "sold")
        for index in range(TRANSACTION_COUNT):
            prepare_orphan(client, f"sale/{index}", f"seat/{index}")
        fill_storage()
        cluster.binary = cluster.binary if IS_CONTROL else BINARY
        for node_id in cluster.node_ids:
            cluster.stop_node(node_id)
            cluster.start_node(node_id)
            cluster.wait_for_members(cluster.node_ids)
        client = connect_client(cluster, 0)
        replies = []

        def try_end(index):
            replies.append(client.execute("PREPARED.END", f"sale/{index}"))
            return not is_error(replies[-1])

        for index in range(TRANSACTION_COUNT):
            if not wait_until(lambda: try_end(index), END_TIMEOUT_S):
                print(cluster.read_log("node-0")[-1000:])
                return True, (f"expected: {TRANSACTION_COUNT} ends; actual: {index}, and then for "
                              f"{END_TIMEOUT_S} s {replies[-1]}")
    return False, f"all {TRANSACTION_COUNT} transactions have ended"


run_reproduction(end_transactions)
