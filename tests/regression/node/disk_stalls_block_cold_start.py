# case: NODE-39
"""A node that starts beside silent members never grants while the disk stalls now and then.

Default timing. Nodes 1 and 2 hang, as hosts without power, and node 0 is killed and started again.
The disk service stalls for 0.5 s after each 5 s. --pause-node stalls node 0 instead.
--control omits the stalls. --survivor does not restart node 0.
"""

import contextlib
import signal
import sys
import time

from harness import Cluster, run_reproduction, start_thread, wait_until


def stall_periodically(process):
    while process.poll() is None:
        time.sleep(5)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        process.send_signal(signal.SIGCONT)


def reproduce():
    with Cluster(3) as cluster:
        cluster.pause_node(1)
        cluster.pause_node(2)
        if "--survivor" not in sys.argv:
            cluster.stop_node(0)
            cluster.start_node(0)
            cluster.confirm_image()
        start_time = time.monotonic()
        if "--control" not in sys.argv:
            process = cluster.nodes[0] if "--pause-node" in sys.argv else cluster.disk
            start_thread(stall_periodically, process)

        def try_lock():
            with contextlib.suppress(OSError), contextlib.closing(cluster.connect(0)) as client:
                return isinstance(client.execute("LOCK", "row", "EX", "TIMEOUT", 200), int)

        is_granted = wait_until(try_lock, 40)
        duration_s = time.monotonic() - start_time
        print(cluster.run_operator_command("events").stdout)
        return not is_granted, f"{is_granted=} after {duration_s:.1f} s"


run_reproduction(reproduce)
