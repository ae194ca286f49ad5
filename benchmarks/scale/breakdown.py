"""Prints where the time of a block goes, for a run of run.sh with BREAKDOWN set.

DIRECTORY holds the client's report.json and events.csv, and every machine's activity-HOST.csv.xz.
A row is a stage. Its times are medians over the blocks, and means over the slowest 1%. Its shares
cover the machines of that stage, from the previous row's 90% to its own.
"""

import argparse
import csv
import json
import lzma
import math
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median

from record_activity import ACTIVITIES

# What an idle machine waits for before each stage.
AWAITED = {
    "received": "the client",
    "assigned": "the assignment, or the run",
    "summarized": "the run",
    "verified": "the run",
    "planned": "the summaries",
    "prefetched": "the replicas' values",
    "executed": "the program and the serial executor",
    "collected": "the shards' outputs",
    "staged": "the shards' outputs",
    "hashed": "the outputs, or the next block",
    "logged": "the outputs, or the next block",
    "committed": "the replicas' votes",
}
FRACTIONS = [0.5, 0.9, 1.0]


@dataclass
class Block:
    latency_ms: float
    # By stage and node, in ms after the scheduled time.
    times: dict[str, dict[str, float]] = field(default_factory=lambda: defaultdict(dict))
    # By node, the scheduled time on that node's clock, in Unix ms.
    origins: dict[str, float] = field(default_factory=dict)

    def get_quantile(self, stage: str, fraction: float) -> float:
        times = sorted(self.times[stage].values())
        return times[math.ceil(fraction * len(times)) - 1]


def read_blocks(directory: Path) -> list[Block]:
    report = json.loads((directory / "report.json").read_text())
    measured = report["blocks"][report["warmup_block_count"] :]
    blocks = {block["height"]: Block(block["latency_ms"]) for block in measured}
    with (directory / "events.csv").open() as file:
        for event in csv.DictReader(file):
            if block := blocks.get(int(event["height"])):
                node, time_ms = event["node"], float(event["time_ms"])
                # A node with several slices has several events. One after the result is a backup's.
                if node not in block.times[event["stage"]] or time_ms < block.latency_ms:
                    block.times[event["stage"]][node] = time_ms
                block.origins[node] = int(event["node_unix_time_us"]) / 1e3 - time_ms
    return sorted(blocks.values(), key=lambda block: block.latency_ms)


def read_activity(path: Path) -> dict[int, list[int]]:
    with lzma.open(path, "rt") as file:
        return {int(time): [int(value) for value in row] for time, *row in csv.reader(file)}


def sum_activity(rows: dict[int, list[int]], start_ms: float, end_ms: float) -> list[float]:
    """Returns the ms of each of ACTIVITIES between two Unix times."""
    totals = [0.0] * len(ACTIVITIES)
    for time in rows.keys() & range(int(start_ms), math.ceil(end_ms)):
        weight = min(end_ms, time + 1) - max(start_ms, time)
        totals = [total + weight * it / 1e3 for total, it in zip(totals, rows[time], strict=False)]
    return totals


def format_shares(windows: list[tuple[dict[int, list[int]], float, float]]) -> str:
    """Formats the share of each activity and of waiting in `windows` of (activity, start, end)."""
    duration_ms = sum(end - start for _, start, end in windows)
    totals = [sum(it) for it in zip(*(sum_activity(*window) for window in windows), strict=True)]
    shares = [*totals, duration_ms - sum(totals)]
    return " / ".join(f"{100 * it / duration_ms:.0f}" for it in shares) if duration_ms else ""


def describe_last_nodes(
    blocks: list[Block], stage: str, activities: dict[str, dict[int, list[int]]]
) -> str:
    """Names the usual last node, and compares each block's last node with its median node."""
    last_nodes, excess_times = Counter[str](), []
    for block in blocks:
        times = block.times[stage]
        nodes = sorted(times, key=times.__getitem__)
        last_nodes[nodes[-1]] += 1
        last, middle = (
            sum(sum_activity(activities[it], block.origins[it], block.origins[it] + times[it]))
            for it in (nodes[-1], nodes[(len(nodes) - 1) // 2])
        )
        excess_times.append(last - middle)
    node, count = last_nodes.most_common(1)[0]
    if len(last_nodes) == 1 and len(blocks[0].times[stage]) == 1:
        return ""
    return f"`{node}` in {count / len(blocks):.0%}; {median(excess_times):+.0f} ms"


def print_table(all_blocks: list[Block], activities: dict[str, dict[int, list[int]]]) -> None:
    blocks = [block for block in all_blocks if all(block.times[stage] for stage in AWAITED)]
    slowest = blocks[-math.ceil(len(blocks) / 100) :]
    print(
        "| stage | typical: half / 90% / last, ms | slowest 1% |",
        f"{' / '.join(ACTIVITIES)} / waiting, % | waiting for |",
        "usually last; the last node's extra busy time |",
    )
    print("|---" * 6 + "|")
    starts = [0.0] * len(blocks)
    for stage in sorted(AWAITED, key=lambda it: median(b.get_quantile(it, 0.9) for b in blocks)):
        typical, slow = (
            " / ".join(
                f"{average(block.get_quantile(stage, fraction) for block in group):.0f}"
                for fraction in FRACTIONS
            )
            for average, group in [(median, blocks), (mean, slowest)]
        )
        ends = [max(it, b.get_quantile(stage, 0.9)) for it, b in zip(starts, blocks, strict=True)]
        windows = [
            (activities[node], block.origins[node] + start, block.origins[node] + end)
            for block, start, end in zip(blocks, starts, ends, strict=True)
            for node in block.times[stage]
        ]
        last_nodes = describe_last_nodes(blocks, stage, activities)
        print(
            f"| {stage} | {typical} | {slow} | {format_shares(windows)} |",
            f"{AWAITED[stage]} | {last_nodes} |",
        )
        starts = ends
    latencies_ms = (
        median(b.latency_ms for b in blocks),
        mean(b.latency_ms for b in slowest),
    )
    print("| result | {:.0f} | {:.0f} | | | |".format(*latencies_ms))
    print(f"\n{len(blocks)} of {len(all_blocks)} blocks have every stage. Up to the last 90%:")
    for role, stage in [
        ("coordinator", "planned"),
        ("shard", "executed"),
        ("state", "hashed"),
    ]:
        windows = [
            (activities[node], block.origins[node], block.origins[node] + end)
            for block, end in zip(blocks, starts, strict=True)
            for node in block.times[stage]
        ]
        print(f"{role}: {format_shares(windows)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("directory", type=Path)
    arguments = parser.parse_args()
    nodes = tomllib.loads((arguments.layout / "cluster.toml").read_text())["nodes"]
    activities = {
        node: read_activity(arguments.directory / f"activity-{address['host']}.csv.xz")
        for node, address in nodes.items()
    }
    print_table(read_blocks(arguments.directory), activities)


if __name__ == "__main__":
    main()
