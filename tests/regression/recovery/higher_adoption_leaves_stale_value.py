# case: REC-31
# case: REC-36 --idle-delegation @race
"""After a handler's adoption in a higher mode, a stale value block is returned as valid.

Node 1 has a CR delegation of a table whose value is "old". Node 2 holds the table in persistent
CW and is killed. The handler joins the transaction, adopts in PW, completes the recovery, writes
"new" and ends with an acknowledgement. Master::adopt_lock recalls nothing, so node 1 still
grants CR with "old". --control adopts in CW, and converts to PW. --idle-delegation: node 1 has
an unused CW delegation instead, and the adoption must not get `conflict`.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler

NAME = "@0/table"
DELEGATED_MODE = "CW" if "--idle-delegation" in sys.argv else "CR"


def read_value(client):
    lock_id = client.acquire_lock(NAME, DELEGATED_MODE)
    value = client.execute("VALUE.GET", lock_id)
    assert client.execute("UNLOCK", lock_id) == "OK"
    return value


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        writer, reader, owner = map(cluster.connect, range(3))
        lock_id = writer.acquire_lock(NAME, "EX")
        assert writer.execute("VALUE.SET", lock_id, "old") == "OK"
        assert writer.execute("CONVERT", lock_id, "NL") == "OK"
        owner.acquire_lock(NAME, "CW", "PERSISTENT")
        transaction_id = owner.execute("TXN.ID")
        assert {read_value(reader) for _ in range(100)} == {"old"}
        cluster.stop_node(2)
        incarnation = handler.wait_for_recovery()
        assert {read_value(reader) for _ in range(100)} == {"old"}
        handler.require_success(f"join_transaction {transaction_id}")
        mode = "CW" if "--control" in sys.argv else "PW"
        lock_id = handler.run_commands(f"adopt_lock {NAME} {mode}")
        if "--idle-delegation" in sys.argv:
            return not lock_id.isdigit(), f"adopt_lock: {lock_id}"
        handler.require_success(f"complete_recovery {incarnation}")
        if "--control" in sys.argv:
            handler.require_success(f"convert {lock_id} PW")
        handler.require_success(f"set_value {lock_id} new;end_transaction")
        time.sleep(1)
        values = [read_value(reader), read_value(writer)]
        return ("old" in values,
                f"values on nodes 1 and 0: expected 'new' or invalid, actual {values}")


run_reproduction(reproduce)
