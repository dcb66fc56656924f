# case: DL-2
"""B17: a closed or terminated socket connection gives another request a deadlock error.

A connection to node 0 holds `first`. Its transaction waits for `second`, which a survivor on node 1
holds, by an ASYNC request (`own`) or in a joined part (`joined`). The connection ends, and only
afterwards does the survivor request `first`. The ends:
  close:     the client closes its socket with a write in flight, at a disk round trip of 0.2 s;
  kill:      CLIENT KILL with such a write;
  terminate: an operator terminates the connection, which has sent LEASE;
  kill_lease: CLIENT KILL after LEASE.

--control requests `first` 2 s later.
"""

import contextlib
import itertools
import sys
import time

from harness import Cluster, run_reproduction, start_thread


def run_case(ending, waiting_part):
    with Cluster(2, proxied_ids=(0,)) as cluster:
        client, survivor = cluster.connect(0), cluster.connect(1)
        client_id, transaction_id = client.execute("CLIENT", "ID"), client.execute("TXN.ID")
        survivor.acquire_lock("@1/second", "EX")
        waiter = client
        if waiting_part == "joined":
            waiter = cluster.connect(1)
            assert waiter.execute("TXN.JOIN", transaction_id) == "OK"
        assert waiter.execute("TXN.COST", 1) == "OK"
        client.acquire_lock("@1/first", "EX")
        assert client.execute("DISK.WRITE", 0, "data", "@1/first") == "OK"
        waiter.acquire_lock("@1/second", "EX", "ASYNC")
        assert waiter.read_push()[0] == "queued"
        if ending in ("terminate", "kill_lease"):
            client.execute("LEASE")
        else:
            cluster.disk_proxy.round_trip_s = 0.2
            client.send("DISK.WRITE", 0, "data", "@1/first")
            time.sleep(0.02)
        if ending == "close":
            client.close()
        else:
            if ending == "terminate":
                start_thread(cluster.run_operator_command, "terminate", transaction_id)
            else:
                operator = cluster.connect(0)
                operator.send("CLIENT", "KILL", "ID", client_id)
            with contextlib.suppress(ConnectionError):
                while client.receive_frames(5):
                    pass
        time.sleep(2 if "--control" in sys.argv else 0.03)
        reply = survivor.execute("LOCK", "@1/first", "EX")
        return "granted" if isinstance(reply, int) else reply.split()[0]


def reproduce():
    cases = itertools.product(("close", "kill", "terminate", "kill_lease"), ("own", "joined"))
    outcomes = {"/".join(case): run_case(*case) for case in cases}
    return "DEADLOCK" in outcomes.values(), f"expected: granted; actual: {outcomes}"


if __name__ == "__main__":
    run_reproduction(reproduce)
