"""Upgrades and rolls back every process under the load of `interlock bench`.

The benchmark is that of the earlier release, so its sessions are old attached processes throughout.
It starts the program `interlock` of its own directory, which here is a script that selects the
release by the number of the start. INTERLOCK_BENCH_OPTIONS replaces PEAK_OPTIONS, and needs --rate.
"""

import json
import os
import pathlib
import shutil
import subprocess
import time

import pytest

from support.prepared_load import Transaction, prepare_transaction, run_checked, verify_transactions
from support.resp import RespClient
from support.waiting import wait_until
from upgrade.releases import NEW, OLD

pytestmark = pytest.mark.manual

PEAK_OPTIONS = "--workload ticketing --session-model processes --sessions 4000 --rate 300000"
NODE_COUNT = 8
VOTER_COUNT = 3
PREPARED_COUNT = 400
MAX_WAIT_MS = 50
# Seconds from a leave to the restart, and from there to the next leave.
LEAVE_DURATION, JOIN_DURATION = 2, 3
ABORT_KEYS = ("deadlock_count", "retryable_count", "error_count", "unfinished_count")

SELECTOR = """#!/bin/sh
# The arguments are ROLE --config FILE --id ID.
starts={directory}/$1-$5.starts
echo "$3" >>"$starts"
[ "$(wc -l <"$starts")" = 2 ] && exec {new_binary} "$@"
exec {old_binary} "$@"
"""


def list_restart_options():
    """Returns the faults that restart each voter and each node twice, and the phases by start."""
    options, time_s = [], 3
    phase_names = {0: "no restart yet"}
    for direction in ("upgrade", "rollback"):
        phase_names[time_s] = f"{direction} of the voters"
        for voter_id in range(VOTER_COUNT):
            options += ["--fault", f"restart-voter:{voter_id}@{time_s}"]
            time_s += 2
        for node_id in range(NODE_COUNT):
            if node_id % (NODE_COUNT // 2) == 0:
                phase_names[time_s] = f"{direction} from node {node_id}"
            options += ["--fault", f"leave:{node_id}@{time_s}",
                        "--fault", f"restart:{node_id}@{time_s + LEAVE_DURATION}"]
            time_s += LEAVE_DURATION + JOIN_DURATION
    phase_names[time_s] = "no more restarts"
    return options, phase_names


def print_summary(report, phase_names):
    print(json.dumps({key: report[key] for key in (
        "requests_per_s", "committed_count", *ABORT_KEYS, "refusal_counts",
        "failed_node_transaction_count", "violation_count", "eviction_count", "demotion_count",
        "max_request_delay_ms", "conflict_free_request_latency_us")}))
    print("start_s commits aborts retryable p99_lock_ms max_lock_ms phase")
    for phase in report["phases"]:
        commit_count, lock_time_us = phase["committed_count"], phase["committed_lock_time_us"]
        abort_count = phase["transaction_lock_time_us"]["count"] - commit_count
        print(f"{phase['time_s']:7.0f} {commit_count:7} {abort_count:6} "
              f"{phase['retryable_count']:9} {lock_time_us['p99'] / 1000:11.1f} "
              f"{lock_time_us['max'] / 1000:11.1f} {phase_names[phase['time_s']]}")
    waits_ms = {entry["time_s"]: (entry["conflict_free_request_latency_us"]["max"] or 0) // 1000
                for entry in report["timeline"]}
    print("longest conflict-free waits of nodes that have not restarted, ms by time_s:",
          dict(sorted(waits_ms.items(), key=lambda item: -item[1])[:8]))


def wait_for_start(directory, node_id, start_count, benchmark):
    """Returns a connection to the node, once it has been started `start_count` times."""
    starts_file = directory / f"node-{node_id}.starts"
    while not starts_file.exists() or len(starts_file.read_text().split()) < start_count:
        assert benchmark.poll() is None
        time.sleep(0.05)
    config_file = pathlib.Path(starts_file.read_text().split()[0])

    def try_connection():
        try:
            client = RespClient(config_file.with_name(f"node-{node_id}.sock"))
        except (FileNotFoundError, ConnectionError):
            return None
        info = client.get_info()
        return client if info["members"] == NODE_COUNT and info["lease_valid"] else client.close()

    return wait_until(try_connection, f"node {node_id} serves")


def test_upgrade_and_rollback_at_peak_load(tmp_path):
    shutil.copy(OLD.binary.with_name("interlock-bench"), tmp_path)
    (tmp_path / "interlock").write_text(
        SELECTOR.format(directory=tmp_path, old_binary=OLD.binary, new_binary=NEW.binary))
    (tmp_path / "interlock").chmod(0o755)
    fault_options, phase_names = list_restart_options()
    load_options = os.environ.get("INTERLOCK_BENCH_OPTIONS", PEAK_OPTIONS).split()
    # A change to the same rate only starts a phase of the report.
    rate = load_options[load_options.index("--rate") + 1]
    phase_options = [f"--rate-change={rate}@{time_s}" for time_s in phase_names if time_s != 0]
    transactions = [Transaction(f"xa/{number}", [f"xa/{number}/{index}" for index in range(10)])
                    for number in range(PREPARED_COUNT)]
    with open(tmp_path / "report.json", "w") as report_file, subprocess.Popen(
            [tmp_path / "interlock-bench", "bench", "--json", "--voters",
             str(VOTER_COUNT), "--duration", str(max(phase_names) + 10), *fault_options,
             *phase_options, *load_options],
            stdout=report_file) as benchmark:
        # Each release prepares half of the transactions.
        for start_count, part in ((1, transactions[::2]), (2, transactions[1::2])):
            with wait_for_start(tmp_path, 0, start_count, benchmark) as client:
                for transaction in part:
                    prepare_transaction(client, transaction)
                    run_checked(client, "TXN.END", "ORPHAN")
        for start_count, release in ((2, NEW), (3, OLD)):
            with wait_for_start(tmp_path, NODE_COUNT - 1, start_count, benchmark) as client:
                assert client.get_info()["interlock_version"] == release.get_version()
                assert len(verify_transactions(client, transactions)) == PREPARED_COUNT
    report = json.loads((tmp_path / "report.json").read_text())
    print_summary(report, phase_names)
    assert benchmark.returncode == 0
    assert (report["aborted_count"], report["failed_node_transaction_count"]) == (0, 0)
    # The conflict-free latencies omit each node from its first restart on. This covers all.
    assert report["max_request_delay_ms"] <= MAX_WAIT_MS
