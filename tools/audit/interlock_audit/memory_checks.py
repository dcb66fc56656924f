"""Whether the resident sizes of the processes level off."""

import statistics
from collections import defaultdict
from typing import NamedTuple

from .report import Report

MEBIBYTE = 1 << 20
MIN_CHECKED_SECONDS = 600
MAX_PROCESS_GROWTH = 1.1
MAX_RUN_GROWTH = 1.02


class Sample(NamedTuple):
    unix_time: float
    mebibytes: float


def group_samples(report: Report) -> dict[str, list[Sample]]:
    """Returns each process's samples, about one per second."""
    samples = defaultdict(list)
    for time, owner, fields in report.run.records["statistics"]:
        samples[f"node {owner.node} {owner.history_name}"].append(
            Sample(owner.get_unix_time(time), int(fields[2]) / MEBIBYTE))
    for time, owner, fields in report.run.records["node_memory"]:
        samples[f"node {owner.node} process {fields[0]}"].append(
            Sample(owner.get_unix_time(time), int(fields[1]) / MEBIBYTE))
    return samples


def measure_thirds(sizes: list[float]) -> tuple[float, float]:
    """Returns the medians of the middle third and the last third."""
    third = len(sizes) // 3
    return statistics.median(sizes[third:-third]), statistics.median(sizes[-third:])


def check_levelling(report: Report, samples: dict[str, list[Sample]]) -> None:
    """Compares the run's thirds, for the sum of all processes and for each that spans both."""
    sizes = {name: {int(time): size for time, size in series} for name, series in samples.items()}
    seconds = sorted({second for series in sizes.values() for second in series})
    if len(seconds) < MIN_CHECKED_SECONDS:
        return
    medians = {"all processes": measure_thirds(
        [sum(series.get(second, 0) for series in sizes.values()) for second in seconds])}
    third = len(seconds) // 3
    for name, series in sizes.items():
        if min(series) <= seconds[third] and max(series) >= seconds[-10]:
            middle, last = (statistics.median(series[second] for second in part if second in series)
                            for part in (seconds[third:-third], seconds[-third:]))
            medians[name] = middle, last
    for name, (middle, last) in medians.items():
        report.verify("memory_levels_off", last <= middle * MAX_RUN_GROWTH, name, middle, last)
        report.figures[f"MiB in the middle and last third, {name}"] = f"{middle:.1f}, {last:.1f}"


def check_memory(report: Report) -> None:
    samples = group_samples(report)
    check_levelling(report, samples)
    sizes = {name: [sample.mebibytes for sample in series] for name, series in samples.items()}
    for name, series in sizes.items():
        if len(series) >= MIN_CHECKED_SECONDS:
            middle, last = measure_thirds(series)
            report.verify("flat_memory", last <= middle * MAX_PROCESS_GROWTH, name, middle, last)
    longest: list[float] = max(sizes.values(), key=lambda series: len(series), default=[])
    report.figures["MiB of the longest-lived process, by minute"] = list(map(int, longest[59::60]))
    report.figures["largest process, MiB"] = int(
        max((max(series) for series in sizes.values()), default=0))
