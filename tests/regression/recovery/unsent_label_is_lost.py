# case: REC-40
"""An orphan has its old label if its node fails before the new one has reached another member.

A label whose change was answered with OK must survive. Node 1 gets 0.1 s to answer while it is cut
off. --control changes the label before that.
"""

import sys

from harness import Cluster, run_reproduction, wait_until
from packet_filter import drop_packets, enter_private_namespace


def reproduce():
    with Cluster(2) as cluster:
        observer, client = cluster.connect(0), cluster.connect(1)
        assert client.execute("TXN.LABEL", "running") == "OK"
        client.acquire_lock("row", "EX", "PERSISTENT")
        expected = ["running", "prepared"]
        if "--control" in sys.argv:
            assert client.execute("TXN.LABEL", "prepared") == "OK"
            expected = ["prepared"]
        with drop_packets(cluster.node_ports):
            if client.execute("TXN.LABEL", "prepared", timeout_s=0.1) == "OK":
                expected = ["prepared"]
            cluster.stop_node(1)
            assert wait_until(lambda: len(observer.execute("ORPHAN.LIST")) == 1, 10), "no orphan"
        fields = observer.execute("ORPHAN.LIST")[0]
        label = fields[fields.index("label") + 1]
        return label not in expected, f"expected: a label of {expected}; actual: {label!r}"


enter_private_namespace()
run_reproduction(reproduce)
