# case: CLIENT-191
"""The child of a Python process that has lowered RLIMIT_NOFILE keeps its dead parent's locks.

The process has three clients whose descriptors lie above its new limit. It forks, and exits. The
node must release all three locks. The fork handler fails in dup2() for the first socket, and never
reaches the others.

--control: the process keeps its limit.
"""

import os
import resource
import sys
import time

from harness import Cluster, run_reproduction, wait_until

import interlock

NAMES = ("seat-1", "seat-2", "seat-3")


def run_parent(socket_path, child_input):
    files = [open(os.devnull) for _ in range(80)]
    clients = [interlock.Client(socket_path) for _ in NAMES]
    locks = [client.acquire(name, "EX") for client, name in zip(clients, NAMES)]
    for file in files:
        file.close()
    if "--control" not in sys.argv:
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
    if os.fork() == 0:
        os.read(child_input, 1)
    os._exit(0 if locks else 2)


def reproduce_fault():
    with Cluster(1) as cluster:
        socket_path = cluster.directory / "node-0.sock"
        child_input, child_output = os.pipe()
        if (parent_id := os.fork()) == 0:
            os.close(child_output)
            run_parent(socket_path, child_input)
        assert os.waitpid(parent_id, 0)[1] == 0
        start_time = time.monotonic()
        with interlock.Client(socket_path) as observer:
            wait_until(lambda: not any(map(observer.query_resource, NAMES)), 3)
            held_names = list(filter(observer.query_resource, NAMES))
        os.close(child_output)
    return bool(held_names), (
        f"held {time.monotonic() - start_time:.1f} s after the parent's exit: {held_names}")


run_reproduction(reproduce_fault)
