# case: NODE-9 @race
"""With no fault, a thrashing period stalls the engine of a node until that node is evicted.

A batch transaction on node 2 has taken the table in CW once per statement, 20,000 times, and DDL
waits for the table. The batch has 1,000 row requests queued behind a healthy holder. Unrelated
deadlocks on node 1 then begin a thrashing period. Another session on node 2 holds a seat in EX,
and locks and releases an unrelated name.

Trigger: the DDL request, which gives each of the batch's table locks a blocking notice.
--control: no DDL request.
"""

import sys
import time

from harness import Cluster, encode_command, run_reproduction
from thrashing import begin_thrashing_period

TABLE_LOCK_COUNT = 20000
ROW_REQUEST_COUNT = 1000
PROBE_TIME_S = 8
MAX_UNRELATED_WAIT_S = 1


def acquire_locks(client, argument_lists):
    client.socket.sendall(
        b"".join(encode_command("LOCK", *arguments) for arguments in argument_lists)
    )
    assert all(
        isinstance(client.read_reply(), int) for _ in argument_lists
    ), "a LOCK command has failed"


def reproduce():
    with Cluster(3) as cluster:
        holder, ddl, batch, probe = (cluster.connect(node_id) for node_id in (0, 0, 2, 2))
        probe.acquire_lock("seat", "EX")
        acquire_locks(holder, [(f"row/{index}", "EX") for index in range(ROW_REQUEST_COUNT)])
        acquire_locks(batch, [("table", "CW")] * TABLE_LOCK_COUNT)
        acquire_locks(
            batch, [(f"row/{index}", "EX", "ASYNC") for index in range(ROW_REQUEST_COUNT)]
        )
        if "--control" not in sys.argv:
            ddl.acquire_lock("table", "EX", "ASYNC")
        time.sleep(1)
        begin_thrashing_period(cluster)
        max_wait_s, reply = 0, 0
        end_time = time.monotonic() + PROBE_TIME_S
        while isinstance(reply, int) and (start_time := time.monotonic()) < end_time:
            reply = probe.execute("LOCK", "unrelated", "EX")
            max_wait_s = max(max_wait_s, time.monotonic() - start_time)
            probe.execute("UNLOCK", reply)
            time.sleep(0.01)
        print(
            *(
                line
                for line in cluster.run_operator_command("events").stdout.splitlines()
                if " joined" not in line
            ),
            sep="\n",
        )
    outcome = "a grant" if isinstance(reply, int) else reply.split()[0]
    return (
        outcome != "a grant" or max_wait_s > MAX_UNRELATED_WAIT_S,
        (
            f"expected: each unrelated request is granted within {MAX_UNRELATED_WAIT_S} s; "
            f"actual: longest wait {max_wait_s:.2f} s, last outcome {outcome}"
        ),
    )


run_reproduction(reproduce)
