"""Draws the plots of docs/performance.md and docs/scale.md. It needs matplotlib.

    python3 benchmarks/plot.py REPORT_DIRECTORY docs/images

REPORT_DIRECTORY has the reports of scale/run.sh as MACHINE_SET/LOAD/RUN/report.json. Each set gets
a panel, in which the runs of a load are pooled.
"""

import csv
import json
import sys
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

WORKLOADS = ["uniform", "skewed"]
THROUGHPUT_PATH = Path(__file__).parent / "scale" / "throughput.csv"


def read_latencies(load_directory: Path) -> list[float]:
    reports = (json.loads(path.read_text()) for path in load_directory.glob("*/report.json"))
    return [
        block["latency_ms"]
        for report in reports
        for block in report["blocks"][report["warmup_block_count"] :]
    ]


def plot_latency(report_directory: Path, output_path: Path) -> None:
    set_directories = sorted(report_directory.iterdir())
    figure = plt.figure(figsize=(10, 3.4), layout="constrained")
    for index, set_directory in enumerate(set_directories):
        axes = figure.add_subplot(1, len(set_directories), index + 1)
        for directory in sorted(set_directory.iterdir()):
            axes.ecdf(read_latencies(directory), complementary=True, label=directory.name)
        axes.set(xlabel="commit latency, ms", ylabel="share of slower blocks")
        axes.set(title=set_directory.name, xlim=(0, 600), ylim=(1e-3, 1.1), yscale="log")
        axes.grid(alpha=0.3)
        axes.legend(loc="upper right")
    figure.savefig(output_path)


def plot_throughput(output_path: Path) -> None:
    """Draws the median of each layout's runs as a bar, and each run as a point."""
    rates: dict[str, dict[str, list[float]]] = {}
    for row in csv.DictReader(THROUGHPUT_PATH.read_text().splitlines()):
        runs = rates.setdefault(row["layout"], {}).setdefault(row["workload"], [])
        runs.append(float(row["million_per_second"]))
    figure, axes = plt.subplots(figsize=(10, 4.8), layout="constrained")
    for index, workload in enumerate(WORKLOADS):
        bars = {
            position + 0.4 * index - 0.2: workloads[workload]
            for position, workloads in enumerate(rates.values())
            if workload in workloads
        }
        axes.barh(list(bars), [median(runs) for runs in bars.values()], 0.4, label=workload)
        for position, runs in bars.items():
            axes.plot(runs, [position] * len(runs), "k.")
    axes.set_yticks(range(len(rates)), list(rates))
    axes.invert_yaxis()
    axes.set(xlabel="million transactions a second")
    axes.grid(axis="x", alpha=0.3)
    axes.legend()
    figure.savefig(output_path)


def main() -> None:
    report_directory, output_directory = map(Path, sys.argv[1:])
    plot_latency(report_directory, output_directory / "latency.png")
    plot_throughput(output_directory / "throughput.png")


if __name__ == "__main__":
    main()
