"""The figures of one run, and their summary over several runs."""

import math
import statistics
from collections.abc import Iterator

# A percentile that aborts decide, or a recovery that did not end, is infinite.
Figures = dict[str, float]

HIGHER_IS_BETTER = ("requests_per_s", "commits_per_s", "live_resources", "rebuilt_resource_count",
                    "min_", "command_count", "checked_fraction")


def get_figure(report: object, path: str) -> float:
    """Returns the number at the dotted `path` of a JSON report."""
    for key in path.split("."):
        assert isinstance(report, dict | list), f"{path} is not in the report"
        report = report[int(key)] if isinstance(report, list) else report[key]
    if report is None:
        return math.inf
    assert isinstance(report, int | float), f"{path} is not a number: {report!r}"
    return report


def summarize_runs(runs: list[Figures]) -> Iterator[tuple[str, float, float]]:
    """Yields the name, the median and the worst value of each figure."""
    for name in runs[0]:
        values = [run[name] for run in runs]
        select_worst = min if any(text in name for text in HIGHER_IS_BETTER) else max
        yield name, statistics.median(values), select_worst(values)
