# case: LOCK-2 @race
"""A delegated lock is not restored after the destination of its handover has crashed.

Node 0 has a delegation for PR on a table that node 1 masters, and 100,000 other locks. Node 2 is
undrained, as in a join, and gets the table. It crashes before its RebindMessage has reached node 0.
Node 0 then grants PR under the delegation, after it has learned of the eviction and before the last
flush marker has arrived. Two slow links of node 0 widen these two windows. Node 4 requests EX.

Expected: EX is not granted while node 0 holds PR, and only node 2 is evicted.
--control lets the handover finish before the crash.
"""

import re
import sys
import time

from harness import run_reproduction, wait_until
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

BALLAST_COUNT = 100_000


def acquire_ballast(client):
    for first_index in range(0, BALLAST_COUNT, 1000):
        client.socket.sendall(b"".join(b"LOCK row/%d NL\r\n" % index
                                       for index in range(first_index, first_index + 1000)))
        assert all(isinstance(client.read_reply(), int) for _ in range(1000))


def drain_destination(cluster, client):
    """Return a name that the drain of node 2 has moved to node 1."""
    names = [name for name in map("table/{}".format, range(1000))
             if client.execute("LOCATE", name)[0] == 2]
    assert cluster.run_operator_command("drain", 2).returncode == 0
    return next(name for name in names if client.execute("LOCATE", name)[0] == 1)


def set_round_trip(cluster, peer_id, round_trip_s):
    for link in ((0, peer_id), (peer_id, 0)):
        cluster.proxies[link].round_trip_s = round_trip_s


def reproduce():
    with SlowLinkCluster(8, linked_ids=(0, 2, 3)) as cluster:
        ballast, reader, destination, writer = map(cluster.connect, (0, 0, 2, 4))
        name = drain_destination(cluster, writer)
        acquire_ballast(ballast)
        writer.acquire_lock(name, "NL")  # Adaptive placement then leaves the name on node 1.
        for _ in range(50):
            reader.execute("UNLOCK", reader.acquire_lock(name, "PR"))
        assert writer.execute("LOCATE", name) == [1, 1]

        set_round_trip(cluster, 2, 0.7)
        assert cluster.run_operator_command("undrain", 2, "--no-wait").returncode == 0
        assert wait_until(lambda: destination.get_info()["mastered_lock_count"] != "0", 20)
        time.sleep(2 if "--control" in sys.argv else 0.17)
        set_round_trip(cluster, 3, 0.2)
        cluster.stop_node(2)
        assert wait_until(lambda: "2" not in reader.get_info()["member_ids"].split(","), 10)
        reader.acquire_lock(name, "PR")
        is_granted = isinstance(writer.execute("LOCK", name, "EX", "TIMEOUT", 3000), int)
        lease_ms = reader.execute("LEASE")
        time.sleep(5)
        evicted_ids = sorted(set(re.findall(r"node (\d) \(incarnation \d+\) evicted",
                                            cluster.read_log("node-5"))))
    return (is_granted or evicted_ids != ["2"],
            f"EX beside PR: {is_granted=} {lease_ms=} {evicted_ids=}")


enter_private_namespace()
run_reproduction(reproduce)
