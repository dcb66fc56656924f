# case: PREP-18
"""Only the locks that a prepare covers may count against its limit of 65,536.

Trigger: a transaction holds 65,536 locks in CR and one in NL.
Expected: the prepare succeeds, since it "covers the handle's held locks above NL, at most 65,536"
(docs/reference/prepared-transactions.md). With --control, the transaction has no lock in NL.
"""

import sys

from harness import Cluster, run_reproduction
from support.resp import encode_command

LOCK_COUNT, BATCH_SIZE = 65536, 1024
TIMING = "[timing]\nlease_period_ms = 2000\nsuspicion_timeout_ms = 10000\n"


def reproduce():
    with Cluster(1, extra_config=TIMING) as cluster:
        client = cluster.connect(0)
        for first in range(0, LOCK_COUNT, BATCH_SIZE):
            client.socket.sendall(b"".join(encode_command("LOCK", f"seat/{index}", "CR")
                                           for index in range(first, first + BATCH_SIZE)))
            assert all(isinstance(client.read_reply(), int) for _ in range(BATCH_SIZE))
        if "--control" not in sys.argv:
            client.acquire_lock("cache", "NL")
        reply = client.execute("TXN.PREPARE", "sale-1")
        return reply != "OK", f"TXN.PREPARE: {reply}"


run_reproduction(reproduce)
