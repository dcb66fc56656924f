# case: OPS-113
"""idle_transaction_timeout_ms kills the command of `adopt-prepared` while it runs.

The command needs 3 s, and the timeout is 1 s. `adopt-prepared` supervises it all the time, and the
command has no way to keep the session active.
Expected: the command runs to its end, and `adopt-prepared --end` exits with its status.

--control: the timeout is off.
"""

import contextlib
import sys

from harness import run_reproduction
from support.cluster import TOLERANT_TIMING, Cluster, run_interlock
from support.voter_storage import prepare_orphan


def adopt_transaction():
    timeout_ms = 0 if "--control" in sys.argv else 1000
    settings = f"{TOLERANT_TIMING}[sessions]\nidle_transaction_timeout_ms = {timeout_ms}\n"
    with contextlib.closing(Cluster(1, settings)) as cluster:
        prepare_orphan(cluster.start().connect(0), "sale")
        result = run_interlock(
            "adopt-prepared", "--socket", cluster.get_socket_file(0), "--end", "sale", "--",
            "sh", "-c", "echo begin; sleep 3; echo end")
    return result.returncode != 0, (
        f"expected: status 0 and both lines; actual: {result.returncode}, {result.stdout!r},"
        f" {result.stderr.strip()}")


run_reproduction(adopt_transaction)
