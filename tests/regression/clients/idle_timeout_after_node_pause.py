# case: CLIENT-10 @race
"""A node pause longer than idle_transaction_timeout_ms terminates busy socket sessions.

Each session holds EX on a row, and sends its next command as soon as it has a reply. While
the commands are in flight, the node is paused for 700 ms, which evicts nobody. The time between a
reply and the next command is measured on the client. --control omits the pauses.
"""

import contextlib
import select
import sys
import time

from harness import Cluster, run_reproduction

IDLE_TIMEOUT_MS = 500
PAUSE_S = 0.7
MAX_PAUSE_COUNT = 0 if "--control" in sys.argv else 60
SESSION_COUNT = 50


class BusySessions:
    def __init__(self, cluster):
        self.clients, self.names, self.poller = {}, {}, select.poll()
        self.terminations = {}  # The `terminated` reasons, by lock name.
        self.max_idle_s = 0.0
        for index in range(SESSION_COUNT):
            client = cluster.connect(0)
            descriptor = client.socket.fileno()
            self.clients[descriptor], self.names[descriptor] = client, f"row/{index}"
            self.poller.register(descriptor, select.POLLIN)
        # A session is idle from its grant on, so the requests are concurrent and their time counts.
        self.round_start_time = time.monotonic()
        for descriptor, client in self.clients.items():
            client.send("LOCK", self.names[descriptor], "EX")
        for client in self.clients.values():
            assert isinstance(client.read_reply(), int), "a LOCK command has failed"
            client.send("TXN.ID")

    def run_round(self):
        # Each reply that this round reads arrived after the start of the previous round.
        previous_start_time, self.round_start_time = self.round_start_time, time.monotonic()
        descriptors = [descriptor for descriptor, _ in self.poller.poll(5)]
        for descriptor in descriptors:
            client = self.clients[descriptor]
            try:
                client.receive_frames(0)
            except OSError:
                self.poller.unregister(descriptor)
                self.terminations[self.names[descriptor]] = [
                    push[1] for push in client.pushes if push[0] == "terminated"
                ]
        for descriptor in descriptors:
            client = self.clients[descriptor]
            if client.replies:
                client.replies.clear()
                with contextlib.suppress(OSError):
                    client.send("LOCK.ATLEAST", self.names[descriptor], "EX")
        self.max_idle_s = max(self.max_idle_s, time.monotonic() - previous_start_time)

    def run_rounds(self, duration_s):
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            self.run_round()


def reproduce_fault():
    with Cluster(
        2, extra_config=f"[sessions]\nidle_transaction_timeout_ms = {IDLE_TIMEOUT_MS}\n"
    ) as cluster:
        sessions, pause_count = BusySessions(cluster), 0
        sessions.run_rounds(1 if MAX_PAUSE_COUNT else 20)
        while pause_count < MAX_PAUSE_COUNT and not sessions.terminations:
            cluster.pause_node(0)
            sessions.run_rounds(PAUSE_S)
            cluster.resume_node(0)
            pause_count += 1
            sessions.run_rounds(0.7)
        assert (
            "evicted" not in cluster.run_operator_command("events").stdout
        ), "a pause evicted a node"
        text = (
            f"expected 0 terminated sessions; actual {len(sessions.terminations)} of"
            f" {SESSION_COUNT} after {pause_count} pauses"
        )
        if not sessions.terminations:
            return False, text
        max_idle_ms = sessions.max_idle_s * 1000
        assert (
            max_idle_ms < IDLE_TIMEOUT_MS / 2
        ), f"the client itself was idle for {max_idle_ms:.0f} ms"
        name, reasons = sessions.terminations.popitem()
        is_lock_lost = isinstance(cluster.connect(1).execute("LOCK", name, "EX", "NOWAIT"), int)
        return (
            True,
            (
                f"{text};"
                f" client_max_idle_ms={max_idle_ms:.0f} is_lock_lost={is_lock_lost}"
                f" reason={reasons}"
            ),
        )


run_reproduction(reproduce_fault)
