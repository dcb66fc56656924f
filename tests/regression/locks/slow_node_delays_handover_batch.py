# case: LOCK-15 @race
"""In a drain, a slow demoted node delays requests for resources on which it has no lock.

Node 3 has a round trip of 0.8 s, and has been demoted. It keeps converting CR locks on names that
node 1 masters. Sessions on healthy nodes keep converting locks on other names of node 1, which is
then drained, undrained and drained again. Expected: those conversions stay fast, since after its
takeover a slow node delays only requests that may conflict with its locks.
Actual: they wait for its round trips.

--control: node 3 is as slow, but has no lock.
"""

import sys
import time

from harness import run_reproduction, start_thread, wait_until
from link_fixture import SlowLinkCluster

ROUND_TRIP_S = 0.8
MAX_DELAY_S = 0.6
SLOW_LOCK_COUNT = 0 if "--control" in sys.argv else 400
SESSION_COUNT = 8


def list_names(client, prefix, count):
    """Return `count` names whose directory node is node 1."""
    names = (f"{prefix}/{index}" for index in range(100 * count))
    names = (name for name in names if client.execute("LOCATE", name)[0] == 1)
    return [next(names) for _ in range(count)]


def convert_lock(client, lock_id, delays_s, stop_flags):
    while not stop_flags:
        for mode in ("EX", "NL"):
            start_time = time.monotonic()
            reply = client.execute("CONVERT", lock_id, mode)
            delays_s.append(time.monotonic() - start_time if reply == "OK" else float("inf"))
        time.sleep(0.001)


def change_slow_locks(client, lock_ids, stop_flags):
    while lock_ids and not stop_flags:
        for mode in ("NL", "CR"):
            for lock_id in lock_ids:
                client.execute("CONVERT", lock_id, mode, "ASYNC")
            time.sleep(0.1)


def run_drain():
    with SlowLinkCluster(4, extra_config="[policy]\nplacement = 'directory_node'\n") as cluster:
        slow_client = cluster.connect(3)
        slow_names = list_names(slow_client, "slow", SLOW_LOCK_COUNT)
        sessions, slow_locks = [], []
        for index, name in enumerate(list_names(slow_client, "row", SESSION_COUNT)):
            slow_locks += [slow_client.acquire_lock(slow_name, "CR")
                           for slow_name in slow_names[index::SESSION_COUNT]]
            client = cluster.connect(index % 2 * 2)
            sessions.append((client, client.acquire_lock(name, "NL")))
        cluster.delay_links({3}, ROUND_TRIP_S)
        assert wait_until(lambda: "demoted" in cluster.run_operator_command("events").stdout, 20)
        time.sleep(4)
        delays_s, stop_flags = [], []
        threads = [start_thread(convert_lock, *session, delays_s, stop_flags)
                   for session in sessions]
        threads.append(start_thread(change_slow_locks, slow_client, slow_locks, stop_flags))
        time.sleep(1)
        earlier_delay_s = max(delays_s)
        for command in ("drain", "undrain", "drain"):
            result = cluster.run_operator_command(command, 1)
            assert result.returncode == 0, result.stderr
            time.sleep(4)
        stop_flags.append(True)
        for thread in threads:
            thread.join()
    return (max(delays_s) > MAX_DELAY_S,
            f"longest conflict-free conversion: expected at most {MAX_DELAY_S} s, actual"
            f" {max(delays_s):.2f} s ({earlier_delay_s:.2f} s before the drain)")


run_reproduction(run_drain)
