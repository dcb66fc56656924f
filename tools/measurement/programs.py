"""Runs `interlock bench` and the micro-benchmarks, and selects figures from their reports."""

import contextlib
import functools
import itertools
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from .figures import Figures, get_figure

TRACE_GENERATOR = Path(__file__).parent.parent / "workloads" / "generate_trace.py"
COMMON_FIGURES = """requests_per_s transaction_lock_time_us.p50 transaction_lock_time_us.p99
    messages_per_request cpu_us_per_request"""
OPERATOR_COMMANDS = ["status", "blockers", "locks --prefix seat/1", "deadlocks", "events",
                     "top --count 1 --interval 100", "waits"]
TARGET_P99_US = 6000


def summarize_disturbance(report: dict[str, Any]) -> Figures:
    """Returns the p99 lock time before the first fault, and the seconds from that fault until it
    stays below TARGET_P99_US, and below twice its earlier value."""
    fault_s: float = min((fault["time_s"] for fault in report["faults"]),
                         default=report["duration_s"])
    timeline: list[tuple[float, float]] = [
        (interval["time_s"], interval["lock_time_p99_us"] or math.inf)
        for interval in report["timeline"]]
    steady_us = statistics.median(
        [p99_us for time_s, p99_us in timeline if time_s < fault_s] or [math.inf])
    end_times_s = [time_s for time_s, _ in timeline[1:]] + [math.inf]

    def find_excess_duration(limit_us: float) -> float:
        return max([0.0] + [end_s - fault_s for (_, p99_us), end_s in zip(timeline, end_times_s)
                            if p99_us >= limit_us])

    return {"steady_p99_us": steady_us,
            "max_p99_us": max((p99_us for _, p99_us in timeline), default=math.inf),
            "above_target_s": find_excess_duration(TARGET_P99_US),
            "doubled_s": find_excess_duration(2 * steady_us)}


def select_figures(output: str, figure_paths: str) -> Figures:
    """Parses a report, and adds the figures that summarize its lists."""
    if not output:
        raise RuntimeError("`interlock bench` printed no report")
    report: dict[str, Any] = json.loads(output)
    sizes_mib = [(sample["rss_bytes"] - sample["generator_bytes"]) / 2**20
                 for sample in report["memory_timeline"]] or [0]
    report["memory_mib"] = {"first": sizes_mib[0], "middle": sizes_mib[len(sizes_mib) // 2],
                            "last": sizes_mib[-1], "max": max(sizes_mib)}
    if "disturbance." in figure_paths:
        report["disturbance"] = summarize_disturbance(report)
    if table := report.get("hot_table"):
        victim_counts = table["table_victims_per_group"] + table["row_victims_per_group"]
        table["min_victims_per_group"] = min(victim_counts, default=None)
        table["max_victims_per_group"] = max(victim_counts, default=None)
    if report["violation_count"]:
        print(f"violations: {report['violations']}", file=sys.stderr)
    paths = f"{COMMON_FIGURES} {figure_paths}".split()
    if report["backend"] != "none":
        paths.append("violation_count")
    if "thrashing_period_count" in report:  # A baseline may lack it.
        paths.append("thrashing_period_count")
    return {path: get_figure(report, path) for path in paths}


def measure_bench(binary: Path, options: str, figure_paths: str) -> Figures:
    result = subprocess.run([binary, "bench", "--json", *options.split()], stdout=subprocess.PIPE,
                            text=True, check=False)
    return select_figures(result.stdout, figure_paths)


def measure_on_busy_host(binary: Path, options: str) -> Figures:
    """Runs the benchmark beside 3 CPU-bound processes for every 2 cores."""
    with contextlib.ExitStack() as stack:
        for _ in range(len(os.sched_getaffinity(0)) * 3 // 2):
            process = stack.enter_context(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"]))
            stack.callback(process.kill)
        figures = measure_bench(binary, options, "transaction_lock_time_us.p999 eviction_count")
    return figures


@functools.cache
def generate_trace(generator_arguments: str) -> bytes:
    return subprocess.check_output(
        [sys.executable, TRACE_GENERATOR, "--duration", "3", *generator_arguments.split()])


def measure_trace(binary: Path, generator_arguments: str, options: str,
                  figure_paths: str = "aborted_count") -> Figures:
    """Replays a generated trace."""
    result = subprocess.run(
        [binary, "bench", "--json", "--trace", "/dev/stdin", *options.split()],
        input=generate_trace(generator_arguments), stdout=subprocess.PIPE, check=False)
    return select_figures(result.stdout.decode(), figure_paths)


def measure_with_operator(binary: Path, options: str, *command_lines: str) -> Figures:
    """Runs `command_lines` back to back against the benchmark's cluster."""
    command_count = 0
    commands = itertools.cycle(command_lines)
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen([binary, "bench", "--json", *options.split()], stdout=output,
                              env=os.environ | {"TMPDIR": directory}) as bench:
            while bench.poll() is None:
                if config_file := next(Path(directory).glob("*/cluster.toml"), None):
                    result = subprocess.run(
                        [binary, *next(commands).split(), "--config", config_file],
                        capture_output=True, check=False)
                    command_count += result.returncode == 0
                else:
                    time.sleep(0.05)
        output.seek(0)
        return select_figures(output.read(), "") | {"command_count": command_count}


def measure_history_size(binary: Path, options: str) -> Figures:
    """Adds the sizes of the largest wait history and the largest log."""
    sizes = {".waits": 0, ".log": 0}
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile("w+") as output:
        with subprocess.Popen([binary, "bench", "--json", *options.split()], stdout=output,
                              env=os.environ | {"TMPDIR": directory}) as bench:
            while bench.poll() is None:
                time.sleep(0.2)
                with contextlib.suppress(FileNotFoundError):  # The benchmark removes its files.
                    for path in Path(directory).glob("*/*"):
                        if path.suffix in sizes:
                            sizes[path.suffix] = max(sizes[path.suffix], path.stat().st_size)
        output.seek(0)
        return select_figures(output.read(), "") | {
            "history_bytes": sizes[".waits"], "log_bytes": sizes[".log"]}


def measure_micro_benchmark(binary: Path, program: str, name_pattern: str) -> Figures:
    """Runs a Google Benchmark program that lies beside `binary`."""
    output = subprocess.check_output(
        [binary.with_name(program), "--benchmark_format=json", "--benchmark_min_time=0.2",
         f"--benchmark_filter={name_pattern}"], stderr=subprocess.DEVNULL)
    figures = {}
    for result in json.loads(output)["benchmarks"]:
        name = result["name"].removeprefix("measure_").replace("/real_time", "")
        if "items_per_second" in result:
            figures[f"{name}.requests_per_s"] = result["items_per_second"]
        else:
            name = name.partition("/")[0]
            figures[f"{name}.time_{result['time_unit']}"] = result["real_time"]
            figures[f"{name}.victims"] = result["victims"]
    return figures
