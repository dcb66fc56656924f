# case: DISK-132
# case: DISK-132 --rbd @exclusive
"""After a second `reset-voters` with a lower epoch, the storage fences every new incarnation.

The nodes are stopped. The operator resets the voters with a too high `--highest-token`, deletes the
state files again, and repeats the reset with the true token. No node has run in between.

Expected: the second reset is refused, or both nodes join and confirm a write.

--rbd: disk.backend = rbd instead of local.
--control: both resets have the true token.
"""

import contextlib
import sys

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, create_voters,
                           erase_voter_states, execute_checked, get_report, run_checked_command,
                           run_command, start_ceph_cluster, stop_nodes, write_data)
from harness import run_reproduction, wait_until

JOIN_TIMEOUT_S = 15


def reset_voters_twice():
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(
            create_rbd_voters(stack.enter_context(start_ceph_cluster()), 2)
            if "--rbd" in sys.argv else create_voters(2))
        client = connect_client(cluster.start(), 0)
        token = int(execute_checked(client, "LOCK.TOKEN", client.acquire_lock("seat", "EX")))
        write_data(client, 0, "sold")
        stop_nodes(cluster)
        erase_voter_states(cluster)
        run_checked_command(cluster, "reset-voters", "--highest-token",
                            token if IS_CONTROL else 1 << 55)
        erase_voter_states(cluster)
        result = run_command(cluster, "reset-voters", "--highest-token", token)
        if result.returncode != 0:
            return False, f"the second reset was refused: {result.stderr.strip()}"
        for node_id in cluster.node_ids:
            cluster.spawn_node(node_id)
        if wait_until(lambda: all(map(cluster.get_info, cluster.node_ids)), JOIN_TIMEOUT_S):
            cluster.wait_for_members(cluster.node_ids)
            write_data(connect_client(cluster, 0), 0, "free")
            return False, "both nodes have joined, and a write is confirmed"
        problems = get_report(cluster, "status")["problems"]
        departure_count = sum(problem["code"] == "recovery_pending" for problem in problems)
        return True, (f"expected: both nodes join within {JOIN_TIMEOUT_S} s; actual: none serves, "
                      f"{departure_count} departures, and "
                      f"{cluster.read_log('node-0').count('was evicted')} lines 'was evicted'")


run_reproduction(reset_voters_twice)
