#!/usr/bin/env python3
"""Times the steps of a block that involve the client, over an emulated link.

The client has its own cores and network namespace, so it compresses its uploads as on separate
machines. The link carries 5 Gbit/s each way, and adds no delay. It needs `ip`, `tc`,
`unshare` and `nsenter`. Further arguments are flags of `kiroa bench`.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

NODE_ADDRESS, CLIENT_ADDRESS = "198.18.0.1", "198.18.0.2"
LINK_FLAGS = "tbf rate 5gbit burst 128k limit 64m"
WARMUP_BLOCK_COUNT = 3
STAGES = ["received", "assigned", "summarized", "verified", "planned", "executed", "committed"]


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def start_process(command: str) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command.split(), stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def create_link(mtu: int) -> Iterator[str]:
    """Yields the prefix of a command that runs at the client's end."""
    with start_process("unshare --net sleep infinity") as holder:
        while Path(f"/proc/{holder.pid}/ns/net").samefile("/proc/self/ns/net"):
            time.sleep(0.01)
        client_prefix = f"nsenter --net --target {holder.pid}"
        run_command(f"ip link add nodes type veth peer name client netns {holder.pid}")
        ends = [("", "nodes", NODE_ADDRESS), (client_prefix, "client", CLIENT_ADDRESS)]
        for prefix, device, address in ends:
            run_command(f"{prefix} ip address add {address}/24 dev {device}")
            run_command(f"{prefix} ip link set {device} mtu {mtu} up")
            run_command(f"{prefix} ip link set lo up")
            run_command(f"{prefix} tc qdisc add dev {device} root {LINK_FLAGS}")
            run_command(f"{prefix} sysctl -q net.ipv4.tcp_slow_start_after_idle=0")
            run_command(f"{prefix} ip route change 198.18.0.0/24 dev {device} congctl cubic")
        yield client_prefix


def format_percentiles(values: list[float]) -> str:
    values = sorted(values)
    return "/".join(f"{values[int((len(values) - 1) * it)]:.1f}" for it in (0.5, 0.9, 0.99))


def print_stages(report_text: str, events_path: Path) -> None:
    """Prints the p50, p90 and p99 of the time at which the last node finished each stage."""
    times: dict[tuple[int, str], float] = defaultdict(float)
    for event in csv.DictReader(events_path.read_text().splitlines()):
        key = int(event["height"]), event["stage"]
        times[key] = max(times[key], float(event["time_ms"]))
    blocks = json.loads(report_text)["blocks"][WARMUP_BLOCK_COUNT:]
    columns = {stage: [times[it["height"], stage] for it in blocks] for stage in STAGES}
    columns["result"] = [it["latency_ms"] for it in blocks]
    columns["commit to result"] = [
        it["latency_ms"] - times[it["height"], "committed"] for it in blocks
    ]
    print("; ".join(f"{name} {format_percentiles(values)}" for name, values in columns.items()))


def measure_blocks(arguments: argparse.Namespace, bench_flags: str, directory: Path) -> None:
    kiroa, cluster = arguments.binary, directory / "cluster"
    genesis, events = directory / "genesis.json", directory / "events.csv"
    run_command(f"{kiroa} generate --genesis {genesis} --accounts {arguments.accounts}")
    run_command(
        f"{kiroa} init --dir {cluster} --genesis {genesis} --hosts {NODE_ADDRESS}"
        f" {arguments.init_flags}"
    )
    bundle = cluster / "bundles" / "hosts" / NODE_ADDRESS
    shard_cores = {f"shard-{index}": it for index, it in enumerate(arguments.shard_cores.split())}
    with create_link(arguments.mtu) as client_prefix, ExitStack() as nodes:
        for name in tomllib.loads((bundle / "cluster.toml").read_text())["nodes"]:
            cores = shard_cores.get(name, arguments.node_cores)
            command = f"taskset -c {cores} {kiroa} node --dir {bundle} --name {name}"
            nodes.enter_context(start_process(f"{command} {arguments.node_flags}"))
        run_command(f"{client_prefix} {kiroa} status --dir {cluster} --wait 120s")
        report = run_command(
            f"{client_prefix} taskset -c {arguments.client_cores} {kiroa} bench --dir {cluster}"
            f" --json --events {events} --workload skewed {bench_flags}"
        )
    print_stages(report, events)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--client-cores", default="0-7")
    parser.add_argument("--node-cores", default="8-31")
    parser.add_argument(
        "--shard-cores", default="", help="of the first shards, such as '8-9 10-11'"
    )
    parser.add_argument("--node-flags", default="", help="further flags of `kiroa node`")
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--init-flags", default="", help="further flags of `kiroa init`")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments, bench_flags = parser.parse_known_args()
    if not arguments.in_namespace:
        command = ["unshare", "--net", "--map-root-user", sys.executable, *sys.argv]
        os.execvp(command[0], [*command, "--in-namespace"])
    with tempfile.TemporaryDirectory() as directory:
        measure_blocks(arguments, " ".join(bench_flags), Path(directory))


if __name__ == "__main__":
    main()
