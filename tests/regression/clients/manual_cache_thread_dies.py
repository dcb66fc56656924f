# case: CLIENT-43
"""The manual's drop_cached_locks() ends at an unacknowledged release, so writers then starve.

The network fails for 10 s just after a notice. Nobody is evicted. With --control, it fails for 3 s.
"""

import re
import sys
import threading
import time
from pathlib import Path

import harness
import interlock
from packet_filter import drop_packets, enter_private_namespace

OUTAGE_S = 3 if "--control" in sys.argv else 10
MANUAL_PATH = Path(__file__).resolve().parents[3] / "docs/reference/python.md"


def reproduce_fault():
    example = {"interlock": interlock}
    exec(re.search(r"```python\n(Cache = .*?)```", MANUAL_PATH.read_text(),
                   re.DOTALL)[1], example)
    has_notice, has_outage_begun = threading.Event(), threading.Event()

    class Cache(dict):
        def pop(self, *arguments):
            has_notice.set()
            has_outage_begun.wait()
            return super().pop(*arguments)

    with harness.Cluster(2) as cluster:
        client, writer = interlock.Client(cluster.directory / "node-0.sock"), cluster.connect(1)
        cache = Cache()
        for name in ("page/1", "page/2"):
            writer.acquire_lock(name, "NL")  # Node 1 becomes the master.
            cache[name] = client.acquire(name, "PR"), b"data"
        harness.start_thread(example["drop_cached_locks"], client, cache)
        writer.acquire_lock("page/1", "EX", "ASYNC")
        assert has_notice.wait(5)
        with drop_packets([cluster.disk_port, *cluster.node_ports]):
            has_outage_begun.set()
            time.sleep(OUTAGE_S)
        cluster.wait_until_healthy()
        assert harness.wait_until(client.is_lease_valid, 10)
        reply = writer.execute("LOCK", "page/2", "EX", "TIMEOUT", 8000)
    return not isinstance(reply, int), f"EX on a cached page after the outage: {reply}"


enter_private_namespace()
harness.run_reproduction(reproduce_fault)
