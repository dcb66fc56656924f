# case: DISK-103
"""V6: on reverted voters, a node that was evicted and fenced gets a lease and its locks back.

The voters' files are copied. Node 1 holds the seat in EX, and is cut off. Node 0 evicts it,
restarts once, takes the seat, and writes it durably, so the storage has stamps of the later record.
The voters are reverted to the copies, and node 0 fails, as documented. Then the network heals.

Expected: "the running nodes fail". Node 1 confirms no lease for the lost lock, and issues no
fencing token at or below that of node 0.

--control: the voters restart with their current files.
"""

import contextlib
import signal
import time

from harness import run_reproduction
from support.namespaces import list_two_way_links
from voters_fixture import IS_CONTROL, VOTER_NAMES, Deployment

OBSERVATION_S = 5


def revert_voters(cluster, contents):
    for name in VOTER_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    for path, content in contents.items():
        path.write_bytes(content)
    for name in VOTER_NAMES:
        cluster.start_process(name)


def resume_fenced_node():
    with Deployment(2, has_network=True) as cluster:
        cluster.start_cluster()
        holder, successor = cluster.connect(1), cluster.connect(0)
        lock_id = holder.acquire_lock("seat", "EX")
        time.sleep(1)
        contents = {path: path.read_bytes() for path in cluster.directory.glob("voter-*.state*")
                    if path.suffix != ".new"}
        cluster.network.block(list_two_way_links(["node-1"], ["node-0", *VOTER_NAMES]))
        successor.acquire_lock("seat", "EX")
        successor.close()
        cluster.stop_process("node-0")
        cluster.start_process("node-0")
        successor = cluster.wait_for_client(0)
        issued_token = int(successor.execute("LOCK.TOKEN", successor.acquire_lock("seat", "EX")))
        assert successor.execute("DISK.WRITE", 0, "SOLD", "seat") == "OK"
        revert_voters(cluster, {} if IS_CONTROL else contents)
        time.sleep(2)
        successor.close()
        cluster.network.reset_connections("node-1")
        cluster.network.heal()
        time.sleep(OBSERVATION_S)
        lease_reply = token = None
        with contextlib.suppress(OSError):
            if holder.execute("CONVERT", lock_id, "EX") == "OK":
                lease_reply = holder.execute("LEASE")
            holder.close()
            client = cluster.connect(1)
            if isinstance(reply := client.execute("LOCK", "seat", "EX"), int):
                token = int(client.execute("LOCK.TOKEN", reply))
        has_lease = isinstance(lease_reply, int) and lease_reply > 0
        return has_lease or (token is not None and token <= issued_token), (
            f"expected: no lease for the lost lock, and no token up to {issued_token}; actual: "
            f"LEASE is {lease_reply}, and the next token {token}")


run_reproduction(resume_fenced_node)
