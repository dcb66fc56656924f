"""The commit rate during and after each fault, from the clients' commit counts."""

import statistics
from collections import Counter, defaultdict
from itertools import groupby

from .history import SHUTDOWN_KIND, Fault
from .report import Report

BINS_PER_SECOND = 10
RECOVERED_SHARE = 0.9
STALLED_SHARE = 0.5
MAX_RECOVERY_SECONDS = 2
# The rate has recovered when it is high over each of these, so a burst alone does not count.
RECOVERY_WINDOW_BIN_COUNTS = (5, 20)


def get_bin_index(unix_time: float) -> int:
    return int(unix_time * BINS_PER_SECOND)


class CommitTimeline:
    """The commits of some nodes, relative to their rate between faults."""

    def __init__(self, counts: list[Counter[int]], normal_rates: list[float]) -> None:
        self.counts = counts
        self.normal_bin_count = sum(normal_rates) / BINS_PER_SECOND

    def get_share(self, first_index: int, bin_count: int) -> float:
        total = sum(counts[index] for counts in self.counts
                    for index in range(first_index, first_index + bin_count))
        return total / (self.normal_bin_count * bin_count)

    def measure_recovery(self, fault: Fault) -> float:
        """Returns the seconds from the end of `fault` until the rate has recovered."""
        first_index = get_bin_index(fault.end)
        for index in range(first_index, max(max(counts) for counts in self.counts)):
            if all(self.get_share(index, bin_count) >= RECOVERED_SHARE
                   for bin_count in RECOVERY_WINDOW_BIN_COUNTS):
                return (index - first_index) / BINS_PER_SECOND
        return float("inf")

    def has_resumed(self, start: float, end: float) -> bool:
        """Returns whether the rate reaches STALLED_SHARE between two Unix times."""
        bin_count = min(RECOVERY_WINDOW_BIN_COUNTS)
        return any(self.get_share(index, bin_count) >= STALLED_SHARE
                   for index in range(get_bin_index(start), get_bin_index(end) - bin_count + 1))

    def measure_stall(self, start: float, end: float) -> float:
        """Returns the longest period between two Unix times with less than STALLED_SHARE."""
        runs = groupby(self.get_share(index, 1) < STALLED_SHARE
                       for index in range(get_bin_index(start), get_bin_index(end)))
        return max((len(list(run)) for is_stalled, run in runs if is_stalled),
                   default=0) / BINS_PER_SECOND


def measure_normal_rate(report: Report, counts: Counter[int]) -> float:
    """Returns a node's median commits per second outside the faults."""
    totals: Counter[int] = Counter()
    for index, count in counts.items():
        totals[index // BINS_PER_SECOND] += count
    return statistics.median([total for second, total in totals.items()
                              if not any(report.run.find_faults(second, second, 3))] or [0])


def check_commit_recovery(report: Report) -> None:
    """The survivors of a fault are the nodes whose incarnation outlasts it."""
    counts: defaultdict[int, Counter[int]] = defaultdict(Counter)
    for time, owner, fields in report.run.records["commits"]:
        counts[owner.node][get_bin_index(owner.get_unix_time(time))] += int(fields[0])
    rates = {node: rate for node in counts if (rate := measure_normal_rate(report, counts[node]))}

    def build_timeline(nodes: set[int]) -> CommitTimeline:
        return CommitTimeline([counts[node] for node in nodes], [rates[node] for node in nodes])

    limit = MAX_RECOVERY_SECONDS * report.time_scale
    for fault in report.run.faults:
        if not rates or fault.kind == SHUTDOWN_KIND:
            continue
        report.record_worst("all recovered", fault.kind,
                            build_timeline(set(rates)).measure_recovery(fault))
        survivors = {owner.node for owner in report.run.incarnations
                     if owner.get_unix_time(owner.start) < fault.start
                     and owner.get_unix_time(owner.valid_until) > fault.end + limit} & set(rates)
        if survivors:
            timeline = build_timeline(survivors)
            seconds = timeline.measure_recovery(fault)
            recovery_end = fault.end + seconds
            # A new stall in a later fault that affects a survivor belongs to that fault.
            seconds -= sum(timeline.measure_stall(later.start, min(later.end, recovery_end))
                           for later in report.run.faults if later.start >= fault.end
                           and survivors.intersection(later.evictable)
                           and timeline.has_resumed(fault.end, later.start))
            report.verify("commit_recovery", seconds <= limit, f"{seconds} s after", fault)
            report.record_worst("recovery", fault.kind, seconds)
            report.record_worst("stall", fault.kind,
                                timeline.measure_stall(fault.start, fault.end + min(seconds, 60)))
