# case: REC-7 @race
"""A joiner evicts the only member that has a failed node's persistent locks, which are then lost.

Node 2 holds LOCK_COUNT persistent EX locks, and is killed. Node 1 has a copy of them, and the
recovery is pending. Node 0 starts. The link between nodes 0 and 1 fails after 100 kB, so node 0
does not have the copy yet. Both keep the disk. After the partition, the surviving member completes
the recoveries. Every lock must then be an orphan.

--control fails the link 2 s after the join.
Needs root, `unshare`, `ip` and `nft`. It runs in a network namespace of its own.
"""

import os
import signal
import subprocess
import sys
import time

from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import RecoveryHandler

LOCK_COUNT = 5000
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"


def apply_rules(*rules):
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def drop_peer_traffic(cluster, after_byte_count):
    ports = ", ".join(map(str, cluster.node_ports[:2]))
    apply_rules(
        "add table inet faults",
        f"add quota inet faults link {{ over {after_byte_count} bytes }}",
        "add chain inet faults links { type filter hook input priority 0; }",
        *(
            f'add rule inet faults links tcp {field} {{ {ports} }} quota name "link" drop'
            for field in ("sport", "dport")
        ),
    )


def reproduce():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        cluster.stop_node(0, signal.SIGTERM)
        owner, survivor = cluster.connect(2), cluster.connect(1)
        for index in range(LOCK_COUNT):
            owner.acquire_lock(f"seat/{index}", "EX", "PERSISTENT")
        survivor_lock_id = survivor.acquire_lock("other", "EX")
        cluster.stop_node(2)
        assert wait_until(
            lambda: survivor.get_info()["unrecovered"] == "1", 10
        ), survivor.get_info()
        time.sleep(1)
        if "--control" in sys.argv:
            cluster.start_node(0)
            time.sleep(2)
            drop_peer_traffic(cluster, 1)
        else:
            drop_peer_traffic(cluster, 100_000)
            cluster.start_node(0)
        time.sleep(5)
        member_id = 1 if isinstance(survivor.execute("LOCK.TOKEN", survivor_lock_id), int) else 0
        print(f"node {member_id} won the partition")
        apply_rules("delete table inet faults")
        handler = RecoveryHandler(cluster, member_id)
        while (incarnation := handler.run_commands("wait_for_recovery 4000")) != "none":
            assert handler.run_commands(f"complete_recovery {incarnation}") == "ok"
        observer = cluster.connect(member_id)
        assert wait_until(
            lambda: observer.get_info()["unrecovered"] == "0", 10
        ), observer.get_info()
        orphans = observer.execute("ORPHAN.LIST")
        assert isinstance(orphans, list), orphans
        reply = observer.execute("LOCK", "seat/1", "EX", "NOWAIT")
        outcome = "granted" if isinstance(reply, int) else reply.get_code()
        return (
            len(orphans) != LOCK_COUNT,
            (
                f"expected: {LOCK_COUNT} orphans, EX gets CONFLICT; actual: {len(orphans)} orphans,"
                f" EX {outcome}"
            ),
        )


if __name__ == "__main__":
    run_reproduction(reproduce)
