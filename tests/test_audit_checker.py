"""Each check of the audit accepts a correct history, and rejects one with a planted violation."""

import inspect
import json
import struct

import pytest
from interlock_audit.checker import check_run
from interlock_audit.faults import FAULT_KINDS, FaultInjector
from sqlite_checks.report import Report as SaleReport

END = 100_000_000


def format_request(end, lock, mode, submit, queued=0, kind="new", role="ordered", timeout=0,
                   cancel=0, outcome="ok", name="row"):
    return (f"request {end} {lock} {name} {kind} {mode} {role} {submit} {queued} {timeout} "
            f"{cancel} {outcome}")


def format_ring_member(position, end, outcome, queued=20):
    return f"episode {end} 7 ring 2 {position} {queued - 1} {queued} {outcome}"


def format_storm(outcomes):
    return [f"episode 50 7 storm 3 {position} 10 20 {outcome}"
            for position, outcome in enumerate(outcomes)]


def format_memory_samples(growth_per_second):
    return [f"statistics {second} 1 0 {(100 << 20) + second * growth_per_second} 1"
            for second in range(900)]


def format_node_memory(thirds):
    """Each third of 900 s is a process ID and its size in MiB."""
    return [f"node_memory {second}000001 {thirds[second // 300][0]} "
            f"{thirds[second // 300][1] << 20}" for second in range(900)]


