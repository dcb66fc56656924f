# case: SOCK-5
"""On a RESP3 connection, a command whose reply was written but never delivered is not recorded.

A client caches a page under PR, and another waits for EX. The node pauses for 0.7 s, which evicts
nobody. The client sends LEASE, times out, closes its connection, and repeats LEASE on a new one, as
a library does. The close gives the lock to the waiter. Expected: the repeat gets LOCKSLOST.

--control uses RESP2.
"""

import sys
import time

import harness

PROTOCOL = 2 if "--control" in sys.argv else 3
TRIAL_COUNT = 5


class ReconnectedClient(harness.Client):
    """Does not await the reply to HELLO, since the node is paused."""

    def execute(self, *_arguments):
        self.send("HELLO", PROTOCOL)


def run_trial(cluster, name):
    client = cluster.connect(0)
    client.execute("HELLO", PROTOCOL)
    client.acquire_lock(name, "PR")
    writer = cluster.connect(1)
    writer.send("LOCK", name, "EX")
    time.sleep(0.7)
    cluster.pause_node(0)
    client.send("LEASE")
    assert client.read_reply(0.5) == harness.NO_REPLY
    client.close()
    successor = ReconnectedClient(cluster.directory / "node-0.sock")
    time.sleep(0.2)
    cluster.resume_node(0)
    successor.read_reply()
    assert isinstance(writer.read_reply(), int)
    successor.send("LEASE")
    reply = successor.read_reply()
    return reply if isinstance(reply, int) else reply.split()[0]


def check_repeats():
    with harness.Cluster(2, extra_config="[timing]\nsuspicion_timeout_ms = 3000\n") as cluster:
        replies = [run_trial(cluster, f"page/{index}") for index in range(TRIAL_COUNT)]
        return any(isinstance(reply, int) and reply > 0 for reply in replies), (
            "expected: LOCKSLOST for each LEASE, since another node holds the lost lock in EX;"
            f" actual: {replies}")


harness.run_reproduction(check_repeats)
