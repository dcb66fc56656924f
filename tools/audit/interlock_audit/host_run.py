"""Drives a one-host run. The caller runs in private network, mount and PID namespaces."""

import json
import random
import signal
import sys
import time
from collections.abc import Iterator

from .cluster import Cluster
from .faults import TOTAL_FAULT_KINDS, FaultInjector
from .history import FAULT_LOG_NAME, Fault


def draw_fault_kinds(kinds: list[str], generator: random.Random, deadline: float) -> Iterator[str]:
    """Yields every kind once, then all but TOTAL_FAULT_KINDS in new orders until `deadline`."""
    yield from generator.sample(kinds, len(kinds))
    repeated_kinds = [kind for kind in kinds if kind not in TOTAL_FAULT_KINDS]
    while repeated_kinds:
        for kind in generator.sample(repeated_kinds, len(repeated_kinds)):
            if time.monotonic() > deadline:
                return
            yield kind


def run_faults(cluster: Cluster, kinds: list[str], seed: int, duration: float, gap: float,
               time_scale: float) -> None:
    """Leaves `gap` seconds without a fault between one fault's last rejoin and the next fault."""
    generator = random.Random(seed)
    injector = FaultInjector(cluster, generator, time_scale)
    with (cluster.directory / FAULT_LOG_NAME).open("w", buffering=1) as log:
        cluster.create_hosts(time_scale)
        cluster.start_hosts([cluster.disk, *cluster.nodes])
        cluster.wait_for_members()
        cluster.start_sale()
        deadline = time.monotonic() + duration
        time.sleep(gap)
        for kind in draw_fault_kinds(kinds, generator, deadline):
            start = time.time()
            effect = injector.inject_fault(kind)
            fault = Fault(kind, start, time.time(), *effect)
            print(json.dumps(fault._asdict()), file=log)
            print(f"{kind} for {fault.end - start:.1f} s", file=sys.stderr)
            time.sleep(gap / 2)
            cluster.wait_for_members()
            time.sleep(gap / 2)
        time.sleep(max(0, deadline - time.monotonic()))
    cluster.end_sale()
    cluster.end_hosts(cluster.nodes, signal.SIGTERM)
    cluster.end_hosts([cluster.disk], signal.SIGTERM)
