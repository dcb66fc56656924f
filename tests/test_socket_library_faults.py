"""Stock Redis libraries book seats while their connections and nodes fail.

A booking reads the next free seat of a row under PR, and then writes its successor under EX. A
process sends SESSION.BEGIN only once it has had LOCKSLOST, so both kinds of program run.
INTERLOCK_FAULT_COUNT sets the length of the run.
"""

import collections
import concurrent.futures
import contextlib
import os
import random
import re
import signal
import sys
import threading
import time

import pytest

from support.cluster import run_interlock
from support.redis_relays import LIBRARY_COMMANDS, RedisRelay, is_error
from support.resp import RespClient

FAULT_COUNT = int(os.environ.get("INTERLOCK_FAULT_COUNT", 100))
FAULT_WEIGHTS = {"kill": 80, "pause": 14, "stop": 2, "crash": 2, "evict": 2}
STYLES = ("single", "pipeline", "multi")
ROW_COUNT = 3
BOOKINGS_PER_PROCESS = 150
IDLE_TIMEOUT_S = 0.2


class Seller:
    def __init__(self, cluster, library, settings, node_id):
        self.arguments = (library, cluster.get_socket_file(node_id), settings)
        self.sales = []  # (row, seat)
        self.counts = collections.Counter()  # Of the sales by style, and of LOCKSLOST.
        self.relay = None
        self.has_lost_locks = False

    def run_commands(self, style, *commands):
        """Each of `commands` ends with the type or value of its successful reply."""
        replies = self.relay.run_commands(style, *(command[:-1] for command in commands))
        for (*command, expected), reply in zip(commands, replies, strict=True):
            assert is_error(reply) or expected in (reply, type(reply)), (command, replies)
        if any(is_error(reply) and "LOCKSLOST" in reply for reply in replies):
            self.has_lost_locks = True
            self.counts["LOCKSLOST"] += 1
        return [None if is_error(reply) else reply for reply in replies]

    def book_seat(self):
        """Returns False once the connection is fenced."""
        style, row, token = random.choice(STYLES), random.randrange(ROW_COUNT), os.urandom(8).hex()
        name = f"row/{row}"
        if self.has_lost_locks:
            self.run_commands("single", ("SESSION.BEGIN", "OK"))
        replies = self.run_commands(style, ("LOCK", name, "PR", "TIMEOUT", 500, int),
                                    ("DISK.READ", row * 8, 8, str), ("ECHO", token, token))
        if None not in replies:
            seat = int(replies[1])
            time.sleep(2 * IDLE_TIMEOUT_S if random.random() < 0.01 else random.random() / 200)
            replies = self.run_commands(style, ("LOCK.ATLEAST", name, "EX", "TIMEOUT", 500, list),
                                        ("DISK.WRITE", row * 8, f"{seat + 1:08}", name, "OK"),
                                        ("UNLOCKALL", int))
            if replies[1]:
                self.sales.append((row, seat))
                self.counts[style] += 1
        if None in replies:
            reply = self.relay.run_commands("single", ("UNLOCKALL",))[0]
            time.sleep(0.01)
            return not (is_error(reply) and "FENCED" in reply)
        return True

    def run_bookings(self, stop_event):
        while not stop_event.is_set():
            with RedisRelay(*self.arguments) as self.relay:
                self.has_lost_locks = False
                for _ in range(BOOKINGS_PER_PROCESS):
                    if stop_event.is_set() or not self.book_seat():
                        break


def inject_fault(cluster, fault, node_id):
    """Returns False if there was no connection to kill."""
    if fault == "kill":
        time.sleep(random.random() / 25)
        with contextlib.suppress(OSError, EOFError), RespClient(
                cluster.get_socket_file(node_id)) as client:
            listing = client.run_command("CLIENT", "LIST")
            ids = re.findall(rb"^id=(\d+) .* locks=[1-9]", listing, re.MULTILINE)
            return ids and client.run_command("CLIENT", "KILL", "ID", random.choice(ids)) == 1
        return False
    if fault == "pause":
        cluster.pause_node(node_id)
        time.sleep(min(random.expovariate(1 / 0.15), 1.5))
        cluster.resume_node(node_id)
        return True
    cluster.wait_for_members(range(cluster.node_count))
    if fault == "evict":
        run_interlock("evict", node_id, "--config", cluster.config_file)
        run_interlock("admit", node_id, "--config", cluster.config_file)  # Ends the backoff.
    else:
        cluster.stop_node(node_id, signal.SIGTERM if fault == "stop" else signal.SIGKILL)
        cluster.start_node(node_id)
    cluster.wait_for_members(range(cluster.node_count))
    return True


@pytest.mark.bug("SOCK-6")
def test_no_seat_is_sold_twice_and_no_reply_is_shifted(create_cluster):
    cluster = create_cluster(
        3, f"[sessions]\nidle_transaction_timeout_ms = {round(IDLE_TIMEOUT_S * 1000)}\n").start()
    with cluster.connect(2).allow_unguarded_writes() as client:
        assert client.run_command("DISK.WRITE", 0, "0" * 8 * ROW_COUNT) == "OK"
    sellers = [Seller(cluster, library, settings, node_id) for library in LIBRARY_COMMANDS
               for node_id, settings in enumerate(("default", "retry"))]
    stop_event, fault_counts = threading.Event(), collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(len(sellers)) as pool:
        futures = [pool.submit(seller.run_bookings, stop_event) for seller in sellers]
        try:
            # It lasts until each kind of fault and each seller's styles have occurred.
            while not any(future.done() for future in futures) and (
                    fault_counts.total() < FAULT_COUNT or len(fault_counts) < len(FAULT_WEIGHTS)
                    or not all(seller.counts[style] for seller in sellers for style in STYLES)):
                fault = random.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
                while not inject_fault(cluster, fault, random.randrange(2)):
                    if any(future.done() for future in futures):
                        break
                fault_counts[fault] += 1
        finally:
            stop_event.set()
            for seller in sellers:  # node-redis waits for a node that does not return.
                if sys.exc_info()[0] and seller.relay:
                    seller.relay.kill()
        for future in futures:
            future.result()
    sales = collections.Counter(sale for seller in sellers for sale in seller.sales)
    counts = sum((seller.counts for seller in sellers), collections.Counter())
    print(f"faults: {dict(fault_counts)}; bookings: {dict(counts)}")
    assert [sale for sale, count in sales.items() if count > 1] == []
    assert counts["LOCKSLOST"] > 0
