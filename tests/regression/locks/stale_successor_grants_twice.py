# case: LOCK-1 @race
# case: LOCK-1 --token @race
"""A successor from a recalled chain of direct grants is used again, so two nodes hold EX.

No process fails, and the settings are the defaults. Node 0 masters the name, and its link to node 2
has a round trip of 0.2 s. Node 1 holds EX, node 3 holds NL, and two EX requests of node 2 are
queued. Node 1 writes the value and converts down to PR, which recalls the chain, and then releases.
Node 2 accepts the direct grant of the next chain before that recall has reached it. Node 3 converts
to EX, which is queued ahead of node 2's second request. Node 2 releases its first lock, and thereby
grants the second one directly, under the recalled plan. The master grants node 3.

Expected: node 3 and the second request of node 2 never hold EX together, each fencing token exceeds
the earlier ones, and no node is evicted.
--token omits the conversion of node 3. The second request's fencing token is then too low.
--control adds no delay to the link.
"""

import sys
import time

from harness import NO_REPLY, run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

ROUND_TRIP_S = 0.2


def wait_for_push(client, push_type, timeout_s):
    deadline = time.monotonic() + timeout_s
    while (push := client.read_push(deadline - time.monotonic())) != NO_REPLY:
        if push[0] == push_type:
            return True
    return False


def request_lock(client, name):
    lock = client.acquire_lock(name, "EX", "ASYNC")
    assert wait_for_push(client, "queued", 5), "the request was not queued"
    return lock


def reproduce():
    with SlowLinkCluster(4, linked_ids=(0, 2)) as cluster:
        holder, first, second, converter = map(cluster.connect, (1, 2, 2, 3))
        name = next(name for name in map("row/{}".format, range(1000))
                    if holder.execute("LOCATE", name)[0] == 0)
        converter_lock = converter.acquire_lock(name, "NL")
        holder_lock = holder.acquire_lock(name, "EX")
        tokens = [int(holder.execute("LOCK.TOKEN", holder_lock))]
        cluster.delay_links({2}, 0 if "--control" in sys.argv else ROUND_TRIP_S)
        first_lock, second_lock = request_lock(first, name), request_lock(second, name)
        time.sleep(0.5)

        assert holder.execute("VALUE.SET", holder_lock, "version 1") == "OK"
        assert holder.execute("CONVERT", holder_lock, "PR") == "OK"
        time.sleep(ROUND_TRIP_S / 20)
        assert holder.execute("UNLOCK", holder_lock) == "OK"
        assert wait_for_push(first, "granted", 5), "the first request was not granted"
        tokens.append(int(first.execute("LOCK.TOKEN", first_lock)))
        if "--token" not in sys.argv:
            assert converter.execute("CONVERT", converter_lock, "EX", "ASYNC") == "OK"
            time.sleep(ROUND_TRIP_S / 20)
        first.send("UNLOCK", first_lock)

        # Neither of the two remaining locks is released.
        holder_count, deadline = 0, time.monotonic() + 2
        while time.monotonic() < deadline and holder_count < 2:
            if wait_for_push(second, "granted", 0.002):
                holder_count += 1
                tokens.append(int(second.execute("LOCK.TOKEN", second_lock)))
            holder_count += wait_for_push(converter, "granted", 0.002)
        writes = [client.execute("DISK.WRITE", 0, "sold", name)[:3]
                  for client in (converter, second)]
        time.sleep(1.5)
        is_evicted = "evicted" in cluster.read_log("node-0")
    has_fault = holder_count == 2 or tokens != sorted(set(tokens)) or is_evicted
    return has_fault, (f"ex_holder_count={holder_count} guarded_writes={writes} "
                       f"tokens={[token % 2**37 for token in tokens]} {is_evicted=}")


enter_private_namespace()
run_reproduction(reproduce)
