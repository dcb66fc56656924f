# case: OPS-212
"""After a restore, a stopped node has a host fence without an address, which no agent can end.

Node 2 is stopped cleanly. The operator restores a backup, and takes a new one. Node 2 returns, on
its only host and with unchanged options. Later the cluster stops, the image is lost, and the new
backup is restored. The fence of node 2 becomes pending with address_hash 0, so no member runs its
agent, it cannot unfence itself, and nothing is granted. --control leaves the first restore out.
"""

from harness import run_reproduction, wait_until
from host_fixture import HostCluster
from voters_fixture import IS_CONTROL


def reproduce_bug():
    with HostCluster() as cluster:
        first_backup, second_backup = (cluster.directory / name for name in ("1.img", "2.img"))
        cluster.start_hosts()
        cluster.run_checked_command("backup", first_backup)
        for name in cluster.node_names:
            cluster.stop_process(name)
        cluster.stop_process("disk")
        if not IS_CONTROL:
            cluster.run_checked_command("restore", first_backup)
        for name in ("disk", "node-0", "node-1"):
            cluster.start_process(name)
        cluster.run_checked_command("confirm-image", "--timeout", 20000)
        client, is_granted = cluster.acquire_seat(0)
        assert is_granted
        client.kill()
        client.wait()
        cluster.run_checked_command("backup", second_backup)
        cluster.start_process("node-2")
        cluster.wait_until_serving()

        for name in (*cluster.node_names, "disk"):
            cluster.stop_process(name)
        (cluster.directory / "disk.img").unlink()
        cluster.run_checked_command("restore", second_backup, "--highest-token", 0)
        for name in ("disk", *cluster.node_names):
            cluster.start_process(name)
        is_healthy = wait_until(cluster.is_healthy, 30)
        is_granted = cluster.acquire_seat(0)[1]
        return not (is_healthy and is_granted), (
            f"{is_granted=}; agent runs: {cluster.list_agent_runs()}; "
            f"problems: {cluster.list_problems()}")


run_reproduction(reproduce_bug)
