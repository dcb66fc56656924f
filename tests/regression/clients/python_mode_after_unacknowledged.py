# case: CLIENT-29 @race
# case: CLIENT-29 --own-node @race
"""After convert(lower mode, persistent=True) raises UnacknowledgedError, lock.mode is still EX.

The master is paused for 0.5 s, which evicts nobody. --control omits the pause. --own-node pauses
the holder's node instead, after which the call must not raise an error that implies the old mode.
"""

import sys
import threading

import harness
import interlock


def reproduce():
    with harness.Cluster(3) as cluster:
        clients = [interlock.Client(cluster.directory / f"node-{node_id}.sock")
                   for node_id in range(3)]
        null_lock = clients[1].acquire("seat", "NL")
        master_id = clients[1].locate("seat").master
        holder, competitor = (clients[node_id] for node_id in range(3) if node_id != master_id)
        lock = holder.acquire("seat", "EX", persistent=True)
        paused_id, pause_time, timeout = ((clients.index(holder), 0.6, 0.001)
                                          if "--own-node" in sys.argv else (master_id, 0.5, 0.2))
        timer = threading.Timer(pause_time, cluster.resume_node, [paused_id])
        if "--control" not in sys.argv:
            cluster.pause_node(paused_id)
        timer.start()
        outcome = "returned"
        try:
            lock.convert("PR", persistent=True, timeout=timeout)
        except interlock.InterlockError as error:
            outcome = f"raised {type(error).__name__}"
        timer.join()
        try:
            other_lock = competitor.acquire("seat", "PR", timeout=2)
            other_mode = other_lock.mode
        except interlock.LockTimeoutError:
            other_mode = None
        mode = lock.mode
        null_lock.release()
        return ((mode == "EX" or outcome == "raised LockTimeoutError") and other_mode == "PR",
                f"convert {outcome}; lock.mode is {mode}, and another node's is {other_mode}")


harness.run_reproduction(reproduce)
