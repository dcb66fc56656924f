# case: CLIENT-35 false_conversion
# case: CLIENT-36 false_joined
# case: CLIENT-37 missed_transaction_block missed_later_block missed_lockstep missed_as_completed
# case: CLIENT-44 false_stale_group @race
# case: CLIENT-47 false_split_conversion
# case: CLIENT-47 missed_during_conversion
"""asyncio: false and missed deadlocks through child tasks. No fault.

Arguments select scenarios by name. --control omits each scenario's trigger.
"""

import asyncio
import sys

import harness
import interlock.aio

IS_CONTROL = "--control" in sys.argv
DETECTION_TIMEOUT_S = 8


async def acquire_nested(client, outer_name, outer_mode, inner_name, delay_s):
    async with client.acquire(outer_name, outer_mode):
        await asyncio.sleep(delay_s)
        async with client.acquire(inner_name, "EX"):
            pass


async def release_after(lock, delay_s):
    await asyncio.sleep(delay_s)
    await lock.release()


async def check_no_victim(*coroutines):
    results = await asyncio.wait_for(asyncio.gather(*coroutines, return_exceptions=True), 10)
    errors = [result for result in results if result is not None]
    assert all(isinstance(error, interlock.DeadlockError) for error in errors), errors
    return bool(errors)


async def check_victim(*coroutines):
    tasks = list(map(asyncio.create_task, coroutines))
    done, pending = await asyncio.wait(tasks, timeout=DETECTION_TIMEOUT_S,
                                       return_when=asyncio.FIRST_EXCEPTION)
    for task in pending:
        task.cancel()
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert not done or any(isinstance(item, interlock.DeadlockError) for item in results), results
    return not done


async def run_false_conversion(client, rival, holder, prefix, is_split=False):
    """One child converts the parent's lock while a sibling waits. Control: a cached lock."""
    async def run_children(table):
        async def convert_table():
            await asyncio.sleep(0.4)
            if not is_split:
                return await table.convert("EX")
            await table.request_conversion("EX")
            await table.wait_for_grant()
        await asyncio.gather(acquire_nested(client, prefix + "page", "EX", prefix + "busy", 0),
                             convert_table())

    async def run_parent():
        table = await client.acquire(prefix + "table", "PR")
        if IS_CONTROL:
            return await run_children(table)
        async with table:
            await run_children(table)

    busy = await holder.acquire(prefix + "busy", "EX")
    return await check_no_victim(
        run_parent(), release_after(busy, 2),
        acquire_nested(rival, prefix + "table", "PR", prefix + "page", 0.2))


async def run_false_split_conversion(*arguments):
    """The same with request_conversion() and wait_for_grant()."""
    return await run_false_conversion(*arguments, is_split=True)


async def run_missed_during_conversion(client, rival, holder, prefix):
    """A child converts the parent's lock, and its sibling is in a cycle. Control: no conversion."""
    async def run_parent():
        await asyncio.sleep(0.1)
        async with (client.begin_transaction() as transaction,
                    transaction.acquire(prefix + "table", "PR") as table):
            await asyncio.gather(
                acquire_nested(transaction, prefix + "page", "EX", prefix + "row", 0),
                asyncio.sleep(20) if IS_CONTROL else table.convert("EX"))

    await holder.acquire(prefix + "table", "PR")
    return await check_victim(run_parent(),
                              acquire_nested(rival, prefix + "row", "EX", prefix + "table", 0.6))


async def run_false_joined(client, rival, holder, prefix):
    """Another part of the transaction requests a child's lock. Control: it does not join."""
    busy = await holder.acquire(prefix + "busy", "EX")
    transaction = await client.begin_transaction()

    async def run_parent():
        async with transaction:
            await asyncio.gather(acquire_nested(client, prefix + "page", "EX", prefix + "busy", 0))

    async def run_part():
        await asyncio.sleep(0.4)
        async with rival.begin_transaction(join_id=None if IS_CONTROL else transaction.id) as part:
            await part.acquire(prefix + "page", "EX")

    return await check_no_victim(run_parent(), run_part(), release_after(busy, 2))


