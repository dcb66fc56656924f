"""Plants one bug at a time, and prints the test or the first simulator seed that catches it.

The exit status is 1 if a bug escapes or cannot be planted. See docs/internals/simulator.md.
"""

import argparse
import fnmatch
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from .bugs import Bug, load_bugs
from .build import Build


def parse_options() -> tuple[argparse.Namespace, list[Bug]]:
    parser = argparse.ArgumentParser(prog="scripts/plant-bugs", description=__doc__)
    parser.add_argument("build_directory", type=Path, metavar="BUILD_DIRECTORY",
                        help="a Ninja build with INTERLOCK_BUILD_TESTS=ON")
    parser.add_argument("patterns", nargs="*", metavar="PATTERN", default=["*"],
                        help="a glob that selects bugs, such as 'takeover/*' (default: all)")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)),
                        help="the bugs that run at once (default: the core count)")
    parser.add_argument("--seed-count", type=int, default=20_000,
                        help="the seeds after which a bug has escaped (default: 20000)")
    options = parser.parse_intermixed_args()
    if min(options.jobs, options.seed_count) < 1:
        parser.error("--jobs and --seed-count must be at least 1")
    if not (options.build_directory / "build.ninja").is_file():
        parser.error(f"{options.build_directory} has no build.ninja")
    bugs = {bug.name: bug for bug in load_bugs()}
    names = []
    for pattern in options.patterns:
        matches = fnmatch.filter(bugs, pattern)
        if not matches:
            parser.error(f"no bug matches {pattern!r}")
        names += matches
    return options, [bugs[name] for name in dict.fromkeys(names)]


def find_failed_test(program: Path, test: str) -> str | None:
    result = subprocess.run(
        [program, "--gtest_fail_fast", f"--gtest_filter={test.partition(':')[2]}"],
        capture_output=True, text=True, errors="replace", check=False)
    started_tests = re.findall(r"\[ RUN +\] (\S+)", result.stdout)
    if not started_tests:
        raise ValueError(f"no test matches {test}")
    failed_tests = re.findall(r"\[ +FAILED +\] ([^\s,]+)", result.stdout)
    return str([*failed_tests, started_tests[-1]][0]) if result.returncode else None


def find_failed_seed(program: Path, first_seed: int, seed_count: int) -> tuple[int, str] | None:
    result = subprocess.run(
        [program, f"--seed={first_seed}", f"--count={seed_count}", "--threads=1",
         "--max-failures=1"], capture_output=True, text=True, errors="replace", check=False)
    if failure := re.search(r"seed (\d+) failed: (\w+)", result.stdout + result.stderr):
        return int(failure[1]), failure[2]
    result.check_returncode()
    return None


def find_failure(bug: Bug, build: Build, seed_count: int) -> str | None:
    """Describes a test or a seed that fails with the bug, and passes without it."""
    original_program = build.get_program_path(bug.get_program())
    with tempfile.TemporaryDirectory() as directory:
        program = build.link_with_bug(bug, Path(directory))
        if bug.test:
            if find_failed_test(original_program, bug.test):
                raise ValueError(f"{bug.test} fails without the bug")
            return find_failed_test(program, bug.test)
        failure = find_failed_seed(program, bug.first_seed, seed_count)
    if failure and find_failed_seed(original_program, failure[0], 1):
        raise ValueError(f"seed {failure[0]} fails without the bug")
    return f"seed {failure[0]}, {failure[1]}" if failure else None


def judge_bug(bug: Bug, build: Build, seed_count: int) -> tuple[str, str, str]:
    try:
        failure = find_failure(bug, build, seed_count)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        return bug.name, "error", str(error)
    return bug.name, "caught" if failure else "escaped", failure or ""


def main() -> int:
    options, bugs = parse_options()
    try:
        build = Build(options.build_directory.resolve(), {bug.get_program() for bug in bugs})
    except subprocess.CalledProcessError:
        sys.exit(f"the test programs in {options.build_directory} do not build")
    caught_count = 0
    executor = ThreadPoolExecutor(options.jobs)
    try:
        for future in as_completed(
                executor.submit(judge_bug, bug, build, options.seed_count) for bug in bugs):
            print(*future.result(), sep="\t", flush=True)
            caught_count += future.result()[1] == "caught"
    finally:
        executor.shutdown(cancel_futures=True)
    print(f"{caught_count} of {len(bugs)} bugs were caught")
    return int(caught_count != len(bugs))


if __name__ == "__main__":
    sys.exit(main())
