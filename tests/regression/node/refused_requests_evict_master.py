# case: NODE-40 @race
"""A burst of failing requests on a table with many holders must not get its master evicted.

Each of 16,000 EX requests is a try-lock with NOTIFY.
With --control, the try-locks notify nobody.
"""

import sys

from harness import Cluster, encode_command, run_reproduction

HOLDER_COUNT = 400_000
BATCH_SIZE = 1000
CLIENT_COUNT = 800
REQUESTS_PER_CLIENT = 20
OPTIONS = ["NOWAIT"] if "--control" in sys.argv else ["NOWAIT", "NOTIFY"]


def send_try_locks():
    with Cluster(3) as cluster:
        owner = cluster.connect(1)
        for _ in range(HOLDER_COUNT // BATCH_SIZE):
            # No delegation covers a persistent lock, so the master records each one.
            command = encode_command("LOCK", "@0/table", "CW", "PERSISTENT", "ASYNC")
            owner.socket.sendall(command * BATCH_SIZE)
            assert all(owner.read_push()[0] == "granted" for _ in range(BATCH_SIZE))
        clients = [cluster.connect(index % 3) for index in range(CLIENT_COUNT)]
        command = encode_command("LOCK", "@0/table", "EX", *OPTIONS)
        for client in clients:
            client.socket.sendall(command * REQUESTS_PER_CLIENT)
        codes = {str(client.read_reply()).split()[0]
                 for client in clients for _ in range(REQUESTS_PER_CLIENT)}
        eviction_count = cluster.run_operator_command("events").stdout.count("evicted")
        return (eviction_count != 0 or codes != {"CONFLICT"},
                f"expected: only CONFLICT and 0 evictions; actual: {codes} and {eviction_count}")


run_reproduction(send_try_locks)
