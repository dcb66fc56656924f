"""Exclusion, retention, durability and fencing, proved by counters."""

import re
from collections import defaultdict
from itertools import pairwise

from .history import ATTACHED_NODE, BEACON_INDEX, Incarnation, Record
from .report import Report

INVALID_VALUE = -1
INVALID_SUM = 0


def check_unique_records(report: Report, record_type: str, check: str) -> None:
    first_records: dict[str, Record] = {}
    for record in report.run.records[record_type]:
        first = first_records.setdefault(" ".join(record.fields), record)
        report.verify(check, first is record, record, "repeats", first)


def check_counters(report: Report) -> None:
    """Two holders at once, a stale read or a lost write each make an increment repeat."""
    check_unique_records(report, "booking", "booking_once")
    check_unique_records(report, "value_increment", "value_increment_once")
    for record in report.run.records["booking"]:
        index, count = map(int, record.fields)
        disk_count = report.run.disk_words[index] >> 32
        report.verify("booking_durable", count <= disk_count, record, "disk has", disk_count)
    for record in report.run.records["counter"]:
        _, primary, mirror, value = map(int, record.fields)
        report.verify("recovery_first", primary == mirror, record)
        # Every written count is positive, so 0 is a valid value that nobody wrote.
        report.verify("value_current", value == INVALID_VALUE or value == primary > 0, record)


def check_value_lifetimes(report: Report) -> None:
    """Each reader holds NL on its counters, so only a new epoch or a failed writer ends a value."""
    exit_times = [owner.get_unix_time(owner.end) for owner in report.run.incarnations]
    margin = report.time_scale
    valid_read_times: dict[tuple[Incarnation, int, int], float] = {}
    for record in report.run.records["value_state"]:
        index, epoch, is_valid = map(int, record.fields)
        time = record.owner.get_unix_time(record.time)
        start = valid_read_times.pop((record.owner, index, epoch), None)
        if (start is not None and not any(report.run.find_faults(start, time, margin))
                and not any(start - margin <= end <= time + margin for end in exit_times)):
            report.verify("value_lasts", bool(is_valid), record)
        if is_valid:
            valid_read_times[record.owner, index, epoch] = time


def check_held_values(report: Report) -> None:
    """A value outlasts every fault under a PR lock."""
    for record in report.run.records["held_value"]:
        written, read, _ = map(int, record.fields[1:])
        report.verify("value_under_lock", read == written, record)


def check_invalid_values(report: Report) -> None:
    """The value of a new name is invalid, and so is one released with `invalidate_value`."""
    for record in report.run.records["invalid_value"]:
        report.verify("value_invalid", record.fields[1] == "0", record)


def check_value_pairs(report: Report) -> None:
    """Both blocks of a pair are written together, so their holder reads equal values."""
    for record in report.run.records["value_pair"]:
        _, first, second = map(int, record.fields)
        if INVALID_SUM not in (first, second):
            report.verify("value_pair", first == second, record)


def check_retained_locks(report: Report) -> None:
    """A departed node's write and persistent locks last until its recovery completes.

    An attached process that leaves a running node releases its locks instead.
    """
    left_numbers = {owner.number for owner in report.run.incarnations
                    if owner.ending == "left" and owner.node == ATTACHED_NODE}
    for record in report.run.records["recovery_mark"]:
        number, mark, _ = map(int, record.fields)
        if number not in left_numbers:
            report.verify("retained_until_recovery", mark != 0, record)


def check_beacons(report: Report) -> None:
    """No incarnation writes after its recovery began, or after one of its locks was regranted."""
    confirmed: defaultdict[int, int] = defaultdict(int)
    for record in report.run.records["beacon"]:
        confirmed[record.owner.number] = int(record.fields[0])
    for number, beacon in confirmed.items():
        report.verify("write_durable", beacon <= report.run.disk_words[BEACON_INDEX + number],
                      "incarnation", number, "confirmed beacon", beacon)
    for record in report.run.records["final_beacon"]:
        number, beacon = map(int, record.fields[:2])
        latest = max(confirmed[number], report.run.disk_words[BEACON_INDEX + number])
        report.verify("fencing" if record.fields[2] == "recovery" else "retention",
                      latest <= beacon, record, "was followed by beacon", latest)


def count_page_conflicts(report: Report) -> None:
    """Each is a case of a lock that has lasted."""
    for request in report.run.requests:
        if request.outcome == "conflict" and request.name.startswith("page/"):
            report.verify("retention", True)


def check_tokens(report: Report) -> None:
    """A resource's fencing tokens rise with the count that their holders wrote, and with time."""
    sequences: defaultdict[tuple[str, ...], list[tuple[int, int]]] = defaultdict(list)
    for time, owner, (name, generation, count, token) in report.run.records["token"]:
        sequences["token_by_count", name, generation].append((int(count), int(token)))
        if time < owner.valid_until:
            clock = "" if report.has_shared_clock else owner.history_name
            sequences["token_by_time", name, clock].append((time, int(token)))
    for (check, name, _), sequence in sequences.items():
        for earlier, later in pairwise(sorted(sequence)):
            report.verify(check, earlier[1] < later[1], name, earlier, "precedes", later)


def check_sqlite_sale(report: Report) -> None:
    """Takes over the result of `sqlite_checks audit-sale`. Each confirmed commit is a case."""
    text = report.run.sale_report_path.read_text()
    report.figures["SQLite sale"] = "; ".join(map(str.strip, text.splitlines()))
    for count in re.findall(r"(\d+) +commits confirmed", text):
        report.case_counts["sqlite_sale"] += int(count)
    if not text.endswith("passed\n"):
        report.verify("sqlite_sale", False, text or "the report is empty")
