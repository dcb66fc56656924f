# case: OPS-104
"""`blockers` shows a prepared transaction without a session as a session of an unrelated node.

The transaction was prepared on node 1, and its connection has closed. `blockers` puts it on the
keeper, node 0, with PID 0, and `terminate` says that no node has a lock of it. The guide's last
step, an eviction of that node, ends its transactions and does not clear the blocker.
Expected: the text of `blockers` says that the holder is an orphan or prepared.
With --control, the connection stays open, and `terminate` must find it.
"""

import time

from harness import run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def reproduce():
    with ReleaseCluster(3) as cluster:
        owner, waiter = cluster.connect(1), cluster.connect(2)
        owner.acquire_lock("seat", "EX")
        assert owner.execute("TXN.PREPARE", "sale") == "OK"
        transaction_id = owner.execute("TXN.ID")
        if not IS_CONTROL:
            owner.close()
        waiter.send("LOCK", "seat", "EX")
        time.sleep(1)
        text = cluster.run_operator_command("blockers").stdout
        blocker = cluster.get_report("blockers")["root_blockers"][0]
        result = cluster.run_operator_command("terminate", transaction_id)
        print(text, result.stdout)
        is_explained = "orphan" in text or "prepared" in text
        return not is_explained and result.returncode != 0, (
            f"the root blocker has node {blocker['node']} and pid {blocker['pid']}; terminate "
            f"prints {result.stdout.splitlines()[0]!r}")


run_reproduction(reproduce)
