# case: DISK-10 @manual @race
"""A backup that starts while nodes write must not delay the eviction of a failed node.

Six of eight nodes write 1 MiB blocks continuously. `interlock backup` starts, node 1 is killed
while it holds EX, and node 0 requests that lock. This is repeated up to 5 times. --control omits
the backup.
"""

import contextlib
import subprocess
import sys
import time

from block_writer import make_writer_source
from harness import BINARY, Cluster, run_reproduction, wait_until

WRITER_SOURCE = make_writer_source(block_size=1 << 20)
NODE_COUNT = 8
ROUND_COUNT = 5
OBSERVATION_TIME_S = 40
MAX_GRANT_DELAY_S = 5


def acquire_on_new_connection(cluster, node_id, name):
    connections = []

    def try_acquire():
        with contextlib.suppress(OSError):
            connections.append(cluster.connect(node_id))
            return isinstance(connections[-1].execute("LOCK", name, "EX"), int)

    assert wait_until(try_acquire, 60), f"node {node_id} granted no lock"
    return connections[-1]


def measure_grant_delay(cluster, name):
    """Return the time from the kill to the grant, and the earlier replies with their times."""
    holder, waiter = acquire_on_new_connection(cluster, 1, name), cluster.connect(0)
    command = (BINARY, "backup", "-", "--config", cluster.get_config_path("disk"))
    backup = cluster.start_process(
        "backup", *(["true"] if "--control" in sys.argv else command), stdout=subprocess.DEVNULL
    )
    time.sleep(0.5)
    cluster.stop_node(1)
    kill_time, refusals = time.monotonic(), []
    while time.monotonic() < kill_time + OBSERVATION_TIME_S:
        reply = waiter.execute(
            "LOCK", name, "EX", timeout_s=kill_time + OBSERVATION_TIME_S - time.monotonic()
        )
        if isinstance(reply, int):
            break
        assert not reply.startswith("FENCED"), "node 0 was evicted"
        refusals.append(f"{reply.split()[0]} at {time.monotonic() - kill_time:.1f} s")
        time.sleep(0.1)
    delay_s = time.monotonic() - kill_time
    holder.close()
    backup.kill()
    return round(delay_s, 1), refusals


def kill_node_during_backup():
    writer_ids = range(2, NODE_COUNT)
    with Cluster(NODE_COUNT, embedded_ids=writer_ids) as cluster:
        writers = [cluster.start_embedded_node(node_id, WRITER_SOURCE) for node_id in writer_ids]
        assert all(writer.stdout.readline() == "ready\n" for writer in writers)
        for writer in writers:
            print(file=writer.stdin, flush=True)
        time.sleep(2)
        delays_s = []
        for round_index in range(ROUND_COUNT):
            delay_s, refusals = measure_grant_delay(cluster, f"seat/{round_index}")
            print(f"round {round_index}: delay_s={delay_s} refusals={refusals[:5]}", flush=True)
            delays_s.append(delay_s)
            if delay_s > MAX_GRANT_DELAY_S:
                print(cluster.read_log("node-0")[-1500:], cluster.read_log("disk")[-600:])
                break
            cluster.start_node(1)
        return (
            max(delays_s) > MAX_GRANT_DELAY_S,
            (
                f"expected: a killed node's lock is granted within {MAX_GRANT_DELAY_S} s; "
                f"actual: after {delays_s} s (observed for at most {OBSERVATION_TIME_S} s)"
            ),
        )


run_reproduction(kill_node_during_backup)
