"""Steps of the tests that replace the storage or the states of a cluster with voters."""

import re

from support.prepared_load import Transaction, prepare_transaction, run_checked
from support.voter_cluster import VOTER_IDS
from support.waiting import wait_until

OLDER_STORAGE = "the storage is an older copy or a clone"
REVERTED_VOTERS = "the voters were reverted"


def prepare_orphan(client, global_id):
    prepare_transaction(client, Transaction(global_id, [f"{global_id}/row"]))
    run_checked(client, "TXN.END", "ORPHAN")


def exchange_data(client, value):
    """Writes `value` under a lock. Returns the previous value and the fencing token."""
    token = int(client.run_command("LOCK.TOKEN", client.acquire_lock("row", "EX")))
    previous_value = client.run_command("DISK.READ", 0, len(value))
    assert client.run_command("DISK.WRITE", 0, value, "row") == "OK"
    assert client.run_command("UNLOCKALL") == 1
    return previous_value, token


def has_node_started(cluster, node_id):
    """Starts the node, and waits until it serves its socket or has exited."""
    process = cluster.spawn_node(node_id)
    wait_until(lambda: process.poll() is not None or cluster.get_info(node_id), "the start ends")
    return process.poll() is None


def verify_refusal(cluster, node_id, message_pattern):
    log_file = cluster.directory / f"node-{node_id}.log"
    log_file.unlink(missing_ok=True)
    assert not has_node_started(cluster, node_id)
    assert re.search(message_pattern, log_file.read_text()), log_file.read_text()


def revert_voters(cluster, states):
    cluster.kill_voters(*VOTER_IDS)
    for voter_id, state in zip(VOTER_IDS, states):
        cluster.get_state_file(voter_id).write_bytes(state)
        cluster.start_voter(voter_id)


def reset_voters(cluster, highest_token):
    revert_voters(cluster, [b""] * len(VOTER_IDS))
    cluster.run_operator("reset-voters", "--highest-token", highest_token)
