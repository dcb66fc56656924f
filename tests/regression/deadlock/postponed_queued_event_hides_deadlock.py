# case: DL-102
# case: DL-106 --pause
"""Two Python clients that lock in opposite orders get no DeadlockError while a fence agent runs.

Node 2 masters two rows, and has a CR lock on each when it crashes. Its fence agent takes 12 s. Two
clients on healthy nodes each hold one row in PW, outside a transaction, and request the other.
Expected: one gets DeadlockError within 2 s.
Actual: they get TryAgainError some seconds later.

--pause: there is no agent, `suspicion_timeout_ms` is 20 s, and node 2 pauses instead.
--control: the clients take the same locks in transactions.
"""

import queue
import sys
import time

import interlock
from harness import Cluster, run_reproduction, start_thread
from interlock import Mode
from operator_fixture import configure_fence_agents

AGENT_SOURCE = "#!/bin/sh\nif grep -q 'action=off'; then sleep 12; fi\n"
HAS_PAUSE = "--pause" in sys.argv
FAULT_DELAY_S = 1
REQUEST_DELAY_S = 2


def lock_rows(socket_path, names, request_time, outcomes):
    client = interlock.Client(socket_path)
    owner = client.begin_transaction() if "--control" in sys.argv else client
    locks = [owner.acquire(names[0], Mode.PW)]
    outcomes.put("held")
    time.sleep(request_time - time.monotonic())
    try:
        locks.append(owner.acquire(names[1], Mode.PW))
        outcomes.put("granted")
    except interlock.InterlockError as error:
        outcomes.put(type(error).__name__)
    time.sleep(1)


def run_clients():
    cluster = Cluster(3, extra_config="[timing]\nsuspicion_timeout_ms = 20000\n" * HAS_PAUSE)
    if not HAS_PAUSE:
        configure_fence_agents(cluster, AGENT_SOURCE)
    with cluster:
        reader = cluster.connect(2)
        names = [name for name in map("row/{}".format, range(100))
                 if reader.execute("LOCATE", name)[0] == 2][:2]
        for name in names:
            reader.acquire_lock(name, "CR")
        outcomes = queue.SimpleQueue()
        request_time = time.monotonic() + FAULT_DELAY_S + REQUEST_DELAY_S
        for node_id, order in enumerate((names, names[::-1])):
            socket_path = str(cluster.directory / f"node-{node_id}.sock")
            start_thread(lock_rows, socket_path, order, request_time, outcomes)
        assert [outcomes.get(timeout=FAULT_DELAY_S) for _ in names] == ["held"] * 2
        (cluster.pause_node if HAS_PAUSE else cluster.stop_node)(2)
        outcome = outcomes.get(timeout=30)
        duration_s = time.monotonic() - request_time
    return (outcome != "DeadlockError" or duration_s > 2,
            f"first outcome: expected DeadlockError within 2 s, actual {outcome} after"
            f" {duration_s:.2f} s")


run_reproduction(run_clients)
