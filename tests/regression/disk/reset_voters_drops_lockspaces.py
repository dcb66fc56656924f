# case: DISK-100
# case: DISK-100 --stopped
# case: DISK-136 --stopped --late-change
# case: DISK-136 --stopped --late-change --san @loop
"""`interlock reset-voters` deletes every lockspace, and with them their prepared locks.

Trigger: a transaction prepares an EX lock in the lockspace `sales`. The state files of the voters
are lost, and the operator follows "Recover from the loss of two state files" in
docs/guide/voters.md, with the nodes running. With `--stopped`, the nodes are stopped, and the
command gets `--highest-token`. If `sales` is then unknown, the operator creates it again.

Expected: "no data and no prepared lock" is lost. So `sales` lists the prepared transaction, and a
try-lock of its name gets CONFLICT. `default` lists no transaction of `sales`. With running nodes,
`default` also keeps its `--disk-access read_only`. A reset that refuses is accepted.

`--late-change` makes `default` read-only only after the nodes have stopped, and expects that too.
`--san` uses a loop device instead of a local file.
`--control` prepares the lock in `default`, and defines no lockspace.
"""

import argparse
import contextlib
import signal
import sys

import harness
from ceph_cached_lun import attach_cached_lun
from ceph_fixture import create_san_cluster
from support.voter_cluster import VOTER_IDS, start_voter_cluster
from support.waiting import wait_until

SEAT = "seat/12/7"
GLOBAL_ID = "sale-4711"
IS_CHANGE_LATE = "--late-change" in sys.argv
RESTRICT_ARGUMENTS = ("lockspace", "set", "default", "--disk-access", "read_only")
CREATE_ARGUMENTS = ("lockspace", "create", "sales", "--users", "all")


def connect(cluster, lockspace):
    """Returns the client and the reply to SELECT."""
    client = harness.Client(cluster.directory / "node-0.sock")
    return client, client.execute("SELECT", lockspace)


def list_global_ids(client):
    replies = []

    def has_list():
        replies.append(client.execute("PREPARED.LIST"))
        return isinstance(replies[-1], list)

    assert harness.wait_until(has_list, 15), replies[-1]
    return [dict(zip(entry[::2], entry[1::2]))["global_id"] for entry in replies[-1]]


def reset_voters(cluster, is_stopped, token):
    """Returns whether the command has accepted the reset."""
    incarnations = cluster.get_incarnations(cluster.node_ids)
    if is_stopped:
        cluster.kill_nodes(*cluster.node_ids)
        for path in cluster.directory.glob("*.processes"):  # They list this script.
            path.unlink()
    if IS_CHANGE_LATE:
        cluster.run_operator(*RESTRICT_ARGUMENTS)
    cluster.kill_voters(*VOTER_IDS)
    for voter_id in VOTER_IDS:
        cluster.get_state_file(voter_id).unlink()
        cluster.start_voter(voter_id)
    options = ("--highest-token", token) if is_stopped else ()
    result = cluster.run_operator("reset-voters", *options, status=None)
    print("reset-voters:", result.returncode, result.stdout, result.stderr)
    if result.returncode != 0:
        return False
    if is_stopped:
        for node_id in cluster.node_ids:
            cluster.spawn_node(node_id)
    wait_until(lambda: all(cluster.get_info(node_id).get("incarnation", 0) > number
                           for node_id, number in incarnations.items()), "the nodes rejoin")
    cluster.wait_for_members(cluster.node_ids)
    return True


@contextlib.contextmanager
def start_san_cluster(node_count):
    with attach_cached_lun() as (device, _), create_san_cluster(node_count, device) as cluster:
        yield cluster.start()


def reproduce():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--stopped", action="store_true")
    parser.add_argument("--late-change", action="store_true")
    parser.add_argument("--san", action="store_true")
    options = parser.parse_args()
    lockspace = "default" if options.control else "sales"
    with (start_san_cluster if options.san else start_voter_cluster)(2) as cluster:
        if not options.control:
            cluster.run_operator(*CREATE_ARGUMENTS)
            if not IS_CHANGE_LATE:
                cluster.run_operator(*RESTRICT_ARGUMENTS)
        client, reply = connect(cluster, lockspace)
        assert reply == "OK", reply
        token = client.execute("LOCK.TOKEN", client.acquire_lock(SEAT, "EX"))
        assert client.execute("TXN.PREPARE", GLOBAL_ID) == "OK"
        client.close()
        if not reset_voters(cluster, options.stopped, token):
            return False, "the reset was refused"

        problems = []
        client, reply = connect(cluster, lockspace)
        if reply != "OK":
            print("SELECT:", reply)
            cluster.run_operator(*CREATE_ARGUMENTS)
            client, reply = connect(cluster, lockspace)
            assert reply == "OK", reply
            problems += [] if options.stopped else ["the lockspace was unknown"]
        if (global_ids := list_global_ids(client)) != [GLOBAL_ID]:
            problems.append(f"PREPARED.LIST is {global_ids}")
        if isinstance(client.execute("LOCK", SEAT, "EX", "NOWAIT"), int):
            problems.append("a second EX lock was granted on the prepared name")
        if not options.control:
            other_client, _ = connect(cluster, "default")
            if global_ids := list_global_ids(other_client):
                problems.append(f"default lists {global_ids!a}")
            other_client.acquire_lock("page", "EX")
            reply = other_client.execute("DISK.WRITE", 0, "new", "page")
            if reply == "OK" and (IS_CHANGE_LATE or not options.stopped):
                problems.append("default wrote the disk despite read_only")
        for node in cluster.nodes.values():
            node.send_signal(signal.SIGKILL)
        return bool(problems), "; ".join(problems) or "the prepared lock is in force"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
