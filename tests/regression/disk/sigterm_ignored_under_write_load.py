# case: DISK-10 @manual @race
"""The disk service does not stop on SIGTERM while writes overlap.

Six nodes keep 1 MiB writes in flight. The stop waits for an exclusive lock that the writes starve,
and meanwhile blocks every membership change. The delay is random, so there are up to 3 rounds.

--control: the nodes do not write.
"""

import sys
import time

from disk_fixture import WRITER_SOURCE
from harness import Cluster, run_reproduction, wait_until

WRITER_COUNT = 6
ROUND_COUNT = 3
STOP_TIMEOUT_S = 40
MAX_DELAY_S = 10


def reproduce_bug():
    with Cluster(WRITER_COUNT, embedded_ids=range(WRITER_COUNT)) as cluster:
        writers = [
            cluster.start_embedded_node(node_id, WRITER_SOURCE) for node_id in range(WRITER_COUNT)
        ]
        assert all(
            writer.stdout.readline() == "ready\n" for writer in writers
        ), "a writer did not join"
        if "--control" not in sys.argv:
            for writer in writers:
                writer.stdin.write("\n")
        delays_s = []
        for _ in range(ROUND_COUNT):
            time.sleep(3)
            start_time = time.monotonic()
            cluster.disk.terminate()
            has_exited = wait_until(lambda: cluster.disk.poll() is not None, STOP_TIMEOUT_S)
            delays_s.append(time.monotonic() - start_time)
            if delays_s[-1] > MAX_DELAY_S:
                break
            cluster.start_disk()
        outcome = "exited" if has_exited else "still running"
        return (
            max(delays_s) > MAX_DELAY_S,
            (
                f"expected: the service exits within {MAX_DELAY_S} s of SIGTERM; actual:"
                f" {outcome} after {max(delays_s):.1f} s"
            ),
        )


run_reproduction(reproduce_bug)
