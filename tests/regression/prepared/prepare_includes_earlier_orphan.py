# case: PREP-1
"""A prepare must cover only the locks that its transaction holds.

Trigger: a transaction takes a persistent lock, leaves it as an orphan with UNLOCK ORPHAN, takes
another lock, and is prepared.
Expected: PREPARED.LOCKS has only the held lock. TXN.END ends the prepared transaction, and so does
PREPARED.END while another session holds the earlier lock. Neither releases that lock.
With --control, another transaction of the same connection leaves the orphan.
"""

import sys

from harness import Cluster, run_reproduction
from prepared_fixture import list_entries


def prepare_after_orphaning(client, global_id):
    lock_id = client.acquire_lock(f"{global_id}/earlier", "EX", "PERSISTENT")
    assert client.execute("UNLOCK", lock_id, "ORPHAN") == "OK"
    if "--control" in sys.argv:
        client.execute("TXN.END")
    client.acquire_lock(f"{global_id}/held", "EX")
    assert client.execute("TXN.PREPARE", global_id) == "OK"


def reproduce():
    with Cluster(2) as cluster:
        client, other, operator = cluster.connect(1), cluster.connect(0), cluster.connect(0)
        faults = []

        prepare_after_orphaning(client, "a")
        names = [entry["name"] for entry in list_entries(operator, "PREPARED.LOCKS", "a")]
        faults += [f"PREPARED.LOCKS has {names}"] if names != ["a/held"] else []
        client.execute("TXN.END", "ORPHAN")
        released_count = operator.execute("PREPARED.END", "a")
        if isinstance(other.execute("LOCK", "a/earlier", "EX", "NOWAIT", "NOTXN"), int):
            faults.append(f"PREPARED.END has released the orphan too: {released_count=}")

        prepare_after_orphaning(client, "b")
        assert client.execute("TXN.END") == 1
        if list_entries(operator, "PREPARED.LIST", "PREFIX", "b"):
            faults.append("the transaction is still prepared after TXN.END")

        prepare_after_orphaning(client, "c")
        client.execute("TXN.END", "ORPHAN")
        other.acquire_lock("c/earlier", "EX", "ADOPT")
        if (reply := operator.execute("PREPARED.END", "c")) != 1:
            faults.append(f"PREPARED.END beside the orphan's adopter: {reply}")
        return bool(faults), "; ".join(faults) or "the prepare covers only the held lock"


run_reproduction(reproduce)
