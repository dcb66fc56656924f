"""The audit's command line. Exit status: 0 passed, 1 a violation, 2 a usage error."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from .checker import check_run
from .cluster import Cluster
from .collector import collect_histories
from .faults import FAULT_KINDS
from .host_run import run_faults

UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
PEAK_LOAD = {"--rate": 300_000, "--sessions": 40_000, "--pages": 2_000_000}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="interlock_audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run and check a cluster on this host, as root")
    run.add_argument("--binary", type=Path, required=True, help="the interlock program")
    run.add_argument("--directory", type=Path, help="a new directory for the records")
    run.add_argument("--duration", type=float, default=1800,
                     help="seconds; the run lasts until each fault was injected (default: 1800)")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--nodes", type=int, default=8, choices=range(3, 65), metavar="3..64")
    run.add_argument("--load", type=float, default=1, help="fraction of the peak (default: 1)")
    run.add_argument("--faults", nargs="*", default=FAULT_KINDS, choices=FAULT_KINDS,
                     metavar="KIND", help="default: " + " ".join(FAULT_KINDS))
    run.add_argument("--gap", type=float, default=10, help="seconds between faults (default: 10)")
    run.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    check = commands.add_parser("check", help="check a recorded run")
    check.add_argument("directory", type=Path)
    check.add_argument("--one-host", action="store_true", help="the clients shared a clock")
    for command in (run, check):
        command.add_argument("--time-scale", type=float, default=1,
                             help="multiplies timeouts, faults and time limits, for a busy host")
    collect = commands.add_parser("collect", help="store the histories that clients send by TCP")
    collect.add_argument("directory", type=Path)
    collect.add_argument("--address", required=True)
    collect.add_argument("--port", type=int, required=True)
    return parser.parse_args()


def record_run(arguments: argparse.Namespace) -> None:
    client_arguments = ["--nodes", str(arguments.nodes),
                        "--sampling-interval", str(max(1, round(128 * arguments.load)))]
    for option, total in PEAK_LOAD.items():
        client_arguments += [option, str(max(1, round(total * arguments.load / arguments.nodes)))]
    cluster = Cluster(arguments.directory.resolve(), arguments.binary.resolve(), arguments.nodes,
                      arguments.seed, client_arguments)
    run_faults(cluster, arguments.faults, arguments.seed, arguments.duration, arguments.gap,
               arguments.time_scale)


def print_report(directory: Path, has_shared_clock: bool, time_scale: float) -> int:
    report = check_run(directory, has_shared_clock, time_scale)
    print(report.format_text())
    return 1 if report.violations else 0


def run_audit(arguments: argparse.Namespace) -> int:
    """Records in new namespaces, whose processes and links all end with the run."""
    directory = arguments.directory or Path(tempfile.mkdtemp(prefix="interlock-audit-"))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        print(f"error: --directory {directory} is not empty", file=sys.stderr)
        return 2
    print(f"recording in {directory}", file=sys.stderr)
    recording = subprocess.run([*UNSHARE_COMMAND, *sys.orig_argv, "--in-namespace",
                                "--directory", directory], check=False)
    if recording.returncode != 0:
        print(f"FAILED: the run did not finish; see the logs in {directory}")
        return 1
    return print_report(directory, True, arguments.time_scale)


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "collect":
        collect_histories(arguments.directory, arguments.address, arguments.port)
    elif arguments.command == "check":
        return print_report(arguments.directory, arguments.one_host, arguments.time_scale)
    elif arguments.in_namespace and os.getpid() == 1:
        record_run(arguments)
    else:
        return run_audit(arguments)
    return 0


if __name__ == "__main__":
    sys.exit(main())
