# case: SOCK-14
# case: SOCK-14 --notxn
"""A connection that has read its grant of PR keeps CW while a later request of its pipeline waits.

An unguarded connection converts `table` from CW to PR with ASYNC, and reads the push `granted`.
It has sent no write. It then pipelines LOCK row EX and UNLOCKALL. A transaction on node 1 holds
`row`, and requests PR on `table`. PR is compatible with PR, so there is no cycle. Expected: that
request is granted, and both transactions complete.

--control sends UNLOCKALL only after the reply to LOCK. --guarded omits DISK.UNGUARDED.
--notxn takes `table` outside the transaction, which deadlock detection takes for a cached lock.
"""

import sys
import time

from harness import Cluster, run_reproduction


def check_exchange():
    with Cluster(2) as cluster:
        converter, cw_holder, reader = (cluster.connect(node_id) for node_id in (0, 1, 1))
        reader.acquire_lock("row", "EX")
        cw_holder.acquire_lock("table", "CW")
        if "--guarded" not in sys.argv:
            assert converter.execute("DISK.UNGUARDED") == "OK"
        lock_id = converter.acquire_lock("table", "CW", *["NOTXN"] * ("--notxn" in sys.argv))
        converter.execute("CONVERT", lock_id, "PR", "ASYNC")
        assert converter.read_push()[0] == "queued"
        converter.send("LOCK", "row", "EX")
        if "--control" not in sys.argv:
            converter.send("UNLOCKALL")
        time.sleep(0.1)
        assert cw_holder.execute("UNLOCKALL") == 1
        while converter.read_push()[0] != "granted":
            pass
        time.sleep(0.5)
        reader_reply = reader.execute("LOCK", "table", "PR", timeout_s=10)
        if isinstance(reader_reply, int):
            reader.execute("UNLOCKALL")
        converter_reply = converter.read_reply(1)
        return not (isinstance(reader_reply, int) and isinstance(converter_reply, int)), (
            f"expected: two lock IDs; actual: LOCK table PR got {reader_reply!r}, "
            f"LOCK row EX got {converter_reply!r}")


run_reproduction(check_exchange)
