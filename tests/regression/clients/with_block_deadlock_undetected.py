# case: CLIENT-12 @race
"""A deadlock of nested Python `with` blocks is never broken.

Two clients nest locks on two names in opposite orders. No fault is injected.
Case "ended_lock": between the two acquire() blocks is the block of a try-lock that has failed.
Case "asyncio_wait": the inner lock is awaited with interlock.aio's wait_for_grant().
Case "timed_wait": the inner lock is awaited with the blocking wait_for_grant(timeout=30).
--control nests only acquire() blocks in each case.
"""

import asyncio
import contextlib
import sys
import threading
import time

from harness import Cluster, run_reproduction, start_thread

import interlock
import interlock.aio

IS_CONTROL = "--control" in sys.argv
OBSERVATION_TIME_S = 6


def nest_around_ended_lock(socket_path, outer_name, inner_name, barrier):
    with interlock.Client(socket_path) as client, client.acquire(outer_name, "EX"):
        optional_lock = client.request_lock("statistics", "EX", no_wait=True)
        with contextlib.suppress(interlock.ConflictError):
            optional_lock.wait_for_grant()
        barrier.wait()
        with contextlib.nullcontext() if IS_CONTROL else optional_lock:
            client.acquire(inner_name, "EX").release()


def nest_with_timed_wait(socket_path, outer_name, inner_name, barrier):
    with interlock.Client(socket_path) as client, client.acquire(outer_name, "EX"):
        barrier.wait()
        with (client.acquire if IS_CONTROL else client.request_lock)(inner_name, "EX") as lock:
            lock.wait_for_grant(timeout=30)


def nest_with_asyncio_wait(socket_path, outer_name, inner_name, barrier):
    async def nest_locks():
        async with interlock.aio.connect(socket_path) as client, client.acquire(outer_name, "EX"):
            barrier.wait()
            request = client.acquire if IS_CONTROL else client.request_lock
            async with request(inner_name, "EX") as lock:
                await lock.wait_for_grant()

    asyncio.run(nest_locks())


def run_scenario():
    cases = {
        "ended_lock": nest_around_ended_lock,
        "asyncio_wait": nest_with_asyncio_wait,
        "timed_wait": nest_with_timed_wait,
    }
    victim_counts, unexpected_errors = dict.fromkeys(cases, 0), []

    def run_client(case_name, *arguments):
        try:
            cases[case_name](*arguments)
        except interlock.DeadlockError:
            victim_counts[case_name] += 1
        except Exception as error:
            unexpected_errors.append(error)

    with Cluster(2) as cluster:
        for case_name in cases:
            barrier = threading.Barrier(2)
            for node_id in (0, 1):
                start_thread(
                    run_client,
                    case_name,
                    cluster.directory / f"node-{node_id}.sock",
                    f"{case_name}/{node_id}",
                    f"{case_name}/{1 - node_id}",
                    barrier,
                )
        time.sleep(OBSERVATION_TIME_S)
        assert not unexpected_errors, unexpected_errors
        return (
            set(victim_counts.values()) != {1},
            (
                "expected: one DeadlockError per case within 2 s; "
                f"actual after {OBSERVATION_TIME_S} s: {victim_counts}"
            ),
        )


run_reproduction(run_scenario)
