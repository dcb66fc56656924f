# case: ORDER-2 @race
"""prefetch_lock changes the order of two requests, with no fault and default settings.

Node 1 holds a name in EX. One thread on node 0 prefetches it, and submits two EX requests. After
both are queued, node 1 releases. Expected: the first request is granted first.
With --control there is no prefetch.
"""

import subprocess
import sys
from pathlib import Path

from harness import Cluster, compile_program, run_reproduction

TRIAL_COUNT = 20


def is_second_granted_first(cluster, program, holder, name):
    lock_id = holder.acquire_lock(name, "EX")
    process = cluster.start_process(
        "client",
        program,
        cluster.directory / "node-0.sock",
        name,
        "control" if "--control" in sys.argv else "prefetch",
        stdout=subprocess.PIPE,
        text=True,
    )
    lines = [process.stdout.readline().strip() for _ in range(2)]
    assert lines == ["queued", "queued"], f"expected two queued events, got {lines}"
    holder.execute("UNLOCK", lock_id)
    return int(process.stdout.readline()) == 1


def reproduce_reordering():
    with Cluster(3) as cluster:
        program = compile_program(cluster.directory / "prefetch_changes_order",
                                  Path(__file__).with_suffix(".cpp"))
        holder = cluster.connect(1)
        reordered_count = sum(
            is_second_granted_first(cluster, program, holder, f"seat/{index}")
            for index in range(TRIAL_COUNT)
        )
        return (
            reordered_count != 0,
            (
                f"expected: the later request is granted first in 0 of {TRIAL_COUNT} trials; "
                f"actual: in {reordered_count}"
            ),
        )


run_reproduction(reproduce_reordering)
