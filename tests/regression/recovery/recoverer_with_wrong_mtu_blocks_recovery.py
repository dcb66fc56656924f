# case: REC-101
"""The oldest member cannot send large packets to the disk, and keeps its lease. After another
node's crash, the recovery never ends, and nobody evicts that member.

The path from the oldest node to the disk service drops packets above 1,400 bytes, as with a wrong
MTU. A few drains have filled the event log, so the membership record needs a full packet. The
youngest node crashes with an EX lock. Expected: the third node gets that lock within 20 s. With
--control, no packet is dropped. Needs root, `unshare`, `ip` and `nft`.
"""

import subprocess
import sys
import time

from harness import run_reproduction, wait_until
from membership_fixture import FilteredCluster, enter_private_namespace

NODE_COUNT = 3


def run_case():
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    with FilteredCluster(NODE_COUNT) as cluster:
        assert wait_until(cluster.is_healthy, 30), cluster.get_status()
        for command in ("drain", "undrain") * 15:
            cluster.run_operator_command(command, 2)
        assert wait_until(cluster.is_healthy, 30), cluster.get_status()
        clients = [cluster.connect(node_id) for node_id in range(NODE_COUNT)]
        oldest_id, waiter_id, holder_id = sorted(
            range(NODE_COUNT), key=lambda node_id: int(clients[node_id].get_info()["incarnation"]))
        clients[holder_id].acquire_lock("seat", "EX")
        if "--control" not in sys.argv:
            cluster.set_blocked_links([(oldest_id, "disk")], "meta length > 1400 drop")
        time.sleep(2)
        cluster.stop_node(holder_id)
        replies = []

        def try_acquire_lock():
            replies.append(clients[waiter_id].execute("LOCK", "seat", "EX", "TIMEOUT", 1000))
            return isinstance(replies[-1], int)

        is_granted = wait_until(try_acquire_lock, 20)
        print(cluster.run_operator_command("status").stdout)
        return not is_granted, f"expected a grant within 20 s of the crash; actual: {replies[-1]}"


enter_private_namespace()
run_reproduction(run_case)
