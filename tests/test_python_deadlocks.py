"""Deadlocks through the `with` blocks of the blocking Python client."""

import concurrent.futures
import contextlib
import threading

import pytest

import interlock
from support.waiting import TIMEOUT


@contextlib.contextmanager
def hold_lock(client, name, kind):
    if kind == "transaction":
        with client.begin_transaction() as transaction:
            yield transaction.hold_at_least(name, "EX", timeout=10)
    elif kind == "conversion":
        with client.acquire(name, "NL") as lock:
            yield lock.convert("EX", timeout=10)
    else:
        with client.acquire(name, "EX", timeout=10):
            yield


@pytest.mark.parametrize("outer_kind, inner_kind, client_count", [
    ("lock", "lock", 2), ("lock", "lock", 1), ("lock", "conversion", 2),
    ("lock", "transaction", 2), ("transaction", "lock", 2)])
def test_opposite_nesting_has_one_victim(cluster, name, outer_kind, inner_kind, client_count):
    def is_victim(index):
        client = clients[index % client_count]
        with contextlib.suppress(interlock.DeadlockError):
            with hold_lock(client, f"{name}/{index}", outer_kind):
                barrier.wait(TIMEOUT)
                with hold_lock(client, f"{name}/{1 - index}", inner_kind):
                    return False
        return True

    barrier = threading.Barrier(2)
    with concurrent.futures.ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(interlock.Client(cluster.get_socket_file(node_id)))
                   for node_id in range(client_count)]
        assert sorted(executor.map(is_victim, range(2))) == [False, True]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_lock_that_another_thread_releases_closes_no_cycle(cluster, name, is_in_block):
    with (concurrent.futures.ThreadPoolExecutor(1) as executor,
          interlock.Client(cluster.get_socket_file(0)) as client):
        lock = executor.submit(client.acquire, name, "EX").result()
        with lock if is_in_block else contextlib.nullcontext():
            waiter = executor.submit(client.acquire, name, "EX")
            assert not concurrent.futures.wait([waiter], timeout=0.3).done
        lock.release()
        assert waiter.result(TIMEOUT).mode == "EX"
