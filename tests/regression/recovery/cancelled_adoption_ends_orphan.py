# case: REC-4 @race
"""An adoption that is reported as CANCELLED ends the orphan.

Trigger: UNLOCK follows LOCK ... ADOPT ASYNC after 0 to 600 us. No fault is injected. If the push
is `failed CANCELLED`, the orphan must still exist. --control sends CANCEL instead of UNLOCK.
"""

import sys
import time

from harness import Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv
TRIAL_COUNT = 5000


def run_scenario():
    cancellation_count = loss_count = 0
    with Cluster(2) as cluster:
        client, rival = cluster.connect(0), cluster.connect(1)
        for index in range(TRIAL_COUNT):
            name = f"seat-{index}"
            client.acquire_lock(name, "EX", "PERSISTENT")
            assert client.execute("UNLOCKALL", "ORPHAN") == 1
            lock_id = client.acquire_lock(name, "EX", "ADOPT", "ASYNC")
            send_time = time.perf_counter() + index % 200 * 3e-6
            while time.perf_counter() < send_time:
                pass
            client.execute("CANCEL" if IS_CONTROL else "UNLOCK", lock_id)
            while (push := client.read_push())[0] == "queued":
                pass
            if push == ["failed", lock_id, "CANCELLED"]:
                cancellation_count += 1
                loss_count += not rival.execute("ORPHAN.LIST", "NAME", name) and isinstance(
                    rival.execute("LOCK", name, "EX", "NOWAIT"), int
                )
            client.execute("UNLOCKALL")
    return (
        loss_count > 0,
        (
            "expected: the orphan outlasts each cancelled adoption; actual: it had ended, and node"
            f" 1 got EX, after {loss_count} of {cancellation_count} cancelled adoptions"
        ),
    )


run_reproduction(run_scenario)
