# case: DISK-10 @manual @race
"""A backup under sustained writes blocks every membership change.

Six nodes keep 1 MiB writes in flight. `interlock backup` starts, and node 6 is killed 0.5 s later.
Node 7 then requests the lock that node 6 held, and a free name whose directory node was node 6.
It repeats each request after TRYAGAIN.
The snapshot waits for an exclusive lock that overlapping writes starve, and meanwhile holds the
mutex that an eviction needs. The stall has a random length, so there are up to 3 rounds.

--control: the same load and kill, without the backup.
"""

import subprocess
import sys
import time

from disk_fixture import WRITER_SOURCE
from harness import BINARY, Cluster, run_reproduction, start_thread, wait_until

WRITER_COUNT, VICTIM_ID, REQUESTER_ID = 6, 6, 7
ROUND_COUNT = 3
RETRY_TIMEOUT_S = 40
MAX_DELAY_S = 10


def measure_request(cluster, name, results):
    client = cluster.connect(REQUESTER_ID)
    start_time = time.monotonic()
    outcome = "still refused with TRYAGAIN"
    while time.monotonic() - start_time < RETRY_TIMEOUT_S:
        reply = client.execute("LOCK", name, "EX")
        if isinstance(reply, int):
            outcome = "granted"
            break
        assert reply.startswith("TRYAGAIN"), f"LOCK {name}: {reply}"
        time.sleep(0.1)
    results[name] = (time.monotonic() - start_time, outcome)
    client.close()


def connect_to_victim(cluster):
    clients = []

    def is_connected():
        try:
            clients.append(cluster.connect(VICTIM_ID))
        except OSError:
            pass
        return clients

    assert wait_until(is_connected, 20), cluster.read_log(f"node-{VICTIM_ID}")
    return clients[0]


def run_round(cluster, round_index):
    held_name, free_name = f"seat/{round_index}", f"@{VICTIM_ID}/free/{round_index}"
    holder = connect_to_victim(cluster)
    holder.acquire_lock(held_name, "EX")
    if "--control" not in sys.argv:
        cluster.start_process(
            "backup",
            BINARY,
            "backup",
            "-",
            "--config",
            cluster.get_config_path("disk"),
            stdout=subprocess.DEVNULL,
        )
    time.sleep(0.5)
    cluster.stop_node(VICTIM_ID)
    results = {}
    for thread in [
        start_thread(measure_request, cluster, name, results) for name in (held_name, free_name)
    ]:
        thread.join()
    for name, (delay_s, outcome) in results.items():
        print(f"round {round_index}: LOCK {name} EX: {outcome} after {delay_s:.1f} s")
    return max(results.values())


def reproduce_bug():
    with Cluster(WRITER_COUNT + 2, embedded_ids=range(WRITER_COUNT)) as cluster:
        writers = [
            cluster.start_embedded_node(node_id, WRITER_SOURCE) for node_id in range(WRITER_COUNT)
        ]
        assert all(
            writer.stdout.readline() == "ready\n" for writer in writers
        ), "a writer did not join"
        cluster.wait_until_healthy()
        for writer in writers:
            writer.stdin.write("\n")
        time.sleep(2)
        results = []
        for round_index in range(ROUND_COUNT):
            results.append(run_round(cluster, round_index))
            if results[-1][0] > MAX_DELAY_S:
                break
            cluster.start_node(VICTIM_ID)
        delay_s, outcome = max(results)
        if "--control" not in sys.argv:
            print(f"backup output: {cluster.read_log('backup').strip()!r}")
        assert all(writer.poll() is None for writer in writers), "a writer exited"
        return (
            delay_s > MAX_DELAY_S,
            (
                f"expected: a grant within {MAX_DELAY_S} s of the kill; actual: {outcome} after"
                f" {delay_s:.1f} s"
            ),
        )


run_reproduction(reproduce_bug)
