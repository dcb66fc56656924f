# case: PREP-12
"""LOCK ADOPT in a prepared transaction must not deny that an orphan exists.

Trigger: seat/1 has an orphan in EX. A connection whose transaction is prepared sends
LOCK seat/1 EX ADOPT.
Expected: the adoption succeeds, or is refused as invalid. CONFLICT means "there is no such orphan"
(docs/reference/transaction-support.md). With --control, the transaction is not prepared.
"""

import sys

from harness import Cluster, ErrorReply, run_reproduction
from prepared_fixture import list_entries


def reproduce():
    with Cluster(2) as cluster:
        holder, adopter = cluster.connect(0), cluster.connect(1)
        holder.acquire_lock("seat/1", "EX", "PERSISTENT")
        assert holder.execute("TXN.END", "ORPHAN") == 1
        adopter.acquire_lock("seat/2", "EX")
        if "--control" not in sys.argv:
            assert adopter.execute("TXN.PREPARE", "sale-2") == "OK"
        reply = adopter.execute("LOCK", "seat/1", "EX", "ADOPT")
        orphan_count = len(list_entries(holder, "ORPHAN.LIST", "NAME", "seat/1"))
        return (isinstance(reply, ErrorReply) and reply.get_code() == "CONFLICT",
                f"LOCK ADOPT: {reply}; {orphan_count=}")


run_reproduction(reproduce)
