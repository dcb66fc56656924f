# case: REC-17 @race
"""After a node failure, an orphan has an outdated label.

A transaction takes a persistent lock, and sets its label afterwards, as at PREPARE. Its node is
killed.

--control closes the connection instead.
"""

import sys
import time

from harness import Cluster, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
EXPECTED_LABEL = "prepared xid 7"


def get_label(fields):
    return fields[fields.index("label") + 1]


def reproduce():
    with Cluster(2) as cluster:
        observer, client = cluster.connect(0), cluster.connect(1)
        assert client.execute("TXN.LABEL", "running") == "OK"
        client.acquire_lock("row", "EX", "PERSISTENT")
        assert client.execute("TXN.LABEL", EXPECTED_LABEL) == "OK"
        assert wait_until(
            lambda: get_label(observer.execute("LOCK.QUERY", "row")[0]) == EXPECTED_LABEL, 5
        ), "label not set"
        time.sleep(1)
        client.close() if IS_CONTROL else cluster.stop_node(1)
        assert wait_until(
            lambda: len(observer.execute("ORPHAN.LIST")) == 1, 10
        ), "no orphan appeared"
        label = get_label(observer.execute("ORPHAN.LIST")[0])
        return label != EXPECTED_LABEL, f"expected: label '{EXPECTED_LABEL}'; actual: '{label}'"


run_reproduction(reproduce)
