# case: NODE-13 @race
"""The disk service must restart after an outage when its port is in the ephemeral range of the
nodes' host.

Eight nodes reconnect to the stopped service for up to 80 s, or until one has connected to itself.
--control uses a port below that range. The script needs root, and runs in a network namespace of
its own. There it narrows the range to 2,000 ports, which only shortens the outage that is needed;
--default-range omits that.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, run_reproduction, wait_until


def restart_disk_after_outage():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if "--default-range" not in sys.argv:
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("39000 40999")
    port = 20000 if "--control" in sys.argv else 40000
    cluster = Cluster(8)
    for config_path in map(cluster.get_config_path, ("disk", *range(8))):
        config_path.write_text(config_path.read_text().replace(f":{cluster.disk_port}", f":{port}"))
    with cluster:
        cluster.disk.terminate()
        cluster.disk.wait()
        stop_time = time.monotonic()
        endpoint = f"0100007F:{port:04X}"
        while (
            time.monotonic() < stop_time + 80
            and f"{endpoint} {endpoint}" not in Path("/proc/net/tcp").read_text()
        ):
            time.sleep(1)
        time.sleep(1)
        restart_time, failure_count = time.monotonic(), 0
        while time.monotonic() < restart_time + 20:
            cluster.start_disk()
            if not wait_until(lambda: cluster.disk.poll() is not None, 3):
                break
            failure_count += 1
        return (
            failure_count > 1,
            (
                "expected: the service restarts; actual: after an outage of"
                f" {restart_time - stop_time:.0f} s, {failure_count} starts failed in"
                f" {time.monotonic() - restart_time:.0f} s;"
                f" {cluster.read_log('disk').splitlines()[-1]}"
            ),
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(restart_disk_after_outage)
