# case: LOCK-10 @race
"""A witness discards the records of a failed node while another node's drain is being cancelled.

An operator drains nodes 1 and 2, whose handovers last since each has one slow link. Node 1 holds
names of its own shards in EX. Node 3 holds them in NL for a while, and is so slow that their first
round times out. So they stay, and are registered with their new directory nodes. Node 1 crashes,
and the operator undrains node 2. The lease of node 1 expires while the members await the
registrations of that epoch. Node 0 then requests the names in EX.

Expected: the locks of node 1 are retained, so no request is granted before its recovery completes.
--control undrains node 2 after the lease has expired.
"""

import subprocess
import sys
import time

from harness import DelayProxy, run_reproduction
from packet_filter import enter_private_namespace
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler
from takeover_fixture import (SlowHandoverCluster, acquire_ballast, find_names, request_names,
                              run_role_command, set_round_trip)


def add_proxies(cluster, first_id, second_id):
    for source_id, target_id in ((first_id, second_id), (second_id, first_id)):
        proxy = cluster.proxies[source_id, target_id] = DelayProxy(cluster.node_ports[target_id])
        subprocess.run(["nft", f"add rule ip proxy out meta skgid "
                        f"{cluster.FIRST_GROUP_ID + source_id} tcp dport {proxy.target_port} "
                        f"dnat to 127.0.0.1:{proxy.port}"], check=True)


def reproduce():
    cluster = SlowHandoverCluster(5, linked_ids=(1, 3), extra_config=HANDLER_CONFIG)
    add_proxies(cluster, 2, 4)
    with cluster:
        RecoveryHandler(cluster, 0)
        holder, slow_owner, ballast, requester = map(cluster.connect, (1, 3, 4, 0))
        acquire_ballast(ballast, 20_000, b"@2/row/")
        names = find_names(holder, 1, 24)
        for name in names:
            slow_owner.acquire_lock(name, "NL")
            holder.acquire_lock(name, "EX")

        set_round_trip(cluster, 2, 4, 0.02)
        run_role_command(cluster, "drain", 2)
        time.sleep(0.2)
        set_round_trip(cluster, 1, 3, 0.3)
        run_role_command(cluster, "drain", 1)
        time.sleep(0.45)
        slow_owner.close()
        time.sleep(0.05)
        cluster.stop_node(1)
        time.sleep(1 if "--control" in sys.argv else 0.1)
        set_round_trip(cluster, 2, 4, 0.6)
        run_role_command(cluster, "undrain", 2)
        time.sleep(0.3)
        set_round_trip(cluster, 2, 4, 0)
        time.sleep(1)
        granted_names = request_names(requester, names, 2)
    return bool(granted_names), f"before the recovery: {granted_names=}"


enter_private_namespace()
run_reproduction(reproduce)
