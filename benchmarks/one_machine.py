#!/usr/bin/env python3
"""Prints the one-machine rows of docs/performance.md for one `kiroa` binary of any release.

Each row is a verified `kiroa bench` run on a new cluster with three replicas and 1.5 ms of latency
each way. Below its figures come the median time at which the last node finished each stage, and
the same times for the slowest block, with the node (c: coordinator, s: shard, r: replica).
"""

import argparse
import json
import shlex
import subprocess
import sys
from typing import Any

COMMON_FLAGS = (
    "--json --workload skewed --accounts 10000000 --replicas 3 --coordinators 2"
    " --inject-latency 1500us --warmup-blocks 3"
)
# Peak blocks come at half the peak rate, because one machine has a third of the layout's cores.
LARGE_FLAGS = "--transactions 300000 --interval 600ms --blocks 23"
LATE_FLAGS = "--inject-tail-delay 2s --inject-tail-probability 0.01"
ROW_FLAGS = {
    "preloaded": f"{LARGE_FLAGS} --preload",
    "whole": LARGE_FLAGS,
    "base-late": f"--interval 300ms --blocks 123 {LATE_FLAGS}",
    "base": "--interval 300ms --blocks 53",
    "sustained": "--transactions 60000 --interval 200ms --blocks 53",
    "forwarded": f"{LARGE_FLAGS} --through-coordinator",
    "paged": "--workload uniform --accounts 200000000 --signers 50000000 --partitions 2"
    " --replicas 1 --transactions 2000 --interval 300ms --blocks 203"
    " --set storage.memory_bytes=1000000000",
    "unpaced": "--transactions 100000 --blocks 100",
}
DEFAULT_ROWS = ["preloaded", "whole", "base-late"]
NODE_PREFIXES = {"coordinator-": "c", "shard-": "s", "state-": "r"}


def merge_flags(*flag_lists: str) -> list[str]:
    """Concatenates `flag_lists`; a later flag replaces an earlier one, unless it is --set."""
    groups: list[list[str]] = []
    for word in shlex.split(" ".join(flag_lists)):
        if word.startswith("--"):
            groups = [group for group in groups if group[0] != word or word == "--set"]
            groups.append([])
        groups[-1].append(word)
    return [word for group in groups for word in group]


def abbreviate_node(node: str) -> str:
    for prefix, abbreviation in NODE_PREFIXES.items():
        node = node.replace(prefix, abbreviation)
    return node


def format_report(name: str, report: Any) -> str:
    latency, roles = report["latency_ms"], report["roles"]
    cpu_us = [roles[role]["cpu_us_per_transaction"] for role in ("coordinator", "shard", "state")]
    block_count, traffic = report["block_count"], report["traffic"]
    measured_blocks = report["blocks"][report["warmup_block_count"] :]
    slowest = max(measured_blocks, key=lambda block: block["latency_ms"])
    medians = (f"{it['stage'][:4]} {it['last_node_ms']['p50']:.0f}" for it in report["stages"])
    slowest_stages = (
        f"{it['stage'][:4]} {it['last_node_ms']:.0f} {abbreviate_node(it['last_node'])}"
        for it in slowest["stages"]
    )
    paging = ""
    if read_count := report["counters"].get("bucket_reads"):
        setup = report["setup"]
        copy_count = block_count * setup["workload"]["transaction_count"] * setup["replicas"]
        paging = (
            f" {read_count / copy_count:.2f} cold keys a transaction,"
            f" peak memory {roles['state']['peak_bytes_per_key']:.1f} bytes a key,"
        )
    return (
        f"{name}: p50 {latency['p50']:.1f} p99 {latency['p99']:.1f} max {latency['max']:.0f} ms,"
        f" cpu {sum(cpu_us):.1f} us/tx ({'+'.join(f'{value:.1f}' for value in cpu_us)}),"
        f" {report['transactions_per_second'] / 1e6:.2f} M/s,"
        f" {traffic['messages'] / block_count:.0f} messages and"
        f" {traffic['message_bytes'] / block_count / 1e6:.1f} MB a block,{paging}"
        f" verified {report['verified_block_count']}/{block_count}\n"
        f" median: {', '.join(medians)}\n"
        f" slowest, {slowest['height']}: {', '.join(slowest_stages)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument(
        "rows",
        nargs="*",
        default=DEFAULT_ROWS,
        help=f"of {', '.join(ROW_FLAGS)}; 'ROW FLAG...' in one argument adds flags to that row",
    )
    parser.add_argument("--cache", required=True, help="directory for blocks and expected roots")
    parser.add_argument("--flags", default="", help="flags of `kiroa bench` for every row")
    arguments = parser.parse_intermixed_args()
    has_failed = False
    for row in arguments.rows:
        name, _, row_flags = row.partition(" ")
        flags = merge_flags(COMMON_FLAGS, ROW_FLAGS[name], arguments.flags, row_flags)
        command = [arguments.binary, "bench", "--cache", arguments.cache, *flags]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode == 0:
            print(format_report(row, json.loads(process.stdout)), flush=True)
        else:
            print(f"{row}: FAILED: {process.stderr[-300:]}", flush=True)
            has_failed = True
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
