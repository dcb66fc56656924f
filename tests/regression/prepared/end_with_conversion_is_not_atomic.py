# case: PREP-15 @race
"""TXN.END of a prepared transaction with pending ASYNC conversions is not one durable write.

A connection prepares LOCK_COUNT locks in PR, and queues a conversion to EX for each. It sends
TXN.END, and its node is killed some milliseconds later. Expected: the prepared transaction then has
all its locks or none.

--control: no conversion is pending.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until
from support.resp import encode_command

LOCK_COUNT = 3000
KILL_DELAYS_S = (0.002, 0.004, 0.008, 0.016, 0.032)


def run_pipeline(client, commands):
    client.socket.sendall(b"".join(encode_command(*command) for command in commands))
    return [client.read_reply() for _ in commands]


def count_locks_after_crash(cluster, global_id, delay_s):
    reader, session = cluster.connect(2), cluster.connect(1)
    requests = [("LOCK", f"{global_id}/{index}", "PR") for index in range(LOCK_COUNT)]
    run_pipeline(reader, requests)
    locks = run_pipeline(session, requests)
    assert session.execute("TXN.PREPARE", global_id) == "OK"
    if "--control" not in sys.argv:
        run_pipeline(session, [("CONVERT", lock, "EX", "ASYNC") for lock in locks])
    time.sleep(0.3)
    session.send("TXN.END")
    time.sleep(delay_s)
    cluster.stop_node(1)
    cluster.start_node(1)
    time.sleep(1.5)
    cluster.wait_until_healthy()
    assert wait_until(lambda: reader.get_info()["unrecovered"] == "0", 20)
    remaining_locks = reader.execute("PREPARED.LOCKS", global_id)
    assert isinstance(remaining_locks, list), remaining_locks
    return len(remaining_locks)


def run_scenario():
    with Cluster(3) as cluster:
        counts = [count_locks_after_crash(cluster, f"sale-{index}", delay_s)
                  for index, delay_s in enumerate(KILL_DELAYS_S)]
    return not set(counts) <= {0, LOCK_COUNT}, (
        f"prepared locks after each crash: expected 0 or {LOCK_COUNT}; actual {counts}")


run_reproduction(run_scenario)
