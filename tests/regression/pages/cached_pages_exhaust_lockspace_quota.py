# case: PAGE-7
"""Cached pages fill a lockspace's lock quota, and no request succeeds again on that node.

Trigger: the lockspace `sales` has `--max-lock-count 200`. One session locks 200 names in turn. It
attaches a page that is on the disk to each, and releases it. It never holds two locks.

Expected: the application holds no lock, and the node "may drop" each of those pages. So a new
request is granted, at least on a retry.

`--control` attaches no page.
"""

import sys
import time

import harness

QUOTA = 200


def reproduce():
    with harness.Cluster(2) as cluster:
        result = cluster.run_operator_command(
            "lockspace", "create", "sales", "--users", "all", "--max-lock-count", QUOTA)
        assert result.returncode == 0, result
        client = cluster.connect(0)
        assert client.execute("SELECT", "sales") == "OK"
        for index in range(QUOTA):
            lock_id = client.execute("LOCK", f"page/{index}", "EX")
            if isinstance(lock_id, int) and "--control" not in sys.argv:
                assert client.execute("PAGE.SET", lock_id, 1, "bytes", "ONDISK") == "OK"
            client.execute("UNLOCKALL")
        deadline = time.monotonic() + 10
        while not isinstance(reply := client.execute("LOCK", "seat/1", "EX"), int):
            if time.monotonic() > deadline:
                return True, f"after 10 s without a lock: {reply}"
            time.sleep(0.1)
        return False, "a new lock was granted"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
