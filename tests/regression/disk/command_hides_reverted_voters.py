# case: DISK-104
"""An operator's command raises reverted voters past the stamps, and a lost member is not fenced.

The voters' files are saved before node 1 joins. Node 1 holds EX and is cut off, and node 0 and the
voters crash. The voters start from the saved files, so node 0 refuses them. The operator runs
`interlock evict 0` for the member that `status` reports as unreachable. Node 0 then starts, takes
the lock and writes. The client of node 1 then writes too. Expected: the command or
node 0 refuses the voters, or the storage refuses the write of node 1.

--control: the operator resets the voters, as the refusal advises.
"""

import re
import signal
import time

from harness import run_reproduction, wait_until
from voters_fixture import IS_CONTROL, VOTER_NAMES, Deployment
from support.namespaces import list_two_way_links


def restart_voters(cluster, files):
    for name in VOTER_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    for path in cluster.directory.glob("voter-*.state*"):
        path.unlink()
    for path, content in files.items():
        path.write_bytes(content)
    for name in VOTER_NAMES:
        cluster.start_process(name)


def try_start_node(cluster, node_id):
    """Returns a client, or None if the node has exited."""
    cluster.get_socket_path(node_id).unlink(missing_ok=True)
    process = cluster.start_process(f"node-{node_id}")
    wait_until(lambda: process.poll() is not None or cluster.get_socket_path(node_id).exists(), 40)
    return cluster.wait_for_client(node_id) if process.poll() is None else None


def run_scenario():
    with Deployment(2, has_network=True) as cluster:
        cluster.start_services()
        assert try_start_node(cluster, 0)
        time.sleep(0.5)
        files = {path: path.read_bytes() for path in cluster.directory.glob("voter-*.state*")}
        holder = try_start_node(cluster, 1)
        holder.acquire_lock("seat", "EX")
        assert holder.execute("DISK.WRITE", 0, "free", "seat") == "OK"
        cluster.network.block(list_two_way_links(["node-1"], ["node-0", "operator", *VOTER_NAMES]))
        cluster.stop_process("node-0", signal.SIGKILL)
        restart_voters(cluster, files)
        assert not try_start_node(cluster, 0)
        token = re.search(r"were reverted.*--highest-token (\d+)", cluster.read_log("node-0"))[1]
        if IS_CONTROL:
            restart_voters(cluster, {})
            cluster.run_checked_command("reset-voters", "--highest-token", token)
        else:
            print(cluster.run_command("status").stdout, cluster.run_command("evict", 0))
        seller = try_start_node(cluster, 0)
        if not seller:
            assert not IS_CONTROL, cluster.read_log("node-0")
            return False, "node 0 still refuses the voters"
        seller.acquire_lock("seat", "EX")
        assert seller.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        reply = holder.execute("DISK.WRITE", 0, "late", "seat", timeout_s=2)
        value = seller.execute("DISK.READ", 0, 4)
        return value != "sold", (
            f"under EX, expected 'sold'; actual: {value!r}; the write of node 1 got {reply}")


run_reproduction(run_scenario)
