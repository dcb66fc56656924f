# case: CLIENT-1 @race
"""LOCK.ATLEAST reports EX as held while another connection holds PR.

Trigger: LOCK.ATLEAST follows an ASYNC request on the same name, whose grant the node has not yet
pushed. No fault is injected. --control awaits that grant before it sends LOCK.ATLEAST.
Any error or timeout of LOCK.ATLEAST is a correct outcome.
"""

import sys

from harness import Cluster, encode_command, run_reproduction

import interlock

IS_CONTROL = "--control" in sys.argv
SOCKET_TRIAL_COUNT = 100
PYTHON_TRIAL_COUNT = 1000


def count_socket_false_grants(cluster):
    writer, reader = cluster.connect(0), cluster.connect(1)
    false_grant_count = 0
    for index in range(SOCKET_TRIAL_COUNT):
        name = f"@0/seat/{index}"  # Node 0 is the master, so it grants PR at once.
        reader.acquire_lock(name, "PR")
        lock_command = ("LOCK", name, "PR", "ASYNC")
        hold_command = ("LOCK.ATLEAST", name, "EX", "TIMEOUT", 20)
        if IS_CONTROL:
            writer.execute(*lock_command)
            assert writer.read_push()[0] == "granted"
            writer.send(*hold_command)
        else:
            writer.socket.sendall(encode_command(*lock_command) + encode_command(*hold_command))
            writer.read_reply()
        reply = writer.read_reply()
        false_grant_count += isinstance(reply, list) and reply[2] == "EX"
        writer.execute("UNLOCKALL")
        assert reader.execute("UNLOCKALL") == 1
        writer.pushes.clear()
    return false_grant_count


def count_python_false_grants(cluster):
    """Return the false grants, and the disk changes that the PR holder read under its lock."""
    false_grant_count = changed_read_count = 0
    with interlock.Client(cluster.directory / "node-0.sock") as writer, interlock.Client(
        cluster.directory / "node-1.sock"
    ) as reader:
        for index in range(PYTHON_TRIAL_COUNT):
            name = f"fare/{index}"
            with reader.acquire(name, "PR"), writer.begin_transaction() as transaction:
                first_read = reader.read_disk(index, 1)
                lock = transaction.request_lock(name, "PR")
                if IS_CONTROL:
                    lock.wait_for_grant()
                try:
                    transaction.hold_at_least(name, "EX", timeout=0.002)
                except interlock.InterlockError:
                    continue
                false_grant_count += 1
                writer.write_disk(index, b"\1")
                changed_read_count += reader.read_disk(index, 1) != first_read
    return false_grant_count, changed_read_count


def run_scenario():
    with Cluster(2) as cluster:
        socket_count = count_socket_false_grants(cluster)
        python_count, changed_read_count = count_python_false_grants(cluster)
    return (
        socket_count + python_count > 0,
        (
            "expected: EX is never reported as held beside another connection's PR; actual: "
            f"LOCK.ATLEAST reported it in {socket_count} of {SOCKET_TRIAL_COUNT} trials, Python "
            f"hold_at_least in {python_count} of {PYTHON_TRIAL_COUNT} "
            f"({changed_read_count} disk changes under PR)"
        ),
    )


run_reproduction(run_scenario)
