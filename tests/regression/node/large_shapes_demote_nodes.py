# case: NODE-166 waiters leave @manual
# case: NODE-167 pending-requests pause @manual
# case: API-167 delegated-holders none @manual
"""A million locks of one shape take steps of over 10 ms, or get a healthy node demoted.

The arguments are a shape and a fault of interlock-limits-bench, whose steps last as long as their
CPU time. --control: 10,000 locks.
"""

import csv
import subprocess
import sys

from harness import BINARY, run_reproduction


def run_shape():
    size = 10_000 if "--control" in sys.argv else 1_000_000
    output = subprocess.check_output(
        [f"{BINARY}-limits-bench", "--shape", sys.argv[1], "--fault", sys.argv[2],
         "--size", str(size)], text=True)
    (row,) = csv.DictReader(output.splitlines(), delimiter="\t")
    assert not row["error"], row
    event_count = sum(int(row[column]) for column in ("demotions", "evictions", "failures"))
    return event_count != 0 or float(row["max_step_ms"]) > 10, str(row)


run_reproduction(run_shape)
