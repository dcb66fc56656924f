# case: CLIENT-42
"""Python's hold_at_least reports CW after a conversion from PR to CW has been undone.

A cancellation or a rollback undoes it, or a rollback or release whose reply is outstanding.
With --control, the conversion's target is EX.
"""

import asyncio
import contextlib
import sys

import harness
import interlock.aio

TARGET_MODE = "EX" if "--control" in sys.argv else "CW"


async def has_conflicting_grant(cluster, name):
    async with (interlock.aio.connect(cluster.directory / "node-0.sock") as client,
                client.begin_transaction() as transaction):
        savepoint = await transaction.create_savepoint()
        lock = await transaction.acquire(name, "PR")
        if name != "cancellation":
            await lock.request_conversion(TARGET_MODE)
            assert not await lock.wait_until_queued()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if name == "rollback" else 0):
                    await (lock.release() if name == "unanswered_release"
                           else transaction.roll_back_to(savepoint))
        else:
            task = asyncio.create_task(lock.convert(TARGET_MODE))
            await asyncio.sleep(0)
            # The event loop must not read the grant before the cancellation.
            observer = interlock.Client(cluster.directory / "node-0.sock")
            assert harness.wait_until(lambda: observer.query_resource(name)[0].held_mode != "PR", 5)
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled()
        await transaction.hold_at_least(name, "CW")
        return isinstance(cluster.connect(1).execute("LOCK", name, "PR", "NOWAIT"), int)


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        names = [name for name in ("rollback", "cancellation", "unanswered_rollback",
                                   "unanswered_release")
                 if asyncio.run(has_conflicting_grant(cluster, name))]
    return bool(names), f"PR was granted beside CW after: {names}"


harness.run_reproduction(reproduce_fault)
