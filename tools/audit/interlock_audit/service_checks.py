"""Delays, evictions and memory, and the load that the run reached."""

import statistics
from collections import Counter
from operator import attrgetter

from .history import (ATTACHED_NODE, NODE_EXIT_REASON, NODE_LEAVE_REASONS, SECOND, Incarnation,
                      Record)
from .report import Report


def check_delays(report: Report) -> None:
    for request in report.run.requests:
        if request.role in ("probe", "cached", "admitted", "refusable", "compatible"):
            is_timely = request.is_within_limit(request.submit, report.get_limit(10))
            report.verify("rebuild_delay", is_timely, request)
        if request.role in ("probe", "cached"):  # The client itself delays the other two.
            delay = request.owner.get_running_time(request.submit, request.end)
            report.record_duration(f"{request.role} delay", request.owner, request.end, delay)
        if request.kind == "blocking":
            is_timely = request.is_within_limit(request.submit, report.get_limit(30))
            report.verify("progress", is_timely, request)
    for record in report.run.records["late_answer"]:
        delay = record.owner.get_running_time(int(record.fields[0]), record.time)
        report.verify("answer_delay", delay <= report.get_limit(10), f"{delay} us", record)
        report.record_duration("late answer", record.owner, record.time, delay)
    for record in report.run.records["statistics"]:
        wait = record.owner.get_running_time(record.time - int(record.fields[1]), record.time)
        report.verify("progress", wait <= report.get_limit(30), record)
        report.record_duration("any wait", record.owner, record.time, wait)


def check_admission(report: Report) -> None:
    """Overload refuses only new transactions, and only while it lasts. A rebuild may refuse any."""
    for request in report.run.requests:
        if request.role == "admitted":
            start, end = map(request.owner.get_unix_time, (request.submit, request.end))
            report.verify("admission", request.outcome != "retryable" or any(
                report.run.find_faults(start, end, margin=3 * report.time_scale)), request)


def is_ending_explained(report: Report, incarnation: Incarnation) -> bool:
    end = incarnation.get_unix_time(incarnation.end)
    # An attached client also gets `fenced` when its node's process dies or leaves.
    # The socket gives no reason, so another client of the same incarnation proves its leave.
    has_left = any(reason in other.reason for reason in NODE_LEAVE_REASONS
                   for other in report.run.incarnations if other.number == incarnation.number)
    is_fenced = (incarnation.ending == "fenced" and not has_left
                 and NODE_EXIT_REASON not in incarnation.reason)
    # A killed client loses its last records, so its history can end before the fault starts.
    return incarnation.ending == "left" or any(
        incarnation.node in (fault.evictable if is_fenced else fault.killed)
        for fault in report.run.find_faults(end, end + 1, margin=3 * report.time_scale))


def check_membership(report: Report) -> None:
    """Every eviction and process exit has a fault as its cause, and every node is back at last."""
    last_incarnations = {}
    for incarnation in sorted(report.run.incarnations, key=attrgetter("number", "start")):
        last_incarnations[incarnation.node] = incarnation
        report.verify("no_unexplained_exit", is_ending_explained(report, incarnation), incarnation,
                      incarnation.ending, f"at {incarnation.get_unix_time(incarnation.end):.3f}",
                      incarnation.reason)
    for incarnation in last_incarnations.values():
        report.verify("rejoin", incarnation.ending == "left", incarnation, incarnation.ending)


def sum_by_second(records: list[Record], field_index: int) -> Counter[int]:
    totals: Counter[int] = Counter()
    for record in records:
        totals[int(record.owner.get_unix_time(record.time))] += int(record.fields[field_index])
    return totals


def count_outcomes(report: Report) -> None:
    counts = Counter((request.name.startswith("table/"), request.role, request.outcome)
                     for request in report.run.requests)
    for (is_table, role, outcome), count in counts.items():
        report.totals[f"recorded requests, {outcome}"] += count
        if is_table and role == "ordered":
            report.totals[f"sampled transactions, {outcome}"] += count
        if role == "refusable" and outcome == "retryable":
            report.totals["transactions refused in deliberate overloads"] += count


def summarize_load(report: Report) -> None:
    run = report.run
    rates, resources = (sum_by_second(run.records["statistics"], index) for index in (0, 3))
    normal_seconds = [second for second in rates if not any(run.find_faults(second, second, 3))]
    report.figures |= {
        "seconds": max(rates, default=0) - min(rates, default=0),
        "requests": rates.total(),
        "median requests/s between faults": statistics.median_low(
            [rates[second] for second in normal_seconds] or [0]),
        "median live resources between faults": statistics.median_low(
            [resources[second] for second in normal_seconds] or [0]),
        "incarnations": dict(Counter(incarnation.ending for incarnation in run.incarnations)),
        "recoveries, and those by an attached handler": (len(run.records["recovery"]), sum(
            record.owner.node == ATTACHED_NODE for record in run.records["recovery"])),
        "releases after a refused write": len(run.records["refused_write"]),
        "repaired bookings": len(run.records["repair"]),
        "longest client stall without a fault, s": max(
            ((end - start) / SECOND for owner in run.incarnations for start, end in owner.stalls
             if not any(run.find_faults(owner.get_unix_time(start), owner.get_unix_time(end), 3))),
            default=0),
    }
