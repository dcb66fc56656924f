# case: SOCK-15 @race
"""A program that starts directly after its node's exec still gets LOCKSLOST for ever.

That is the order of `interlock node & program`, and of `After=` with the unit's `Type=exec`. The
node has never run before. Expected: LOCK succeeds, since the node has not started after the
process.

--control: the program starts 0.5 s later.
"""

import subprocess
import sys
import time

from harness import Cluster, run_reproduction

TRIAL_COUNT = 5
CLIENT_SOURCE = """
import socket, sys, time
connection = socket.socket(socket.AF_UNIX)
while connection.connect_ex(sys.argv[1]) != 0:
    time.sleep(0.05)
connection.sendall(b"LOCK seat EX\\r\\n")
print(connection.recv(999).split()[0].decode())
"""


def run_trial():
    cluster = Cluster(1)
    try:
        cluster.start_disk()
        cluster.start_node(0)
        if "--control" in sys.argv:
            time.sleep(0.5)
        program = cluster.start_process(
            "client", sys.executable, "-c", CLIENT_SOURCE, cluster.directory / "node-0.sock",
            stdout=subprocess.PIPE, text=True)
        return program.communicate(timeout=30)[0].strip()
    finally:
        cluster.__exit__()


def start_program_with_node():
    replies = [run_trial() for _ in range(TRIAL_COUNT)]
    return "-LOCKSLOST" in replies, f"expected: lock IDs; actual: {replies}"


run_reproduction(start_program_with_node)
