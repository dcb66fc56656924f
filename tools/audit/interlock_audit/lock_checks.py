"""Exclusion, order and outcomes. Times are compared only between clients that share a clock."""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from typing import TypeVar

from .history import Hold, Record, Request
from .report import Report

CONFLICTS: dict[str, set[str]] = {
    "NL": set(),
    "CR": {"EX"},
    "CW": {"PR", "PW", "EX"},
    "PR": {"CW", "PW", "EX"},
    "PW": {"CW", "PR", "PW", "EX"},
    "EX": {"CR", "CW", "PR", "PW", "EX"},
}
# A request without a `queued` event is waiting too, once it is this old.
MAX_ARRIVAL_SECONDS = 0.25
MAX_ARRIVAL_SECONDS_IN_FAULT = 2
# In these faults, the requests of an evictable node may reach no master.
ISOLATING_FAULT_KINDS = {"even_partition", "uneven_partition", "one_way_partition", "single_link",
                         "flapping_link", "large_peer_packets"}

Item = TypeVar("Item", Hold, Request)


class GrantIndex:
    """The granted new requests and up-conversions of one resource."""

    def __init__(self, requests: list[Request]) -> None:
        self.grants = sorted((request for request in requests if request.outcome == "ok"
                              and request.kind not in ("down", "adoption")),
                             key=lambda request: request.end)
        self.times = [grant.end for grant in self.grants]

    def find_conflicting_grants(self, waiter: Request, start_time: int) -> list[Request]:
        """Returns those after `start_time`, while `waiter` was certainly pending."""
        first = bisect.bisect_right(self.times, start_time)
        last = bisect.bisect_left(self.times, get_position_end(waiter))
        return [grant for grant in self.grants[first:last] if grant.mode in CONFLICTS[waiter.mode]]


def list_key_names(name: str) -> list[str]:
    """Each key of a range counts as a resource of its own."""
    resource, _, keys = name.partition("#")
    if not keys:
        return [name]
    return [f"{resource}#{key}" for key in range(*map(int, keys.split(":")))]


def group_by_resource(report: Report, items: Iterable[Item]) -> dict[tuple[str, str], list[Item]]:
    groups = defaultdict(list)
    for item in items:
        for name in list_key_names(item.name):
            groups[name, "" if report.has_shared_clock else item.owner.history_name].append(item)
    return groups


def check_holds_and_order(report: Report) -> None:
    # A hold certainly lasts until its release or its owner's last proof of not being fenced.
    holds = group_by_resource(report, (
        hold if hold.end <= hold.owner.valid_until else hold._replace(end=hold.owner.valid_until)
        for hold in report.run.holds if hold.start < hold.owner.valid_until))
    for resource_holds in holds.values():
        check_exclusion(report, resource_holds)
    for resource, requests in group_by_resource(report, report.run.requests).items():
        if len(requests) > 1:
            grants = GrantIndex(requests)
            check_order(report, requests, grants, holds.get(resource, []))
            check_submission_order(report, requests, grants)


def check_exclusion(report: Report, holds: list[Hold]) -> None:
    last_ending: dict[str, Hold] = {}
    for hold in sorted(holds, key=lambda hold: hold[:2]):
        overlapping = [other for mode, other in last_ending.items()
                       if other.end > hold.start and mode in CONFLICTS[hold.mode]]
        report.verify("exclusion", not overlapping, hold, "overlaps", overlapping)
        if hold.end >= last_ending.get(hold.mode, hold).end:
            last_ending[hold.mode] = hold


def get_position_end(request: Request) -> int:
    """Returns the time until which a queued request certainly kept its position."""
    ends = {"ok": request.end, "timeout": request.submit + request.timeout,
            "cancelled": request.cancel}
    return min(ends.get(request.outcome, 0), request.owner.valid_until)


def is_overtaking(granted: Request, waiter: Request, holds_by_end: list[Hold]) -> bool:
    """Decides for a conflicting request that was granted while `waiter` was queued."""
    if granted.submit > waiter.queued:
        return granted.kind != "conversion" or waiter.kind == "conversion"
    if granted.kind == "conversion" or waiter.kind != "conversion":
        return False
    # An earlier new request overtakes a conversion if it was still blocked when that was queued.
    first, last = (bisect.bisect_right(holds_by_end, time, key=lambda hold: hold.end)
                   for time in (waiter.queued, granted.end))
    # A hold that starts after `valid_until` can follow both the grant and its owner's fence.
    latest_start = min(granted.end, granted.owner.valid_until)
    return any(hold.mode in CONFLICTS[granted.mode] and hold.start < latest_start
               for hold in holds_by_end[first:last])


