# case: DISK-124
"""A node that rejoins connects to a replaced voter, and one voter's crash then evicts it.

Voter 2 is replaced as in "Replace a voter", and every process uses the new address. The old host
returns, and runs its voter. Node 1 is evicted once, and rejoins. `status` is healthy, with three
voting voters. Then voter 0 crashes.

Expected: nobody connects to the old voter, so node 1 keeps its lock and gets further grants.

--control: node 1 is restarted instead of evicted.
"""

import contextlib
import sys
import time

from harness import Client, run_reproduction, wait_until
from support.fault_cluster import FAULT_TIMING
from support.voter_cluster import create_voter_cluster


def replace_voter(cluster):
    """Returns the configuration file of the old host."""
    cluster.kill_voters(2)
    old_text = cluster.config_file.read_text()
    old_state = cluster.get_state_file(2).rename(cluster.directory / "old.state")
    new_file = cluster.directory / "new.toml"
    new_file.write_text(old_text.replace(cluster.voter_addresses[2], cluster.reserve_address()))
    new_file.rename(cluster.config_file)
    cluster.start_voter(2)
    client_line = f"voter_clients {cluster.node_count + 2}\n"
    assert wait_until(lambda: client_line in cluster.read_voter_metrics(2), 20)
    cluster.wait_for_redundancy()
    old_file = cluster.directory / "old.toml"
    old_file.write_text(old_text.replace(
        "[[voter]]\nid = 2\n",
        f'[[voter]]\nid = 2\nstate_file = "{old_state}"\npid_file = "old.pid"\n').replace(
            "\nmetrics_address", "\n# metrics_address"))
    return old_file


def start_next_incarnation(cluster):
    incarnation = cluster.get_info(1)["incarnation"]
    if "--control" in sys.argv:
        assert cluster.stop_node(1) == 0
        cluster.spawn_node(1)
    else:
        cluster.run_operator("evict", 1)
    assert wait_until(lambda: cluster.get_info(1).get("incarnation", 0) > incarnation, 20)
    cluster.wait_for_members(cluster.node_ids)


def crash_voter():
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(create_voter_cluster(3, FAULT_TIMING)).start()
        cluster.config_files["old"] = replace_voter(cluster)
        old_voter = cluster.spawn_process("old", "voter", "--id", 2)
        stack.callback(old_voter.kill)
        assert wait_until((cluster.directory / "old.pid").exists, 5)
        time.sleep(2)
        cluster.wait_for_redundancy()
        start_next_incarnation(cluster)
        time.sleep(3)
        cluster.wait_for_redundancy()
        cluster.run_operator("status")
        holder = Client(cluster.get_socket_file(1))
        holder.acquire_lock("seat", "EX")
        cluster.kill_voters(0)
        time.sleep(5)
        other_reply = Client(cluster.get_socket_file(0)).execute("LOCK", "seat", "EX", "NOWAIT")
        reply = holder.execute("LOCK", "free", "EX")
        member_ids = cluster.get_info(0)["member_ids"]
    return isinstance(other_reply, int) or not isinstance(reply, int), (
        f"expected: node 1 keeps `seat`, and gets `free`; actual: `seat` on node 0: {other_reply},"
        f" `free` on node 1: {reply}, {member_ids=}")


run_reproduction(crash_voter)
