#!/usr/bin/python3
"""Record client histories on a real cluster under random faults, and check them.

It takes about 4 minutes, and needs ip, nft, nsenter, unshare and /dev/net/tun. The disk and each
node get a private network namespace, so the faults affect nothing else on the host.
Exit status: 0 if every promise holds, 1 for a violation, 2 for a setup error or an undetected
planted violation.
"""

import argparse
import collections
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from fault_injector import LONG_SCENARIOS, SCENARIOS, FaultInjector
from history_cluster import DISK_HOST, Cluster, wait_until


def record_history(cluster, arguments):
    """Return the failures that need no history: unexpected exits, and an unhealthy cluster."""
    cluster.start_all()
    injector, stop_event = FaultInjector(cluster, arguments.seed), threading.Event()
    attached_thread = threading.Thread(
        target=FaultInjector(cluster, arguments.seed + 1).run_attached_faults, args=(stop_event,)
    )
    attached_thread.start()
    failures, scenario_counts, scenarios = [], collections.Counter(), []
    try:
        time.sleep(5)
        deadline = time.monotonic() + arguments.duration
        while time.monotonic() < deadline and not failures:
            scenarios = scenarios or injector.random.sample(
                arguments.scenarios, len(arguments.scenarios)
            )
            scenario = scenarios.pop()
            scenario_counts[scenario] += 1
            getattr(injector, f"inject_{scenario}")(
                injector.random.sample(cluster.node_ids, arguments.nodes)
            )
            if not cluster.wait_until_healthy(40):
                failures.append(
                    "not healthy 40 s after"
                    f" scenario={scenario}:\n{cluster.run_operator_command('status').stdout}"
                )
            injector.sleep_between(0.2, 2)
    finally:
        stop_event.set()
        attached_thread.join()
    print(
        "scenarios:",
        *(f"{name}={count}" for name, count in sorted(scenario_counts.items())),
        flush=True,
    )
    cluster.check_process(cluster.disk)
    for process in {*cluster.nodes.values(), *cluster.handlers.values()}:
        cluster.check_process(process)
    for process in cluster.list_main_processes():
        process.send_signal(signal.SIGINT)
    time.sleep(3)
    probe = cluster.start_recorder("probe", 0)
    if not wait_until(lambda: probe.poll() is not None, 30) or probe.returncode != 0:
        failures.append(f"the final probe ended with returncode={probe.returncode}")
    return failures + cluster.unexpected_exits


def find_unexplained_evictions(directory):
    """Return the evictions of nodes without a crash, a long pause or a long link fault."""
    faults = [
        (kind, int(target), int(start_ns), int(end_ns))
        for kind, target, start_ns, end_ns in map(str.split, open(directory / "faults.txt"))
    ]
    _, origin_ms, origin_ns, _ = faults[0]
    minimum_durations_ns = {
        "crash": 0,
        "leave": 0,
        "disk_link": 0,
        "partition": 4e8,
        "pause_node": 7e8,
    }
    pattern = re.compile(
        r"T(\d+):(\d+):([\d.]+)Z.*: node (\d+) \(incarnation (\d+)\) evicted by node.*"
    )
    evictions = {}
    for match in sorted(
        (
            match
            for path in directory.glob("node-*.log")
            for match in pattern.finditer(path.read_text(errors="replace"))
        ),
        key=re.Match.group,
    ):
        evictions.setdefault(match[5], match)
    unexplained_lines = []
    for match in evictions.values():
        time_ns = (
            origin_ns
            + (((int(match[1]) * 60 + int(match[2])) * 60 + float(match[3])) * 1000 - origin_ms)
            % 86_400_000
            * 1e6
        )
        if not any(
            target == int(match[4])
            and start_ns - 1e7 < time_ns < end_ns + 3e9
            and (
                kind.endswith(f"_{DISK_HOST}")
                or end_ns - start_ns >= minimum_durations_ns.get(kind, float("inf"))
            )
            for kind, target, start_ns, end_ns in faults
        ):
            unexplained_lines.append(f"eviction without a fault of that node: {match[0]}")
    return unexplained_lines


def run_check(arguments, directory):
    cluster = Cluster(arguments, directory)
    try:
        failures = record_history(cluster, arguments)
    finally:
        cluster.stop_all()
    failures += find_unexplained_evictions(directory)
    for failure in failures:
        print("FAILURE:", failure, flush=True)
    checker = cluster.binary.with_name("history_checker")
    if subprocess.run([checker, directory, "--plant"]).returncode != 0:
        subprocess.run([checker, directory])
        return 2
    return subprocess.run([checker, directory]).returncode or int(bool(failures))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--duration", type=float, default=130, help="seconds of faults")
    parser.add_argument(
        "--seed", type=int, default=1, help="selects the faults; the workload is not seeded"
    )
    parser.add_argument("--nodes", type=int, default=5, choices=range(3, 17), metavar="3..16")
    parser.add_argument(
        "--scenarios",
        nargs="+",
        choices=SCENARIOS,
        default=[name for name in SCENARIOS if name not in LONG_SCENARIOS],
    )
    parser.add_argument(
        "--servers",
        type=int,
        default=2,
        help="how many nodes are `interlock node` with socket clients and an attached handler",
    )
    parser.add_argument(
        "--config-lines",
        nargs="*",
        default=[],
        help="appended to the configuration, after its [sessions] table",
    )
    parser.add_argument(
        "--program-directory",
        type=Path,
        default="build/bin",
        help="has interlock and the programs of the target history_check",
    )
    parser.add_argument(
        "--handler-ms",
        type=int,
        default=600,
        help="longest run of the recovery handler; -1 disables it",
    )
    parser.add_argument(
        "--ballast-locks",
        type=int,
        default=20000,
        help="unrecorded locks per node, which lengthen rebuilds",
    )
    parser.add_argument(
        "--contended-sessions",
        type=int,
        default=0,
        help="per node; several hundred engage load control",
    )
    parser.add_argument(
        "--think-us", type=int, default=2000, help="scales the pauses between transactions"
    )
    parser.add_argument(
        "--output-directory", type=Path, help="a new directory that keeps the histories and logs"
    )
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                *(["--map-root-user"] if os.geteuid() else []),
                sys.executable,
                *sys.argv,
                "--in-namespace",
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = (
        arguments.output_directory.absolute()
        if arguments.output_directory
        else Path(tempfile.mkdtemp(prefix="history-"))
    )
    try:
        directory.mkdir(parents=True, exist_ok=not arguments.output_directory)
        return run_check(arguments, directory)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        if not arguments.output_directory:
            shutil.rmtree(directory, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
