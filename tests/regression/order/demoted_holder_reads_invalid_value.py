# case: ORDER-7 @race
"""A demoted node reads a value as invalid, although it holds that resource in PR with a valid one.

Node 2 masters the name, and is paused until its demotion. When it resumes, a further PR request
can reach the new master before its restored lock.

--control leaves the pause out.
"""

import sys
import time

from harness import Cluster, encode_command, run_reproduction

ROW_COUNT = 30000  # They lengthen the restoration.
READ_COUNT = 100


def reproduce():
    with Cluster(3, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        holder, reader = cluster.connect(2), cluster.connect(2)
        names = (f"fare/{index}" for index in range(1000))
        name = next(name for name in names if holder.execute("LOCATE", name)[0] == 2)
        lock_id = holder.acquire_lock(name, "EX")
        assert holder.execute("VALUE.SET", lock_id, "42") == "OK"
        assert holder.execute("CONVERT", lock_id, "PR") == "OK"
        holder.socket.sendall(
            b"".join(encode_command("LOCK", f"row/{index}", "EX") for index in range(ROW_COUNT))
        )
        assert all(isinstance(holder.read_reply(), int) for _ in range(ROW_COUNT))
        if "--control" not in sys.argv:
            cluster.pause_node(2)
        reader.socket.sendall(encode_command("LOCK", name, "PR") * READ_COUNT)
        time.sleep(0.4)
        cluster.resume_node(2)
        lock_ids = [reader.read_reply() for _ in range(READ_COUNT)]
        values = {reader.execute("VALUE.GET", lock_id) for lock_id in lock_ids}
    assert values <= {"42", None}, f"unexpected replies: {values}"
    return None in values, f"values: expected only 42, actual {values}"


run_reproduction(reproduce)
