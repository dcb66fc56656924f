# case: CLIENT-38 500 @race
"""A cycle of two tasks' own blocks, beside one queued sibling each, over a slow link.

The argument is the round trip of node 2 in ms. With --control, the parents have no block.
"""

import asyncio
import sys
import time

import harness
import interlock.aio
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

ROUND_TRIP_MS = int(sys.argv[1])
TRIAL_COUNT = 30


async def run_trial(cluster, index):
    await asyncio.sleep(index * 0.13)
    barrier, queue_times, victim_times = asyncio.Barrier(2), [], []

    async def run_child(client, first, second):
        async with client.acquire(f"@0/{index}/{first}", "EX"):
            await barrier.wait()
            try:
                async with client.request_lock(f"@0/{index}/{second}", "EX") as lock:
                    await lock.wait_until_queued()
                    queue_times.append(time.monotonic())
                    await lock.wait_for_grant(20)
            except interlock.DeadlockError:
                victim_times.append(time.monotonic())

    async def run_parent(node_id, first, second):
        async with interlock.aio.connect(cluster.directory / f"node-{node_id}.sock") as client:
            table = await client.acquire("@0/table", "CW")
            if "--control" not in sys.argv:
                await table.__aenter__()
            sibling = asyncio.create_task(client.acquire("@0/busy", "PR"))
            child = asyncio.create_task(run_child(client, first, second))
            child.add_done_callback(lambda _: sibling.cancel())
            await asyncio.wait([sibling, child])
            child.result()

    await asyncio.gather(run_parent(1, "a", "b"), run_parent(2, "b", "a"))
    return round(min(victim_times or [time.monotonic()]) - max(queue_times), 1), len(victim_times)


async def run_trials(cluster):
    return await asyncio.gather(*(run_trial(cluster, index) for index in range(TRIAL_COUNT)))


def reproduce_fault():
    with SlowLinkCluster(3) as cluster:
        holder = cluster.connect(0)
        holder.acquire_lock("@0/busy", "EX")
        for name in ["table", *(f"{index}/{row}" for index in range(TRIAL_COUNT) for row in "ab")]:
            holder.acquire_lock(f"@0/{name}", "NL")
        if ROUND_TRIP_MS:
            cluster.delay_links({2}, ROUND_TRIP_MS / 1000)
            time.sleep(3)
        durations, victim_counts = zip(*asyncio.run(run_trials(cluster)))
    return max(durations) > 2 or set(victim_counts) != {1}, (
        f"seconds until the victim: {sorted(durations)}; victim counts: {sorted(victim_counts)}")


enter_private_namespace()
harness.run_reproduction(reproduce_fault)
