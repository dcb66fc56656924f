# case: REC-8 @race
"""F8, F31: REC-8 for the persistent locks of a failed node, which a survivor sends on demand.

Node 1 has 600,000 persistent locks with long names and labels. It is killed and restarted while
its recovery is pending. It must rejoin.

--control uses a short label, so the snapshot has less than 256 MiB.
"""

import sys
import time

from harness import Cluster, run_reproduction

BATCH_SIZE = 500


def acquire_persistent_locks(client):
    for first_index in range(0, 600_000, BATCH_SIZE):
        names = [b"%0240d" % index for index in range(first_index, first_index + BATCH_SIZE)]
        client.socket.sendall(b"".join(b"LOCK %s EX PERSISTENT ASYNC\r\n" % name for name in names))
        output = b""
        while output.count(b"\r\nEX\r\n") < BATCH_SIZE:
            data = client.socket.recv(1 << 20)
            output += data
            assert data and b"-" not in data and b"failed" not in output, data[:200]


def reproduce():
    with Cluster(2, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        client = cluster.connect(1)
        client.execute("TXN.LABEL", "l" * (1 if "--control" in sys.argv else 240))
        acquire_persistent_locks(client)
        cluster.stop_node(1)
        time.sleep(3)
        cluster.start_node(1)
        time.sleep(10)
        eviction_count = cluster.run_operator_command("events").stdout.count("evicted")
        return eviction_count > 1, f"expected: 1 eviction; actual: {eviction_count}"


if __name__ == "__main__":
    run_reproduction(reproduce)
