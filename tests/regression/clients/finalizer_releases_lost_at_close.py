# case: CLIENT-40
"""release() returns in finalizers, but close() or the exit then orphans those persistent locks.

No fault. The automatic collector runs on the client's thread while that parses a reply.
With --control, gc.collect() runs the same finalizers on the main thread.
"""

import subprocess
import sys
import time

from harness import Cluster, run_reproduction

APPLICATION_SOURCE = """
import gc, sys, threading
import interlock

socket_path, ending, is_control = sys.argv[1], sys.argv[2], "--control" in sys.argv
thread_names = []

class Booking:
    def __init__(self, lock):
        self.lock, self.owner = lock, self

    def __del__(self):
        self.lock.release()
        thread_names.append(threading.current_thread().name)

client = interlock.Client(socket_path)
locks = [client.acquire(f"{ending}/{index}", "EX", persistent=True) for index in range(50)]
gc.collect()
for lock in locks:
    Booking(lock)
if is_control:
    gc.collect()
client.query_resource("table")
assert len(thread_names) == len(locks), len(thread_names)
print(set(thread_names))
if ending == "close":
    client.close()
"""


def run_scenario():
    outcomes = {}
    with Cluster(3) as cluster:
        observer = cluster.connect(1)
        for _ in range(400):
            observer.acquire_lock("table", "CW")
        for ending in ["close", "exit"] * 10:
            subprocess.check_output([sys.executable, "-c", APPLICATION_SOURCE,
                                     cluster.directory / "node-0.sock", ending, *sys.argv[1:]])
            time.sleep(0.3)
            orphans = observer.execute("ORPHAN.PURGE", "PREFIX", ending)
            assert isinstance(orphans, list), orphans
            outcomes.setdefault(ending, []).append(len(orphans))
    return any(map(any, outcomes.values())), f"orphans of 50 released locks: {outcomes}"


run_reproduction(run_scenario)
