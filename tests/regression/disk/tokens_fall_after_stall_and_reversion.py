# case: DISK-112 @exclusive
"""Fencing tokens fall if the voters are reverted by epochs that began during a stall of Ceph.

Ceph pauses, and the voters' files are saved. Node 1 is drained and undrained, so that new epochs
begin, which no node can stamp. Node 0 issues a token. All nodes and voters crash, the voters start
from the saved files, and Ceph resumes. Expected: node 0 refuses the voters, or its next token of
that name is higher.

--control: Ceph does not pause.
"""

import sys

from harness import NO_REPLY, Client, run_reproduction, wait_until
from leads_ceph_fixture import create_rbd_cluster
from support.voter_cluster import VOTER_IDS
from support.voter_storage import exchange_data, has_node_started, revert_voters


def run_scenario():
    with create_rbd_cluster(2, 16 << 20) as (ceph, cluster):
        client = cluster.start().connect(0)
        exchange_data(client, "free")
        if "--control" not in sys.argv:
            ceph.run_command("osd set", key="pause")
            for node_id in cluster.node_ids:
                reader = Client(cluster.get_socket_file(node_id))
                assert wait_until(lambda reader=reader: reader.execute(
                    "DISK.READ", 0, 1, timeout_s=1) == NO_REPLY, 20)
        states = [cluster.get_state_file(voter_id).read_bytes() for voter_id in VOTER_IDS]
        for command in ("drain", "undrain") * 3:
            cluster.run_operator(command, 1)
        old_token = int(client.run_command("LOCK.TOKEN", client.acquire_lock("row", "EX")))
        cluster.kill_nodes(0, 1)
        revert_voters(cluster, states)
        ceph.run_command("osd unset", key="pause")
        if not has_node_started(cluster, 0):
            assert "the voters were reverted" in cluster.read_log("node-0")
            return False, "node 0 refuses the voters"
        _, token = exchange_data(cluster.connect(0), "sold")
    return token <= old_token, f"expected a token above {old_token}; actual: {token}"


run_reproduction(run_scenario)
