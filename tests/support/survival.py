"""Locks that are set up before a fault, and what must have become of them afterwards."""

import contextlib
import dataclasses
import random
import re
import time

from support.counter_load import CounterLoad
from support.fault_cluster import REBUILD_BOUND
from support.operator_commands import get_report
from support.resp import RespClient
from support.waiting import wait_until

# Seconds. During a lasting failure, a request of this age gets the retryable error.
MAX_WAIT_IN_FAILURE = 8.5
# Seconds without a delay, after which a failure has ended.
MIN_HEALTHY_TIME = 2.0


def take_outcomes(client):
    """Returns the pushes that the node has sent so far, without the blocking notices."""
    assert client.run_command("PING") == "PONG"
    outcomes = [push for push in client.pushes if push[0] != "blocking"]
    client.pushes.clear()
    return outcomes


@dataclasses.dataclass
class Lock:
    client: RespClient
    lock_id: int


def acquire_lock(cluster, node_id, name, mode):
    """Takes a lock in a transaction of its own."""
    client = cluster.connect(node_id, protocol=3)
    return Lock(client, client.acquire_lock(name, mode))


def queue_lock(cluster, node_id, name, mode):
    client = cluster.connect(node_id, protocol=3)
    return Lock(client, client.queue_lock(name, mode))


class QueuedResource:
    """A resource mastered by `master_id`, whose locks all belong to `survivor_ids`.

    It has a value, one PR holder, two conversions to EX and three new requests for EX. The order
    of service differs from the order of arrival, of the lock IDs and of the node IDs.
    """

    def __init__(self, cluster, master_id, survivor_ids, index=0, may_move=False):
        generator = random.Random(master_id)
        self._cluster = cluster
        self._name = name = f"@{master_id}/queued-{index}"
        self._prober = cluster.connect(generator.choice(survivor_ids))
        # Under every placement policy, a first request from the directory node makes it the master.
        first_lock = acquire_lock(cluster, master_id, name, "NL")
        self.holder = acquire_lock(cluster, generator.choice(survivor_ids), name, "EX")
        assert first_lock.client.run_command("UNLOCKALL") == 1
        self.holder.client.run_pipeline([("VALUE.SET", self.holder.lock_id, "value 0"),
                                         ("CONVERT", self.holder.lock_id, "PR")])
        converters = [acquire_lock(cluster, node_id, name, "NL")
                      for node_id in generator.choices(survivor_ids, k=2)][::-1]
        self._earliest_expiry_time = time.monotonic() + MAX_WAIT_IN_FAILURE
        waiters = [queue_lock(cluster, node_id, name, "EX")
                   for node_id in generator.choices(survivor_ids, k=3)]
        for converter in converters:
            converter.client.queue_conversion(converter.lock_id, "EX")
        self.queue = converters + waiters
        self.is_on_master = self._prober.run_command("LOCATE", name) == [master_id, master_id]
        assert self.is_on_master or may_move

    def remove_expired_requests(self):
        """Call this often in a failure that may last. Fails at any early or other outcome."""
        for lock in self.queue.copy():
            if lock.client.has_input() and (outcomes := take_outcomes(lock.client)):
                assert time.monotonic() >= self._earliest_expiry_time, f"early {outcomes}"
                assert outcomes == [("failed", lock.lock_id, "TRYAGAIN")]
                assert isinstance(lock.client.run_command("UNLOCKALL"), int)
                self.queue.remove(lock)

    def verify_after_lasting_failure(self):
        """Like verify(), for the requests that the ended failure has not made expire."""
        if time.monotonic() + MIN_HEALTHY_TIME >= self._earliest_expiry_time:
            time.sleep(MIN_HEALTHY_TIME)
            self.remove_expired_requests()
        self.verify()

    def verify(self):
        """Checks that the holder still excludes, then serves the queue and checks its order."""
        probe_mode = "CR" if self.queue else "EX"
        assert not self._prober.can_lock(self._name, probe_mode), f"{self._name} lost its queue"
        assert take_outcomes(self.holder.client) == [], f"{self._name} lost its holder"
        assert self._take_queue_outcomes(0) == {}, f"{self._name} lost its holder"
        previous = self.holder
        for position, lock in enumerate(self.queue):
            release_epoch = previous.client.get_info()["epoch"]
            assert previous.client.run_command("UNLOCK", previous.lock_id) == "OK"
            outcomes = wait_until(lambda: self._take_queue_outcomes(position),
                                  f"{self._name} serves position {position}")
            expected = {position: [("granted", lock.lock_id, "EX")]}
            assert outcomes == expected, f"{self._name} lost its order"
            value_block = lock.client.run_command("VALUE.GET", lock.lock_id)
            # No lock above CR keeps the value during the handoff, and a busy host can demote the
            # master just then.
            assert value_block == b"value %d" % position or (
                value_block is None and self._was_master_changed(release_epoch)
            ), f"{self._name} lost its value"
            lock.client.run_command("VALUE.SET", lock.lock_id, f"value {position + 1}")
            previous = lock
        assert previous.client.run_command("UNLOCK", previous.lock_id) == "OK"
        assert self._prober.can_lock(self._name), f"{self._name} has a stray lock"

    def _was_master_changed(self, epoch):
        """Returns whether a demotion or promotion has started an epoch above `epoch`."""
        return any(event["type"] in ("demoted", "promoted") and event["epoch"] > epoch
                   for event in get_report(self._cluster, "events")["events"])

    def _take_queue_outcomes(self, first_position):
        return {position: outcomes for position, lock in enumerate(self.queue)
                if position >= first_position and (outcomes := take_outcomes(lock.client))}


