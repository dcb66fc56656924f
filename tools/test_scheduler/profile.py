"""The measured duration and CPU use of each test, and the CPUs that follow from them."""

import dataclasses
from pathlib import Path

GROUP_SIZE = 4
MAX_SHARED_PEAK = 1.5
SATURATED_PEAK = 3.5
HEADER = "# suite, test, seconds, mean cores, peak cores in one second; written by scripts/test\n"


@dataclasses.dataclass(frozen=True)
class Usage:
    duration_s: float
    mean_cores: float
    peak_cores: float


# The key is the suite's name and the test's ID.
Profile = dict[tuple[str, str], Usage]


def load_profile(path: Path) -> Profile:
    rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
    return {(suite, test_id): Usage(*map(float, values)) for suite, test_id, *values in rows}


def save_profile(path: Path, profile: Profile) -> None:
    path.write_text(HEADER + "".join(
        f"{suite}\t{test_id}\t{usage.duration_s:.1f}\t{usage.mean_cores:.1f}\t"
        f"{usage.peak_cores:.1f}\n" for (suite, test_id), usage in sorted(profile.items())))


def get_cpu_demand(usage: Usage | None) -> float:
    """Returns the CPUs to reserve. A test that reserves less than GROUP_SIZE shares its group."""
    if usage is None:
        return GROUP_SIZE
    if usage.peak_cores >= SATURATED_PEAK:
        return 2 * GROUP_SIZE
    if usage.peak_cores > MAX_SHARED_PEAK:
        return GROUP_SIZE
    return max(1.0, usage.peak_cores)
