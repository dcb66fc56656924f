# case: CLIENT-17 @race
"""An `abort` push names a transaction that the operator did not abort.

A connection works for two transactions in turn: TXN.JOIN, LOCK, UNLOCK. The operator aborts only
the first.

--control ends each part with TXN.END before the next TXN.JOIN.
"""

import collections
import sys
import time

from harness import Cluster, encode_command, run_reproduction, start_thread


def reproduce():
    with Cluster(1) as cluster:
        owners = [cluster.connect(0) for _ in range(2)]
        aborted_id, other_id = (owner.execute("TXN.ID") for owner in owners)
        client = cluster.connect(0)
        deadline = time.monotonic() + 20

        def abort_repeatedly():
            while time.monotonic() < deadline:
                cluster.run_operator_command("abort", aborted_id)

        thread = start_thread(abort_repeatedly)
        commands = []
        while thread.is_alive():
            for transaction_id in (aborted_id, other_id):
                commands += [("TXN.JOIN", transaction_id), ("LOCK", "row", "EX")]
                client.socket.sendall(b"".join(encode_command(*command) for command in commands))
                lock_id = [client.read_reply() for _ in commands][-1]
                commands = [("UNLOCK", lock_id)] if isinstance(lock_id, int) else []
                commands += [("TXN.END",)] if "--control" in sys.argv else []
        counts = collections.Counter(push[1] for push in client.pushes if push[0] == "abort")
        assert counts, "no abort push arrived"
        return (
            counts[other_id] != 0,
            (
                "expected: 0 abort pushes name the other transaction; actual:"
                f" {counts[other_id]} of {sum(counts.values())}"
            ),
        )


run_reproduction(reproduce)
