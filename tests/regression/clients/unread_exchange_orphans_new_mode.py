# case: CLIENT-31 @race
"""A client that dies with an unread grant of a conversion between CW and PR loses its old mode.

The persistent lock holds both modes until the client has read the grant. The client never does,
but its orphan has only the new mode, so another node gets a mode that conflicts with the old one.
--control ends the connection with CLIENT KILL instead of closing it.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until


def run_trial(cluster, old_mode, new_mode):
    name = f"table/{old_mode}"
    owner, blocker, observer = cluster.connect(0), cluster.connect(1), cluster.connect(1)
    client_id = owner.execute("CLIENT", "ID")
    lock = owner.acquire_lock(name, old_mode, "PERSISTENT")
    blocker.acquire_lock(name, old_mode)
    assert owner.execute("CONVERT", lock, new_mode, "ASYNC") == "OK"
    assert owner.read_push()[0] == "queued"
    assert blocker.execute("UNLOCKALL") == 1
    time.sleep(0.2)  # The `granted` push stays unread.
    reply = observer.execute("LOCK", name, new_mode, "NOWAIT")
    assert str(reply).startswith("CONFLICT"), f"expected both modes to be held, got {reply}"
    if "--control" in sys.argv:
        assert cluster.connect(0).execute("CLIENT", "KILL", "ID", client_id) == 1
    else:
        owner.close()
    assert wait_until(lambda: observer.execute("ORPHAN.LIST", "NAME", name), 5), "no orphan"
    (orphan,) = observer.execute("ORPHAN.LIST", "NAME", name)
    orphan_mode = dict(zip(orphan[::2], orphan[1::2]))["held_mode"]
    reply = observer.execute("LOCK", name, new_mode, "NOWAIT")
    return isinstance(reply, int), f"held {old_mode}, orphan {orphan_mode}, {new_mode}: {reply}"


def run_scenario():
    with Cluster(2) as cluster:
        trials = [run_trial(cluster, *modes) for modes in (("CW", "PR"), ("PR", "CW"))]
    return any(is_granted for is_granted, _ in trials), "; ".join(text for _, text in trials)


run_reproduction(run_scenario)
