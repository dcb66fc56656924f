"""The Python clients under threads, asyncio, uvloop, gevent, eventlet, trio and anyio."""

import subprocess
import sys
import textwrap

import pytest

from support.cluster import REPOSITORY
from support.waiting import TIMEOUT

PROLOGUE = """
import sys, threading, time
import interlock
client, name = interlock.Client(sys.argv[1]), sys.argv[2]

def wait_until_listed(name, lock_count):
    while len(client.query_resource(name)) != lock_count:
        time.sleep(0.001)
"""

# Each defines run_all(function, arguments), which returns the results of concurrent calls.
RUNNERS = {
    "threads": """
        from concurrent.futures import ThreadPoolExecutor
        run_all = lambda function, arguments: list(ThreadPoolExecutor(8).map(function, arguments))
        """,
    "gevent": """
        from gevent import monkey
        monkey.patch_all()
        import gevent.pool
        from gevent import Timeout, spawn
        run_all = gevent.pool.Group().map
        prepare_child = lambda: None
        """,
    "eventlet": """
        import eventlet
        eventlet.monkey_patch()
        from eventlet import Timeout, spawn
        run_all = lambda function, arguments: list(eventlet.GreenPool().imap(function, arguments))
        prepare_child = eventlet.hubs.use_hub  # The hub's epoll would otherwise be shared.
        """,
    **{library: f"""
        import {library}
        async def run_in_threads(function, arguments):
            async def run_one(index):
                results[index] = await {library}.to_thread.run_sync(function, arguments[index])
            results = [None] * len(arguments)
            async with {library}.{create_group}() as group:
                for index in range(len(arguments)):
                    group.start_soon(run_one, index)
            return results
        run_all = lambda *arguments: {library}.run(run_in_threads, *arguments)
        """ for library, create_group in [("trio", "open_nursery"),
                                          ("anyio", "create_task_group")]}}
GREENLET_LIBRARIES = ["gevent", "eventlet"]


def run_program(cluster, name, *sources):
    source = "\n".join(map(textwrap.dedent, sources))
    result = subprocess.run([sys.executable, "-c", source, cluster.get_socket_file(0), name],
                            cwd=REPOSITORY / "python", capture_output=True, text=True,
                            timeout=TIMEOUT)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("library", RUNNERS)
def test_workers_that_share_a_client_exclude_each_other(cluster, name, library):
    run_program(cluster, name, RUNNERS[library], PROLOGUE, """
        def add_to_counter(_):
            for _ in range(25):
                with client.acquire(name, "EX") as lock:
                    count = int.from_bytes(client.read_disk(64, 4))
                    client.write_disk(64, (count + 1).to_bytes(4))
                    assert lock.mode == "EX"

        client.write_disk(64, bytes(2 << 20))
        run_all(add_to_counter, range(4))
        assert int.from_bytes(client.read_disk(64, 4)) == 100
        client.close()
        """)


@pytest.mark.parametrize("library", RUNNERS)
def test_each_worker_is_one_owner(cluster, name, library):
    run_program(cluster, name, RUNNERS[library], PROLOGUE, """
        def is_victim(index):
            first = client.acquire(f"{name}/{index}", "EX")
            barrier.wait()
            try:
                client.acquire(f"{name}/{1 - index}", "EX", timeout=10).release()
                return False
            except interlock.DeadlockError:
                return True
            finally:
                first.release()

        barrier = threading.Barrier(2)
        assert sorted(run_all(is_victim, range(2))) == [False, True]
        """)


@pytest.mark.parametrize("library", ["trio", "anyio"])
def test_tasks_that_reuse_a_worker_thread_share_no_owner(cluster, name, library):
    run_program(cluster, name, f"import {library} as library", PROLOGUE, """
        def try_acquire():
            thread_ids.add(threading.get_ident())
            try:
                return client.acquire(name, "EX", timeout=0.05)
            except interlock.LockTimeoutError:
                return None

        async def run_test():
            client.acquire(f"{name}/outer", "EX")  # The copies of this context have an owner.
            locks = [await library.to_thread.run_sync(try_acquire) for _ in range(5)]
            assert locks[0] and locks[1:] == [None] * 4 and len(thread_ids) < 5

        thread_ids = set()
        library.run(run_test)
        """)


@pytest.mark.parametrize("library", GREENLET_LIBRARIES)
def test_timeout_or_kill_of_a_greenlet_reverts_its_request(cluster, name, library):
    run_program(cluster, name, RUNNERS[library], PROLOGUE, """
        held = client.acquire(name, "EX", owned=False)
        with Timeout(0.05, False):
            client.acquire(name, "EX")
            sys.exit("the request was granted")
        wait_until_listed(name, 1)
        waiter = spawn(client.acquire, name, "EX")
        wait_until_listed(name, 2)
        assert client.wait_for_notice() == interlock.BlockingNotice(held, "EX")
        waiter.kill()
        wait_until_listed(name, 1)
        held.release()
        client.acquire(name, "EX", no_wait=True)
        """)


@pytest.mark.parametrize("library", GREENLET_LIBRARIES)
def test_greenlet_program_gets_signals_and_can_fork(cluster, name, library):
    run_program(cluster, name, RUNNERS[library], PROLOGUE, """
        import os, signal
        assert not signal.pthread_sigmask(signal.SIG_BLOCK, [])
        lock = client.acquire(name, "EX")
        if (child_id := os.fork()) == 0:
            prepare_child()
            time.sleep(0.3)
            os._exit(0 if lock.mode is None else 1)
        for _ in range(300):
            client.get_disk_size()
        assert os.waitpid(child_id, 0)[1] == 0 and lock.mode == "EX"
        """)


@pytest.mark.parametrize("library", ["asyncio", "uvloop"])
def test_asyncio_client_runs_on_any_event_loop(cluster, name, library):
    run_program(cluster, name, f"from {library} import new_event_loop", """
        import asyncio, contextlib, sys
        import interlock.aio
        name = sys.argv[2]

        async def is_victim(client, barrier, index):
            async with client.acquire(f"{name}/{index}", "EX"):
                await barrier.wait()
                with contextlib.suppress(interlock.DeadlockError):
                    async with client.acquire(f"{name}/{1 - index}", "EX"):
                        return False
                return True

        async def run_test():
            async with interlock.aio.connect(sys.argv[1]) as client:
                barrier = asyncio.Barrier(2)
                results = await asyncio.gather(*(is_victim(client, barrier, i) for i in range(2)))
                assert sorted(results) == [False, True]
                lock = await client.acquire(name, "CW", owned=False)
                await client.write_disk(64, bytes(2 << 20))
                await lock.convert("PR")
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(client.acquire(name, "CW"), 0.05)
                assert [entry.held_mode for entry in await client.query_resource(name)] == ["PR"]

        with asyncio.Runner(loop_factory=new_event_loop) as runner:
            runner.run(run_test())
        """)
