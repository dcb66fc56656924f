# case: SOCK-12
"""A process that starts after its node, but before that has joined, gets LOCKSLOST for ever.

The node waits for its disk, as at a boot. A program starts 1 s after it, waits for the socket, and
opens its only connection. None of the manual's three conditions holds. Expected: LOCK succeeds.

--control: the program starts after the node has joined.
"""

import subprocess
import sys
import time

from harness import Cluster, run_reproduction, wait_until

CLIENT_SOURCE = """
import socket, sys, time
connection = socket.socket(socket.AF_UNIX)
while connection.connect_ex(sys.argv[1]) != 0:
    time.sleep(0.05)
connection.sendall(b"LOCK seat EX\\r\\n")
print(connection.recv(999).split()[0].decode())
"""


def reproduce_fault():
    cluster = Cluster(1)
    try:
        socket_path = cluster.directory / "node-0.sock"
        cluster.start_node(0)
        time.sleep(1)
        if "--control" in sys.argv:
            cluster.start_disk()
            assert wait_until(socket_path.exists, 20)
        program = cluster.start_process("client", sys.executable, "-c", CLIENT_SOURCE, socket_path,
                                        stdout=subprocess.PIPE, text=True)
        if "--control" not in sys.argv:
            time.sleep(0.2)
            cluster.start_disk()
        reply = program.communicate(timeout=30)[0].strip()
    finally:
        cluster.__exit__()
    assert reply.startswith((":", "-LOCKSLOST")), reply
    return reply == "-LOCKSLOST", f"expected: a lock ID; actual: {reply}"


run_reproduction(reproduce_fault)
