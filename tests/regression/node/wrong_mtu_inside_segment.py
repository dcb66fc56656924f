# case: NODE-34 @race
"""A node that stops receiving large packets inside a segment gets the healthy nodes evicted.

With --control, the fault begins between two segments.
"""

import re
import subprocess
import sys
import time

from harness import Cluster, run_reproduction, wait_until
from packet_filter import enter_private_namespace


def reproduce():
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    with Cluster(3) as cluster:
        client = cluster.connect(1)
        time.sleep(1.5)
        quota = "" if "--control" in sys.argv else "quota over 2000 bytes"
        rules = ("add table ip faults;"
                 "add chain ip faults input { type filter hook input priority 0; };"
                 f"add rule ip faults input tcp dport {cluster.node_ports[0]} "
                 f"meta length > 1000 {quota} drop")
        subprocess.run(["nft", rules], check=True)
        client.socket.sendall(b"".join(b"LOCK @0/%0200d EX ASYNC\r\n" % index
                                       for index in range(400)))

        def list_evicted_ids():
            events = cluster.run_operator_command("events").stdout
            return re.findall(r"node (\d+) \(incarnation \d+\) evicted", events)

        time.sleep(3)
        wait_until(list_evicted_ids, 10)
        evicted_ids = list_evicted_ids()
        return set(evicted_ids) != {"0"}, f"evicted nodes: expected only 0, actual {evicted_ids}"


enter_private_namespace()
run_reproduction(reproduce)
