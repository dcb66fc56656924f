"""A queued request is refused only in a fault, and another for thrashing only in a period."""

import math

from .history import Incarnation
from .report import Report

LOG_DELAY_SECONDS = 0.1  # A node's first refusals can precede its log line.

Periods = dict[int, list[tuple[float, float]]]  # Unix times, by node.


def read_periods(report: Report) -> Periods:
    periods: Periods = {}
    for time, node, match in report.run.find_log_lines("thrashing period (?P<change>began|ended)"):
        node_periods = periods.setdefault(node, [])
        if match["change"] == "began":
            node_periods.append((time, math.inf))
        elif node_periods:
            node_periods[-1] = (node_periods[-1][0], time)
    return periods


def check_thrashing_refusals(report: Report) -> None:
    periods = read_periods(report)
    report.figures["thrashing periods"] = max(map(len, periods.values()), default=0)
    join_times: dict[int, float] = {}  # By incarnation number. Each attached client has a history.
    for client in report.run.incarnations:
        join_times[client.number] = min(join_times.get(client.number, math.inf),
                                        client.get_unix_time(client.start))

    def overlaps_period(owner: Incarnation, submit_time: int, end_time: int) -> bool:
        """A period ends with its incarnation, even if a crash prevents the log line."""
        latest_start = owner.get_unix_time(end_time) + LOG_DELAY_SECONDS
        return any(join_times[owner.number] <= start <= latest_start
                   and owner.get_unix_time(submit_time) <= end
                   for start, end in periods.get(owner.node, []))

    for record in report.run.records["thrashing_refusal"]:
        report.verify("refusal_in_period",
                      overlaps_period(record.owner, int(record.fields[0]), record.time), record)
    for request in report.run.requests:
        if request.queued and request.outcome == "retryable":
            start, end = map(request.owner.get_unix_time, (request.submit, request.end))
            has_fault = any(report.run.find_faults(start, end, margin=3 * report.time_scale))
            report.verify("refusal_in_period", has_fault, request)
