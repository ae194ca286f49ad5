#!/usr/bin/env python3
"""Prints the peak resident memory of three replicas under a backlog, with one of them disturbed.

    cargo build --release --bin kiroa && benchmarks/memory_limit.py target/release/kiroa

A replica that passes `storage.memory_bytes` is killed, as in a control group, and the run fails.
So does a run whose last root differs from that of `kiroa reference`.
"""

import argparse
import json
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

REPLICAS = [f"state-0-{index}" for index in range(3)]
DISTURBED_REPLICA = REPLICAS[2]
SCENARIOS = ["backlog", "lag", "catch-up", "transfer"]
TIMEOUT_SECONDS = 1800


class Cluster:
    """The node processes of one cluster directory, and the peak memory of its replicas."""

    def __init__(self, program: str, directory: Path, limit_mib: int, resources: ExitStack) -> None:
        self.program, self.directory, self.resources = program, directory, resources
        self.limit_mib = limit_mib
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.peak_mibs = dict.fromkeys(REPLICAS, 0)

    def start_command(self, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        """Starts a command on the cluster, whose output goes to files with `name`."""
        output = self.resources.enter_context((self.directory / f"{name}.out").open("w"))
        log = self.resources.enter_context((self.directory / f"{name}.log").open("a"))
        command = [self.program, *arguments, "--dir", str(self.directory)]
        process = self.processes[name] = subprocess.Popen(command, stdout=output, stderr=log)
        self.resources.callback(process.wait)
        self.resources.callback(process.kill)
        return process

    def start_node(self, name: str) -> None:
        self.start_command(name, "node", "--name", name)

    def enforce_limit(self) -> None:
        for name in REPLICAS:
            if self.processes[name].poll() is None:
                lines = Path(f"/proc/{self.processes[name].pid}/status").read_text().splitlines()
                peak_mibs = [int(line.split()[1]) >> 10 for line in lines if "VmHWM" in line]
                self.peak_mibs[name] = max([self.peak_mibs[name], *peak_mibs])
            if self.peak_mibs[name] > self.limit_mib:
                raise SystemExit(f"{name} is killed at {self.peak_mibs[name]} MiB")

    def wait_until(self, is_complete: Callable[[], bool]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_complete():
            if time.monotonic() > deadline:
                raise SystemExit(f"timeout after {TIMEOUT_SECONDS} s")
            self.enforce_limit()
            time.sleep(0.01)

    def wait_for_command(self, name: str) -> str:
        """Returns the output of the command `name`, which must succeed."""
        self.wait_until(lambda: self.processes[name].poll() is not None)
        if self.processes[name].returncode:
            raise SystemExit(f"{name} failed: {(self.directory / f'{name}.log').read_text()}")
        return (self.directory / f"{name}.out").read_text()

    def has_results(self, block_count: int) -> bool:
        has_ended = self.processes["submit"].poll() is not None
        return has_ended or (self.directory / "submit.out").read_text().count("\n") >= block_count

    def is_current(self, height: int) -> bool:
        self.start_command("status", "status", "--json", "--wait", "300s")
        replicas = json.loads(self.wait_for_command("status"))["replicas"]
        return all(replica["durable_height"] == height for replica in replicas)


def run_scenario(cluster: Cluster, scenario: str, blocks_path: Path, block_count: int) -> str:
    """Returns the last state root, once every replica has it."""
    for name in ["coordinator-0", "shard-0", "shard-1", *REPLICAS]:
        cluster.start_node(name)
    cluster.wait_until(partial(cluster.is_current, 0))
    cluster.start_command(
        "submit", "submit", "--blocks", str(blocks_path), "--json", "--timeout", "30m"
    )
    cluster.wait_until(partial(cluster.has_results, block_count // 8))
    replica = cluster.processes[DISTURBED_REPLICA]
    if scenario == "lag":
        while not cluster.has_results(block_count):
            for signal_number, seconds in [(signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.05)]:
                replica.send_signal(signal_number)
                time.sleep(seconds)
            cluster.enforce_limit()
    elif scenario != "backlog":
        replica.kill()
        replica.wait()
        if scenario == "transfer":
            shutil.rmtree(cluster.directory / "data" / DISTURBED_REPLICA)
        cluster.wait_until(partial(cluster.has_results, block_count * 7 // 8))
        cluster.start_node(DISTURBED_REPLICA)
    results = cluster.wait_for_command("submit").splitlines()
    cluster.wait_until(partial(cluster.is_current, block_count))
    return str(json.loads(results[-1])["state_root"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("program", help="the path of kiroa")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--limit-mib", type=int, default=384, help="storage.memory_bytes in MiB")
    parser.add_argument("--accounts", type=int, default=3_000_000)
    parser.add_argument("--blocks", type=int, default=200, help="each pays 40,000 accounts")
    parser.add_argument("--base-port", type=int, default=7100)
    options = parser.parse_args()

    def run_program(arguments: str) -> str:
        return subprocess.check_output([options.program, *arguments.split()], text=True)

    with tempfile.TemporaryDirectory() as root:
        genesis, blocks_path = f"--genesis {root}/genesis.json", Path(root, "blocks.bin")
        run_program(
            f"generate {genesis} --blocks {blocks_path} --accounts {options.accounts}"
            f" --signers 20000 --workload outputs-80 --transactions 500"
            f" --block-count {options.blocks}"
        )
        results = run_program(f"reference {genesis} --blocks {blocks_path} --json").splitlines()
        for scenario in options.scenarios:
            directory = Path(root, scenario)
            run_program(
                f"init --dir {directory} {genesis} --coordinators 1 --shards 2 --partitions 1"
                f" --replicas 3 --base-port {options.base_port}"
                f" --set storage.memory_bytes={options.limit_mib << 20}"
            )
            with ExitStack() as resources:
                cluster = Cluster(options.program, directory, options.limit_mib, resources)
                state_root = run_scenario(cluster, scenario, blocks_path, options.blocks)
            if state_root != json.loads(results[-1])["state_root"]:
                raise SystemExit(f"{scenario}: the root {state_root} is not the reference's")
            print(f"{scenario}: {list(cluster.peak_mibs.values())} of {options.limit_mib} MiB")
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
