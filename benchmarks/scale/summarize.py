"""Prints the main figures of a report of `kiroa bench --json`.

With --faults, it also prints the latency during each fault. That file has one fault on each line:
its start in Unix seconds, its duration in seconds and its name.
"""

import argparse
import json
import re
from collections import Counter
from pathlib import Path
from statistics import median
from typing import Any

# The counters of the mechanisms that react to a slow or failed node.
RECOVERY_COUNTERS = re.compile(
    "backup|relay|retr|suspect|suspicion|election|resend|hedge|requested"
)
# A fault's median leaves out the blocks of this period, and its maximum includes it afterwards.
SETTLING_TIME_S = 2
# Covers the blocks in flight at a fault's onset, and the error of its recorded start.
ONSET_MARGIN_S = 1


def format_latency(latencies_ms: dict[str, float]) -> str:
    return " ".join(f"{name} {value:.1f}" for name, value in latencies_ms.items())


def print_totals(report: Any) -> None:
    block_count, traffic = report["block_count"], report["traffic"]
    print(
        f"{report['transactions_per_second'] / 1e6:.3f} million/s",
        f"for {report['duration_s']:.0f} s;",
        f"ms {format_latency(report['latency_ms'])}; {report['blocks_over_300_ms']} late;",
        f"{report['verified_block_count']} of {block_count} verified;",
        f"{report['checkpoint_count']} checkpoints",
    )
    print(
        f"a block: {traffic['message_bytes'] / block_count / 1e6:.2f} MB",
        f"in {traffic['messages'] / block_count:.0f} messages;",
        f"{report['resubmitted_block_count']} resubmitted;",
        *(
            f"{name}={count}"
            for name, count in report["counters"].items()
            if count and RECOVERY_COUNTERS.search(name)
        ),
    )
    print(
        "stage p50, first-last node (p99 of last):",
        *(
            f"{stage['stage']} {stage['first_node_ms']['p50']:.1f}-"
            f"{stage['last_node_ms']['p50']:.1f} ({stage['last_node_ms']['p99']:.0f})"
            for stage in report["stages"]
        ),
    )


def print_cold_keys(report: Any) -> None:
    """Prints the reads of one copy of the state. A transfer has about four keys."""
    counters, setup = report["counters"], report["setup"]
    transaction_count = report["block_count"] * setup["workload"]["transaction_count"]
    copy_count = transaction_count * setup["replicas"]
    if read_count := counters.get("bucket_reads", 0):
        print(
            f"a transaction: {read_count / copy_count:.2f} cold keys,",
            f"{counters.get('imported_buckets', 0) / copy_count:.2f} from peers,",
            f"{counters['bucket_read_bytes'] / copy_count:.0f} bytes read,",
            f"{counters['log_bytes'] / copy_count:.0f} logged,",
            f"{counters['merged_bytes'] / copy_count:.0f} merged;",
            f"peak memory {report['roles']['state']['peak_bytes_per_key']:.1f} bytes a key",
        )


def print_roles(report: Any) -> None:
    for name, role in report["roles"].items():
        nodes = [node for node in report.get("nodes", []) if node["node"].startswith(name)]
        print(
            f"{name}: {role['cpu_us_per_transaction']:.2f} us/transaction,",
            f"{role['peak_resident_bytes'] / role['node_count'] / 1e6:.0f} MB each;",
            *(
                f"{field} {median(node[field] for node in nodes):.2f}, most "
                f"{max(node[field] for node in nodes):.2f} "
                f"({max(nodes, key=lambda node: node[field])['node']});"
                for field in ["cpu_cores", "sent_gbit_s", "received_gbit_s"]
                if nodes
            ),
        )


def print_last_nodes(report: Any) -> None:
    """Names the node that most often was the last to reach each stage."""
    last_nodes: dict[str, Counter[str]] = {}
    for block in report["blocks"]:
        for stage in block.get("stages", []):
            last_nodes.setdefault(stage["stage"], Counter())[stage["last_node"]] += 1
    print(
        "most often last:",
        *(
            f"{stage} {node} {count / counts.total():.0%}"
            for stage, counts in last_nodes.items()
            for node, count in counts.most_common(1)
            if len(counts) > 2
        ),
    )


def print_slowest_blocks(blocks: list[Any], count: int) -> None:
    for block in sorted(blocks, key=lambda block: -block["latency_ms"])[:count]:
        print(
            f"  height {block['height']}, {block['latency_ms']:.0f} ms:",
            *(
                f"{stage['stage']} {stage['last_node_ms']:.0f} ({stage['last_node']})"
                for stage in block.get("stages", [])
            ),
        )


def print_faults(report: Any, faults_path: Path, slowest_count: int) -> None:
    def select_blocks(start_s: float, end_s: float) -> list[Any]:
        start_ms, end_ms = (1e3 * time - report["started_unix_ms"] for time in (start_s, end_s))
        return [block for block in report["blocks"] if start_ms <= block["scheduled_ms"] < end_ms]

    for line in faults_path.read_text().splitlines():
        start, duration, name = line.split(maxsplit=2)
        start_s, end_s = float(start), float(start) + float(duration)
        blocks = select_blocks(start_s - ONSET_MARGIN_S, end_s + SETTLING_TIME_S)
        settled = [block["latency_ms"] for block in select_blocks(start_s + SETTLING_TIME_S, end_s)]
        if not settled:
            print(f"{name}: no blocks")
            continue
        max_latency_ms = max(block["latency_ms"] for block in blocks)
        late_commit_times_s = [
            (report["started_unix_ms"] + block["scheduled_ms"] + block["latency_ms"]) / 1e3
            for block in blocks
            if block["latency_ms"] > 300
        ]
        print(
            f"{name}: p50 {median(settled):.0f}, max {max_latency_ms:.0f},",
            f"{len(late_commit_times_s)} late",
        )
        if late_commit_times_s:
            print(f"  the last of them {max(late_commit_times_s) - start_s:.1f} s after the onset")
            print_slowest_blocks(blocks, min(slowest_count, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("--faults", type=Path)
    parser.add_argument("--slowest", type=int, default=2, help="number of blocks to itemize")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    if arguments.faults:
        print_faults(report, arguments.faults, arguments.slowest)
        return
    print_totals(report)
    print_cold_keys(report)
    print_roles(report)
    print_last_nodes(report)
    print_slowest_blocks(report["blocks"][report["warmup_block_count"] :], arguments.slowest)


if __name__ == "__main__":
    main()
