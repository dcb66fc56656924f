"""The owners of NOTXN locks in deadlock detection: OWNER, LOCK.OWNER and TXN.OWNER."""

import random
import signal

import pytest

from support.cluster import TOLERANT_TIMING
from support.resp import get_error_code
from support.waiting import wait_until


def create_rival(cluster, name):
    """Returns a connection that holds `name`, and is never the victim."""
    rival = cluster.connect(1, protocol=3)
    rival.run_command("TXN.COST", 1)
    rival.acquire_lock(name, "EX")
    return rival


def has_victim(client, rival, name):
    """Returns whether the rival's request for `name` ends a queued request of `client`."""
    rival_id = rival.acquire_lock(name, "EX", "ASYNC", "TIMEOUT", 300)
    while rival.read_outcome()[:2] != ("failed", rival_id):
        pass
    client.run_command("PING")
    pushes = list(client.pushes)
    client.pushes.clear()
    return any(push[::2] == ("failed", "DEADLOCK") for push in pushes)


def expect_victim(client, rival, name, lock_id):
    rival.acquire_lock(name, "EX", "ASYNC")
    assert client.read_outcome() == ("failed", lock_id, "DEADLOCK")


@pytest.mark.parametrize("options", [["OWNER", 2], ["OWNER", 0], ["NOTXN"], []], ids=str)
def test_only_the_locks_of_one_owner_close_a_cycle(cluster, name, options):
    client, rival = cluster.connect(0, protocol=3), create_rival(cluster, f"{name}/row")
    client.acquire_lock(name, "EX", "OWNER", 1)
    client.queue_lock(f"{name}/row", "EX", *options)
    assert not has_victim(client, rival, name)
    expect_victim(client, rival, name, client.queue_lock(f"{name}/row", "EX", "OWNER", 1))


def test_owners_of_two_connections_are_distinct(cluster, name):
    cluster.connect(0).acquire_lock(name, "EX", "OWNER", 1)
    client = cluster.connect(0)
    reply = client.run_command("LOCK", name, "EX", "OWNER", 1, "TIMEOUT", 100)
    assert get_error_code(reply) == "TIMEOUT"
    client.acquire_lock(f"{name}/own", "EX", "OWNER", 1)
    assert get_error_code(client.run_command("LOCK", f"{name}/own", "EX", "OWNER", 1)) == "DEADLOCK"


@pytest.mark.parametrize("ending", [("TXN.OWNER", 0), ("TXN.OWNER", 2), ("TXN.END",)], ids=str)
def test_transaction_includes_the_locks_of_its_owner_until_that_ends(cluster, name, ending):
    client, rival = cluster.connect(0, protocol=3), create_rival(cluster, f"{name}/row")
    client.acquire_lock(name, "EX", "OWNER", 1)
    assert client.run_command("TXN.OWNER", 1) == "OK"
    expect_victim(client, rival, name, client.queue_lock(f"{name}/row", "EX"))
    client.run_command(*ending)
    lock_id = client.queue_lock(f"{name}/row", "EX")
    assert not has_victim(client, rival, name)
    assert client.run_command("TXN.OWNER", 1) == "OK"
    assert client.read_outcome() == ("failed", lock_id, "DEADLOCK")


def test_bad_owner_changes_nothing(cluster, name):
    client = cluster.connect(0)
    lock_id = client.acquire_lock(name, "NL")
    for command in [("LOCK", name, "EX", "OWNER"), ("LOCK", name, "EX", "OWNER", -1),
                    ("LOCK.ATLEAST", name, "EX", "OWNER", 1), ("LOCK.OWNER", lock_id, 1),
                    ("LOCK.OWNER", lock_id + 1, 1), ("TXN.OWNER", "main")]:
        assert get_error_code(client.run_command(*command)) == "ERR", command
    assert client.run_command("UNLOCKALL") == 1


