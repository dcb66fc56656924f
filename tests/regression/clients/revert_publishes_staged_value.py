# case: CLIENT-48
"""The revert of a cancelled Python conversion from PW to EX publishes the staged value block.

No fault. The holder has neither released nor converted down, so a CR reader must get the earlier
value, and the staged one only after the release. --control omits the conversion.
"""

import asyncio
import sys
import time

import harness
import interlock.aio


async def read_values(cluster):
    def read_value():
        return reader.execute("VALUE.GET", reader.acquire_lock("row", "CR"))

    reader = cluster.connect(1)
    keeper = reader.acquire_lock("row", "EX")
    reader.execute("VALUE.SET", keeper, "earlier")
    reader.execute("CONVERT", keeper, "NL")
    async with interlock.aio.connect(cluster.directory / "node-0.sock") as client:
        async with client.acquire("row", "PW") as lock:
            await lock.set_value(b"staged")
            if "--control" not in sys.argv:
                task = asyncio.create_task(lock.convert("EX"))
                await asyncio.sleep(0)
                time.sleep(0.3)  # Other work of the event loop.
                task.cancel()
                await asyncio.wait([task])
                assert task.cancelled()
            assert await lock.get_value() == b"staged"
            first_value = read_value()
        return [first_value, read_value()]


def check_values():
    with harness.Cluster(2) as cluster:
        values = asyncio.run(read_values(cluster))
    expected = ["earlier", "staged"]
    return values != expected, f"before and after the release: expected {expected}, actual {values}"


harness.run_reproduction(check_values)
