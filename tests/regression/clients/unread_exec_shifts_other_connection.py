# case: SOCK-2
"""A connection that closes with an unread reply to EXEC shifts the replies of another one.

No fault is needed. A connection holds a lock, sends a block, and closes 0.2 s later without having
read the reply. redis-py, with its default settings, then runs an unrelated block in the same
process, with other commands. Then it sends try-locks on that connection, the last for a name that
another node holds in EX. Expected: one reply for each command, so CONFLICT for that name.

--control reads the reply before the close.
"""

import contextlib
import sys
import time

import harness
import redis


def check_replies():
    with harness.Cluster(2) as cluster:
        holder, closing_client = cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("held seat", "EX")
        closing_client.execute("HELLO", 2)
        closing_client.acquire_lock("fare", "PR")
        for command in (("MULTI",), ("DISK.READ", 0, 1), ("EXEC",)):
            closing_client.send(*command)
        time.sleep(0.2)
        if "--control" in sys.argv:
            for _ in range(3):
                closing_client.read_reply()
        closing_client.close()
        time.sleep(0.1)

        client = redis.Redis(unix_socket_path=str(cluster.directory / "node-0.sock"),
                             single_connection_client=True)
        with contextlib.suppress(redis.ResponseError):  # 0.5.0 does not know it.
            client.execute_command("SESSION.BEGIN", "DEDICATED")
        outcomes = []
        for command in (("MULTI",), ("LOCK", "ledger", "EX"), ("UNLOCKALL",), ("EXEC",),
                        ("LOCK", "free seat", "EX", "NOWAIT"), ("UNLOCKALL",),
                        ("LOCK", "held seat", "EX", "NOWAIT")):
            try:
                outcomes.append(client.execute_command(*command))
            except redis.ResponseError as error:
                outcomes.append(str(error).split()[0])
        assert holder.execute("UNLOCKALL") == 1
        return outcomes[-1] != "CONFLICT", (
            f"expected: CONFLICT for the name that node 1 holds in EX; actual: {outcomes[-3:]}")


harness.run_reproduction(check_replies)
