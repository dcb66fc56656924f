# case: DL-14 @race @manual
"""B9: after a pause of 0.6 s, conversion deadlocks on one hot train start a thrashing period.

`interlock bench` runs `ticketing` at the peak rate on 1,000 seats and three nodes. Seats are locked
in ascending order, in PR and then EX. Needs interlock-bench. Measured with 4 CPUs.

--control leaves the pause out.
"""

import json
import subprocess
import sys

from harness import BINARY, run_reproduction


def reproduce():
    options = "--workload ticketing --nodes 3 --rate 300000 --resources 1000 --duration 6 --json"
    if "--control" not in sys.argv:
        options += " --fault pause:1@1 --fault resume:1@1.6"
    report = json.loads(subprocess.check_output([BINARY, "bench", *options.split()], timeout=90))
    counts = {key: report[f"{key}_count"] for key in ("thrashing_period", "retryable", "committed")}
    return counts["thrashing_period"] != 0, f"expected: no thrashing period; actual: {counts}"


if __name__ == "__main__":
    run_reproduction(reproduce)
