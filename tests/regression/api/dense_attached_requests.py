# case: API-49 1000 20 @race
"""Time to the last victim of a dense graph. Usage: CLIENT_COUNT REQUEST_COUNT [--control].

Each transaction holds one name, has REQUEST_COUNT requests, and an attached NOTXN request.
With --control, that request is the transaction's own.
"""
import random
import resource
import select
import sys
import time

import harness

CLIENT_COUNT, REQUEST_COUNT = map(int, sys.argv[1:3])
IS_CONTROL = "--control" in sys.argv
random.seed(1)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def reproduce_fault():
    with harness.Cluster(3) as cluster:
        clients = [cluster.connect(index % 3) for index in range(CLIENT_COUNT)]
        for index, client in enumerate(clients):
            client.acquire_lock(index, "EX")
        for index, client in enumerate(clients[1:], 1):  # These edges close no cycle.
            lock_id = client.acquire_lock(random.randrange(index), "EX", "ASYNC",
                                          *([] if IS_CONTROL else ["NOTXN"]))
            assert IS_CONTROL or client.execute("TXN.ATTACH", lock_id) == "OK"
        for client in clients:
            client.socket.sendall(b"".join(
                harness.encode_command("LOCK", name, "EX", "ASYNC")
                for name in random.sample(range(CLIENT_COUNT), REQUEST_COUNT)))
        start_time, duration, counts = time.monotonic(), 0, {}
        poller = select.epoll()
        by_descriptor = {client.socket.fileno(): client for client in clients}
        for descriptor in by_descriptor:
            poller.register(descriptor, select.EPOLLIN)
        while (events := poller.poll(3)) and duration < 15:
            for descriptor, _ in events:
                while (push := by_descriptor[descriptor].read_push(0)) != harness.NO_REPLY:
                    if push[0] == "failed":
                        counts[push[2]] = counts.get(push[2], 0) + 1
                        if push[2] == "DEADLOCK":
                            duration = time.monotonic() - start_time
    return duration > 2, f"{counts}, the last victim {duration:.2f} s after the last command"


harness.run_reproduction(reproduce_fault)
