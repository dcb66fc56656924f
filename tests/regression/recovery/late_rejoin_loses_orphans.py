# case: REC-41
# case: REC-41 --evict
# case: REC-49 --restart
# case: REC-45 --leave @race
"""All persistent locks end if another node stops waiting for a self-fenced member.

With fence agents, node 0 rejoins only after its clients have exited. One exits 13 s after node 2
has started. With --control, it exits before the self-fence.
--evict kills node 0 instead. Node 2 must then join without the locks after `interlock evict 0`.
--restart starts a new process of node 0 in place of that command.
--leave makes node 2 a member before the self-fence, and stops it before the client exits.
"""

import contextlib
import multiprocessing
import signal
import sys

from harness import Cluster, run_reproduction, wait_for_socket, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

AGENT_CONFIG = 'fence_agent = "./agent"\nfence_options_file = "options"\nfence_timeout_ms = 1000\n'


def configure_agents(cluster):
    (cluster.directory / "agent").write_text("#!/bin/sh\ncat >/dev/null\n")
    (cluster.directory / "agent").chmod(0o755)
    (cluster.directory / "options").write_text("plug=1\n")
    for path in cluster.directory.glob("config-*.toml"):
        path.write_text(path.read_text().replace("[[node]]\n", "[[node]]\n" + AGENT_CONFIG))


def run_client(cluster, has_locks):
    client, owner = cluster.connect(0), cluster.connect(1)
    client.acquire_lock("prepared", "EX", "PERSISTENT")
    assert client.execute("TXN.END", "ORPHAN") == 1
    owner.acquire_lock("row", "EX")
    has_locks.set()
    signal.pause()


def wait_for_log(cluster, node_id, text):
    assert wait_until(lambda: text in cluster.read_log(f"node-{node_id}"), 60), text


def count_orphans(cluster, node_id):
    def list_orphans():
        nonlocal orphans
        with contextlib.suppress(OSError), contextlib.closing(cluster.connect(node_id)) as client:
            orphans = client.execute("ORPHAN.LIST")
        return isinstance(orphans, list)

    orphans = None
    assert wait_until(list_orphans, 60), cluster.read_log(f"node-{node_id}")
    return len(orphans)


def reproduce():
    # As embedded_ids, the nodes get no connection of this process, which would prevent a rejoin.
    cluster = Cluster(3, embedded_ids=range(3), extra_config=HANDLER_CONFIG)
    configure_agents(cluster)
    with cluster, contextlib.ExitStack() as client_stack:
        for node_id in range(3):
            cluster.start_node(node_id)
            assert wait_for_socket(cluster.directory / f"node-{node_id}.sock", 20)
        cluster.stop_node(2, signal.SIGTERM)
        handler, has_locks = RecoveryHandler(cluster, 0), multiprocessing.Event()
        client = multiprocessing.Process(target=run_client, args=(cluster, has_locks))
        client.start()
        client_stack.callback(client.join)
        client_stack.callback(client.kill)
        assert has_locks.wait(20), "the client has no locks"
        cluster.stop_node(1)
        incarnation = handler.wait_for_recovery()
        handler.require_success(f"adopt_lock row EX;complete_recovery {incarnation}")
        if "--control" in sys.argv:
            client_stack.close()
        has_joined = (cluster.directory / "node-2.sock").exists
        if "--leave" in sys.argv:
            cluster.start_node(2)
            assert wait_until(has_joined, 20)
        handler.process.kill()
        handler.process.wait()
        wait_for_log(cluster, 0, "adopted write locks")
        if "--leave" in sys.argv:
            cluster.stop_node(2, signal.SIGTERM)
        elif "--evict" in sys.argv or "--restart" in sys.argv:
            cluster.stop_node(0)
            cluster.start_node(2)
            if "--evict" in sys.argv:
                cluster.run_operator_command("evict", 0)
            else:
                cluster.start_node(0)
            cluster.confirm_image()
            return not wait_until(has_joined, 30), f"node 2 has joined: {has_joined()}"
        else:
            cluster.start_node(2)
            wait_until(has_joined, 13)
        client_stack.close()
        orphan_count = count_orphans(cluster, 0)
        assert "--leave" in sys.argv or count_orphans(cluster, 2) == orphan_count
        return orphan_count != 1, f"orphans: expected 1, actual {orphan_count}"


run_reproduction(reproduce)
