# case: ORDER-3 @race
# case: ORDER-3 --kill @race
"""A takeover queues a compatible request because of a later one, without a bound.

Node 0 holds a table in CW, and a PR request is queued. The table's master, node 2, is paused.
Node 1 then requests CR, which is compatible with CW and PR, and afterwards EX in another session.
Expected: CR is granted, or gets TRYAGAIN, within 10 s.
The master resumes after 0.3 s, or with --kill is killed then. With --control there is no fault.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction

MASTER_ID = 2
MAX_DELAY_S = 10
OBSERVATION_S = 14
TABLE_COUNT = 8


def find_names(client):
    names = (f"table/{index}" for index in range(200))
    return [name for name in names if client.execute("LOCATE", name)[0] == MASTER_ID][:TABLE_COUNT]


def has_outcome(client, deadline):
    while (push := client.read_push(deadline - time.monotonic())) != NO_REPLY:
        if push[0] in ("granted", "failed"):
            return True
    return False


def reproduce_wait():
    with Cluster(3) as cluster:
        holder, index_builder, ddl_client = (
            cluster.connect(0),
            cluster.connect(0),
            cluster.connect(1),
        )
        readers = {name: cluster.connect(1) for name in find_names(holder)}
        for name in readers:
            holder.acquire_lock(name, "CW")
            index_builder.acquire_lock(name, "PR", "ASYNC")
            push = index_builder.read_push()
            assert push[0] == "queued", f"expected a queued push, got {push}"
        if "--control" not in sys.argv:
            cluster.pause_node(MASTER_ID)
        deadline = time.monotonic() + OBSERVATION_S
        for name, reader in readers.items():
            reader.acquire_lock(name, "CR", "ASYNC")
        time.sleep(0.005)
        for name in readers:
            ddl_client.acquire_lock(name, "EX", "ASYNC")
        time.sleep(0.3)
        (cluster.stop_node if "--kill" in sys.argv else cluster.resume_node)(MASTER_ID)
        pending_names = [
            name for name, reader in readers.items() if not has_outcome(reader, deadline)
        ]
        for name in pending_names[:1]:
            entries = [
                dict(zip(entry[::2], entry[1::2])) for entry in holder.execute("LOCK.QUERY", name)
            ]
            print(
                "(held_mode, requested_mode):",
                [(entry["held_mode"], entry["requested_mode"]) for entry in entries],
            )
        return (
            bool(pending_names),
            (
                f"expected: all {len(readers)} CR requests end within {MAX_DELAY_S} s; "
                f"actual: {len(pending_names)} are pending after {OBSERVATION_S} s"
            ),
        )


run_reproduction(reproduce_wait)
