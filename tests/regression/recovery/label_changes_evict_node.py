# case: REC-27 @race
"""Label changes of a transaction with many persistent locks get its healthy node evicted.

No fault. Each TXN.LABEL starts another scan that sends every persistent lock to every member,
without flow control. --control repeats one label. Arguments: LOCK_COUNT LABEL_INTERVAL_S.
"""

import re
import sys
import time

from harness import Cluster, encode_command, run_reproduction

ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
LOCK_COUNT = int(ARGUMENTS[0]) if ARGUMENTS else 200_000
LABEL_INTERVAL_S = float(ARGUMENTS[1]) if ARGUMENTS else 0.005
BATCH_SIZE = 500
DURATION_S = 20


def acquire_persistent_locks(client):
    for first_row in range(0, LOCK_COUNT, BATCH_SIZE):
        client.socket.sendall(
            b"".join(
                encode_command("LOCK", f"row/{row}", "EX", "PERSISTENT", "ASYNC")
                for row in range(first_row, first_row + BATCH_SIZE)
            )
        )
        for _ in range(BATCH_SIZE):
            assert isinstance(client.read_reply(), int)
            assert client.read_push()[0] == "granted"


def run_scenario():
    with Cluster(3) as cluster:
        job, other_client = cluster.connect(0), cluster.connect(0)
        other_lock = other_client.acquire_lock("seat", "EX")
        acquire_persistent_locks(job)
        start_time, label_count, reply = time.monotonic(), 0, "OK"
        while reply == "OK" and time.monotonic() - start_time < DURATION_S:
            label_count += 1
            statement_number = 0 if "--control" in sys.argv else label_count
            reply = job.execute("TXN.LABEL", f"statement {statement_number} ".ljust(200, "x"))
            time.sleep(LABEL_INTERVAL_S)
        elapsed_s = time.monotonic() - start_time
        time.sleep(2)
        evictions = re.findall(r"node \d.*evicted.*", cluster.run_operator_command("events").stdout)
        other_reply = other_client.execute("LOCK.TOKEN", other_lock)
    return bool(evictions), (
        f"{label_count} labels in {elapsed_s:.1f} s; evictions: expected none, actual {evictions};"
        f" another client's token: {other_reply}"
    )


run_reproduction(run_scenario)
