"""Random plain and range requests in two lockspaces, against a brute-force model of the grant rule.

The steps are sequential, so the model predicts each outcome exactly. Faults strike between steps,
while requests are queued: each must keep the survivors' locks and positions.
"""

import collections
import dataclasses
import os
import random
import time

import pytest

from support.cluster import run_interlock
from support.fault_cluster import start_fault_cluster
from support.resp import get_error_code
from support.waiting import wait_until

NODE_COUNT = 4
LOCKSPACES = ("default", "second")
NAMES = ("ranges", "mixed", "plain")
RANGE_PROBABILITIES = {"ranges": 0.9, "mixed": 0.1, "plain": 0.0}
# Ascending. The first and the last are the open ends.
KEYS = (b"", b"\0", b"\0\0", b"a" * 8, b"a" * 8 + b"\0", b"b" * 127, b"\x80", b"\xff", b"")
WHOLE_RANGE = range(len(KEYS) - 1)
COMPATIBLE_MODES = {"NL": "NL CR CW PR PW EX", "CR": "NL CR CW PR PW", "CW": "NL CR CW",
                    "PR": "NL CR PR", "PW": "NL CR", "EX": "NL"}
MODES = tuple(COMPATIBLE_MODES)
WRITE_MODES = ("PW", "EX")
FAULTS = ("kill", "pause", "drain", "leave", "kill_two", "cold_start")
STEPS_PER_FAULT = 250
MAX_LOCKS_PER_RESOURCE = 10
# A busy host must not evict a node, since the model would not know.
TIMING = "[timing]\nlease_period_ms = 1000\nsuspicion_timeout_ms = 20000\n"
SEEDS = os.environ.get("INTERLOCK_RANGE_MODEL_SEEDS", "1").split(",")


@dataclasses.dataclass(eq=False)
class Lock:
    resource: tuple  # The lockspace and the name.
    keys: range
    node_id: int | None  # None for an orphan.
    lock_id: int = 0
    held_mode: str | None = None
    requested_mode: str | None = None
    is_persistent: bool = False

    def get_range_option(self):
        if self.keys == WHOLE_RANGE:
            return ()
        return ("RANGE", KEYS[self.keys.start], KEYS[self.keys.stop])


def is_conflict(mode, other_mode):
    return other_mode is not None and other_mode not in COMPATIBLE_MODES[mode]


def is_down_conversion(old_mode, new_mode):
    return all(mode in COMPATIBLE_MODES[new_mode] for mode in COMPATIBLE_MODES[old_mode].split())


class Model:
    def __init__(self):
        self.locks = []  # In the order of their latest requests.

    def list_overlapping_locks(self, lock):
        return [other for other in self.locks if other is not lock
                and other.resource == lock.resource and set(other.keys) & set(lock.keys)]

    def list_blockers(self, lock):
        """Returns the locks that a conversion, or a queued new request, waits for."""
        def get_position(queued_lock):
            return (queued_lock.held_mode is None, self.locks.index(queued_lock))

        return [other for other in self.list_overlapping_locks(lock)
                if is_conflict(lock.requested_mode, other.held_mode)
                or (other.requested_mode and get_position(other) < get_position(lock))]

    def is_granted_on_arrival(self, lock):
        if lock.held_mode:
            return not self.list_blockers(lock)
        return not any(is_conflict(lock.requested_mode, mode)
                       for other in self.list_overlapping_locks(lock)
                       for mode in (other.held_mode, other.requested_mode))

    def is_on_cycle(self, lock):
        reached_locks = [lock]
        for waiter in reached_locks:
            blockers = self.list_blockers(waiter) if waiter.requested_mode else []
            if lock in blockers:
                return True
            reached_locks += [blocker for blocker in blockers if blocker not in reached_locks]
        return False

    def find_grantable_lock(self):
        return next((lock for lock in self.locks
                     if lock.requested_mode and not self.list_blockers(lock)), None)


