"""`interlock demo`: the audit passes through every fault, and fails when the example is broken."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from support.cluster import BINARY
from support.waiting import wait_until

ERROR_KEYS = ("double_sold_seat_count", "damaged_confirmed_count", "partial_unconfirmed_count")
TIMEOUT_S = 300


def list_processes_using(directory):
    """Return the command lines that name a path below `directory`."""
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command_lines.append(path.read_bytes())
        except OSError:
            continue
    return [line for line in command_lines if bytes(directory) + b"/" in line]


@pytest.fixture
def start_demo(tmp_path):
    """Start demos with a private TMPDIR, and verify that they leave no file or process."""
    processes = []

    def start_process(*arguments):
        processes.append(subprocess.Popen(
            [BINARY, "demo", *arguments], env={**os.environ, "TMPDIR": str(tmp_path)},
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()
    assert list(tmp_path.iterdir()) == []
    wait_until(lambda: not list_processes_using(tmp_path), "the demo's processes have ended")


@pytest.fixture
def run_demo(start_demo):
    def run_to_end(*arguments, expected_status=0):
        process = start_demo("--json", "--duration", "2", *arguments)
        output, progress = process.communicate(timeout=TIMEOUT_S)
        assert process.returncode == expected_status and output, output + progress
        result = json.loads(output)
        assert result["passed"] == (expected_status == 0)
        assert result["passed"] == all(result[key] == 0 for key in ERROR_KEYS)
        assert result["confirmed_count"] > 0
        return result

    return run_to_end


def test_audit_passes_after_a_kill_and_a_pause(run_demo):
    result = run_demo()
    assert result["eviction_count"] == result["rejoin_count"] == 2
    # One booking had 1 of its 3 seats, and one had its seats but no ticket. Both were committed.
    assert result["finished_fault_booking_count"] == 2
    assert result["unconfirmed_ticket_count"] >= 1
    assert result["rebuilt_page_count"] >= 1
    assert result["deadlock_count"] > 0
    assert result["ddl_count"] > 0


@pytest.mark.parametrize("scenario", ["kill-during-recovery", "kill-during-repair"])
def test_recovery_survives_the_death_of_the_recovering_server(run_demo, scenario):
    result = run_demo("--scenario", scenario)
    assert result["fault_count"] == result["eviction_count"] == 2
    assert result["finished_fault_booking_count"] == 1


def test_recovery_runs_after_a_cold_start(run_demo):
    result = run_demo("--scenario", "cold-start")
    assert result["rejoin_count"] == 8
    assert result["finished_fault_booking_count"] == 1


def test_backup_during_the_sale_restores_to_a_consistent_database(run_demo):
    assert run_demo("--scenario", "restore")["rejoin_count"] >= 8


def test_audit_fails_without_row_locks(run_demo):
    result = run_demo("--skip-row-locks", expected_status=1)
    assert result["double_sold_seat_count"] > 0


def test_audit_fails_without_recovery(run_demo):
    result = run_demo("--skip-recovery", expected_status=1)
    assert result["finished_fault_booking_count"] == 0
    assert result["damaged_confirmed_count"] >= 2


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_the_demo_while_a_server_is_paused(start_demo, signal_number):
    process = start_demo("--duration", "2")
    assert any("is paused" in line for line in process.stdout)
    process.send_signal(signal_number)
    _, errors = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 1
    assert "interrupted" in errors


def test_unknown_scenario_is_a_usage_error(start_demo):
    process = start_demo("--scenario", "flood")
    _, errors = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 2
    assert "flood" in errors
