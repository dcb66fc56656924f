# case: CLIENT-6 @race
"""Python's lock.mode stays EX after roll_back_to() has released the lock.

Case "pending": another master is paused for 0.4 s, so the rollback's reply is late. Its task is
cancelled by asyncio.timeout, and reads the mode while a client of node 1 holds EX.
Case "refused": the acknowledgement ends with TRYAGAIN, because that master is paused during a
disk outage. The rollback is repeated with success once the cluster is healthy.
--control injects no fault.
"""

import asyncio
import contextlib
import signal
import sys
import time

from harness import Cluster, run_reproduction, wait_until

import interlock
import interlock.aio

IS_CONTROL = "--control" in sys.argv


async def get_modes_with_pending_rollback(cluster):
    async with interlock.aio.connect(
        cluster.directory / "node-0.sock"
    ) as client, interlock.aio.connect(cluster.directory / "node-1.sock") as rival:
        transaction = await client.begin_transaction()
        savepoint = await transaction.create_savepoint()
        lock = await transaction.acquire("@1/seat/1", "EX")
        await transaction.acquire("@2/fare/1", "EX")
        assert await lock.get_mode() == "EX"
        if not IS_CONTROL:
            cluster.pause_node(2)
            asyncio.get_running_loop().call_later(0.4, cluster.resume_node, 2)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.01):
                await transaction.roll_back_to(savepoint)
        rival_lock = await rival.acquire(lock.name, "EX", timeout=5)
        modes = await lock.get_mode(), await rival_lock.get_mode()
        await asyncio.sleep(0.5)
        return modes


def get_modes_after_refused_rollback(cluster):
    with interlock.Client(cluster.directory / "node-0.sock") as client, interlock.Client(
        cluster.directory / "node-1.sock"
    ) as rival:
        transaction = client.begin_transaction()
        savepoint = transaction.create_savepoint()
        lock = transaction.acquire("@1/seat/2", "EX")
        transaction.acquire("@2/fare/2", "EX")
        if not IS_CONTROL:
            cluster.disk.send_signal(signal.SIGSTOP)
            cluster.pause_node(2)
        try:
            transaction.roll_back_to(savepoint)
        except interlock.TryAgainError as error:
            print(f"first roll_back_to: {error!r}")
        cluster.resume_node(2)
        cluster.disk.send_signal(signal.SIGCONT)
        assert wait_until(client.is_lease_valid, 20)
        transaction.roll_back_to(savepoint)
        rival_lock = rival.acquire(lock.name, "EX", timeout=10)
        time.sleep(2)
        return lock.mode, rival_lock.mode


def run_scenario():
    with Cluster(3) as cluster:
        pending_modes = asyncio.run(get_modes_with_pending_rollback(cluster))
    with Cluster(3) as cluster:
        try:
            refused_modes = get_modes_after_refused_rollback(cluster)
        except interlock.ConnectionClosedError:
            refused_modes = (None, None)
    return pending_modes[0] is not None or refused_modes[
        0
    ] is not None, (
        "expected: modes None/EX (rolled-back lock/new holder);"
        " actual: pending {}/{}, refused {}/{}"
    ).format(
        *pending_modes, *refused_modes
    )


run_reproduction(run_scenario)