class Driver:
    """Applies each step to the cluster and to the model, and compares the outcomes."""

    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.model = Model()
        self.clients = {}
        self.values = {}  # By resource: the latest value, unless it is certainly invalid.
        self.tokens = collections.defaultdict(int)  # By resource and key.
        self.counts = collections.Counter()
        self.run_operator_command("lockspace", "create", LOCKSPACES[1], "--users", "all")
        for node_id in cluster.node_ids:
            self.connect_node(node_id)

    def run_operator_command(self, *arguments):
        result = run_interlock(*arguments, "--config", self.cluster.config_file)
        assert result.returncode == 0, result

    def connect_node(self, node_id):
        for lockspace in LOCKSPACES:
            client = self.clients[node_id, lockspace] = self.cluster.connect(node_id, 3)
            assert client.run_command("SELECT", lockspace) == "OK"

    def get_client(self, lock):
        return self.clients[lock.node_id, lock.resource[0]]

    def run_command(self, lock, *arguments):
        reply = self.get_client(lock).run_command(*arguments)
        print(lock, arguments, reply)
        return reply

    def take_push(self, lock):
        """Returns the type and the argument of the next push of `lock`, other than a notice."""
        client = self.get_client(lock)
        while True:
            for push in client.pushes:
                if push[0] != "blocking" and push[1] == lock.lock_id:
                    client.pushes.remove(push)
                    return push[0], push[2]
            client.pushes.append(client.read_message())

    def expect_grant(self, lock):
        assert self.take_push(lock) == ("granted", lock.requested_mode), lock
        lock.held_mode, lock.requested_mode = lock.requested_mode, None
        self.counts["grant"] += 1
        if lock.held_mode in WRITE_MODES:
            token = int(self.run_command(lock, "LOCK.TOKEN", lock.lock_id))
            for key in lock.keys:
                assert token > self.tokens[lock.resource, key], lock
                self.tokens[lock.resource, key] = token
        if lock.keys == WHOLE_RANGE and lock.held_mode not in ("NL", "CR"):
            value = self.run_command(lock, "VALUE.GET", lock.lock_id)
            assert value in (None, self.values.get(lock.resource)), lock
            self.counts["valid_value"] += value is not None
        # Ends the former mode of a conversion between CW and PR.
        assert self.run_command(lock, "CONVERT", lock.lock_id, lock.held_mode) == "OK"

    def expect_grants(self):
        while lock := self.model.find_grantable_lock():
            self.expect_grant(lock)

    def expect_no_pushes(self):
        for client in self.clients.values():
            assert client.run_command("PING") == "PONG"
            assert [push for push in client.pushes if push[0] != "blocking"] == []
            client.pushes.clear()

    def expect_first_outcome(self, lock):
        if self.model.is_granted_on_arrival(lock):
            self.expect_grant(lock)
        else:
            assert self.take_push(lock) == ("queued", lock.requested_mode), lock
            self.counts["queued"] += 1

    def draw_mode(self):
        return self.random.choice(MODES + ("EX",) * 3)

    def request_lock(self, resource):
        keys = WHOLE_RANGE
        if self.random.random() < RANGE_PROBABILITIES[resource[1]]:
            begin = self.random.choice(WHOLE_RANGE)
            keys = WHOLE_RANGE[begin:begin + self.random.choice((1, 1, 2, 3, 6))]
        lock = Lock(resource, keys, self.random.randrange(NODE_COUNT),
                    requested_mode=self.draw_mode())
        command = ("LOCK", resource[1], lock.requested_mode, "NOTXN", *lock.get_range_option())
        if not self.model.is_granted_on_arrival(lock) and self.random.random() < 0.2:
            assert get_error_code(self.run_command(lock, *command, "NOWAIT")) == "CONFLICT"
            return
        lock.lock_id = self.run_command(lock, *command, "ASYNC")
        assert isinstance(lock.lock_id, int), lock
        self.model.locks.append(lock)
        self.expect_first_outcome(lock)

    def write_value(self, lock):
        if lock.held_mode in WRITE_MODES and lock.keys == WHOLE_RANGE:
            value = self.values[lock.resource] = self.random.randbytes(8)
            assert self.run_command(lock, "VALUE.SET", lock.lock_id, value) == "OK"

    def convert_lock(self, lock):
        mode = self.draw_mode()
        if is_down_conversion(lock.held_mode, mode):
            if mode not in WRITE_MODES:
                self.write_value(lock)
            assert self.run_command(lock, "CONVERT", lock.lock_id, mode) == "OK"
            lock.held_mode = mode
            return
        self.model.locks.remove(lock)
        self.model.locks.append(lock)
        lock.requested_mode = mode
        if self.model.is_on_cycle(lock):
            reply = self.run_command(lock, "CONVERT", lock.lock_id, mode, "NOWAIT")
            assert get_error_code(reply) == "CONFLICT"
            lock.requested_mode = None
            return
        assert self.run_command(lock, "CONVERT", lock.lock_id, mode, "ASYNC") == "OK"
        self.expect_first_outcome(lock)

    def cancel_conversion(self, lock):
        assert self.run_command(lock, "CANCEL", lock.lock_id) == 1
        assert self.take_push(lock) == ("failed", "CANCELLED")
        lock.requested_mode = None
        # Unlike the cancel, this is visible on every node once it has a reply.
        assert self.run_command(lock, "CONVERT", lock.lock_id, lock.held_mode) == "OK"

    def release_lock(self, lock):
        if not lock.requested_mode:
            self.write_value(lock)
        assert self.run_command(lock, "UNLOCK", lock.lock_id) == "OK"
        if lock.requested_mode:
            assert self.take_push(lock) == ("failed", "CANCELLED")
        self.model.locks.remove(lock)

    def make_persistent(self, lock):
        assert self.run_command(lock, "CONVERT", lock.lock_id, lock.held_mode, "PERSISTENT") == "OK"
        lock.is_persistent = True

    def adopt_orphan(self, lock):
        lock.node_id = self.random.randrange(NODE_COUNT)
        lock.lock_id = self.run_command(lock, "LOCK", lock.resource[1], lock.held_mode, "NOTXN",
                                        "ADOPT", *lock.get_range_option())
        assert isinstance(lock.lock_id, int), lock
        self.counts["adoption"] += 1

    def run_step(self):
        resource = (self.random.choice(LOCKSPACES), self.random.choice(NAMES))
        locks = [lock for lock in self.model.locks if lock.resource == resource]
        if self.random.randrange(MAX_LOCKS_PER_RESOURCE) >= len(locks):
            self.request_lock(resource)
            return
        lock = self.random.choice([lock for lock in locks if lock.held_mode] * 2 + locks)
        number = self.random.random()
        if lock.node_id is None:
            self.adopt_orphan(lock)
        elif number < 0.4 or lock.is_persistent or not lock.held_mode:
            self.release_lock(lock)
        elif lock.requested_mode:
            self.cancel_conversion(lock)
        else:
            self.convert_lock(lock)
        self.expect_grants()

    def restart_nodes(self, node_ids):
        """The nodes have stopped. Their persistent locks become orphans, and the others end."""
        for lock in [lock for lock in self.model.locks if lock.node_id in node_ids]:
            lock.node_id = None
            if not lock.is_persistent:
                self.model.locks.remove(lock)
            if lock.held_mode in WRITE_MODES and lock.keys == WHOLE_RANGE:
                self.values.pop(lock.resource, None)
        for node_id in node_ids:
            self.cluster.spawn_node(node_id)
        self.cluster.wait_for_members(self.cluster.node_ids)
        for node_id in node_ids:
            self.connect_node(node_id)

    def inject_fault(self, fault):
        for lock in self.model.locks:
            if (lock.node_id is not None and lock.held_mode not in (None, "NL")
                    and not lock.requested_mode and self.random.random() < 0.3):
                self.make_persistent(lock)
        node_ids = self.random.sample(self.cluster.node_ids, NODE_COUNT)
        print(fault, node_ids)
        if fault == "pause":
            self.cluster.pause_node(node_ids[0])
            time.sleep(0.4)
            self.cluster.resume_node(node_ids[0])
        elif fault == "drain":
            self.run_operator_command("drain", node_ids[0])
            self.run_operator_command("undrain", node_ids[0])
        elif fault == "leave":
            assert self.cluster.stop_node(node_ids[0]) == 0
            self.restart_nodes(node_ids[:1])
        else:
            node_ids = node_ids[:{"kill": 1, "kill_two": 2, "cold_start": NODE_COUNT}[fault]]
            self.cluster.kill_nodes(*node_ids)
            self.restart_nodes(node_ids)
        self.expect_grants()

    def has_expected_listing(self, resource):
        entries = self.clients[0, resource[0]].run_command("LOCK.QUERY", resource[1])
        actual = [(*entry.get(b"range", ()), (entry[b"held_mode"] or b"").decode(),
                   (entry[b"requested_mode"] or b"").decode()) for entry in entries]
        expected = [(*lock.get_range_option()[1:], lock.held_mode or "", lock.requested_mode or "")
                    for lock in self.model.locks if lock.resource == resource]
        if collections.Counter(actual) != collections.Counter(expected):
            print(f"{resource=} {actual=} {expected=}")
        return collections.Counter(actual) == collections.Counter(expected)

    def expect_listings(self):
        resources = [(lockspace, name) for lockspace in LOCKSPACES for name in NAMES]
        wait_until(lambda: all(map(self.has_expected_listing, resources)),
                   "LOCK.QUERY lists the locks of the model")


@pytest.mark.parametrize("seed", SEEDS)
def test_outcomes_match_the_model_through_faults(seed):
    with start_fault_cluster(NODE_COUNT, TIMING) as cluster:
        driver = Driver(cluster, seed)
        for fault in (*driver.random.sample(FAULTS, len(FAULTS)), None):
            for _ in range(STEPS_PER_FAULT):
                driver.run_step()
            driver.expect_no_pushes()
            if fault:
                driver.inject_fault(fault)
            driver.expect_listings()
        print(driver.counts)
        assert all(driver.counts[name] for name in ("grant", "queued", "valid_value", "adoption"))
