# case: API-47 @race
"""Large query replies stall every other socket session of their node. No fault.

QUERY_COUNT connections each send one LOCK.QUERY for a table with HOLDER_COUNT holders, while
another process repeats a request with TIMEOUT 100. --control queries a name without locks.
"""

import multiprocessing
import sys
import time

from harness import Cluster, run_reproduction

HOLDER_COUNT, QUERY_COUNT = 5000, 600


def measure_timeouts(cluster, max_duration_s):
    client = cluster.connect(0)
    while True:
        start_time = time.monotonic()
        reply = client.execute("LOCK", "busy", "EX", "TIMEOUT", 100, timeout_s=100)
        assert reply.get_code() == "TIMEOUT", reply
        max_duration_s.value = max(max_duration_s.value, time.monotonic() - start_time)


def reproduce_fault():
    with Cluster(3) as cluster:
        holder, blocker = cluster.connect(1), cluster.connect(2)
        blocker.acquire_lock("busy", "EX")
        for _ in range(HOLDER_COUNT):
            holder.acquire_lock("bookings", "CW")
        clients = [cluster.connect(0) for _ in range(QUERY_COUNT)]
        max_duration_s = multiprocessing.Value("d", lock=False)
        observer = multiprocessing.Process(target=measure_timeouts, args=(cluster, max_duration_s),
                                           daemon=True)
        observer.start()
        time.sleep(0.5)
        name = b"unused" if "--control" in sys.argv else b"bookings"
        for client in clients:
            client.socket.sendall(b"LOCK.QUERY %b\r\nPING\r\n" % name)
        for client in clients:
            data = b""
            while not data.endswith(b"+PONG\r\n"):
                chunk = client.socket.recv(1 << 20)
                assert chunk, "the node closed the connection"
                data = data[-7:] + chunk
        time.sleep(0.5)
        has_other_outcome = not observer.is_alive()
        observer.kill()
    return max_duration_s.value > 1 or has_other_outcome, (
        f"an outcome other than TIMEOUT: {has_other_outcome}; "
        f"longest unrelated TIMEOUT 100: expected below 1 s, actual {max_duration_s.value:.2f} s")


run_reproduction(reproduce_fault)
