# case: TEST-100 @manual
"""`interlock bench --acquire-all` reports violations for requests that wait behind healthy holders.

Without a fault, a slow network makes the queues of a few seats longer than 10 s. The later names of
a call are not submitted until the earlier ones are granted. Expected: no violation. With --control
the network is fast, so that no wait lasts 10 s.
"""

import json
import subprocess
import sys

from harness import BINARY, run_reproduction


def reproduce():
    result = subprocess.run(
        [BINARY, "bench", "--json", "--workload", "ticketing", "--acquire-all", "--nodes", "4",
         "--duration", "1", "--resources", "1000", "--rate", "160000", "--sessions", "50000",
         "--round-trip-us", "0" if "--control" in sys.argv else "10000"],
        capture_output=True, text=True)
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert report["eviction_count"] == 0, report
    return report["violation_count"] != 0, (
        f"violations: {report['violation_count']}; first: {report['violations'][:1]}")


run_reproduction(reproduce)
