# case: CLIENT-21
"""Python's conversion from CW to PR returns with the lock in PW, which it keeps.

One task converts a transaction's lock from CW to PR, while another calls hold_at_least(CR) for
that name. Afterwards the lock must be in PR, and another node must get PR. The second case makes
the same calls in one task, with request_conversion() and wait_for_grant(). There is no fault.

--control calls hold_at_least() after the grant has been received.
"""

import asyncio
import sys

import harness
import interlock.aio

IS_CONTROL = "--control" in sys.argv


async def convert_in_task(transaction, lock):
    conversion = asyncio.create_task(lock.convert("PR"))
    await (conversion if IS_CONTROL else asyncio.sleep(0))
    try:
        await transaction.hold_at_least(lock.name, "CR")
    except interlock.CommandError:
        pass  # A refusal during the conversion is correct too.
    await conversion


async def request_and_wait(transaction, lock):
    await lock.request_conversion("PR")
    await (lock.wait_for_grant() if IS_CONTROL else asyncio.sleep(0.2))
    await transaction.hold_at_least(lock.name, "CR")
    assert await lock.wait_for_grant()


async def run_case(cluster, convert):
    async with interlock.aio.connect(str(cluster.directory / "node-0.sock")) as client:
        async with client.begin_transaction() as transaction:
            lock = await transaction.acquire(convert.__name__, "CW")
            await convert(transaction, lock)
            mode = str(await lock.get_mode())
            reply = await asyncio.to_thread(
                cluster.connect(1).execute, "LOCK", lock.name, "PR", "TIMEOUT", 1500)
            return mode, "granted" if isinstance(reply, int) else reply.get_code()


def check_modes():
    with harness.Cluster(2) as cluster:
        results = [asyncio.run(run_case(cluster, convert))
                   for convert in (convert_in_task, request_and_wait)]
        expected = [("PR", "granted")] * 2
        return results != expected, f"(mode, other PR): expected {expected}; actual {results}"


harness.run_reproduction(check_modes)
