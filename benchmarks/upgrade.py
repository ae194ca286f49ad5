#!/usr/bin/env python3
"""Upgrades a local cluster one host at a time under base load, and prints the slowest blocks.

    cargo build --release --bin kiroa --features next-protocol && cp target/release/kiroa kiroa-next
    cargo build --release --bin kiroa
    benchmarks/upgrade.py target/release/kiroa ./kiroa-next --cache CACHE

It fails if the load ends before the upgrade is finalized. `kiroa bench` checks every root.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

HEALTH_PORT_OFFSET = 100
READY_TIMEOUT_SECONDS = 300


class Cluster:
    """The node processes of one cluster directory."""

    def __init__(self, directory: Path, resources: ExitStack) -> None:
        self.directory, self.resources = directory, resources
        nodes = tomllib.loads((directory / "cluster.toml").read_text())["nodes"]
        self.ports: dict[str, int] = {name: node["port"] for name, node in nodes.items()}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def restart_nodes(self, program: str, names: list[str]) -> None:
        """Stops the nodes as systemd does, starts them with `program`, and waits for readiness."""
        running = [self.processes[name] for name in names if name in self.processes]
        for process in running:
            process.terminate()
        for process in running:
            process.wait()
        for name in names:
            with (self.directory / f"{name}.log").open("a") as log:
                command = [program, "node", "--dir", str(self.directory), "--name", name]
                self.processes[name] = subprocess.Popen(command, stderr=log)
            self.resources.callback(self.processes[name].wait)
            self.resources.callback(self.processes[name].kill)
        for name in names:
            self.wait_until_ready(name)

    def wait_until_ready(self, name: str) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        url = f"http://127.0.0.1:{self.ports[name] + HEALTH_PORT_OFFSET}/readyz"
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while self.processes[name].poll() is None and time.monotonic() < deadline:
            with suppress(OSError), opener.open(url, timeout=1):
                return
            time.sleep(0.05)
        raise RuntimeError(f"{name} is not ready; see its log in {self.directory}")


def divide_nodes(names: list[str], host_count: int) -> list[list[str]]:
    """Gives consecutive nodes, such as the replicas of a partition, to different hosts."""
    hosts = [names[index::host_count] for index in range(host_count)]
    return [host for host in hosts if host]


def run_upgrade(arguments: argparse.Namespace, directory: Path, resources: ExitStack) -> None:
    old, new, cluster_path = arguments.old_program, arguments.new_program, directory / "cluster"

    def run_command(*command: object) -> str:
        return subprocess.check_output(list(map(str, command)), text=True)

    genesis = directory / "genesis.json"
    run_command(old, "generate", "--accounts", arguments.accounts, "--genesis", genesis)
    layout = f"{arguments.layout} --set health.port_offset={HEALTH_PORT_OFFSET}".split()
    run_command(old, "init", "--dir", cluster_path, "--genesis", genesis, *layout)
    cluster = Cluster(cluster_path, resources)
    cluster.restart_nodes(old, list(cluster.ports))
    flags = f"--json --interval 300ms --blocks {arguments.blocks} {arguments.bench_flags}".split()
    command = [old, "bench", "--dir", str(cluster_path), "--cache", arguments.cache, *flags]
    with (directory / "report.json").open("w") as output:
        bench = subprocess.Popen(command, stdout=output)
    resources.callback(bench.kill)

    def get_height() -> int:
        status = run_command(old, "status", "--dir", cluster_path, "--json", "--wait", "60s")
        return int(json.loads(status)["committed_height"])

    while bench.poll() is None and get_height() < 10:
        time.sleep(1)
    for names in divide_nodes(sorted(cluster.ports), arguments.hosts):
        first_height = get_height()
        cluster.restart_nodes(new, names)
        run_command(old, "cluster", "--dir", cluster_path, "wait", "--timeout", "10m")
        # The next restart then falls at any point of a block's interval.
        time.sleep(random.uniform(0.3, 0.6))
        print(f"{first_height} {','.join(names)}", end="; ", flush=True)
    run_command(new, "cluster", "--dir", cluster_path, "finalize-upgrade")
    run_command(new, "cluster", "--dir", cluster_path, "wait")
    if bench.poll() is not None:
        raise RuntimeError("the load has ended; raise --blocks")
    print(f"finalized at height {get_height()}")
    if bench.wait() != 0:
        raise RuntimeError("kiroa bench has failed")
    report = json.loads((directory / "report.json").read_text())
    print(report["latency_ms"], report["verified_block_count"], "blocks verified")
    blocks = sorted(report["blocks"], key=lambda block: -block["latency_ms"])
    print("slowest:", ", ".join(f"{it['height']}: {it['latency_ms']:.0f} ms" for it in blocks[:8]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program")
    parser.add_argument("new_program")
    parser.add_argument("--cache", required=True, help="the --cache of kiroa bench")
    parser.add_argument("--accounts", type=int, default=50_000_000)
    parser.add_argument("--blocks", type=int, default=300)
    parser.add_argument("--hosts", type=int, default=30, help="at least the number of replicas")
    parser.add_argument("--layout", default="--replicas 3 --coordinators 2")
    parser.add_argument("--bench-flags", default="")
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        run_upgrade(parser.parse_args(), Path(directory), resources)


if __name__ == "__main__":
    main()