def check_order(report: Report, requests: list[Request], grants: GrantIndex,
                holds: list[Hold]) -> None:
    holds_by_end = sorted(holds, key=lambda hold: hold.end)
    for waiter in requests:
        if waiter.queued and waiter.kind != "adoption":
            overtaking = [grant for grant in grants.find_conflicting_grants(waiter, waiter.queued)
                          if is_overtaking(grant, waiter, holds_by_end)]
            report.verify("order", not overtaking, waiter, "is overtaken by", overtaking[:1])


def is_cut_off(report: Report, request: Request) -> bool:
    """Whether a fault of its own node could keep `request` from reaching any master."""
    start, end = map(request.owner.get_unix_time, (request.submit, request.end))
    return any(request.owner.node in fault.evictable and fault.kind in ISOLATING_FAULT_KINDS
               for fault in report.run.find_faults(start, end, margin=0))


def check_submission_order(report: Report, requests: list[Request], grants: GrantIndex) -> None:
    """No request is overtaken by one submitted much later, whether or not it was queued yet."""
    for waiter in requests:
        if waiter.timeout < 0 or waiter.kind in ("down", "adoption"):
            continue
        latest = max((grant for grant in grants.find_conflicting_grants(waiter, waiter.submit)
                      if grant.kind != "conversion" or waiter.kind == "conversion"),
                     key=lambda grant: grant.submit, default=waiter)
        lead, limit = 0, MAX_ARRIVAL_SECONDS
        if latest.submit > waiter.submit and not is_cut_off(report, waiter):
            lead = waiter.owner.get_running_time(waiter.submit, latest.submit)
            report.record_duration("overtaken", waiter.owner, latest.submit, lead)
            start, end = map(waiter.owner.get_unix_time, (waiter.submit, latest.submit))
            if any(report.run.find_faults(start, end, margin=3 * report.time_scale)):
                limit = MAX_ARRIVAL_SECONDS_IN_FAULT
        report.verify("submission_order", lead <= report.get_limit(limit), waiter,
                      "is overtaken by", latest)


def check_notices(report: Report) -> None:
    """A holder is told the mode of its only waiter once, and again only after a new epoch.

    The holder waits for the first notice, so a missing one violates `progress`.
    """
    for record in report.run.records["notices"]:
        _, blocked_mode, new_epoch_count, *modes = record.fields
        report.verify("blocking_notice", set(modes) == {blocked_mode}
                      and len(modes) <= 1 + int(new_epoch_count), record)


def is_outcome_allowed(request: Request) -> bool:
    if request.timeout < 0 and request.queued:
        return False
    return {
        "ok": True,
        "retryable": True,
        "deadlock": True,  # See check_outcomes.
        "conflict": request.timeout < 0 and request.role != "probe",
        "timeout": 0 < request.timeout <= request.end - request.submit + 1,
        "cancelled": request.cancel > 0,
    }.get(request.outcome, False)


def is_rollback_refusal(report: Report, error: Record) -> bool:
    time = error.owner.get_unix_time(error.time)
    return "older than the image" in " ".join(error.fields) and any(
        fault.kind == "volume_rollback" for fault in report.run.find_faults(time, time, margin=0))


def check_outcomes(report: Report) -> None:
    for record in report.run.records["error"]:
        report.verify("outcome", is_rollback_refusal(report, record), record)
    for record in report.run.records["unacknowledged_end"]:
        start, end = map(record.owner.get_unix_time, (int(record.fields[0]), record.time))
        report.verify("outcome", any(report.run.find_faults(start, end, 3 * report.time_scale)),
                      record, "without a fault")
    for request in report.run.requests:
        if request.role == "compatible":
            report.verify("compatible_grant", request.outcome in ("ok", "retryable"), request)
        else:
            report.verify("outcome", is_outcome_allowed(request), request)
        if request.kind == "down" or request.mode == "NL":
            report.verify("immediate_grant", not request.queued and (
                request.kind != "down" or request.outcome == "ok"), request)
        if request.role != "cyclic":
            report.verify("no_false_deadlock", request.outcome != "deadlock", request)
        if request.timeout > 0 or request.cancel:
            due = request.cancel or request.submit + request.timeout
            report.verify("timely_withdrawal", request.is_within_limit(due, report.get_limit(1)),
                          request)
