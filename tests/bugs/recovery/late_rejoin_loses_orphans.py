"""All persistent locks end if a joiner's wait for a self-fenced member expires.

With fence agents, node 0 rejoins only after its clients have exited. One exits after node 1 has
joined. With --control, it exits before the self-fence.
"""

import contextlib
import multiprocessing
import signal
import sys

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

AGENT_CONFIG = 'fence_agent = "./agent"\nfence_options_file = "options"\nfence_timeout_ms = 3000\n'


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


def wait_for_joins(cluster, join_count):
    def has_joined():
        return cluster.run_operator_command("events").stdout.count(") joined") >= join_count

    assert wait_until(has_joined, 60), cluster.read_log("node-0")


def reproduce():
    # As embedded_ids, the nodes get no connection of this process, which would prevent a rejoin.
    cluster = Cluster(3, embedded_ids=range(3), extra_config=HANDLER_CONFIG)
    configure_agents(cluster)
    with cluster, contextlib.ExitStack() as client_stack:
        for node_id in range(3):
            cluster.start_node(node_id)
            assert wait_until((cluster.directory / f"node-{node_id}.sock").exists, 20)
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
        handler.process.kill()
        handler.process.wait()
        wait_for_log(cluster, 0, "adopted write locks")
        cluster.start_node(2)
        wait_for_joins(cluster, 4)
        client_stack.close()
        wait_for_joins(cluster, 5)
        assert wait_until((cluster.directory / "node-2.sock").exists, 20)
        orphans = cluster.connect(2).execute("ORPHAN.LIST")
        assert isinstance(orphans, list), orphans
        return not orphans, f"orphans: expected 1, actual {len(orphans)}"


run_reproduction(reproduce)
