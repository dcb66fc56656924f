"""Plots lock time against offered load from the output of `scripts/benchmark 'load/*'`."""

import argparse
import csv
import re

from matplotlib import pyplot  # type: ignore[import]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results_file", type=argparse.FileType())
    parser.add_argument("image_file")
    options = parser.parse_args()
    curves: dict[tuple[str, str], list[tuple[float, float]]] = {}
    for row in csv.DictReader(options.results_file, delimiter="\t"):
        case = re.fullmatch(r"load/(\d+)k/(\w+)", row["case"])
        figure = re.fullmatch(r"transaction_lock_time_us\.(p50|p99)", row["figure"])
        if case and figure:
            curves.setdefault((case[2], figure[1]), []).append(
                (int(case[1]) / 1000, float(row["median"]) / 1000))
    colors = {"interlock": "tab:blue", "valkey": "tab:red", "none": "tab:gray"}
    _, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    for (backend, percentile), points in curves.items():
        axes.plot(*zip(*sorted(points)), "o-" if percentile == "p99" else ".--",
                  color=colors[backend], label=f"{backend} {percentile}")
    axes.set(xlabel="Offered load (million requests/s)", ylabel="Lock time per transaction (ms)",
             yscale="log", xlim=(0, None), title="ticketing, 8 nodes on one host")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)
    axes.legend()
    pyplot.savefig(options.image_file, dpi=100)


if __name__ == "__main__":
    main()
