# case: DISK-190
"""`reset-voters` on a host without the storage takes the permissions from an outdated node.

Node 1 is paused and evicted. The operator removes every user of `default`, and node 0 stops. Node 1
resumes once the voters are empty, and is the only one to answer. The joiners then accept the new
record, although the storage has later settings. --control gives the command access to the storage.
"""

from field_fixture import (IS_CONTROL, connect_client, create_voters, erase_voter_states,
                           run_checked_command, run_command)
from harness import run_reproduction, wait_until


def reproduce_bug():
    with create_voters(2) as cluster:
        cluster.start()
        run_checked_command(cluster, "lockspace", "create", "reports", "--users", "all")
        cluster.pause_node(1)
        cluster.wait_for_members([0])
        run_checked_command(cluster, "lockspace", "set", "default", "--users", "none")
        cluster.stop_node(0)
        erase_voter_states(cluster)
        cluster.resume_node(1)
        operator_file = cluster.directory / "operator.toml"
        operator_file.write_text(cluster.config_file.read_text().replace(
            "disk.dev", "disk.dev" if IS_CONTROL else "absent.dev"))
        result = run_command(cluster, "reset-voters", config_file=operator_file)
        if result.returncode != 0:
            assert "Run it on a node's host" in result.stderr and not IS_CONTROL, result
            run_checked_command(cluster, "reset-voters")
        node = cluster.spawn_node(0)
        assert wait_until(lambda: node.poll() is not None or cluster.get_info(0), 30)
        assert node.poll() is None
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
        return isinstance(reply, int), f"the removed user's LOCK: {reply}"


run_reproduction(reproduce_bug)
