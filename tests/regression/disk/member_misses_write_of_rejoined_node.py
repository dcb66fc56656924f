# case: DISK-106
"""After a silent outage, a member accepts a reverted image that lacks a rejoined node's write.

Node 1 is evicted, so node 0 is the only member. The disk's host is saved, and node 0 is cut off.
Node 1 rejoins, evicts node 0, takes its lock, sells the seat, and is killed. The disk's host is
reverted with disk.state, and the network heals. No firewall rejects a packet, and no operator acts.
Expected: node 0 gets no lease until node 1 has answered, since it may have used a newer image.

--control: node 1 is not evicted at first, so it is in the last record of node 0.
"""

import time

from harness import run_reproduction, wait_until
from voters_fixture import IS_CONTROL, Deployment
from support.namespaces import list_two_way_links


def isolate_node(cluster, name):
    cluster.network.heal()
    others = [other for other in cluster.network.hosts if other != name]
    cluster.network.block(list_two_way_links([name], others))


def has_members(cluster, node_id, member_ids):
    client = cluster.connect(node_id)
    info = client.get_info()
    client.close()
    return (info.get("member_ids"), info["lease_valid"], info["rebuilding"], info["unrecovered"]
            ) == (member_ids, "1", "0", "0")


def run_scenario():
    with Deployment(2, has_voters=False, has_network=True,
                    disk_settings=f"size = {16 << 20}\n") as cluster:
        cluster.start_cluster()
        holder = cluster.connect(0)
        if not IS_CONTROL:
            isolate_node(cluster, "node-1")
            assert wait_until(lambda: has_members(cluster, 0, "0"), 20)
        holder.acquire_lock("seat", "EX")
        assert holder.execute("DISK.WRITE", 0, "free", "seat") == "OK"
        time.sleep(1)
        snapshot = {path: path.read_bytes() for path in cluster.directory.glob("disk.[is]*")}
        cluster.pause_process("node-1")
        isolate_node(cluster, "node-0")
        cluster.resume_process("node-1")
        assert wait_until(lambda: has_members(cluster, 1, "1"), 30), cluster.read_log("node-1")
        seller = cluster.connect(1)
        seller.acquire_lock("seat", "EX")
        assert seller.execute("DISK.WRITE", 0, "sold", "seat") == "OK"
        for name in ("node-1", "disk"):
            cluster.stop_process(name, 9)
        for path, content in snapshot.items():
            path.write_bytes(content)
        cluster.start_process("disk")
        time.sleep(1)
        cluster.network.heal()
        if not wait_until(lambda: holder.execute("LEASE") not in (0, "FENCED"), 8):
            return False, "node 0 has no lease"
        lease_ms, value = holder.execute("LEASE"), holder.execute("DISK.READ", 0, 4)
        reply = holder.execute("DISK.WRITE", 0, "mine", "seat")
        return value == "free", (
            f"expected: no lease; actual: {lease_ms=}, the seat is {value!r}, a write gets {reply}")


run_reproduction(run_scenario)