def iterate_setup_attempts(cluster, master_id):
    """Yields an index for each attempt to place resources on `master_id`. Stop at a success.

    Only a logged demotion of that node, as on a busy host, permits another attempt.
    """
    for index in range(5):
        yield index
        wait_until(lambda: len(re.findall(rf"node {master_id} \S+ \S+ demoted",
                                          cluster.read_log(f"node-{master_id}"))) > index,
                   f"a demotion explains why node {master_id} is not the master")
        client = cluster.connect(master_id)
        wait_until(lambda: client.run_command("LOCATE", f"@{master_id}/free")[0] == master_id,
                   f"node {master_id} is promoted")
    raise AssertionError(f"node {master_id} was demoted during each attempt")


def create_queued_resources(cluster, master_id, survivor_ids):
    """The last resource is on `master_id`. A demotion moved any others."""
    resources = []
    for index in iterate_setup_attempts(cluster, master_id):
        resources.append(QueuedResource(cluster, master_id, survivor_ids, index, may_move=True))
        if resources[-1].is_on_master:
            return resources


class Takeover:
    """A resource that `victim_id` holds in EX, and for which `survivor_id` waits."""

    def __init__(self, cluster, victim_id, survivor_id, master_id):
        name = f"@{master_id}/held-by-{victim_id}"
        cluster.connect(survivor_id).keep_value(name)
        self.holder = acquire_lock(cluster, victim_id, name, "EX")
        self._waiter = queue_lock(cluster, survivor_id, name, "PR")

    def wait_for_grant(self):
        client, lock_id = self._waiter.client, self._waiter.lock_id
        assert client.read_outcome() == ("granted", lock_id, "PR")
        assert client.run_command("VALUE.GET", lock_id) is None


class SurvivalCheck:
    """Checks a cluster in which exactly `victim_ids` fail. Use check_survival()."""

    def __init__(self, cluster, victim_ids, load):
        self.load = load
        self.survivor_ids = survivor_ids = sorted(cluster.nodes.keys() - set(victim_ids))
        self._cluster = cluster
        self._incarnations = cluster.get_incarnations(survivor_ids)
        self._resources = [resource for master_id in cluster.nodes for resource
                           in create_queued_resources(cluster, master_id, survivor_ids)]
        self._takeovers = [Takeover(cluster, victim_id, survivor_ids[-1], master_id)
                           for victim_id in victim_ids
                           for master_id in (victim_id, survivor_ids[0])]
        load.wait_for_commits(cluster.nodes)
        self._start_time = time.monotonic()

    def wait_for_takeover(self):
        """Waits until survivors hold the victims' locks, which must be within the bound."""
        for takeover in self._takeovers:
            takeover.wait_for_grant()
        assert time.monotonic() - self._start_time < REBUILD_BOUND
        self.load.wait_for_commits(self.survivor_ids)

    def wait_for_fence_notices(self):
        """Waits until each victim, which must be running, has reported the loss of its locks."""
        for takeover in self._takeovers:
            assert takeover.holder.client.read_outcome() == ("fenced",)

    def verify(self):
        self._verify_incarnations()
        for resource in self._resources:
            resource.verify()
        self.load.verify(self.survivor_ids)
        self._verify_incarnations()

    def _verify_incarnations(self):
        incarnations = self._cluster.get_incarnations(self.survivor_ids)
        assert incarnations == self._incarnations, "a survivor was replaced"


@contextlib.contextmanager
def check_survival(cluster, victim_ids=()):
    """Runs the `with` block under load, with a queued resource mastered by each running node.

    Afterwards every node but `victim_ids` must be the same incarnation, must have kept its locks,
    queue positions and value blocks, and must have failed no request.
    """
    with CounterLoad(cluster) as load:
        check = SurvivalCheck(cluster, victim_ids, load)
        yield check
        check.verify()