@pytest.mark.bug("API-55")
@pytest.mark.parametrize("options", [["ASYNC"], []], ids=len)
def test_wait_is_refused_if_its_owner_gets_no_transaction(create_cluster, options):
    cluster = create_cluster(
        2, TOLERANT_TIMING + "[sessions]\nleave_grace_period_ms = 30000\n").start()
    client, rival = cluster.connect(0, protocol=3), create_rival(cluster, "row")
    cluster.connect(0).acquire_lock("running", "EX")  # It keeps the node in its grace period.
    client.run_command("CLIENT", "CAUSES")
    client.acquire_lock("page", "EX", "OWNER", 1)
    rival.queue_lock("page", "EX")
    prober = cluster.connect(0)
    cluster.nodes[0].send_signal(signal.SIGTERM)
    wait_until(lambda: get_error_code(prober.run_pipeline([("TXN.ID",), ("TXN.END",)])[0]),
               "the node refuses transactions")
    reply = client.run_command("LOCK", "row", "EX", "OWNER", 1, *options)
    if options:
        assert client.read_outcome() == ("queued", reply, "EX")
        assert client.read_outcome() == ("failed", reply, "TRYAGAIN", "not_member")
    else:
        assert reply.code == "TRYAGAIN" and reply.message.startswith("not_member:")


class OwnerModel:
    """Predicts which locks of one connection have the same transaction ID.

    Each held lock blocks a request of `rival`, and each request waits for a lock of `holder`. No
    lock of the rival blocks anything, so there is no cycle.
    """

    def __init__(self, cluster, name):
        self.name, self.lock_count = name, 0
        self.client, self.rival = cluster.connect(0, protocol=3), cluster.connect(1, protocol=3)
        self.holder = cluster.connect(2)
        self.names, self.owners = {}, {}  # By lock ID.
        self.queued_ids, self.attached_ids = set(), set()
        self.transaction_owner = 0

    def add_lock(self, owner, is_queued):
        self.lock_count += 1
        name = f"{self.name}/{self.lock_count}"
        if is_queued:
            self.holder.acquire_lock(name, "EX")
        lock_id = self.client.acquire_lock(name, "PR", "OWNER", owner, *["ASYNC"] * is_queued)
        if is_queued:
            self.queued_ids.add(lock_id)
        else:
            self.rival.acquire_lock(name, "EX", "NOTXN", "ASYNC")
        self.names[lock_id], self.owners[lock_id] = name, owner

    def run_random_command(self, generator):
        owner, action = generator.randrange(3), generator.randrange(8)
        lock_id = generator.choice(list(self.names) or [None])
        if action < 2 or lock_id is None:
            self.add_lock(owner, is_queued=action == 0)
        elif action < 4:
            assert self.client.run_command("UNLOCK", lock_id) == "OK"
            del self.names[lock_id]
            self.queued_ids.discard(lock_id)
        elif action == 4:
            assert self.client.run_command("LOCK.OWNER", lock_id, owner) == "OK"
            self.owners[lock_id] = owner
        elif action == 5:
            command = "TXN.DETACH" if lock_id in self.attached_ids else "TXN.ATTACH"
            assert self.client.run_command(command, lock_id) == "OK"
            self.attached_ids ^= {lock_id}
        elif action == 6:
            assert self.client.run_command("TXN.OWNER", owner) == "OK"
            self.transaction_owner = owner
        else:
            assert self.client.run_command("TXN.END") == 0
            self.transaction_owner, self.attached_ids = 0, set()

    def get_expected_key(self, lock_id):
        owner = self.owners[lock_id]
        if lock_id in self.attached_ids or 0 != owner == self.transaction_owner:
            return "transaction"
        has_queued_request = any(self.owners[other] == owner for other in self.queued_ids)
        return f"owner {owner}" if owner != 0 and has_queued_request else lock_id

    def matches_node(self):
        pairs = {("transaction", self.client.run_command("TXN.ID"))}
        for lock_id, name in self.names.items():
            pairs |= {(self.get_expected_key(lock_id), lock[b"transaction"])
                      for lock in self.client.run_command("LOCK.QUERY", name) if lock[b"node"] == 0}
        keys, transaction_ids = zip(*pairs)
        return len(set(keys)) == len(set(transaction_ids)) == len(pairs)


@pytest.mark.parametrize("seed", range(3))
def test_transaction_ids_follow_random_changes_of_owners(cluster, name, seed):
    model, generator = OwnerModel(cluster, name), random.Random(seed)
    for step in range(150):
        model.run_random_command(generator)
        wait_until(model.matches_node, f"the transaction IDs match the owners at step {step}")
