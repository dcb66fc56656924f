"""Sessions on the node socket, through the Python client. They write a history to standard output.

They use the seats and counters of client/thread_sessions.cpp and client/bookings.cpp. The program
reconnects after its node is fenced or restarted, and exits on SIGTERM.
"""

import argparse
import contextlib
import itertools
import os
import random
import signal
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import interlock

from .history import NODE_EXIT_REASON, WORD_REGION_SIZE

SESSION_COUNT = 8
TABLE_COUNT = 4
SEAT_COUNT = 256
COUNTER_COUNT = 32
MIRROR_INDEX = 512
DISK_OWNER_FLAG = 1 << 59  # The SQLite sale has formatted the disk.
PROGRESS_TIMEOUT_SECONDS = 90
STALL_THRESHOLD = 100_000
WORD = struct.Struct("<Q")
VALUE = struct.Struct("<QQ")
OUTCOMES = {interlock.DeadlockError: "deadlock", interlock.TryAgainError: "retryable",
            interlock.LockTimeoutError: "timeout"}

Result = TypeVar("Result")
lock_ids = itertools.count(1)


def encode_name(name: str) -> bytes:
    """Equals encode_name() of client/names.hpp."""
    word = 0xCBF29CE484222325
    for byte in name.encode():
        word = (word ^ byte) * 0x100000001B3 % 2**64
    return VALUE.pack(word * 0x9E3779B97F4A7C15 % 2**64, word)


def read_clock() -> int:
    return time.monotonic_ns() // 1000


def write_record(*fields: object) -> None:
    os.write(1, (" ".join(map(str, fields)) + "\n").encode())


def record_stalls() -> None:
    previous_time = read_clock()
    while True:
        time.sleep(0.02)
        now = read_clock()
        if now - previous_time > STALL_THRESHOLD:
            write_record("stall", now, previous_time)
        previous_time = now


def retry_call(call: Callable[[], Result]) -> Result:
    while True:
        with contextlib.suppress(interlock.TryAgainError):
            return call()
        time.sleep(0.01)


def read_value(lock: interlock.Lock) -> tuple[int, ...] | None:
    value = lock.get_value()
    return None if value is None else VALUE.unpack(value.ljust(VALUE.size, b"\0"))


class RecordedTransaction:
    def __init__(self, client: interlock.Client) -> None:
        self.transaction = retry_call(client.begin_transaction)
        self.held_ids: list[int] = []

    def acquire_lock(self, name: str, mode: str, role: str) -> interlock.Lock | None:
        lock, outcome, lock_id, submit_time = None, "ok", next(lock_ids), read_clock()
        try:
            lock = self.transaction.acquire(encode_name(name), mode,
                                            timeout=PROGRESS_TIMEOUT_SECONDS)
            self.held_ids.append(lock_id)
        except tuple(OUTCOMES) as error:
            outcome = OUTCOMES[type(error)]
            if isinstance(error, interlock.TryAgainError) and error.cause == "thrashing":
                write_record("thrashing_refusal", read_clock(), submit_time, name)
        write_record("request", read_clock(), lock_id, name, "blocking", mode, role, submit_time,
                     0, 0, 0, outcome)
        return lock

    def end_transaction(self) -> None:
        for lock_id in self.held_ids:
            write_record("release", read_clock(), lock_id, "NL")
        submit_time = read_clock()
        try:
            self.transaction.end()
        except interlock.TryAgainError:
            write_record("unacknowledged_end", read_clock(), submit_time)


