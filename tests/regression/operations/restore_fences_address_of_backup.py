# case: OPS-190 @race
"""After a restore without a current record, a node that has moved since the backup is not fenced.

Node 2 moves to another host after the backup, as in "Replace a node's host". The cluster stops, the
image is lost, and the backup is restored. The pending fence of node 2 gets the backup's address, so
no member runs its agent, node 2 cannot unfence itself, and nothing is granted until
`confirm-fence`. --control takes the backup after the move.
"""

import signal

from field_fixture import (IS_CONTROL, connect_client, create_disk_service, get_report,
                           run_checked_command, stop_nodes)
from harness import run_reproduction, wait_until

HEALTH_TIMEOUT_S = 15


def list_problem_codes(cluster):
    return [problem["code"] for problem in get_report(cluster, "status")["problems"]]


def start_cluster(cluster):
    cluster.start_disk()
    for node_id in range(cluster.node_count):
        cluster.spawn_node(node_id)
    return wait_until(lambda: not list_problem_codes(cluster), HEALTH_TIMEOUT_S)


def reproduce_bug():
    with create_disk_service(3) as cluster:
        config_file, backup_file = cluster.config_file, cluster.directory / "backup.img"
        config_file.write_text(config_file.read_text().replace(
            "[[node]]\n", '[[node]]\nfence_agent = "/bin/true"\n'))
        assert start_cluster(cluster)
        if not IS_CONTROL:
            run_checked_command(cluster, "backup", backup_file)
        cluster.stop_node(2)
        address = cluster.addresses[3]
        config_file.write_text(config_file.read_text().replace(
            address, address.replace("127.0.0.1", "127.0.0.2")))
        cluster.spawn_node(2)
        assert wait_until(lambda: not list_problem_codes(cluster), HEALTH_TIMEOUT_S)
        if IS_CONTROL:
            run_checked_command(cluster, "backup", backup_file)
        stop_nodes(cluster)
        cluster.disk.send_signal(signal.SIGTERM)
        cluster.disk.wait()
        (cluster.directory / "disk.img").unlink()
        output = run_checked_command(cluster, "restore", backup_file, "--highest-token", 0)
        is_healthy = start_cluster(cluster)
        reply = connect_client(cluster, 0).execute("LOCK", "seat", "EX")
        return (not is_healthy and "confirm-fence" not in output,
                f"problems: {list_problem_codes(cluster)}; LOCK on node 0: {reply}")


run_reproduction(reproduce_bug)
