#!/usr/bin/env python3
"""Upgrades a local cluster one host at a time under base load, and prints the slowest blocks.

    cargo build --release --bin kiroa && pip install ./python
    benchmarks/upgrade.py OLD_PROGRAM target/release/kiroa --cache CACHE

With --rules-height, the chain then changes to rules 2 with a second rolling restart. With --faults,
1% of the messages are 2 s late, and shards are paused and killed throughout. It fails if commits
stop, if the load ends before the procedure, or if a header hash differs from the reference's.
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import kiroa

HEALTH_PORT_OFFSET = 100
READY_TIMEOUT_SECONDS = 300
LATE_MESSAGE_FLAGS = ["--inject-tail-delay", "2s", "--inject-tail-probability", "0.01"]
# One of this many transactions is followed by a payment of the keys that `write_workload` adds.
ADDED_PAYMENT_STRIDE = 100


def run_command(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def parse_lines(text: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text.splitlines()]


class Cluster:
    """The node processes of one cluster directory."""

    def __init__(self, directory: Path, node_flags: list[str], resources: ExitStack) -> None:
        self.directory, self.node_flags, self.resources = directory, node_flags, resources
        nodes = tomllib.loads((directory / "cluster.toml").read_text())["nodes"]
        self.ports: dict[str, int] = {name: node["port"] for name, node in nodes.items()}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.programs: dict[str, str] = {}
        # A restart and a fault exclude each other on one node.
        self.locks = {name: threading.Lock() for name in nodes}

    def start_node(self, program: str, name: str) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            command = [program, "node", "--dir", str(self.directory), "--name", name]
            self.processes[name] = subprocess.Popen(command + self.node_flags, stderr=log)
        self.programs[name] = program
        self.resources.callback(self.processes[name].wait)
        self.resources.callback(self.processes[name].kill)

    def restart_nodes(self, program: str, names: list[str]) -> None:
        """Stops the nodes as systemd does, starts them with `program`, and waits for readiness."""
        with ExitStack() as locks:
            for name in names:
                locks.enter_context(self.locks[name])
            running = [self.processes[name] for name in names if name in self.processes]
            for process in running:
                process.terminate()
            for process in running:
                process.wait()
            for name in names:
                self.start_node(program, name)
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

    def inject_shard_faults(self, interval: float, stop: threading.Event) -> int:
        """Pauses or kills one shard at a time until `stop`, and returns the number of faults."""
        shards, fault_count = [name for name in self.ports if name.startswith("shard-")], 0
        while not stop.wait(random.uniform(0, 2 * interval)):
            name = random.choice([name for name in shards if not self.locks[name].locked()])
            with self.locks[name]:
                process, is_killed = self.processes[name], random.random() < 0.5
                if process.poll() is not None:
                    raise RuntimeError(f"{name} has exited; see its log in {self.directory}")
                process.send_signal(signal.SIGKILL if is_killed else signal.SIGSTOP)
                time.sleep(random.uniform(0.1, 1))
                if is_killed:
                    process.wait()
                    self.start_node(self.programs[name], name)
                    self.wait_until_ready(name)
                else:
                    process.send_signal(signal.SIGCONT)
            fault_count += 1
        return fault_count


def divide_nodes(names: list[str], host_count: int) -> list[list[str]]:
    """Gives consecutive nodes, such as the replicas of a partition, to different hosts."""
    hosts = [names[index::host_count] for index in range(host_count)]
    return [host for host in hosts if host]


def write_workload(arguments: argparse.Namespace, directory: Path) -> None:
    """Writes `skewed` blocks with further payments in assets 0 and 1, and the reference's results.

    Some of those payments use lane 1, so they are malformed until rules 2 begin.
    """
    genesis, source, blocks = (directory / it for it in ("genesis.json", "source", "blocks.bin"))
    flags = f"""--force --workload skewed --accounts {arguments.accounts}
        --block-count {arguments.blocks} --transactions {arguments.transactions}""".split()
    run_command(arguments.old_program, "generate", *flags, "--genesis", genesis, "--blocks", source)
    keys = [kiroa.SigningKey(bytes([index]) * 32) for index in range(1, 51)]
    content = json.loads(genesis.read_text())
    content["balances"].extend(
        {"address": key.address.hex(), "asset": asset, "amount": 10**12}
        for key in keys
        for asset in (0, 1)
    )
    genesis.write_text(json.dumps(content))
    generator, nonces = random.Random(1), {(key, lane): 0 for key in keys for lane in (0, 1)}

    def sign_payment(height: int) -> bytes:
        (key, recipient), lane = generator.sample(keys, 2), int(generator.random() < 0.1)
        nonce = nonces[key, lane]
        nonces[key, lane] += lane == 0 or height >= (arguments.rules_height or height + 1)
        fields = {"chain_id": content["chain_id"], "asset": generator.randrange(2), "lane": lane}
        return kiroa.sign_payment(key, recipient.address, 5, nonce=nonce, fee=1, **fields)

    def add_payments(block: kiroa.Block) -> kiroa.Block:
        transactions = []
        for index, transaction in enumerate(block.iter_transactions()):
            transactions.append(transaction)
            if index % ADDED_PAYMENT_STRIDE == 0:
                transactions.append(sign_payment(block.height))
        return kiroa.Block.from_transactions(block.height, block.fee_recipient, transactions)

    kiroa.write_block_file(blocks, map(add_payments, kiroa.read_block_file(source)))
    source.unlink()
    flags = ["--json", "--rules", format_rules(arguments), "--genesis", str(genesis)]
    expected = run_command(arguments.old_program, "reference", *flags, "--blocks", blocks)
    (directory / "expected.jsonl").write_text(expected)


def format_rules(arguments: argparse.Namespace) -> str:
    return f"1,2@{arguments.rules_height}" if arguments.rules_height else "1"


def run_procedure(arguments: argparse.Namespace, cluster: Cluster) -> None:
    """Follows "Upgrade" in docs/operations.md, and then the change of the rules."""
    old, new, path = arguments.old_program, arguments.new_program, cluster.directory

    def get_height() -> int:
        status = run_command(old, "status", "--dir", path, "--json", "--wait", "60s")
        return int(json.loads(status)["committed_height"])

    def restart_hosts(operator_program: str) -> None:
        for names in divide_nodes(sorted(cluster.ports), arguments.hosts):
            print(f"height {get_height()}: restarting {','.join(names)}", flush=True)
            cluster.restart_nodes(new, names)
            run_command(operator_program, "cluster", "--dir", path, "wait", "--timeout", "10m")
            # The next restart then falls at any point of a block's interval.
            time.sleep(random.uniform(0.3, 0.6) + arguments.host_interval)

    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while get_height() < 10 and time.monotonic() < deadline:
        time.sleep(1)
    restart_hosts(old)
    run_command(new, "cluster", "--dir", path, "finalize-upgrade", "--timeout", "1m")
    run_command(new, "cluster", "--dir", path, "wait")
    print(f"height {get_height()}: finalized", flush=True)
    if arguments.rules_height:
        config, edited = path / "cluster.toml", path / "cluster.toml.edited"
        edited.write_text(f'rules = "{format_rules(arguments)}"\n{config.read_text()}')
        edited.replace(config)
        run_command(new, "cluster", "--dir", path, "update")
        run_command(new, "cluster", "--dir", path, "wait")
        restart_hosts(new)
    height = get_height()
    print(f"height {height}: the procedure is complete", flush=True)
    if height + 1 >= (arguments.rules_height or arguments.blocks):
        raise RuntimeError("the procedure has ended too late; raise --blocks and --rules-height")


def check_results(lines: list[dict[str, Any]], expected: list[dict[str, Any]]) -> None:
    hashes = {line["height"]: line["header_hash"] for line in lines}
    wrong = [it["height"] for it in expected if hashes.get(it["height"]) != it["header_hash"]]
    if wrong:
        raise RuntimeError(f"the header hashes of heights {wrong} differ from the reference's")
    blocks = sorted(lines, key=lambda block: -block["latency_ms"])
    median_ms = blocks[len(blocks) // 2]["latency_ms"]
    print(f"{len(expected)} header hashes equal the reference's; p50 {median_ms:.0f} ms")
    print("slowest:", ", ".join(f"{it['height']}: {it['latency_ms']:.0f} ms" for it in blocks[:8]))


def run_upgrade(arguments: argparse.Namespace, directory: Path, resources: ExitStack) -> None:
    sizes = (arguments.accounts, arguments.blocks, arguments.transactions, arguments.rules_height)
    workload = arguments.cache / "-".join(map(str, ("upgrade", *sizes)))
    if not (workload / "expected.jsonl").exists():
        workload.mkdir(parents=True, exist_ok=True)
        write_workload(arguments, workload)
    old, path = arguments.old_program, directory / "cluster"
    layout = f"{arguments.layout} --set health.port_offset={HEALTH_PORT_OFFSET}".split()
    run_command(old, "init", "--dir", path, "--genesis", workload / "genesis.json", *layout)
    cluster = Cluster(path, LATE_MESSAGE_FLAGS if arguments.faults else [], resources)
    cluster.restart_nodes(old, list(cluster.ports))
    flags = f"--json --interval 300ms --timeout {arguments.commit_timeout}".split()
    command = [old, "submit", "--dir", str(path), "--blocks", str(workload / "blocks.bin"), *flags]
    with (directory / "results.jsonl").open("w") as output:
        submit = subprocess.Popen(command, stdout=output)
    resources.callback(submit.kill)
    with ThreadPoolExecutor() as threads:
        stop = threading.Event()
        if not arguments.faults:
            stop.set()
        faults = threads.submit(cluster.inject_shard_faults, arguments.fault_interval, stop)
        try:
            run_procedure(arguments, cluster)
            if submit.wait() != 0:
                raise RuntimeError("kiroa submit has failed")
        finally:
            stop.set()
    print(faults.result(), "pauses and kills of shards")
    # A release before protocol 7 resumes after a divergence once the standby has taken over.
    if logs := [it.name for it in path.glob("*.log") if "results disagree" in it.read_text()]:
        raise RuntimeError(f"commits were stopped by a divergence; see {logs} with --keep")
    results, expected = (directory / "results.jsonl"), (workload / "expected.jsonl")
    check_results(parse_lines(results.read_text()), parse_lines(expected.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_program")
    parser.add_argument("new_program")
    parser.add_argument("--cache", type=Path, required=True, help="keeps the blocks and results")
    parser.add_argument("--accounts", type=int, default=50_000_000)
    parser.add_argument("--blocks", type=int, default=300)
    parser.add_argument("--transactions", type=int, default=20_000)
    parser.add_argument("--hosts", type=int, default=30, help="at least the number of replicas")
    parser.add_argument("--host-interval", type=float, default=0, help="seconds between hosts")
    parser.add_argument("--layout", default="--replicas 3 --coordinators 2")
    parser.add_argument("--rules-height", type=int, help="the first height of rules 2")
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--fault-interval", type=float, default=0.5, help="mean seconds")
    parser.add_argument("--commit-timeout", default="10s", help="the longest time without a commit")
    parser.add_argument("--keep", action="store_true", help="keeps the cluster and its logs")
    arguments = parser.parse_args()
    with ExitStack() as resources:
        directory = tempfile.mkdtemp(prefix="kiroa-upgrade-")
        if not arguments.keep:
            resources.callback(shutil.rmtree, directory)
        run_upgrade(arguments, Path(directory), resources)


if __name__ == "__main__":
    main()
