# case: NODE-31 @race
# case: NODE-33 --backlog @race
"""A slow link with a small congestion window gets a node evicted, although bytes keep arriving.

The delay starts the link probes. One takes seven round trips, and the heartbeats wait behind it.
--control leaves the window large. --backlog instead measures a request behind repeated probes.
"""

import contextlib
import sys
import time

from harness import DelayProxy, run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

ROUND_TRIP_S = 0.4 if "--backlog" in sys.argv else 0.25
WINDOW_SIZE = 1 << 16 if "--control" in sys.argv else 1400


class WindowProxy(DelayProxy):
    """Forwards at most WINDOW_SIZE bytes per round trip in each direction."""

    def read_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(WINDOW_SIZE):
                chunks.put((time.monotonic() + self.round_trip_s / 2, data))
                time.sleep(self.round_trip_s if len(data) == WINDOW_SIZE else 0)
        chunks.put(None)


def reproduce():
    with SlowLinkCluster(3, WindowProxy) as cluster:
        time.sleep(1)
        for _ in range(3):
            cluster.delay_links({0}, ROUND_TRIP_S)
            time.sleep(3)
            cluster.delay_links({0}, 0)
            time.sleep(1)
        eviction_count = cluster.run_operator_command("events").stdout.count("evicted")
        return eviction_count != 0, f"evictions: expected 0, actual {eviction_count}"


def reproduce_backlog():
    with SlowLinkCluster(3, WindowProxy) as cluster:
        client = cluster.connect(0)
        cluster.delay_links({0}, ROUND_TRIP_S)
        time.sleep(8)
        try:
            reply = client.execute("LOCK", "@1/row", "EX", "TIMEOUT", 4000)
        except ConnectionError as error:
            reply = error
        return not isinstance(reply, int), f"expected: a grant; actual: {reply}"


enter_private_namespace()
run_reproduction(reproduce_backlog if "--backlog" in sys.argv else reproduce)