async def run_false_stale_group(client, rival, holder, prefix):
    """A rival requests the parent's lock 5 ms after its wait has ended. Control: after 300 ms."""
    rival_lock = await rival.acquire(prefix + "b", "EX")

    async def run_rival():
        async with rival_lock, rival.acquire(prefix + "a", "EX"):
            pass

    async with client.acquire(prefix + "a", "EX"):
        child = asyncio.create_task(acquire_nested(client, prefix + "c", "EX", prefix + "b", 0))
        await asyncio.wait([child], timeout=0.33)
        await asyncio.sleep(0.3 if IS_CONTROL else 0.005)
        rival_task = asyncio.create_task(run_rival())
        await asyncio.sleep(0.3)
    return await check_no_victim(child, rival_task)


async def run_missed_transaction_block(client, rival, holder, prefix):
    """The only child waits inside a block of a transaction's lock. Control: no such block."""
    async def run_child(transaction):
        lock = await transaction.acquire(prefix + "row", "EX")
        if IS_CONTROL:
            return await transaction.acquire(prefix + "b", "EX")
        async with lock, transaction.acquire(prefix + "b", "EX"):
            pass

    async def run_parent():
        async with client.acquire(prefix + "a", "EX"), client.begin_transaction() as transaction:
            await asyncio.sleep(0.2)
            await asyncio.gather(run_child(transaction))

    return await check_victim(run_parent(),
                              acquire_nested(rival, prefix + "b", "EX", prefix + "a", 0.5))


async def run_missed_later_block(client, rival, holder, prefix):
    """The parent enters a block between two waits for one child. Control: no first wait."""
    async def run_parent():
        async with client.begin_transaction() as transaction:
            await asyncio.sleep(0.2)
            child = asyncio.create_task(transaction.acquire(prefix + "b", "EX"))
            await (asyncio.sleep(0.23) if IS_CONTROL else asyncio.wait([child], timeout=0.23))
            async with client.acquire(prefix + "a", "EX"):
                await child

    return await check_victim(run_parent(),
                              acquire_nested(rival, prefix + "b", "EX", prefix + "a", 0.8))


async def run_missed_lockstep(client, rival, holder, prefix):
    """Two parents have two children each. Control: only the children on the cycle."""
    async def run_parent(owner, held_name, names):
        async with (owner.begin_transaction() as transaction,
                    owner.acquire(prefix + held_name, "EX")):
            await asyncio.sleep(0.2)
            await asyncio.gather(*(transaction.acquire(prefix + name, "EX") for name in names
                                   if not IS_CONTROL or name != "busy"))

    await holder.acquire(prefix + "busy", "EX")
    for name in "ab":  # One master queues all four requests, in call order.
        await holder.acquire(prefix + name, "NL")
    return await check_victim(run_parent(client, "a", ["busy", "b"]),
                              run_parent(rival, "b", ["a", "busy"]))


async def run_missed_as_completed(client, rival, holder, prefix):
    """as_completed() of one task. Control: gather()."""
    async def run_parent():
        async with client.acquire(prefix + "a", "EX"), client.begin_transaction() as transaction:
            await asyncio.sleep(0.2)
            request = transaction.acquire(prefix + "b", "EX")
            futures = [asyncio.gather(request)] if IS_CONTROL else asyncio.as_completed([request])
            for future in futures:
                await future

    return await check_victim(run_parent(),
                              acquire_nested(rival, prefix + "b", "EX", prefix + "a", 0.5))


SCENARIOS = {function.__name__[4:]: function for function in (
    run_false_conversion, run_false_joined, run_missed_transaction_block, run_missed_later_block,
    run_missed_lockstep, run_missed_as_completed, run_false_stale_group,
    run_false_split_conversion, run_missed_during_conversion)}
TRIAL_COUNT = 10


async def run_trial(cluster, name, index):
    await asyncio.sleep(index * 0.11)
    async with (interlock.aio.connect(cluster.directory / "node-0.sock") as client,
                interlock.aio.connect(cluster.directory / "node-1.sock") as rival,
                interlock.aio.connect(cluster.directory / "node-1.sock") as holder):
        return await SCENARIOS[name](client, rival, holder, f"{name}/{index}/")


async def count_failures(cluster, name):
    return sum(await asyncio.gather(*(run_trial(cluster, name, index)
                                      for index in range(TRIAL_COUNT))))


async def run_scenarios(cluster):
    names = [name for name in sys.argv[1:] if name != "--control"] or list(SCENARIOS)
    counts = await asyncio.gather(*(count_failures(cluster, name) for name in names))
    return any(counts), f"failed trials of {TRIAL_COUNT}: {dict(zip(names, counts))}"


def reproduce_fault():
    with harness.Cluster(2) as cluster:
        return asyncio.run(run_scenarios(cluster))


harness.run_reproduction(reproduce_fault)
