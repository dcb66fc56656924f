# case: API-51
"""LOCK.UNDEPEND waits behind a queued LOCK, so its dependency closes a false cycle. No fault.

--control sends the two commands in the opposite order.
"""

import sys

from harness import Cluster, encode_command, run_reproduction


def reproduce_fault():
    with Cluster(1) as cluster:
        client, rival, holder = (cluster.connect(0) for _ in range(3))
        rival.acquire_lock("row", "EX")
        holder.acquire_lock("busy", "EX")
        page_id = client.acquire_lock("page", "EX", "NOTXN")
        request_id = client.acquire_lock("row", "EX", "NOTXN", "ASYNC")
        assert client.execute("LOCK.DEPEND", request_id, page_id) == "OK"
        commands = [encode_command("LOCK", "busy", "EX"),
                    encode_command("LOCK.UNDEPEND", request_id, page_id)]
        client.socket.sendall(b"".join(reversed(commands) if "--control" in sys.argv else commands))
        assert holder.read_push(30)[0] == "blocking"
        assert len(holder.execute("LOCK.QUERY", "busy")) == 2
        code = rival.execute("LOCK", "page", "EX", "TIMEOUT", 2000).get_code()
        lock_count = len(holder.execute("LOCK.QUERY", "row"))
    return (code, lock_count) != ("TIMEOUT", 2), (
        f"expected TIMEOUT and 2 locks on the row, actual {code} and {lock_count}")


run_reproduction(reproduce_fault)
