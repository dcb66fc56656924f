# case: NODE-7 @race
"""With a lease of at least suspicion_timeout_ms, a shared disk outage evicts nodes.

With lease_period_ms = 2000, nodes 1, 2 and 3 of four lose their path to the disk together for 3 s.
Their peer links work. Expected: they keep their locks, since the outage is shorter than 7 s.
With --control the lease has its default, 300 ms.
"""

import contextlib
import socket
import sys
import threading
import time

import harness

OUTAGE_S = 3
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
    is_forwarding.set()
    cluster = harness.Cluster(
        4, extra_config="" if "--control" in sys.argv else "[timing]\nlease_period_ms = 2000\n"
    )
    proxy = SuspendableProxy(cluster.disk_port)
    for path in map(cluster.get_config_path, PROXIED_IDS):
        path.write_text(path.read_text().replace(f':{cluster.disk_port}"', f':{proxy.port}"'))
    with cluster:
        clients = {node_id: cluster.connect(node_id) for node_id in PROXIED_IDS}
        lock_ids = {
            node_id: client.acquire_lock(f"seat/{node_id}", "EX")
            for node_id, client in clients.items()
        }
        time.sleep(1)
        is_forwarding.clear()
        time.sleep(OUTAGE_S)
        is_forwarding.set()
        time.sleep(3)
        evicted_ids = [
            node_id
            for node_id, client in clients.items()
            if not isinstance(client.execute("LOCK.TOKEN", lock_ids[node_id]), int)
        ]
        return (
            bool(evicted_ids),
            f"expected: no node loses its locks; actual: evicted nodes {evicted_ids}",
        )


harness.run_reproduction(reproduce_eviction)
