# case: OPS-13
"""O10: `evict --timeout 10000` fails after 500 ms of disk silence. So do the other record commands.

The disk service is paused for 2 s, and the option says how long "the disk may be silent".
--control: the pause lasts 0.2 s.
"""

import signal
import threading

from harness import Cluster, run_reproduction
from operator_fixture import IS_CONTROL


def run_commands_during_pause():
    exit_statuses = {}
    with Cluster(3) as cluster:
        for command in (["events"], ["admit", 2], ["drain", 2], ["evict", 2]):
            cluster.disk.send_signal(signal.SIGSTOP)
            timer = threading.Timer(
                0.2 if IS_CONTROL else 2, cluster.disk.send_signal, [signal.SIGCONT])
            timer.start()
            result = cluster.run_operator_command(*command, "--timeout", 10000)
            print(result.stderr, end="")
            exit_statuses[command[0]] = result.returncode
            timer.join()
            cluster.wait_until_healthy()
    return any(exit_statuses.values()), f"exit statuses: expected 0, actual {exit_statuses}"


run_reproduction(run_commands_during_pause)
