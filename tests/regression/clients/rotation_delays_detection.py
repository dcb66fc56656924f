# case: CLIENT-38 500 @race
"""A cycle of two tasks' own blocks, beside one queued sibling each, over a slow link.

The argument is the round trip of node 2 in ms. With --control, the parents have no block.
"""

import asyncio
import itertools
import subprocess
import sys
import time

import harness
from harness import BINARY, Cluster, DelayProxy
import interlock.aio
from packet_filter import enter_private_namespace

ROUND_TRIP_MS = int(sys.argv[1])
TRIAL_COUNT = 30


class SlowLinkCluster(Cluster):
    """Redirects each peer connection through a DelayProxy. The group ID of a node identifies its
    connections."""

    FIRST_GROUP_ID = 60000

    def __init__(self, node_count):
        super().__init__(node_count)
        self.proxies = {}
        rules = [
            "add table ip proxy",
            "flush table ip proxy",
            "add chain ip proxy out { type nat hook output priority 0; }",
        ]
        for source_id, target_id in itertools.permutations(range(node_count), 2):
            proxy = self.proxies[source_id, target_id] = DelayProxy(self.node_ports[target_id])
            rules.append(
                f"add rule ip proxy out meta skgid {self.FIRST_GROUP_ID + source_id} "
                f"tcp dport {proxy.target_port} dnat to 127.0.0.1:{proxy.port}"
            )
        subprocess.run(["nft", "; ".join(rules)], check=True)

    def start_node(self, node_id):
        command = (BINARY, "node", "--config", self.get_config_path(node_id), "--id", node_id)
        self.nodes[node_id] = self.start_process(
            f"node-{node_id}", *command, group=self.FIRST_GROUP_ID + node_id
        )

    def delay_links(self, slow_ids, round_trip_s):
        for endpoint_ids, proxy in self.proxies.items():
            proxy.round_trip_s = round_trip_s if slow_ids & set(endpoint_ids) else 0.0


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
