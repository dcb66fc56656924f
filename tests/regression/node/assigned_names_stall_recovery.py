# case: NODE-109 @race @manual
"""During a recovery, unrelated requests stall if the failed node mastered many assigned names.

Node 1 takes NAME_COUNT names twice, so that adaptive placement makes it their master, keeps them
in PR, and crashes. The recovery lasts, since no handler runs. Expected: requests for new names take
less than MAX_DELAY_S. --control takes each name once, so that its directory node is its master.
"""

import itertools
import sys
import time

from harness import Cluster, run_reproduction
from stress_fixture import Driver, list_events

NAME_COUNT = 5_000_000
BATCH_SIZE = 40_000  # Below max_idle_resource_count.
MAX_DELAY_S = 1.0
OBSERVATION_TIME_S = 6
CONFIG = "[policy]\nremaster_threshold = 1\n[sessions]\nhas_recovery_handler = true\n"


def measure_longest_request_s(client):
    deadline, longest_s = time.monotonic() + OBSERVATION_TIME_S, 0
    for index in itertools.count():
        start_time = time.monotonic()
        if start_time > deadline:
            return longest_s
        client.acquire_lock(f"new/{index}", "PR")
        longest_s = max(longest_s, time.monotonic() - start_time)
        time.sleep(0.005)


def reproduce():
    with Cluster(3, extra_config=CONFIG) as cluster:
        reader, cache = Driver(cluster, 1), Driver(cluster, 1)
        for batch_index in range(NAME_COUNT // BATCH_SIZE):
            request = ("request", f"page/{batch_index}/", BATCH_SIZE, BATCH_SIZE, "PR")
            if "--control" not in sys.argv:
                reader.execute(*request, BATCH_SIZE, "- 0")
                reader.execute("release")
            counters = cache.execute(*request, "0 - 0")
        assert counters["granted"] == NAME_COUNT, counters
        cache.execute("request row 1 1 EX 0 - 0")
        client = cluster.connect(0)
        entry_count = client.get_info()["directory_entry_count"]
        cluster.nodes[1].kill()
        longest_s = measure_longest_request_s(client)
        print(*list_events(cluster), sep="\n")
    return longest_s > MAX_DELAY_S, (
        f"longest unrelated request: {longest_s:.2f} s, with {entry_count} directory entries")


run_reproduction(reproduce)
