# case: ORDER-8 @race
"""A master that has not noticed its demotion serves its own later request first.

Node 0 loses its peer and the disk, keeps its lease, and is drained. Node 1 takes its names over and
requests one. Node 0 requests it 0.5 s later.

--control leaves the partition out. Needs root and nft.
"""

import sys
import time

from harness import Cluster, run_reproduction, start_thread, wait_until
from packet_filter import drop_packets, enter_private_namespace

CONFIG = "[timing]\nlease_period_ms = 10000\nsuspicion_timeout_ms = 60000\n"


def reproduce() -> tuple[bool, str]:
    enter_private_namespace()
    is_control = "--control" in sys.argv
    config = CONFIG + "[policy]\nis_demotion_enabled = false\n"
    with Cluster(2, proxied_ids=(0,), extra_config=config) as cluster:
        later, earlier = cluster.connect(0), cluster.connect(1)
        unused_port = 1
        ports = [unused_port] if is_control else [*cluster.node_ports, cluster.disk_proxy.port]
        with drop_packets(ports):
            start_thread(cluster.run_operator_command, "drain", "0")
            assert wait_until(lambda: "demoted" in cluster.read_log("node-1"), 20)
            for client in (earlier, later):
                client.acquire_lock("@0/row", "EX", "ASYNC")
                time.sleep(0.5)
        outcome = later.read_push()[0]
    assert outcome in ("granted", "queued"), f"unexpected push: {outcome}"
    return outcome == "granted", f"the later request: expected queued, actual {outcome}"


run_reproduction(reproduce)
