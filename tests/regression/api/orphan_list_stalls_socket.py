# case: API-47 @race
"""One long ORPHAN.LIST stalls every other socket session of its node. No fault.

Another connection sends PING after PING meanwhile. Its longest wait is compared with the duration
of the listing, so the result does not depend on the speed of the host.
"""

import multiprocessing
import time

from harness import Cluster, encode_command, run_reproduction, wait_until

ORPHAN_COUNT, BATCH_SIZE, TRIAL_COUNT = 100_000, 1000, 3


def receive_until_pong(client):
    chunks = [b""]
    while not b"".join(chunks[-8:]).endswith(b"+PONG\r\n"):
        chunks.append(client.socket.recv(1 << 20))
        assert chunks[-1], "the node closed the connection"
    return b"".join(chunks)


def create_orphans(cluster):
    owner = cluster.connect(1)
    for start in range(0, ORPHAN_COUNT, BATCH_SIZE):
        owner.socket.sendall(b"".join(
            encode_command("LOCK", f"row/{start + index:06}", "EX", "ASYNC", "PERSISTENT")
            for index in range(BATCH_SIZE)))
        data = b""
        while data.count(b"granted") < BATCH_SIZE or not data.endswith(b"EX\r\n"):
            data += owner.socket.recv(1 << 20)
            assert b"failed" not in data and b"\n-" not in data, data[-200:]
    owner.close()


def measure_pings(cluster, max_duration_s):
    client = cluster.connect(0)
    while True:
        start_time = time.monotonic()
        assert client.execute("PING", timeout_s=100) == "PONG"
        max_duration_s.value = max(max_duration_s.value, time.monotonic() - start_time)
        time.sleep(0.001)


def list_orphans(client):
    client.socket.sendall(b"PING\r\nORPHAN.LIST\r\nECHO end\r\nPING\r\n")
    data = b""
    while not data.endswith(b"end\r\n+PONG\r\n"):
        data += receive_until_pong(client)
    return data


def reproduce_fault():
    with Cluster(3) as cluster:
        create_orphans(cluster)
        client = cluster.connect(0)
        assert wait_until(lambda: list_orphans(client).count(b"row/") == ORPHAN_COUNT, 60)
        max_duration_s = multiprocessing.Value("d", lock=False)
        observer = multiprocessing.Process(target=measure_pings, args=(cluster, max_duration_s),
                                           daemon=True)
        observer.start()
        assert wait_until(lambda: max_duration_s.value != 0, 15)
        fractions = []
        for _ in range(TRIAL_COUNT):
            max_duration_s.value, start_time = 0, time.monotonic()
            data = list_orphans(client)
            fractions.append(max_duration_s.value / (time.monotonic() - start_time))
        assert observer.is_alive()
        observer.kill()
    assert data.startswith(b"+PONG\r\n*%d\r\n" % ORPHAN_COUNT), data[:100]
    names = [part[:6] for part in data.split(b"row/")[1:]]
    assert names == [b"%06d" % index for index in range(ORPHAN_COUNT)]
    return min(fractions) > 0.2, (
        f"longest PING as a fraction of the listing: expected below 0.2, actual {fractions}")


run_reproduction(reproduce_fault)
