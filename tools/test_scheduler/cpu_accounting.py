"""Reads the CPU time of process trees, and the host's CPU steal, from /proc."""

import collections
import contextlib
import dataclasses
import os
from pathlib import Path

from .profile import Usage

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_INTERVAL_S = 0.5


@dataclasses.dataclass
class Sample:
    time: float
    cpu_s: float


class ProcessTable:
    """A snapshot of every process's children and CPU time."""

    def __init__(self) -> None:
        self._children: dict[int, list[int]] = collections.defaultdict(list)
        self._tick_counts: dict[int, int] = {}
        for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError), open(f"/proc/{process_id}/stat", "rb") as file:
                fields = file.read().rpartition(b")")[2].split()
                self._children[int(fields[1])].append(process_id)
                self._tick_counts[process_id] = sum(map(int, fields[11:15]))

    def get_tree_cpu_s(self, process_id: int) -> float:
        """Includes the descendants that have been reaped."""
        return (self._tick_counts.get(process_id, 0) / TICKS_PER_SECOND +
                sum(map(self.get_tree_cpu_s, self._children[process_id])))


def compute_usage(samples: list[Sample], start_time: float, end_time: float) -> Usage:
    """Uses every sample interval that overlaps the test, so a short test inherits its neighbors'
    use. The peak is the highest mean of two consecutive intervals."""
    intervals = [(later.time - earlier.time, max(0.0, later.cpu_s - earlier.cpu_s))
                 for earlier, later in zip(samples, samples[1:])
                 if later.time > start_time and earlier.time < end_time]

    def get_mean_cores(selection: list[tuple[float, float]]) -> float:
        return (sum(cpu_s for _, cpu_s in selection) /
                max(SAMPLE_INTERVAL_S, sum(duration_s for duration_s, _ in selection)))

    return Usage(end_time - start_time, get_mean_cores(intervals),
                 max(get_mean_cores(intervals[index:index + 2])
                     for index in range(max(1, len(intervals) - 1))))


def read_steal_s(cpu_ids: list[int]) -> float:
    """Returns for how long the hypervisor has withheld these CPUs, on average."""
    names = {f"cpu{cpu_id}" for cpu_id in cpu_ids}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in names) / TICKS_PER_SECOND / len(names)
