# case: NODE-5 @race
"""After a restart of the disk service, a TCP reset evicts nodes whose disk path is late.

The disk service restarts. Node 0 reaches it at once, and nodes 1, 2 and 3 after 5 s. Meanwhile one
peer connection of node 0 is reset. Expected: nobody is evicted.
With --control there is no reset.
Needs root, `unshare`, `ip` and `ss`. It runs in a network namespace of its own.
"""

import contextlib
import os
import socket
import subprocess
import sys
import threading
import time

import harness

PROXIED_IDS = (1, 2, 3)
is_forwarding = threading.Event()


class SuspendableProxy(harness.DelayProxy):
    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while chunk := chunks.get():
                is_forwarding.wait()
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_RDWR)


def reproduce_eviction():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    is_forwarding.set()
    cluster = harness.Cluster(4)
    proxy = SuspendableProxy(cluster.disk_port)
    for path in map(cluster.get_config_path, PROXIED_IDS):
        path.write_text(path.read_text().replace(f':{cluster.disk_port}"', f':{proxy.port}"'))
    with cluster:
        clients = [cluster.connect(node_id) for node_id in range(cluster.node_count)]
        lock_ids = [
            client.acquire_lock(f"seat/{node_id}", "EX") for node_id, client in enumerate(clients)
        ]
        time.sleep(1)
        is_forwarding.clear()
        cluster.disk.kill()
        cluster.disk.wait()
        time.sleep(1)
        cluster.start_disk()
        time.sleep(1)
        if "--control" not in sys.argv:
            connection_filter = ["state", "established", "dport", "=", str(cluster.node_ports[0])]
            source_address = subprocess.check_output(
                ["ss", "-Hnt", *connection_filter], text=True
            ).split()[2]
            output = subprocess.check_output(
                ["ss", "-HKnt", *connection_filter, "and", "src", source_address]
            )
            assert output, "`ss -K` has reset no connection"
        time.sleep(4)
        is_forwarding.set()
        time.sleep(3)
        evicted_ids = [
            node_id
            for node_id, client in enumerate(clients)
            if not isinstance(client.execute("LOCK.TOKEN", lock_ids[node_id]), int)
        ]
        return (
            bool(evicted_ids),
            f"expected: no node loses its locks; actual: evicted nodes {evicted_ids}",
        )


harness.run_reproduction(reproduce_eviction)
