# case: DISK-7 @race
"""After `restore`, the lock of a paused node is granted again, and its fence agent never runs.

Node 2 is stopped during the backup, so the backup's record does not list it. It then joins, takes
EX and is paused. Its mock agent fails, so its lock must stay. Control: node 2 is a member during
the backup.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until

AGENT_SOURCE = """#!/bin/sh
options=$(tr '\\n' ' ')
echo "$options" >> "$(dirname "$0")/agent.log"
case "$options" in *action=off*) case "$options" in *plug=2*) exit 1;; esac;; esac
"""


def create_cluster():
    cluster = Cluster(3)
    (cluster.directory / "agent").write_text(AGENT_SOURCE)
    (cluster.directory / "agent").chmod(0o755)
    for config_id in ("disk", 0, 1, 2):
        text = cluster.get_config_path(config_id).read_text()
        for node_id in range(3):
            (cluster.directory / f"{node_id}.fence").write_text(f"plug={node_id}\n")
            settings = (
                f'fence_agent = "./agent"\nfence_options_file = "{node_id}.fence"\nfence_timeout_ms'
                " = 1000\n"
            )
            text = text.replace(f"\nid = {node_id}\n", f"\nid = {node_id}\n{settings}")
        cluster.get_config_path(config_id).write_text(text)
    cluster.wait_until_healthy = lambda: wait_until(
        lambda: cluster.run_operator_command("status").returncode == 0, 20
    )
    return cluster


def start_client(cluster, node_id, log_name, hold_time_s):
    """Each client is a process, because a node rejoins only after its earlier clients have
    ended."""
    source = (
        "import sys, time; sys.path.insert(0, sys.argv[1]); from harness import Client;client ="
        f" Client('node-{node_id}.sock'); reply = client.execute('LOCK', '@0/seat', 'EX',"
        " 'TIMEOUT', 1500);print('granted' if isinstance(reply, int) else reply.get_code(),"
        f" flush=True); time.sleep({hold_time_s})"
    )
    return cluster.start_process(log_name, sys.executable, "-c", source, sys.path[0])


def count_fence_attempts(cluster):
    return sum(
        "plug=2" in line and "action=off" in line for line in cluster.read_log("agent").splitlines()
    )


def run_case():
    is_control = "--control" in sys.argv
    with create_cluster() as cluster:
        if not is_control:
            cluster.stop_node(2, 15)
        assert cluster.run_operator_command("backup", cluster.directory / "backup").returncode == 0
        if not is_control:
            cluster.start_node(2)
        assert cluster.wait_until_healthy()
        time.sleep(0.5)
        holder = start_client(cluster, 2, "holder", 100)
        assert wait_until(lambda: "granted" in cluster.read_log("holder"), 10), cluster.read_log(
            "holder"
        )
        cluster.pause_node(2)
        assert wait_until(lambda: count_fence_attempts(cluster), 10)
        start_client(cluster, 0, "before", 0).wait()
        assert "granted" not in cluster.read_log("before")
        cluster.disk.terminate()
        cluster.disk.wait()
        restore = cluster.run_operator_command("restore", cluster.directory / "backup")
        print(restore.stdout, restore.stderr)
        if restore.returncode != 0:
            return False, "expected no grant before the agent succeeds, actual: restore was refused"
        earlier_attempt_count = count_fence_attempts(cluster)
        cluster.start_disk()
        deadline = time.monotonic() + 15
        is_granted = False
        while not is_granted and time.monotonic() < deadline:
            time.sleep(2)
            start_client(cluster, 0, "after", 0).wait()
            is_granted = "granted" in cluster.read_log("after")
        assert holder.poll() is None
        return (
            is_granted,
            (
                "EX beside the unfenced holder: expected no grant, actual"
                f" {cluster.read_log('after').split()}; agent attempts since the restore:"
                f" {count_fence_attempts(cluster) - earlier_attempt_count}"
            ),
        )


run_reproduction(run_case)
