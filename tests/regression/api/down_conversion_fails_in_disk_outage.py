# case: API-1 @race
"""A down-conversion that has taken effect reports `timeout`, which promises EX.

An embedded node converts EX to NL on a queue, converts back to EX with a blocking call, and then
polls the first event. It submits EX to PR with a timeout, and polls next during a disk outage.
Expected: `granted`. After any other outcome it still holds EX, so node 1 must not get PR.
With --control there is no disk outage.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, compile_program, run_reproduction


def reproduce_wrong_outcome():
    with Cluster(2, embedded_ids=(0,)) as cluster:
        program = compile_program(cluster.directory / "converter",
                                  Path(__file__).with_suffix(".cpp"))
        converter = cluster.start_process(
            "node-0",
            program,
            cluster.get_config_path(0),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        line = converter.stdout.readline().strip()
        if line == "refused":
            return False, "expected: granted, or a refused call; actual: a refused call"
        assert line == "submitted", f"expected 'submitted', got {line!r}"
        time.sleep(0.05)
        if "--control" not in sys.argv:
            cluster.disk.send_signal(signal.SIGSTOP)
        time.sleep(0.4)
        print(file=converter.stdin)
        time.sleep(0.2)
        cluster.disk.send_signal(signal.SIGCONT)
        outcome = converter.stdout.readline().strip()
        assert outcome, "the conversion has no event"
        reply = cluster.connect(1).execute("LOCK", "page/7", "PR", "TIMEOUT", 2000)
        return (
            outcome != "granted",
            (
                f"expected: EX to PR is granted; actual: {outcome}, and node 1's PR is "
                f"{'granted' if isinstance(reply, int) else reply}"
            ),
        )


run_reproduction(reproduce_wrong_outcome)
