# case: API-42 @race
"""A node that was paused and evicted answers VALUE.GET with an overwritten value.

The pause begins while the node serves many connections. Another node then writes the value block,
and the commands are sent after that. --control pauses an idle node.
"""

import contextlib
import sys
import time

from harness import Cluster, run_reproduction

CONNECTION_COUNT = 400
RUN_TIMES = (0.0003, 0.0006, 0.001, 0.002, 0.004)  # Seconds from the input until the pause.


def count_stale_values(run_time):
    with Cluster(2) as cluster, contextlib.ExitStack() as stack:
        writer, readers = cluster.connect(1), [cluster.connect(0) for _ in range(CONNECTION_COUNT)]
        for reader in readers:
            stack.callback(reader.close)
        write_lock = writer.acquire_lock("seat", "EX")
        assert writer.execute("VALUE.SET", write_lock, "free") == "OK"
        assert writer.execute("CONVERT", write_lock, "NL") == "OK"
        read_locks = [reader.acquire_lock("seat", "PR") for reader in readers]
        cluster.pause_node(0)
        for reader in readers:
            reader.send("PING")
        cluster.resume_node(0)
        time.sleep(0.2 if "--control" in sys.argv else run_time)
        cluster.pause_node(0)
        assert writer.execute("CONVERT", write_lock, "EX") == "OK"
        assert writer.execute("VALUE.SET", write_lock, "sold") == "OK"
        assert writer.execute("CONVERT", write_lock, "NL") == "OK"
        for reader, read_lock in zip(readers, read_locks):
            reader.send("VALUE.GET", read_lock)
        cluster.resume_node(0)
        assert all(reader.read_reply() == "PONG" for reader in readers)
        return [reader.read_reply() for reader in readers].count("free")


def run_scenario():
    counts = [count_stale_values(run_time) for run_time in RUN_TIMES]
    return any(counts), f"stale values in each trial: expected none, actual {counts}"


run_reproduction(run_scenario)
