"""`interlock bench --workload durable-booking`: its audit passes through faults, and can fail."""

import json

import pytest

from support.cluster import run_interlock

pytestmark = pytest.mark.exclusive_cpus

TIMEOUT_S = 300
SMALL_LOAD = "--workload durable-booking --nodes 4 --sessions 32 --warmup 0.2"


def run_bench(arguments):
    return run_interlock("bench", *f"{SMALL_LOAD} {arguments}".split(), timeout=TIMEOUT_S)


def run_report(arguments, expected_status=0):
    result = run_bench(f"{arguments} --json")
    assert result.returncode == expected_status and result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert (report["violation_count"] > 0) == (expected_status != 0)
    assert report["audit"]["confirmed_count"] > 0
    return report


def test_open_loop_answers_every_order():
    report = run_report("--duration 1 --rate 100")
    assert 50 < report["booking_latency_ms"]["count"] < 200
    assert report["failed_count"] == report["audit"]["unconfirmed_ticket_count"] == 0
    assert report["page_received_count"] > 0 and report["page_write_count"] == 0


def test_baseline_moves_pages_through_the_disk():
    report = run_report("--duration 2 --resources 64 --pages-through-disk --fault restart:1@0.5")
    assert report["page_received_count"] == 0 and report["page_write_count"] > 0


@pytest.mark.parametrize("faults", [
    "kill:1,2@0.5 restart:1@1 leave:3@2 restart:3@2.1",
    "pause:0@0.3 resume:0@2 isolate:3@2.2",
    "restart:0,1,2,3@0.5 restart:0@0.9"])
def test_no_confirmed_booking_is_lost(faults):
    fault_options = " ".join(f"--fault {fault}" for fault in faults.split())
    run_report(f"--duration 4 --resources 64 {fault_options}")


def test_wiped_and_reverted_voters_lose_no_booking():
    report = run_report("--duration 3 --voters 3 --fault wipe-voter:0@0.3 --fault revert-voter:1@2")
    assert report["eviction_count"] == report["failed_count"] == 0


def test_audit_finds_lost_bookings_without_recovery():
    report = run_report("--duration 1 --skip-recovery", expected_status=1)
    assert report["audit"]["damaged_confirmed_count"] > 0


def test_audit_finds_double_sales_without_row_locks():
    result = run_report("--duration 3 --skip-row-locks --resources 1", expected_status=1)
    assert result["audit"]["double_sold_seat_count"] > 0


@pytest.mark.parametrize("arguments, message", [
    ("--backend valkey", "--backend does not apply"), ("--duration 121", "at most")])
def test_unsupported_option_is_refused(arguments, message):
    result = run_bench(arguments)
    assert result.returncode == 2 and message in result.stderr
