"""Draws the plots of docs/performance.md from the reports that performance.sh writes.

It needs matplotlib: python3 benchmarks/plot.py REPORT_DIRECTORY docs/images
"""

import json
import sys
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

WORKLOADS = ["uniform", "skewed"]
# The name of a measurement, its title and its goal for p99 in ms.
CONDITIONS = [
    ("latency", "healthy", 30),
    ("tails", "0.5 ms one way, 1% of messages 2 s late", 60),
]


def read_report(directory: Path, name: str) -> Any:
    return json.loads((directory / f"{name}.json").read_text())


def plot_latency(report_directory: Path, output_path: Path) -> None:
    figure, all_axes = plt.subplots(1, len(CONDITIONS), figsize=(10, 3.4), layout="constrained")
    for axes, (name, title, goal_ms) in zip(all_axes, CONDITIONS, strict=True):
        for workload in WORKLOADS:
            blocks = read_report(report_directory, f"{name}-{workload}")["blocks"]
            latencies_ms = [block["latency_ms"] for block in blocks]
            axes.ecdf(latencies_ms, complementary=True, label=workload)
        axes.plot(goal_ms, 0.01, "kx", label="p99 goal")
        axes.set(title=title, xlabel="commit latency, ms", ylabel="share of slower blocks")
        axes.set(xlim=(0, None), yscale="log")
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(output_path)


def plot_stages(report_directory: Path, output_path: Path) -> None:
    figure, all_axes = plt.subplots(1, len(WORKLOADS), figsize=(10, 3.8), layout="constrained")
    for axes, workload in zip(all_axes, WORKLOADS, strict=True):
        for stage in reversed(read_report(report_directory, f"latency-{workload}")["stages"]):
            times_ms = [stage["first_node_ms"]["p50"], stage["last_node_ms"]["p50"]]
            axes.plot(times_ms, [stage["stage"]] * 2, "o-", color="C0")
        axes.set(title=workload, xlabel="median ms after the scheduled time, first to last node")
        axes.set(xlim=(0, None))
        axes.grid(alpha=0.3)
    figure.savefig(output_path)


def main() -> None:
    report_directory, output_directory = map(Path, sys.argv[1:])
    plot_latency(report_directory, output_directory / "latency.png")
    plot_stages(report_directory, output_directory / "stages.png")


if __name__ == "__main__":
    main()