class Session:
    """One connection."""

    def __init__(self, client: interlock.Client, incarnation: int, seed: float) -> None:
        self.client = client
        self.incarnation = incarnation
        self.generator = random.Random(seed)
        self.region_offset = client.get_disk_size() - WORD_REGION_SIZE

    def run_transactions(self, stop_request: threading.Event) -> None:
        while not stop_request.wait(self.generator.uniform(0, 0.2)):
            transaction = RecordedTransaction(self.client)
            self.generator.choice([self.book_seats, self.increment_counter])(transaction)
            transaction.end_transaction()

    def book_seats(self, transaction: RecordedTransaction) -> None:
        table = self.generator.randrange(TABLE_COUNT)
        if not transaction.acquire_lock(f"table/{table}", "CW", "ordered"):
            return
        for seat in self.generator.sample(range(SEAT_COUNT), 3):
            mode = self.generator.choice(["PR", "PW", "EX", "EX"])
            if not transaction.acquire_lock(f"seat/{seat}", mode, "cyclic"):
                return
            time.sleep(self.generator.uniform(0, 0.004))

    def increment_counter(self, transaction: RecordedTransaction) -> None:
        index = self.generator.randrange(COUNTER_COUNT)
        lock = transaction.acquire_lock(f"counter/{index}", "EX", "ordered")
        if not lock:
            return
        value, count = read_value(lock), self.read_count(index)
        write_record("counter", read_clock(), index, count, self.read_count(MIRROR_INDEX + index),
                     value[1] if value else -1)
        try:
            self.write_count(index, count + 1)
            time.sleep(self.generator.uniform(0, 0.03))
            self.write_count(MIRROR_INDEX + index, count + 1)
        except interlock.FencedError:
            write_record("refused_write", read_clock(), index)
            transaction.end_transaction()  # It must not take effect.
            raise
        write_record("booking", read_clock(), index, count + 1)
        write_record("token", read_clock(), f"counter/{index}", 1, count + 1,
                     lock.get_fencing_token())
        lock.set_value(VALUE.pack(1, count + 1))

    def read_count(self, index: int) -> int:
        offset = self.region_offset + index * WORD.size
        data = retry_call(lambda: self.client.read_disk(offset, WORD.size))
        return int(WORD.unpack(data)[0] >> 32)

    def write_count(self, index: int, count: int) -> None:
        data = WORD.pack(count << 32 | self.incarnation)
        offset = DISK_OWNER_FLAG | self.region_offset + index * WORD.size
        retry_call(lambda: self.client.write_disk(offset, data))


def open_clients(socket_file: Path, stack: contextlib.ExitStack) -> list[interlock.Client]:
    """Returns connections of one incarnation. Raises InterlockError or OSError if there is none."""
    clients = [stack.enter_context(contextlib.closing(interlock.Client(socket_file)))
               for _ in range(SESSION_COUNT + 1)]
    for client in clients:
        client.allow_owner_writes()
    # A lock binds its connection to the incarnation, and keeps the counter's value block.
    for index in range(COUNTER_COUNT):
        clients[index % len(clients)].acquire(encode_name(f"counter/{index}"), "NL")
    return clients


def record_node_memory(process_id: str) -> None:
    with contextlib.suppress(OSError):  # The node's process has ended.
        page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
        write_record("node_memory", read_clock(), process_id,
                     page_count * os.sysconf("SC_PAGESIZE"))


def run_incarnation(clients: list[interlock.Client], generator: random.Random,
                    stop_request: threading.Event) -> None:
    monitor, *others = clients
    info = monitor.get_info()
    sessions = [Session(client, int(info["incarnation"]), generator.random()) for client in others]
    write_record("joined", read_clock(), info["node"], info["incarnation"])
    try:
        with ThreadPoolExecutor(len(sessions)) as executor:
            futures = [executor.submit(session.run_transactions, stop_request)
                       for session in sessions]
            for tick in itertools.count(1):
                if all(future.done() for future in futures):
                    break
                now = read_clock()
                if monitor.is_lease_valid():
                    write_record("lease", now)
                if tick % 50 == 0:
                    record_node_memory(info["process_id"])
                time.sleep(0.02)
        raise_session_error([future.exception() for future in futures])
        write_record("left", read_clock())
    except interlock.FencedError as error:
        write_record("fenced", read_clock(), error)
    except interlock.ConnectionClosedError:
        write_record("fenced", read_clock(), NODE_EXIT_REASON)


def raise_session_error(errors: list[BaseException | None]) -> None:
    """Records each error that no fault explains, and raises the first error."""
    for error in filter(None, errors):
        if not isinstance(error, (interlock.FencedError, interlock.ConnectionClosedError)):
            write_record("error", read_clock(), "socket_session", repr(error))
    for error in filter(None, errors):
        raise error


def main() -> None:
    parser = argparse.ArgumentParser(prog="interlock_audit.socket_client", description=__doc__)
    parser.add_argument("--socket", type=Path, required=True, help="socket of `interlock node`")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    stop_request = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_request.set())
    write_record("started", read_clock())
    threading.Thread(target=record_stalls, daemon=True).start()
    while not stop_request.is_set():
        with (contextlib.suppress(interlock.InterlockError, OSError),
              contextlib.ExitStack() as stack):
            run_incarnation(open_clients(arguments.socket, stack), generator, stop_request)
        time.sleep(0.05)


if __name__ == "__main__":
    main()
