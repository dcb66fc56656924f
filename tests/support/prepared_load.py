"""Sessions that prepare, adopt and end transactions through faults, and the check of the result."""

import contextlib
import dataclasses
import enum
import itertools
import random
import threading
import time

from support.resp import Error, RespClient, get_error_code
from support.waiting import TIMEOUT, wait_until

SHARED_NAME = "table"


class Progress(enum.IntEnum):
    """What the client knows. The two in between are in doubt."""

    NEW = 0
    PREPARING = 1
    PREPARED = 2
    ENDING = 3
    ENDED = 4


@dataclasses.dataclass
class Transaction:
    global_id: str
    names: list  # In EX. It also holds SHARED_NAME in CW.
    progress: Progress = Progress.NEW

    def list_locks(self):
        return sorted([(name, "EX") for name in self.names] + [(SHARED_NAME, "CW")])


class InterruptedSessionError(Exception):
    """A fault has refused a command."""


def run_checked(client, *arguments):
    reply = client.run_command(*arguments)
    if get_error_code(reply) in ("TRYAGAIN", "FENCED"):
        raise InterruptedSessionError(reply)
    assert not isinstance(reply, Error), (arguments, reply)
    return reply


def list_entries(client, *arguments):
    """Repeats a listing while a recovery refuses it. Returns its entries as dictionaries."""
    def try_listing():
        with contextlib.suppress(InterruptedSessionError):
            return [run_checked(client, *arguments)]

    entries = wait_until(try_listing, f"{arguments} succeeds")[0]
    return [{key.decode(): value.decode() if isinstance(value, bytes) else value
             for key, value in zip(items[::2], items[1::2])} for items in entries]


def list_global_ids(client):
    return [entry["global_id"] for entry in list_entries(client, "PREPARED.LIST")]


def lock_names(client, transaction):
    locks = transaction.list_locks()
    for start in range(0, len(locks), 1000):
        for reply in client.run_pipeline([("LOCK", *lock) for lock in locks[start:start + 1000]]):
            if isinstance(reply, Error):
                assert reply.code in ("TRYAGAIN", "FENCED"), reply
                raise InterruptedSessionError(reply)


def prepare_transaction(client, transaction):
    lock_names(client, transaction)
    transaction.progress = Progress.PREPARING
    run_checked(client, "TXN.PREPARE", transaction.global_id)
    transaction.progress = Progress.PREPARED


def verify_transactions(client, transactions):
    """Checks every transaction, while no session changes any. Returns the IDs that exist."""
    global_ids = list_global_ids(client)
    assert len(global_ids) == len(set(global_ids)), "a transaction exists twice"
    assert set(global_ids) <= {transaction.global_id for transaction in transactions}
    for transaction in transactions:
        exists = transaction.global_id in global_ids
        summary = f"{transaction.global_id} is {transaction.progress.name}"
        assert exists or transaction.progress != Progress.PREPARED, f"{summary}, but lost"
        assert not exists or transaction.progress not in (Progress.NEW, Progress.ENDED), (
            f"{summary}, but exists")
        locks = [(lock["name"], lock["held_mode"])
                 for lock in list_entries(client, "PREPARED.LOCKS", transaction.global_id)]
        # One in doubt may still appear or end.
        allowed = {Progress.PREPARED: [transaction.list_locks()], Progress.NEW: [[]],
                   Progress.ENDED: [[]]}.get(transaction.progress, [transaction.list_locks(), []])
        assert locks in allowed, f"{summary}, and has {len(locks)} locks"
        if transaction.progress == Progress.PREPARED:
            assert not client.can_lock(transaction.names[-1], "CR"), f"{summary}, but excludes none"
        elif transaction.progress == Progress.ENDED:
            lock_id = client.acquire_lock(transaction.names[-1], "EX")
            assert client.run_command("UNLOCK", lock_id) == "OK"
    return global_ids


class PreparedLoad:
    """Each node has sessions that run transactions, and one that tries to take their locks."""

    def __init__(self, cluster, seed, name_size=20, max_lock_count=10):
        self.transactions = []
        self._cluster = cluster
        self._random = random.Random(seed)
        self._name_size = name_size
        self._max_lock_count = max_lock_count
        self._numbers = itertools.count()
        self._stop_event = threading.Event()
        self._errors = []

    @contextlib.contextmanager
    def run_sessions(self):
        self._stop_event.clear()
        steps = [self._run_transaction] * 3 + [self._try_prepared_lock]
        threads = [threading.Thread(target=self._repeat_step, args=(step, node_id), daemon=True)
                   for node_id in self._cluster.nodes for step in steps]
        for thread in threads:
            thread.start()
        try:
            yield self
        finally:
            self._stop_event.set()
            for thread in threads:
                thread.join(TIMEOUT)
        assert not any(thread.is_alive() for thread in threads), "a session hangs"
        if self._errors:
            raise self._errors[0]

    def wait_for_ends(self, count):
        first_index = len(self.transactions)
        wait_until(lambda: self._errors or count <= sum(
            transaction.progress == Progress.ENDED
            for transaction in self.transactions[first_index:]), f"{count} transactions have ended")

    def _connect(self, node_id):
        return RespClient(self._cluster.get_socket_file(node_id))

    def _repeat_step(self, step, node_id):
        try:
            while not self._stop_event.is_set():
                try:
                    step(node_id)
                except (InterruptedSessionError, EOFError, ConnectionError, FileNotFoundError):
                    time.sleep(0.01)
        except Exception as error:
            self._errors.append(error)

    def _run_transaction(self, node_id):
        """One in eight stays prepared."""
        with self._connect(node_id) as client:
            global_id = f"xa/{next(self._numbers)}"
            transaction = Transaction(global_id, [
                f"{global_id}/{index}/".ljust(self._name_size, "x")
                for index in range(self._random.randint(1, self._max_lock_count))])
            self.transactions.append(transaction)
            prepare_transaction(client, transaction)
            choice = self._random.randrange(8)
            if choice == 0:
                return self._end_transaction(client, transaction, "TXN.END")
            run_checked(client, "TXN.END", "ORPHAN")
        with self._connect(self._random.choice(list(self._cluster.nodes))) as client:
            if choice > 2:
                self._adopt_transaction(client, transaction)
                if choice > 5:
                    return self._end_transaction(client, transaction, "TXN.END")
                run_checked(client, "TXN.END", "ORPHAN")
            if choice != 3:
                self._end_transaction(client, transaction, "PREPARED.END", global_id)

    def _adopt_transaction(self, client, transaction):
        _, locks = run_checked(client, "TXN.ADOPT", transaction.global_id)
        assert [(name.decode(), mode.decode()) for _, name, mode in locks] == (
            transaction.list_locks()), transaction.global_id

    def _end_transaction(self, client, transaction, *command):
        transaction.progress = Progress.ENDING
        assert run_checked(client, *command) == len(transaction.list_locks()), command
        transaction.progress = Progress.ENDED

    def _try_prepared_lock(self, node_id):
        with self._connect(node_id) as client:
            while not self._stop_event.wait(0.002):
                prepared = [transaction for transaction in self.transactions[-200:]
                            if transaction.progress == Progress.PREPARED]
                if not prepared:
                    continue
                transaction = self._random.choice(prepared)
                name = self._random.choice(transaction.names)
                if isinstance(client.run_command("LOCK", name, "CR", "NOWAIT"), int):
                    assert transaction.progress != Progress.PREPARED, f"{name} was granted twice"
                run_checked(client, "TXN.END")  # A conflict leaves the transaction open too.
