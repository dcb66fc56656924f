# case: WAIT-3 @race
"""A grant that waits for an unreachable witness has no bound before the eviction.

With suspicion_timeout_ms = 30000, node 0 has queued requests on names that it masters. The link
between nodes 0 and 3 fails, and the holder on node 1 releases.
Expected: a grant or TRYAGAIN for each request within 10 s. With --control the link works.
Needs root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
"""

import os
import subprocess
import sys
import time

from harness import BINARY, NO_REPLY, Cluster, run_reproduction

MAX_DELAY_S = 10
TOLERANCE_S = 1
FIRST_GROUP_ID = 1000  # Each node runs with a group ID of its own, which identifies its sockets.


class FilteredCluster(Cluster):
    def start_node(self, node_id):
        command = (BINARY, "node", "--config", self.get_config_path(node_id), "--id", node_id)
        self.nodes[node_id] = self.start_process(
            f"node-{node_id}", *command, group=FIRST_GROUP_ID + node_id
        )

    def block_link(self, newer_id, older_id):
        rules = (
            "add table inet faults\nadd chain inet faults links { type filter hook output"
            " priority 0; }\nadd rule inet faults links meta skgid"
            f" {FIRST_GROUP_ID + newer_id} tcp dport {self.node_ports[older_id]} drop\n"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def reproduce_delay():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with FilteredCluster(4, extra_config="[timing]\nsuspicion_timeout_ms = 30000\n") as cluster:
        waiter, holder = cluster.connect(0), cluster.connect(1)
        names = [
            name
            for name in (f"seat/{index}" for index in range(100))
            if holder.execute("LOCATE", name)[0] == 0
        ]
        for name in names:
            holder.acquire_lock(name, "EX")
            waiter.acquire_lock(name, "EX", "ASYNC")
            push = waiter.read_push()
            assert push[0] == "queued", f"expected a queued push, got {push}"
        if "--control" not in sys.argv:
            cluster.block_link(3, 0)
        start_time = time.monotonic()
        holder.execute("UNLOCKALL")
        have_all_ended = all(waiter.read_push(45) != NO_REPLY for _ in names)
        delay_s = time.monotonic() - start_time
        return (
            not have_all_ended or delay_s > MAX_DELAY_S + TOLERANCE_S,
            (
                f"expected: every outcome within {MAX_DELAY_S} s; actual: the longest wait is"
                f" {delay_s:.1f} s"
            ),
        )


run_reproduction(reproduce_delay)
