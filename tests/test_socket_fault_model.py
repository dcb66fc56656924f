"""Seeded random pipelines on one name, read late, through node hangs and lease lapses.

The node's modes must always cover what the messages have told the client, and finally equal it.
"""

import collections
import os
import random
import signal
import time

import pytest

from support.cluster import pause_process
from support.resource_model import CONFLICTS, is_at_least
from support.resp import Push, get_error_code

MODES = list(CONFLICTS)
LEASE_PERIOD = 0.3
SETTINGS = "[timing]\nsuspicion_timeout_ms = 30000\n"
ROUND_COUNT = 40
STEP_COUNT = 60
FIRST_SEED = int(os.environ.get("INTERLOCK_API_SEED", 0))
SEED_COUNT = int(os.environ.get("INTERLOCK_API_SEED_COUNT", 3))


def intersect_modes(mode, other):
    return [lower for lower in MODES if is_at_least(mode, lower) and is_at_least(other, lower)][-1]


class ClientModel:
    """What follows from the commands that a client has sent and the messages that it has read."""

    def __init__(self):
        self.modes = {}  # These three are by lock ID.
        self.requested_modes = {}  # Of the ASYNC requests without an outcome.
        self.prior_modes = {}  # Before the latest request.
        self.lock_ids = []  # Also those that have ended.
        self.commands = collections.deque()  # Those without a reply.
        self.log = []

    def record_command(self, command):
        self.commands.append(command)
        self.log.append(("sent", command))

    def record_message(self, message):
        self.log.append(("read", message))
        if isinstance(message, Push):
            self._record_push(*message)
        else:
            self._record_reply(self.commands.popleft(), message)

    def get_told_modes(self):
        """Returns the modes on which the client may rely, whatever the unread messages say."""
        modes = {lock_id: intersect_modes(mode, self.requested_modes.get(lock_id, mode))
                 for lock_id, mode in self.modes.items()}
        for name, *arguments in self.commands:
            if name == "TXN.ROLLBACK":
                return {}
            if name == "CONVERT" and arguments[0] in modes:
                modes[arguments[0]] = intersect_modes(modes[arguments[0]], arguments[1])
            elif name in ("UNLOCK", "LOCK.REVERT"):
                modes.pop(arguments[0], None)
        return modes

    def check_node_modes(self, node_modes):
        for mode in self.get_told_modes().values():
            assert any(is_at_least(held, mode) for held in node_modes), f"{mode} is not held"

    def check_rival_mode(self, rival_mode):
        for mode in self.get_told_modes().values():
            assert mode not in CONFLICTS[rival_mode], f"{mode} is held beside {rival_mode}"

    def _record_push(self, kind, lock_id, argument):
        if kind == "granted":
            assert self.requested_modes.pop(lock_id) == argument
            self.modes[lock_id] = argument
        elif kind == "failed":
            del self.requested_modes[lock_id]
        elif kind == "rolled_back":
            self._record_rollback(lock_id, argument)

    def _record_rollback(self, lock_id, mode):
        if mode is None:
            self.modes.pop(lock_id, None)
        else:
            self.modes[lock_id] = mode

    def _record_reply(self, command, reply):
        name, *arguments = command
        if code := get_error_code(reply):
            assert code in ("CONFLICT", "TIMEOUT", "DEADLOCK", "ERR", "UNACKNOWLEDGED")
            if code != "UNACKNOWLEDGED":
                return
        if name == "LOCK":
            self._record_request(reply, arguments[1], command)
        elif name == "LOCK.ATLEAST":
            assert (reply[1] and reply[1].decode()) == self.modes.get(reply[0])
            assert is_at_least(reply[2].decode(), arguments[1])
            self._record_request(reply[0], reply[2].decode(), command)
        elif name == "CONVERT":
            self._record_request(arguments[0], arguments[1], command)
        elif name == "LOCK.REVERT":
            lock_id = arguments[0]
            self.modes[lock_id] = intersect_modes(self.modes[lock_id], self.prior_modes[lock_id])
        elif name == "UNLOCK":
            self.modes.pop(arguments[0], None)
        elif name == "TXN.ROLLBACK":
            for lock_id, mode in reply:
                self._record_rollback(lock_id, mode and mode.decode())

    def _record_request(self, lock_id, mode, command):
        assert lock_id not in self.requested_modes, "two requests of one lock are pending"
        prior_mode = self.prior_modes[lock_id] = self.modes.get(lock_id)
        if prior_mode is None:
            assert lock_id not in self.lock_ids, "the ID of an ended lock was accepted or reused"
            self.lock_ids.append(lock_id)
        if "ASYNC" in command:
            self.requested_modes[lock_id] = mode
        if "ASYNC" not in command or (prior_mode and is_at_least(prior_mode, mode)):
            self.modes[lock_id] = mode


