# case: NODE-24 @race @manual
"""The end of one large prepared transaction gets a healthy node evicted, with no fault.

Node 2 takes LOCK_COUNT persistent locks in one transaction with a label of 255 bytes, and ends it
at 1 Gbit/s. --control takes plain locks.
"""

import subprocess
import sys
import time

from harness import Cluster, encode_command, run_reproduction
from packet_filter import enter_private_namespace

LOCK_COUNT = 2_000_000
OPTIONS = [] if "--control" in sys.argv else ["PERSISTENT"]


def reproduce():
    with Cluster(3) as cluster:
        owner = cluster.connect(2)
        assert owner.execute("TXN.LABEL", "x" * 255) == "OK"
        for start in range(0, LOCK_COUNT, 1000):
            owner.socket.sendall(b"".join(
                encode_command("LOCK", f"row/{start + index}", "EX", "ASYNC", *OPTIONS)
                for index in range(1000)))
            data = b""
            while data.count(b"granted") < 1000 or not data.endswith(b"EX\r\n"):
                data += owner.socket.recv(1 << 20)
                assert b"failed" not in data and b"\n-" not in data, data[-200:]
        subprocess.run("tc qdisc add dev lo root tbf rate 1gbit burst 256k latency 50ms".split(),
                       check=True)
        reply = owner.execute("TXN.END")
        time.sleep(3)
        eviction_count = sum(cluster.read_log(f"node-{node_id}").count("no longer a member")
                             for node_id in range(3))
        return eviction_count != 0, f"expected: 0 evictions; actual: {eviction_count}; {reply=}"


enter_private_namespace()
run_reproduction(reproduce)
