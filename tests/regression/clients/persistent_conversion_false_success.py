# case: CLIENT-4 @race
"""Python's convert(same mode, persistent=True, timeout=...) succeeds without an answer.

Trigger: node 0 is paused before the conversion, and then killed. The call returns success, so
the lock must survive as an orphan. --control pauses node 0 only after the conversion.
LockTimeoutError is a correct outcome.
"""

import asyncio
import sys

from harness import Cluster, run_reproduction, wait_until

import interlock
import interlock.aio

IS_CONTROL = "--control" in sys.argv


async def convert_and_kill_node(cluster):
    """Return the names of the locks whose conversion to a persistent lock returned success."""
    socket_path = cluster.directory / "node-0.sock"
    client, async_client = interlock.Client(socket_path), await interlock.aio.connect(socket_path)
    lock = client.begin_transaction().acquire("seat/blocking", "EX")
    async_lock = await (await async_client.begin_transaction()).acquire("seat/asyncio", "EX")
    if not IS_CONTROL:
        cluster.pause_node(0)
    outcomes = await asyncio.gather(
        asyncio.to_thread(lock.convert, "EX", persistent=True, timeout=1.0),
        async_lock.convert("EX", persistent=True, timeout=1.0),
        return_exceptions=True,
    )
    if IS_CONTROL:
        cluster.pause_node(0)
    cluster.stop_node(0)
    return [name for name, error in zip((lock.name, async_lock.name), outcomes) if error is None]


def run_scenario():
    with Cluster(3) as cluster:
        confirmed_names = asyncio.run(convert_and_kill_node(cluster))
        rival = cluster.connect(1)

        def is_recovered():
            fields = rival.get_info()
            return (fields["members"], fields["unrecovered"], fields["rebuilding"]) == (
                "2",
                "0",
                "0",
            )

        assert wait_until(is_recovered, 20), rival.get_info()
        orphan_count = len(rival.execute("ORPHAN.LIST"))
        lost_names = [
            name
            for name in confirmed_names
            if isinstance(rival.execute("LOCK", name, "EX", "TIMEOUT", 500), int)
        ]
    return (
        bool(lost_names),
        (
            "expected: each conversion raises, or its lock survives as an orphan; actual: "
            f"{len(confirmed_names)} returned success, {orphan_count} orphans exist, "
            f"node 1 got EX on {lost_names}"
        ),
    )


run_reproduction(run_scenario)
