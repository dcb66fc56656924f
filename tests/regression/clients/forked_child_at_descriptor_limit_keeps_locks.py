# case: CLIENT-191
"""The child of a Python process without a free descriptor prolongs its parent's locks.

The parent holds EX, has reached RLIMIT_NOFILE, and forks a worker. The parent is then killed. Its
lock must end, since a child "neither ends nor prolongs its parent's locks". The fork handler needs
a new socket to replace the inherited one, so the worker keeps the connection and the lock.

--control: the parent has one free descriptor.
"""

import os
import signal
import subprocess
import sys

from harness import Cluster, run_reproduction

PARENT_SOURCE = """
import contextlib, os, resource, sys, time
import interlock

client = interlock.Client(sys.argv[1])
lock = client.acquire("seat/1", "EX")
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
descriptors = []
with contextlib.suppress(OSError):
    while True:
        descriptors.append(os.open(os.devnull, os.O_RDONLY))
if "--control" in sys.argv:
    os.close(descriptors.pop())
if os.fork() == 0:
    print(os.getpid(), flush=True)
time.sleep(60)
"""


def reproduce_fault():
    with Cluster(2) as cluster:
        parent = cluster.start_process(
            "parent", sys.executable, "-c", PARENT_SOURCE, cluster.directory / "node-0.sock",
            *sys.argv[1:], stdout=subprocess.PIPE)
        worker_id = int(parent.stdout.readline())
        try:
            parent.kill()
            parent.wait()
            reply = cluster.connect(1).execute("LOCK", "seat/1", "EX", "TIMEOUT", 5000)
        finally:
            os.kill(worker_id, signal.SIGKILL)
    return not isinstance(reply, int), f"expected: a lock ID; actual: {reply}"


run_reproduction(reproduce_fault)