class Round:
    """One transaction of `client` on node 0, beside a rival on node 1."""

    def __init__(self, cluster, generator, name):
        self.cluster, self.generator, self.name = cluster, generator, name
        self.client, self.rival = cluster.connect(0, protocol=3), cluster.connect(1)
        self.model = ClientModel()
        self.rival_mode = "NL"
        if generator.random() < 0.7:
            self.send_command(("LOCK", name, generator.choice(MODES)))
            self.model.record_message(self.client.read_message())
        self.savepoint = self.client.run_command("TXN.SAVEPOINT")

    def send_command(self, command):
        self.model.record_command(command)
        self.client.send_command(*command)

    def send_random_commands(self):
        generator = self.generator
        for _ in range(generator.randint(1, 3)):
            lock_ids = [*self.model.modes] * 4 + [*self.model.requested_modes]
            lock_id = generator.choice(lock_ids + self.model.lock_ids[-2:] or [1])
            mode = generator.choice(MODES)
            limit = generator.choice([["NOWAIT"], ["TIMEOUT", 0], ["TIMEOUT", 2]])
            options = generator.choice([limit, [*limit, "ASYNC"], ["ASYNC"]])
            self.send_command(*generator.choices([
                ("LOCK", self.name, mode, *options), ("LOCK.ATLEAST", self.name, mode, *options),
                ("CONVERT", lock_id, mode, *options), ("CANCEL", lock_id), ("UNLOCK", lock_id),
                ("LOCK.REVERT", lock_id), ("TXN.ROLLBACK", self.savepoint)],
                [0.3 if self.model.modes else 4, 4, 6, 2, 1, 2, 1]))

    def read_messages(self, max_count):
        for _ in range(max_count):
            if not self.client.has_input(0.001):
                break
            self.model.record_message(self.client.read_message())
            self.model.check_rival_mode(self.rival_mode)

    def read_replies(self):
        while self.model.commands:
            self.model.record_message(self.client.read_message())
            self.model.check_rival_mode(self.rival_mode)

    def query_node_modes(self):
        locks = [dict(zip(fields[::2], fields[1::2]))
                 for fields in self.rival.run_command("LOCK.QUERY", self.name)]
        return sorted(lock[b"held_mode"].decode() for lock in locks
                      if lock[b"node"] == 0 and lock[b"held_mode"])

    def request_rival_lock(self):
        mode = self.generator.choice(MODES[1:])
        reply = self.rival.run_command("LOCK.ATLEAST", self.name, mode, "TIMEOUT", 2)
        if not get_error_code(reply):
            self.rival_mode = reply[2].decode()
            self.model.log.append(("rival", self.rival_mode))
            self.model.check_rival_mode(self.rival_mode)

    def release_rival_lock(self):
        self.rival_mode = "NL"
        self.rival.run_command("UNLOCKALL")

    def run_fault(self):
        """Pauses the node, the other node or the disk, briefly or beyond the lease."""
        process = self.generator.choice([*self.cluster.nodes.values(), self.cluster.disk])
        is_lapse = self.generator.random() < 0.1
        self.send_random_commands()
        pause_process(process)
        try:
            for delay in (LEASE_PERIOD * 1.2 if is_lapse else 0.003, 0.003):
                self.send_random_commands()
                time.sleep(delay)
                self.read_messages(self.generator.randrange(8))
        finally:
            process.send_signal(signal.SIGCONT)

    def run_steps(self):
        for step in self.generator.choices(
                [self.send_random_commands, lambda: self.read_messages(2), self.read_replies,
                 self.request_rival_lock, self.release_rival_lock, self.run_fault],
                [10, 6, 8, 4, 3, 1], k=STEP_COUNT):
            step()
            self.model.check_node_modes(self.query_node_modes())
        self.release_rival_lock()
        self.read_replies()
        for lock_id in list(self.model.requested_modes):
            self.send_command(("CANCEL", lock_id))
        while self.model.commands or self.model.requested_modes:
            self.model.record_message(self.client.read_message())
        deadline = time.monotonic() + 10
        while (node_modes := self.query_node_modes()) != sorted(self.model.modes.values()):
            assert time.monotonic() < deadline, (node_modes, self.model.modes)
            time.sleep(0.001)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_node_modes_cover_the_reported_modes(create_cluster, seed):
    cluster = create_cluster(2, SETTINGS).start()
    for index in range(ROUND_COUNT):
        test_round = Round(cluster, random.Random(f"{seed}/{index}"), f"@{index % 2}/row/{index}")
        try:
            test_round.run_steps()
        except Exception as error:
            error.add_note("\n".join(map(str, test_round.model.log[-60:])))
            raise
        cluster.close_clients()


def test_model_rejects_a_mode_that_is_not_held():
    model = ClientModel()
    model.record_command(("LOCK", "row", "PW"))
    model.record_message(1)
    model.check_node_modes(["EX"])
    model.check_rival_mode("CR")
    pytest.raises(AssertionError, model.check_node_modes, ["PR", "CW"])
    pytest.raises(AssertionError, model.check_rival_mode, "PR")
