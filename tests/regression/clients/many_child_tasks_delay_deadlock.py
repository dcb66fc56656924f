# case: CLIENT-33
"""A deadlock through one of many child tasks outlasts the bound of 2 s.

Trigger: no fault. The children are given the transaction, and 40 earlier ones wait for a lock that
is on no cycle. --control has one such child.
"""

import asyncio
import sys

from harness import Cluster, run_reproduction

import interlock.aio

SIBLING_COUNT = 1 if "--control" in sys.argv else 40
MAX_DURATION = 2


async def is_deadlock_broken(cluster, rival):
    async with (interlock.aio.connect(cluster.directory / "node-0.sock") as client,
                client.begin_transaction() as transaction, transaction.acquire("outer", "EX")):
        rival.acquire_lock("outer", "EX", "ASYNC")
        names = ["busy"] * SIBLING_COUNT + ["inner"]
        try:
            async with asyncio.timeout(MAX_DURATION):
                await asyncio.gather(*(transaction.acquire(name, "EX") for name in names))
        except (interlock.DeadlockError, TimeoutError) as error:
            return isinstance(error, interlock.DeadlockError)


def run_scenario():
    with Cluster(1) as cluster:
        holder, rival = cluster.connect(0), cluster.connect(0)
        holder.acquire_lock("busy", "EX")
        assert rival.execute("TXN.COST", 1) == "OK"
        rival.acquire_lock("inner", "EX")
        is_broken = asyncio.run(is_deadlock_broken(cluster, rival))
    return not is_broken, f"a victim within {MAX_DURATION} s: expected True, actual {is_broken}"


run_reproduction(run_scenario)
