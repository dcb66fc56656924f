# case: CLIENT-27
"""Python's release() in a finalizer does not release, so a persistent lock is orphaned.

Trigger: no fault. An object owns its client, and releases a persistent lock in __del__. It is
collected in a reference cycle, or at the interpreter's exit. --control uses a plain `del`.
"""

import subprocess
import sys
import time

from harness import Cluster, run_reproduction

APPLICATION_SOURCE = """
import gc, sys
sys.path.insert(0, "python")
import interlock

class Booking:
    def __init__(self):
        self.lock = interlock.Client(sys.argv[1]).acquire(sys.argv[2], "EX", persistent=True)

    def __del__(self):
        try:
            self.lock.release()
            print("returned")
        except Exception as error:
            print(type(error).__name__)

booking = Booking()
"""
ENDINGS = {"del": "del booking"} if "--control" in sys.argv else {
    "cycle": "booking.owner = booking; del booking; gc.collect()", "exit": ""}


def run_scenario():
    outcomes = {}
    with Cluster(1) as cluster:
        for name, ending in ENDINGS.items():
            output = subprocess.check_output([sys.executable, "-c", APPLICATION_SOURCE + ending,
                                              cluster.directory / "node-0.sock", name], text=True)
            assert output, f"{name}: the finalizer did not run"
            time.sleep(0.2)
            orphans = cluster.connect(0).execute("ORPHAN.LIST", "NAME", name)
            outcomes[name] = (output.strip(), len(orphans))
    return set(outcomes.values()) != {("returned", 0)}, (
        f"release() and orphan count: expected ('returned', 0), actual {outcomes}")


run_reproduction(run_scenario)
