# case: RBD-172 @manual
"""On Ceph, `restore` beside an outdated node repeats fencing tokens, with no --highest-token.

Node 1 is paused through a `reset-voters`. Node 0 issues a token, and stops; its files are on
another host. Node 1 resumes once the voters are empty, and answers `restore` with its old record.
So the command does not read the replaced image's stamps. --control kills node 1 instead.
"""

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, erase_voter_states,
                           execute_checked, run_checked_command, run_command, run_rbd,
                           start_ceph_cluster)
from harness import run_reproduction, wait_until


def read_new_token(cluster, node_id):
    cluster.wait_for_members([node_id])
    client = connect_client(cluster, node_id)
    token = int(execute_checked(client, "LOCK.TOKEN", client.acquire_lock("seat", "EX")))
    client.close()
    return token


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.start()
        backup_file = cluster.directory / "backup.img"
        run_checked_command(cluster, "backup", backup_file)
        cluster.pause_node(1)
        cluster.wait_for_members([0])
        incarnation = cluster.get_info(0)["incarnation"]
        erase_voter_states(cluster)
        run_checked_command(cluster, "reset-voters")
        assert wait_until(lambda: cluster.get_info(0).get("incarnation", 0) > incarnation, 30)
        earlier_token = read_new_token(cluster, 0)
        cluster.stop_node(0)
        (cluster.directory / "node-0.stamps").unlink()
        run_rbd(ceph, "rename", "data", "interlock/data-old")
        erase_voter_states(cluster)
        if IS_CONTROL:
            cluster.kill_nodes(1)
        else:
            cluster.resume_node(1)
        if (result := run_command(cluster, "restore", backup_file)).returncode != 0:
            return False, f"restore refused: {result.stderr.strip()}"
        cluster.kill_nodes(1)
        cluster.spawn_node(1)
        token = read_new_token(cluster, 1)
        return token <= earlier_token, f"token {token} after {earlier_token}"


run_reproduction(reproduce_bug)
