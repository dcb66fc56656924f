# case: OPS-115
"""`restore -` with a closed standard input reports success, and restores no backup.

The current image gets descriptor 0, and is read as a backup without a checksum.
Expected: the command fails.

--control: the standard input is /dev/null.
"""

import contextlib
import signal
import sys

from harness import run_reproduction
from support.cluster import TOLERANT_TIMING, Cluster, run_interlock, stop_processes
from support.disk_images import set_small_disk


def restore_input():
    redirection = "</dev/null" if "--control" in sys.argv else "<&-"
    with contextlib.closing(Cluster(1, TOLERANT_TIMING)) as cluster:
        set_small_disk(cluster).start()
        assert stop_processes([cluster.disk], signal.SIGTERM) == []
        result = run_interlock("restore", "-", "--config", cluster.config_file,
                               prefix=("sh", "-c", f'exec "$@" {redirection}', "sh"))
    return result.returncode == 0, (
        f"expected: a failure; actual: exit status {result.returncode}, {result.stdout!r}")


run_reproduction(restore_input)
