# case: DISK-110
"""V1, V2: one state file from before `reset-voters` reverts all voters, and ends every node.

The operator has followed "Recover from the loss of two state files", and the cluster is healthy
again. A client holds a lock. Then voter 2 restarts with the state file that it had before the
reset, as when its lost volume is mounted again, or its host is reverted to a snapshot.

Expected: "One old file does no harm". No node fails, and the lock stays. Voter 2 may catch up, or
refuse the file.

--control: voter 2 restarts with an old file from after the reset.
"""

import time

from harness import run_reproduction, wait_until
from voters_fixture import IS_CONTROL, VOTER_NAMES, Deployment

RESTART_COUNT = 8  # Each change of the members raises the ballot.
OBSERVATION_S = 5


def get_incarnations(cluster):
    return [node.get("incarnation") for node in cluster.get_report("status")["nodes"]]


def reset_voters(cluster):
    old_incarnations = get_incarnations(cluster)
    for name in VOTER_NAMES:
        cluster.stop_process(name)
        (cluster.directory / f"{name}.state").unlink()
    for name in VOTER_NAMES:
        cluster.start_process(name)
    cluster.run_checked_command("reset-voters")
    assert wait_until(lambda: cluster.is_healthy() and not (
        set(get_incarnations(cluster)) & set(old_incarnations)), 30)


def restart_voter_with_old_file():
    with Deployment(2) as cluster:
        cluster.start_cluster()
        state_path = cluster.directory / "voter-2.state"
        for _ in range(RESTART_COUNT):
            cluster.stop_process("node-1")
            cluster.start_process("node-1")
            cluster.wait_until_healthy()
        old_state = state_path.read_bytes()
        reset_voters(cluster)
        if IS_CONTROL:
            old_state = state_path.read_bytes()
        cluster.stop_process("node-1")
        cluster.start_process("node-1")
        cluster.wait_until_healthy()
        holder = cluster.wait_for_client(0)
        lock_id = holder.acquire_lock("seat", "EX")
        incarnations = get_incarnations(cluster)

        cluster.stop_process("voter-2")
        state_path.write_bytes(old_state)
        cluster.start_process("voter-2")
        time.sleep(OBSERVATION_S)

        try:
            reply = holder.execute("CONVERT", lock_id, "EX")
        except OSError as error:
            reply = repr(error)
        report = cluster.get_report("status")
        for name in cluster.node_names:
            print(f"{name}, exit status {cluster.processes[name].poll()}:",
                  *cluster.read_log(name).splitlines()[-2:], sep="\n  ")
        print("voters:", report["voters"])
        actual_incarnations = [node.get("incarnation") for node in report["nodes"]]
        return reply != "OK" or actual_incarnations != incarnations, (
            f"expected: the holder gets OK, incarnations {incarnations}; "
            f"actual: {reply}, incarnations {actual_incarnations}")


run_reproduction(restart_voter_with_old_file)
