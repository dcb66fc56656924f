# case: PREP-20 @race
"""A failed node's EX lock must be retained, also on a name whose earlier orphan has just ended.

Node 0 is the keeper, and the master of the names. Its packets to node 3 are lost during the last
milliseconds before its crash. In that time a session of node 3 with a prepared transaction closes,
node 1 ends that transaction by its ID, and a waiting session of node 0 gets the names in EX and
writes half of a sale. No handler completes the recovery, so no name may be granted. With --control
no packet is lost.
"""

import subprocess
import sys
import time

from harness import BINARY, Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG, wait_for_eviction

NAME_COUNT = 12
FIRST_GROUP_ID = 60000


class LossyCluster(Cluster):
    """Marks the connections between nodes 0 and 3, which the dialer's group ID identifies."""

    def __init__(self):
        super().__init__(4, extra_config=HANDLER_CONFIG)
        rules = ["add table ip links",
                 "add chain ip links marks { type filter hook output priority 0; }",
                 "add chain ip links drops { type filter hook output priority 1; }"]
        rules += [f"add rule ip links marks meta skgid {FIRST_GROUP_ID + source_id} "
                  f"tcp dport {self.node_ports[3 - source_id]} ct mark set {source_id + 1}"
                  for source_id in (0, 3)]
        subprocess.run(["nft", "; ".join(rules)], check=True)

    def start_node(self, node_id):
        command = (BINARY, "node", "--config", self.get_config_path(node_id), "--id", node_id)
        self.nodes[node_id] = self.start_process(f"node-{node_id}", *command,
                                                 group=FIRST_GROUP_ID + node_id)

    def drop_packets_of_keeper(self):
        rules = [f"add rule ip links drops ct mark {mark} ct direction {direction} "
                 "meta length > 64 drop" for mark, direction in ((1, "original"), (4, "reply"))]
        subprocess.run(["nft", "; ".join(rules)], check=True)


def find_names():
    """Return names of node 0 whose witness is not node 3. That depends only on the node IDs."""
    with Cluster(4) as cluster:
        client = cluster.connect(1)
        names = [name for name in map("seat/{}".format, range(400))
                 if client.execute("LOCATE", name)[0] == 0]
        cluster.stop_node(0)
        wait_for_eviction(cluster, 0)
        return [name for name in names if client.execute("LOCATE", name)[0] != 3][:NAME_COUNT]


def reproduce():
    names = find_names()
    with LossyCluster() as cluster:
        writer, resolver, reader, preparer = map(cluster.connect, range(4))
        for name in names:
            preparer.acquire_lock(name, "EX")
        assert preparer.execute("TXN.PREPARE", "sale") == "OK"
        requests = {writer.acquire_lock(name, "EX", "ASYNC"): name for name in names}
        assert all(writer.read_push()[0] == "queued" for _ in names)
        if "--control" not in sys.argv:
            cluster.drop_packets_of_keeper()
        start_time = time.monotonic()
        preparer.close()
        assert wait_until(lambda: resolver.execute("PREPARED.END", "sale") == NAME_COUNT, 10)
        held_names = [requests[writer.read_push()[1]]]
        reply = writer.execute("DISK.WRITE", 0, "half", held_names[0])
        assert reply == "OK", reply
        held_names += [requests[push[1]] for push in writer.pushes if push[0] == "granted"]
        print(f"the crash follows after {time.monotonic() - start_time:.3f} s")
        cluster.stop_node(0)
        time.sleep(2)
        granted_names = [name for name in held_names
                         if isinstance(reader.execute("LOCK", name, "EX", "TIMEOUT", 100), int)]
        return bool(granted_names), (
            f"{len(granted_names)} of {len(held_names)} EX locks of the failed node were granted "
            f"before its recovery; the disk has {reader.execute('DISK.READ', 0, 4)!r}")


run_reproduction(reproduce)
