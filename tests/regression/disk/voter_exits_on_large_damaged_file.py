# case: DISK-122
"""A voter whose damaged state file exceeds 1 MiB exits with 2, so its unit does not restart it.

Expected: "A damaged file counts as missing", so the voter catches up and votes.

--control: the damaged file has 4 KiB.
"""

from harness import run_reproduction, wait_until
from voters_fixture import IS_CONTROL, Deployment


def run_scenario():
    with Deployment(1) as cluster:
        cluster.start_cluster()
        cluster.stop_process("voter-2")
        with open(cluster.directory / "voter-2.state", "ab") as state_file:
            state_file.write(bytes(4096 if IS_CONTROL else 2 << 20))
        voter = cluster.start_process("voter-2")
        wait_until(lambda: voter.poll() is not None or cluster.is_healthy(), 10)
        return not cluster.is_healthy(), (
            f"expected: the voter votes; actual: exit status {voter.poll()},"
            f" {cluster.read_log('voter-2').splitlines()[-1][-100:]}")


run_reproduction(run_scenario)
