# case: CLIENT-32 @race
"""The manual's book_seat() repeats a transaction that has committed, and denies its own booking.

The network fails for 10 s just after write_disk() has returned. Nobody is evicted. The exit of the
`with` block raises TryAgainError, since TXN.END is not acknowledged, so the example runs the block
again. The function is taken from docs/reference/python.md. With --control, the outage lasts 3 s.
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
SEAT = 7


def load_manual_example():
    code = re.search(r"```python\n(.*?)\nwith interlock.Client",
                     Path("docs/reference/python.md").read_text(), re.DOTALL)[1]
    namespace = {}
    exec(code, namespace)
    return namespace["book_seat"]


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        has_outage_begun = threading.Event()

        def interrupt_network():
            with drop_packets([cluster.disk_port, *cluster.node_ports]):
                has_outage_begun.set()
                time.sleep(OUTAGE_S)

        class Client(interlock.Client):
            def write_disk(self, offset, data):
                super().write_disk(offset, data)
                harness.start_thread(interrupt_network)
                has_outage_begun.wait()

        other_client = cluster.connect(1)
        other_client.acquire_lock(f"seat/{SEAT}", "NL")  # Node 1 becomes the master.
        with Client(cluster.directory / "node-0.sock") as client:
            is_booked = load_manual_example()(client, SEAT)
            stored_byte = client.read_disk(SEAT, 1)
    return is_booked != (stored_byte == b"\1"), (
        f"the only call of book_seat() returned {is_booked}; the seat's byte is {stored_byte}")


enter_private_namespace()
harness.run_reproduction(reproduce_fault)
