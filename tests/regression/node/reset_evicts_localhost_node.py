# case: NODE-4 @race
"""A TCP reset evicts a healthy node whose configured host is `localhost`.

/etc/hosts maps localhost to 127.0.0.1 and ::1, as on a standard Debian host. The peer connections
of node 0 are reset, up to RESET_COUNT times. Expected: node 0 keeps its lock.
With --control the configuration has 127.0.0.1 instead of localhost.
Needs root, `unshare`, `ip` and `ss`. It runs in network and mount namespaces of its own.
"""

import os
import subprocess
import sys
import time

from harness import Cluster, run_reproduction

RESET_COUNT = 60
NODE_COUNT = 3


def reproduce_eviction():
    if "--in-namespace" not in sys.argv:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--propagation",
                "private",
                sys.executable,
                *sys.argv,
                "--in-namespace",
            ],
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(NODE_COUNT)
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n::1 localhost ip6-localhost ip6-loopback\n")
    subprocess.run(["mount", "--no-mtab", "--bind", hosts_path, "/etc/hosts"], check=True)
    if "--control" not in sys.argv:
        for path in map(cluster.get_config_path, ("disk", *range(NODE_COUNT))):
            path.write_text(path.read_text().replace("127.0.0.1", "localhost"))
    with cluster:
        holder = cluster.connect(0)
        lock_id = holder.acquire_lock("seat/12/7", "EX")
        time.sleep(1)
        expectation = f"expected: node 0 keeps its lock through {RESET_COUNT} resets"
        for reset_number in range(1, RESET_COUNT + 1):
            output = subprocess.run(
                ["ss", "-HKt", "state", "established", "dport", "=", str(cluster.node_ports[0])],
                capture_output=True,
                text=True,
                check=True,
            ).stdout
            assert output, "`ss -K` has reset no connection"
            time.sleep(0.5)
            if not isinstance(reply := holder.execute("LOCK.TOKEN", lock_id), int):
                print(cluster.run_operator_command("events").stdout)
                return True, f"{expectation}; actual: {reply.split()[0]} after reset {reset_number}"
        return False, f"{expectation}; actual: it does"


run_reproduction(reproduce_eviction)
