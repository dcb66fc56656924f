# case: DL-10
# case: DL-10 --readers
# case: DL-16 --triangle
"""One of several overlapping cycles loses two requests.

Each transaction requests its own row in EX, which the transactions that it waits for hold in PR.
The resolver is paused meanwhile, so that all cycles exist together.

By default, a ring of three overlaps with two pairs.
--readers: two writers wait for each other, and each is on cycles with two readers.
--triangle: each of three transactions waits for the other two. No set of victims then has one on
each cycle, so each must have a cycle without another.
--control: the first cycle is left out.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction


def select_cycles() -> list[list[int]]:
    if "--triangle" in sys.argv:
        return [[1, 2], [0, 1], [0, 2]]
    if "--readers" in sys.argv:
        return [[4, 5], [0, 4], [1, 4], [2, 5], [3, 5]]
    return [[2, 3, 4], [0, 3], [1, 4]]


def reproduce() -> tuple[bool, str]:
    cycles = select_cycles()[1:] if "--control" in sys.argv else select_cycles()
    config = "[timing]\nsuspicion_timeout_ms = 30000\n[policy]\nis_demotion_enabled = false\n"
    with Cluster(2, extra_config=config) as cluster:
        clients = [cluster.connect(1) for _ in range(max(map(max, cycles)) + 1)]
        for cycle in cycles:
            for position, holder in enumerate(cycle):
                clients[holder].acquire_lock(f"@1/row/{cycle[position - 1]}", "PR")
        for index, client in enumerate(clients[:-2]):
            for number in range(3):  # The last two transactions then have the fewest locks.
                client.acquire_lock(f"@1/other/{index}/{number}", "EX")
        cluster.pause_node(0)
        for index, client in enumerate(clients):
            client.acquire_lock(f"@1/row/{index}", "EX", "ASYNC")
        cluster.resume_node(0)
        time.sleep(2)
        victims = set()
        for index, client in enumerate(clients):
            while (push := client.read_push(0.05)) != NO_REPLY:
                if push[-1] == "DEADLOCK":
                    victims.add(index)
    victim_counts = [len(victims.intersection(cycle)) for cycle in cycles]
    if "--triangle" in sys.argv:
        return sorted(victim_counts) != [1, 1, 2], f"victims per cycle: {victim_counts}"
    return set(victim_counts) != {1}, f"victims per cycle: expected 1, actual {victim_counts}"


run_reproduction(reproduce)