def check_histories(directory, histories, disk_words=(), faults=(), has_shared_clock=True,
                    sale_report="passed\n"):
    """Returns the violated checks. History i is incarnation i + 1, which leaves unless it ends."""
    for node, records in enumerate(histories):
        has_ending = any(record.startswith(("fenced", "lease")) for record in records)
        ending = [] if has_ending else [f"lease {END}", f"left {END}"]
        lines = ["origin 0", f"started 0 {node}", f"joined 1 {node} {node + 1}", *records, *ending]
        (directory / f"{node}.history").write_text("".join(f"{line}\n" for line in lines))
    words = [0] * 2048
    for index, word in dict(disk_words).items():
        words[index] = word
    (directory / "disk-words").write_bytes(struct.pack("<2048Q", *words))
    (directory / "sqlite-sale.txt").write_text(sale_report)
    (directory / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    return set(check_run(directory, has_shared_clock).violations)


HOLDER = [format_request(10, 1, "EX", 5), "release 50 1 NL"]
WAITER = [format_request(80, 1, "EX", 15, queued=20), "release 90 1 NL"]
CONVERTER = [format_request(3, 1, "NL", 2), format_request(80, 1, "EX", 25, 30, "conversion")]
VICTIM = [format_ring_member(0, 30, "deadlock")]
ORDER_WAITER = ["episode 30 7 order 2 0 10 20 ok"]
DISK_WORDS = {0: 5 << 32, 1024 + 1: 9}

# Name: the violated check, the common histories, a correct last history, and a violating one.
PLANTED_VIOLATIONS = {
    "incompatible_grant": ("exclusion", [HOLDER], [format_request(51, 1, "CR", 5)],
                           [format_request(49, 1, "CR", 5)]),
    "overlapping_range": ("exclusion", [[format_request(10, 1, "EX", 5, name="seat#3:7")]],
                          [format_request(49, 1, "CR", 5, name="seat#7:8")],
                          [format_request(49, 1, "CR", 5, name="seat#6:8")]),
    "overtaken_range": (
        "order", [[format_request(80, 1, "EX", 15, queued=20, name="seat#3:7")]],
        [format_request(60, 1, "PR", 30, name="seat#0:3"), "release 70 1 NL"],
        [format_request(60, 1, "PR", 30, name="seat#0:4"), "release 70 1 NL"]),
    "grant_after_down_conversion": (
        "exclusion", [[format_request(10, 1, "EX", 5), "release 20 1 PR"]],
        [format_request(30, 1, "PR", 5)], [format_request(30, 1, "CW", 5)]),
    "later_request_overtakes": (
        "order", [HOLDER, WAITER], [format_request(60, 1, "PR", 18), "release 70 1 NL"],
        [format_request(60, 1, "PR", 21), "release 70 1 NL"]),
    "request_passes_a_conflicting_waiter": (
        "order", [[format_request(10, 1, "PR", 5), "release 75 1 NL"],
                  [format_request(80, 1, "CW", 15, queued=20)]],
        [format_request(60, 1, "CR", 30)], [format_request(60, 1, "PR", 30), "release 70 1 NL"]),
    "request_without_queued_event_overtaken": (
        "submission_order", [[format_request(5_000_000, 1, "EX", 5)]],
        [format_request(3_000_000, 1, "PR", 200_000), "release 3000100 1 NL"],
        [format_request(3_000_000, 1, "PR", 450_000), "release 3000100 1 NL"]),
    "new_request_before_conversion": (
        "order", [HOLDER, CONVERTER], [format_request(9, 1, "NL", 8)],
        [format_request(60, 1, "PR", 12, queued=14), "release 70 1 NL"]),
    "successor_reads_holder_value": ("order_by_value", [ORDER_WAITER], ["successor 40 7 2"],
                                     ["successor 40 7 1"]),
    "two_victims": ("one_victim", [VICTIM], [format_ring_member(1, 40, "ok")],
                    [format_ring_member(1, 40, "deadlock")]),
    "no_surviving_converter": ("one_victim", [], format_storm(["ok", "deadlock", "deadlock"]),
                               format_storm(["deadlock"] * 3)),
    "costlier_victim": (
        "victim_cost", [],
        ["episode 30 7 joined 2 0 9 20 deadlock", "episode 40 7 joined 2 1 9 20 ok"],
        ["episode 40 7 joined 2 0 9 20 ok", "episode 30 7 joined 2 1 9 20 deadlock"]),
    "late_victim": ("deadlock_time", [[format_ring_member(0, 2_100_000, "deadlock")]],
                    [format_ring_member(1, 2_200_000, "ok", queued=200_000)],
                    [format_ring_member(1, 2_200_000, "ok")]),
    "unbroken_cycle": ("deadlock_time", [[format_ring_member(0, 15_000_000, "timeout")]], [],
                       [format_ring_member(1, 15_000_100, "ok")]),
    "victim_before_cycle": ("no_false_deadlock", [VICTIM], [format_ring_member(1, 60, "ok")],
                            [format_ring_member(1, 60, "ok", queued=50)]),
    "victim_of_open_ring": ("no_false_deadlock", [VICTIM], [format_ring_member(1, 60, "ok")], []),
    "victim_in_ordered_workload": (
        "no_false_deadlock", [], [format_request(9, 1, "EX", 5, role="cyclic", outcome="deadlock")],
        [format_request(9, 1, "EX", 5, outcome="deadlock")]),
    "long_rebuild": ("rebuild_delay", [], [format_request(9_000_000, 1, "PR", 5, role="probe")],
                     [format_request(10_100_000, 1, "PR", 5, role="probe")]),
    "no_answer": ("answer_delay", [], ["late_answer 9900000 5 row"],
                  ["late_answer 10100000 5 row"]),
    "no_answer_beyond_a_pause": (
        "answer_delay", [], ["stall 3000000 5", "late_answer 12900000 5 row"],
        ["stall 3000000 5", "late_answer 13100000 5 row"]),
    "blocking_call_hangs": ("progress", [],
                            [format_request(29_000_000, 1, "EX", 5, kind="blocking")],
                            [format_request(31_000_000, 1, "EX", 5, kind="blocking")]),
    "request_hangs": ("progress", [], ["statistics 50000000 1 9000000 1 1"],
                      ["statistics 50000000 1 31000000 1 1"]),
    "early_timeout": ("outcome", [], [format_request(20, 1, "EX", 5, 6, timeout=10,
                                                     outcome="timeout")],
                      [format_request(10, 1, "EX", 5, 6, timeout=10, outcome="timeout")]),
    "try_lock_queued": ("outcome", [], [format_request(9, 1, "EX", 5, timeout=-1)],
                        [format_request(9, 1, "EX", 5, queued=6, timeout=-1)]),
    "null_request_queued": ("immediate_grant", [], [format_request(9, 1, "NL", 5)],
                            [format_request(9, 1, "NL", 5, queued=6)]),
    "down_conversion_refused": (
        "immediate_grant", [], [format_request(9, 1, "PR", 5, kind="down")],
        [format_request(9, 1, "PR", 5, kind="down", outcome="retryable")]),
    "notice_repeats_within_an_epoch": ("blocking_notice", [], ["notices 5 row CW 1 CW CW"],
                                       ["notices 5 row CW 0 CW CW"]),
    "notice_has_another_mode": ("blocking_notice", [], ["notices 5 row CW 0 CW"],
                                ["notices 5 row CW 0 EX"]),
    "transaction_id_reused": ("transaction_id_once", [["transaction 5 a"]], ["transaction 9 b"],
                              ["transaction 9 a"]),
    "invalidated_value_is_valid": ("value_invalid", [], ["invalid_value 5 row 0"],
                                   ["invalid_value 5 row 1"]),
    "late_timeout": ("timely_withdrawal", [],
                     [format_request(20, 1, "EX", 5, timeout=10, outcome="timeout")],
                     [format_request(2_000_000, 1, "EX", 5, timeout=10, outcome="timeout")]),
    "repeated_event": ("outcome", [], [], ["error 5 repeated_event row"]),
    "late_cancel": ("timely_withdrawal", [],
                    [format_request(20, 1, "EX", 5, cancel=9, outcome="cancelled")],
                    [format_request(2_000_000, 1, "EX", 5, cancel=9, outcome="cancelled")]),
    "seat_sold_twice": ("booking_once", [["booking 5 0 4"]], ["booking 9 0 5"], ["booking 9 0 4"]),
    "booking_lost": ("booking_durable", [], ["booking 9 0 5"], ["booking 9 0 6"]),
    "value_increment_repeats": ("value_increment_once", [["value_increment 5 row 3 4"]],
                                ["value_increment 9 row 3 5"], ["value_increment 9 row 3 4"]),
    "torn_pair": ("value_pair", [], ["value_pair 5 0 7 7", "value_pair 6 0 0 7"],
                  ["value_pair 5 0 7 8"]),
    "conflict_after_acknowledged_release": (
        "outcome", [], [format_request(9, 1, "EX", 5, timeout=-1, outcome="conflict")],
        [format_request(9, 1, "EX", 5, role="probe", timeout=-1, outcome="conflict")]),
    "running_transaction_refused": (
        "admission", [], [format_request(9, 1, "EX", 5, role="refusable", outcome="retryable")],
        [format_request(9, 1, "EX", 5, role="admitted", outcome="retryable")]),
    "stale_value": ("value_current", [], ["counter 5 0 4 4 -1"], ["counter 5 0 4 4 3"]),
    "value_that_nobody_wrote": ("value_current", [], ["counter 5 0 0 0 -1"], ["counter 5 0 0 0 0"]),
    "value_lost_within_an_epoch": ("value_lasts", [],
                                   ["value_state 5 0 3 1", "value_state 6 0 4 0"],
                                   ["value_state 5 0 3 1", "value_state 6 0 3 0"]),
    "value_lost_under_a_lock": ("value_under_lock", [], ["held_value 5 row 7 7 0"],
                                ["held_value 5 row 7 0 0"]),
    "reader_waits_behind_compatible_writer": (
        "compatible_grant", [], [format_request(9, 1, "CR", 5, role="compatible", timeout=-1)],
        [format_request(9, 1, "CR", 5, role="compatible", timeout=-1, outcome="conflict")]),
    "orphan_adopted_and_purged": ("orphan_ends_once", [["orphan_end 5 orphan/1/a adoption"]],
                                  ["orphan_end 5 orphan/1/b purge"],
                                  ["orphan_end 5 orphan/1/a purge"]),
    "orphan_lost": ("orphan_lasts", [], ["orphan_probe 5 orphan/1/a conflict"],
                    ["orphan_probe 5 orphan/1/a ok"]),
    "orphan_changes_transaction": ("orphan_identity", [], ["orphan_listing 5 orphan/1/a a"],
                                   ["orphan_listing 5 orphan/1/a b"]),
    "grant_before_recovery": ("recovery_first", [], ["counter 5 0 4 4 -1"], ["counter 5 0 4 3 -1"]),
    "write_after_fence": ("fencing", [["beacon 5 7 4"]], ["final_beacon 9 1 9 recovery"],
                          ["final_beacon 9 1 7 recovery"]),
    "lock_lost_before_fence": ("retention", [["beacon 5 9 4"]], ["final_beacon 9 1 9 page"],
                               ["final_beacon 9 1 7 page"]),
    "write_lock_lost_before_recovery": ("retained_until_recovery", [], ["recovery_mark 9 5 1 0"],
                                        ["recovery_mark 9 5 0 0"]),
    "durable_write_lost": ("write_durable", [], ["beacon 5 9 4"], ["beacon 5 11 4"]),
    "token_repeats": ("token_by_count", [[f"token {END} row 3 4 70"]],
                      [f"token {END} row 3 5 71"], [f"token {END} row 3 5 70"]),
    "token_falls_after_lost_value": ("token_by_time", [["token 5 row 3 4 70"]],
                                     ["token 9 row 8 1 71"], ["token 9 row 8 1 69"]),
    "one_process_does_not_level_off": (
        "memory_levels_off", [format_node_memory([(1, 900)] * 3)],
        format_node_memory([(1, 50), (1, 100), (1, 101)]),
        format_node_memory([(1, 50), (1, 100), (1, 103)])),
    "restarted_processes_do_not_level_off": (
        "memory_levels_off", [], format_node_memory([(1, 50), (2, 100), (3, 101)]),
        format_node_memory([(1, 50), (2, 100), (3, 103)])),
    "memory_grows": ("flat_memory", [], format_memory_samples(0), format_memory_samples(100_000)),
}


@pytest.mark.parametrize("name", PLANTED_VIOLATIONS)
def test_check_catches_planted_violation(tmp_path, name):
    check, common, correct, violating = PLANTED_VIOLATIONS[name]
    assert check_histories(tmp_path, [*common, correct], DISK_WORDS) == {"coverage"}
    assert check_histories(tmp_path, [*common, violating], DISK_WORDS) == {"coverage", check}


def test_result_of_sqlite_sale_is_reported(tmp_path):
    sale = SaleReport()
    assert "sqlite_sale" not in check_histories(tmp_path, [], sale_report=sale.format_text() + "\n")
    sale.add_violation("seat sold twice", (1, 2))
    assert "sqlite_sale" in check_histories(tmp_path, [], sale_report=sale.format_text() + "\n")
    assert "sqlite_sale" in check_histories(tmp_path, [], sale_report="")


def test_times_of_different_hosts_are_not_compared(tmp_path):
    assert "exclusion" in check_histories(tmp_path, [HOLDER, HOLDER])
    assert "exclusion" not in check_histories(tmp_path, [HOLDER, HOLDER], has_shared_clock=False)


@pytest.mark.parametrize("lease_time, is_violation", [(20, False), (40, True)])
def test_hold_of_fenced_node_lasts_until_its_last_lease(tmp_path, lease_time, is_violation):
    fenced = [format_request(10, 1, "EX", 5), f"lease {lease_time}", "fenced 90"]
    violations = check_histories(tmp_path, [fenced, [format_request(30, 1, "EX", 5)]])
    assert ("exclusion" in violations) == is_violation


@pytest.mark.parametrize("lease_time, is_violation", [(8, False), (11, True)])
def test_grant_of_fenced_node_can_precede_holds_after_its_last_lease(tmp_path, lease_time,
                                                                     is_violation):
    """A paused client receives its grant at 60. HOLDER's lock lasts from 10 to 50."""
    fenced = [f"lease {lease_time}", format_request(60, 1, "EX", 3, queued=4), "fenced 90"]
    assert ("order" in check_histories(tmp_path, [HOLDER, CONVERTER, fenced])) == is_violation


@pytest.mark.parametrize("ending, fault_start, killed, evictable, is_violation", [
    ("fenced", 49, [], [0], False),
    ("fenced", 49, [], [1], True),
    ("fenced", 10, [], [0], True),
    ("lease", 49, [0], [], False),
    ("lease", 49, [], [0], True),
])
def test_eviction_or_exit_needs_a_fault(tmp_path, ending, fault_start, killed, evictable,
                                        is_violation):
    fault = {"kind": "pause", "start": fault_start, "end": fault_start + 2, "killed": killed,
             "evictable": evictable}
    violations = check_histories(tmp_path, [[f"{ending} 50000000"]], faults=[fault])
    assert ("no_unexplained_exit" in violations) == is_violation
    assert "rejoin" in violations


def create_fault(kind, start, end, evictable=()):
    return {"kind": kind, "start": start, "end": end, "killed": [], "evictable": evictable}


@pytest.mark.parametrize("other_number, is_violation", [(1, False), (2, True)])
def test_fence_without_reason_needs_a_leave_of_its_incarnation(tmp_path, other_number,
                                                               is_violation):
    (tmp_path / "other.history").write_text(
        f"origin 0\nstarted 0 0\njoined 1 0 {other_number}\n"
        "fenced 10000000 this node left the cluster\n")
    fault = {"kind": "leave", "start": 9, "end": 11, "killed": [0], "evictable": []}
    violations = check_histories(tmp_path, [["fenced 10000000 FENCED"]], faults=[fault])
    assert ("no_unexplained_exit" in violations) == is_violation


@pytest.mark.parametrize("fault_start, is_violation", [(9, False), (49, True)])
def test_stall_after_a_fence_does_not_change_its_time(tmp_path, fault_start, is_violation):
    fault = create_fault("pause", fault_start, fault_start + 2, [0])
    history = ["fenced 10000000", "stall 50000000 49800000"]
    violations = check_histories(tmp_path, [history], faults=[fault])
    assert ("no_unexplained_exit" in violations) == is_violation


@pytest.mark.parametrize("stalls, is_violation", [([], True), (["stall 2400000 900000"], False)])
def test_only_a_stall_of_the_victim_excuses_a_late_deadlock_error(tmp_path, stalls, is_violation):
    histories = [[*stalls, format_ring_member(0, 2_500_000, "deadlock")],
                 [format_ring_member(1, 2_600_000, "ok")]]
    violations = check_histories(tmp_path, histories, faults=[create_fault("second_fault", 0, 3)])
    assert ("deadlock_time" in violations) == is_violation


@pytest.mark.parametrize("kind, message, is_violation", [
    ("volume_rollback", "it is older than the image that a node has seen", False),
    ("volume_rollback", "another failure", True),
    ("disk_restart", "it is older than the image that a node has seen", True),
])
def test_only_a_rollback_excuses_a_refused_image(tmp_path, kind, message, is_violation):
    violations = check_histories(tmp_path, [[f"error 5000000 node_failed {message}"]],
                                 faults=[create_fault(kind, 4, 6)])
    assert ("outcome" in violations) == is_violation


@pytest.mark.parametrize("fault_start, is_violation", [(4, False), (20, True)])
def test_only_a_fault_excuses_an_unacknowledged_end(tmp_path, fault_start, is_violation):
    violations = check_histories(tmp_path, [["unacknowledged_end 13000000 5000000"]],
                                 faults=[create_fault("kill", fault_start, fault_start + 2)])
    assert ("outcome" in violations) == is_violation


@pytest.mark.parametrize("ending", [[], ["left 20"]])
def test_prefetch_of_a_departed_node_may_not_conflict(tmp_path, ending):
    try_lock = format_request(50, 1, "EX", 15, role="probe", timeout=-1, outcome="conflict",
                              name=f"episode/{7 << 32 | 1}")
    assert "outcome" in check_histories(tmp_path, [["lease 20", *ending], [try_lock]])


@pytest.mark.parametrize("logging_node, second, is_violation",
                         [(0, 15, False), (1, 15, True), (0, 9, True), (0, 21, True)])
@pytest.mark.parametrize("has_cause", [False, True])
def test_only_an_unqueued_request_is_refused_in_a_logged_period(tmp_path, logging_node, second,
                                                                is_violation, has_cause):
    (tmp_path / f"host-{logging_node}.log").write_text("".join(
        f"1970-01-01T00:00:{time}.000000Z warning interlock node {logging_node}: "
        f"thrashing period {change}\n" for time, change in [(10, "began"), (20, "ended")]))
    submit = second * 1_000_000
    record = (f"thrashing_refusal {submit + 9} {submit} row" if has_cause else
              format_request(submit + 9, 1, "EX", submit, queued=submit + 1, outcome="retryable"))
    violations = check_histories(tmp_path, [[record]])
    assert ("refusal_in_period" in violations) == (is_violation or not has_cause)


def test_disk_outage_excuses_no_late_grant(tmp_path):
    probe = format_request(15_100_000, 1, "PR", 1_000_000, role="probe", timeout=12_000_000)
    violations = check_histories(tmp_path, [[probe]], faults=[create_fault("disk_pause", 1, 15)])
    assert {"rebuild_delay", "timely_withdrawal"} <= violations


@pytest.mark.parametrize("word", [0, 6])
def test_held_value_lasts_through_rebuild_of_demoted_holder(tmp_path, word):
    (tmp_path / "host-0.log").write_text(
        "1970-01-01T00:00:00.000000Z info interlock node 0: node 0 (incarnation 1) demoted\n")
    assert "value_under_lock" in check_histories(tmp_path, [[f"held_value 5 row 7 {word} 1"]])


@pytest.mark.parametrize("number, is_violation", [(1, False), (2, True)])
def test_leave_of_a_node_retains_its_write_locks(tmp_path, number, is_violation):
    violations = check_histories(tmp_path, [[], [], [f"recovery_mark 9 {number} 0 0"]])
    assert ("retained_until_recovery" in violations) == is_violation


@pytest.mark.parametrize("kind, node, lead, is_violation", [
    ("single_link", 0, 3_000_000, False),
    ("single_link", 2, 2_100_000, True),
    ("single_link", 2, 1_900_000, False),
    ("cpu_starvation", 0, 2_100_000, True),
])
def test_only_request_of_isolated_node_may_be_overtaken(tmp_path, kind, node, lead, is_violation):
    histories = [[format_request(5_000_000, 1, "EX", 5)],
                 [format_request(4_000_000, 1, "PR", lead), "release 4000100 1 NL"]]
    fault = create_fault(kind, 0, 5, [node])
    violations = check_histories(tmp_path, histories, faults=[fault])
    assert ("submission_order" in violations) == is_violation


@pytest.mark.parametrize("counts_after_fault, is_violation", [
    ([0] * 19, False),
    ([0] * 22, True),
    ([85] * 40, True),
    ([200] * 5 + [0] * 30, True),
])
def test_commit_rate_recovers_within_two_seconds(tmp_path, counts_after_fault, is_violation):
    counts = [100] * 200 + [0] * 10 + counts_after_fault + [100] * 100  # One for each 100 ms.
    history = [f"commits {index * 100_000 + 50_000} {count}" for index, count in enumerate(counts)]
    violations = check_histories(tmp_path, [history], faults=[create_fault("pause", 20, 21)])
    assert ("commit_recovery" in violations) == is_violation


@pytest.mark.parametrize("counts_after_fault, evictable, is_violation", [
    ([0] * 10 + [100] * 5 + [0] * 30, [0], False),
    ([0] * 10 + [100] * 5 + [0] * 30, [1], True),
    ([85] * 45, [0], True),
    ([0] * 45, [0], True),
    ([0] * 55, [0], True),
])
def test_stall_in_later_fault_of_a_survivor_is_no_recovery_time(tmp_path, counts_after_fault,
                                                                evictable, is_violation):
    counts = [100] * 200 + [0] * 10 + counts_after_fault + [100] * 100  # One for each 100 ms.
    history = [f"commits {index * 100_000 + 50_000} {count}" for index, count in enumerate(counts)]
    faults = [create_fault("crash", 20, 21), create_fault("even_partition", 22.5, 25.5, evictable)]
    violations = check_histories(tmp_path, [history], faults=faults)
    assert ("commit_recovery" in violations) == is_violation


def test_no_helper_method_is_taken_for_a_fault_kind():
    for kind in FAULT_KINDS:
        method = getattr(FaultInjector, f"inject_{kind}")
        assert list(inspect.signature(method).parameters) == ["self"], kind
