# case: NODE-7 @race
"""With a lease longer than the outage, disk paths that return 2 s apart evict a node.

Both nodes lose the disk at the same time. The path of node 0 returns after 2 s, and that of node 1
after 4 s. --control keeps the default lease_period_ms instead of 5,000.
"""

import contextlib
import json
import sys
import threading
import time

from harness import Cluster, DelayProxy, run_reproduction

LEASE_PERIOD_MS = 300 if "--control" in sys.argv else 5000


class PausableProxy(DelayProxy):
    def __init__(self, target_port):
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        super().__init__(target_port)

    def read_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.is_forwarding.wait()
                chunks.put((0, data))
        chunks.put(None)


def reproduce_fault():
    cluster = Cluster(2, extra_config=f"[timing]\nlease_period_ms = {LEASE_PERIOD_MS}\n")
    proxies = [PausableProxy(cluster.disk_port) for _ in range(2)]
    for node_id, proxy in enumerate(proxies):
        path = cluster.get_config_path(node_id)
        path.write_text(path.read_text().replace(f':{cluster.disk_port}"', f':{proxy.port}"'))
    with cluster:
        holder = cluster.connect(1)
        holder.acquire_lock("seat", "EX")
        time.sleep(2)
        for proxy in proxies:
            proxy.is_forwarding.clear()
        for proxy in proxies:
            time.sleep(2)
            proxy.is_forwarding.set()
        time.sleep(2)
        events = json.loads(cluster.run_operator_command("events", "--json").stdout)["events"]
        evictions = [
            (event["node"], event["cause"]) for event in events if event["type"] == "evicted"
        ]
        reply = holder.execute("UNLOCKALL")
        return (
            bool(evictions) or reply != 1,
            (
                f"lease_period_ms={LEASE_PERIOD_MS}: expected evictions=[] UNLOCKALL=1; "
                f"actual evictions={evictions} UNLOCKALL={str(reply).split()[0]}"
            ),
        )


run_reproduction(reproduce_fault)
