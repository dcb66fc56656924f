"""Upgrades and rolls back every process under the load of `interlock bench`.

The benchmark is that of the earlier release, so its sessions are old attached processes throughout.
It starts the program `interlock` of its own directory, which here is a script that selects the
release by the number of the start. INTERLOCK_BENCH_OPTIONS replaces PEAK_OPTIONS.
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

PEAK_OPTIONS = "--workload ticketing --session-model processes --sessions 4000"
NODE_COUNT = 8
VOTER_COUNT = 3
PREPARED_COUNT = 400
MAX_WAIT_MS = 50
# Seconds from a leave to the restart, and from there to the next leave.
LEAVE_DURATION, JOIN_DURATION = 2, 3

SELECTOR = """#!/bin/sh
# The arguments are ROLE --config FILE --id ID.
starts={directory}/$1-$5.starts
echo "$3" >>"$starts"
[ "$(wc -l <"$starts")" = 2 ] && exec {new_binary} "$@"
exec {old_binary} "$@"
"""


def list_restart_options():
    """Returns the faults that restart each voter and each node twice, and their duration."""
    options, time_s = [], 3
    for _ in ("upgrade", "rollback"):
        for voter_id in range(VOTER_COUNT):
            options += ["--fault", f"restart-voter:{voter_id}@{time_s}"]
            time_s += 2
        for node_id in range(NODE_COUNT):
            options += ["--fault", f"leave:{node_id}@{time_s}",
                        "--fault", f"restart:{node_id}@{time_s + LEAVE_DURATION}"]
            time_s += LEAVE_DURATION + JOIN_DURATION
    return options, time_s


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
    fault_options, duration_s = list_restart_options()
    transactions = [Transaction(f"xa/{number}", [f"xa/{number}/{index}" for index in range(10)])
                    for number in range(PREPARED_COUNT)]
    with open(tmp_path / "report.json", "w") as report_file, subprocess.Popen(
            [tmp_path / "interlock-bench", "bench", "--json", "--voters",
             str(VOTER_COUNT), "--duration", str(duration_s + 10), *fault_options,
             *os.environ.get("INTERLOCK_BENCH_OPTIONS", PEAK_OPTIONS).split()],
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
    summary = {key: report[key] for key in (
        "requests_per_s", "committed_count", "aborted_count", "failed_node_transaction_count",
        "violation_count", "eviction_count", "demotion_count", "rebuilt_resource_count",
        "max_request_delay_ms", "conflict_free_request_latency_us", "transaction_lock_time_us")}
    slowest_intervals = sorted(report["timeline"], key=lambda entry: entry["lock_time_p99_us"] or 0)
    summary["highest_p99_us_by_time_s"] = {
        entry["time_s"]: entry["lock_time_p99_us"] for entry in slowest_intervals[-5:]}
    print(json.dumps(summary))
    assert benchmark.returncode == 0
    assert (report["aborted_count"], report["failed_node_transaction_count"]) == (0, 0)
    # The conflict-free latencies omit each node from its first restart on. This covers all.
    assert report["max_request_delay_ms"] <= MAX_WAIT_MS
