#!/usr/bin/env python3
"""Runs many validators with differing layouts and seeded faults; see docs/scale.md.

`plan` creates every cluster and its fault schedule. `run` executes one host's part of the plan.
"""

import argparse
import datetime
import json
import random
import signal
import subprocess
import time
import tomllib
from pathlib import Path
from typing import Any

Layout = dict[str, int]
JsonObject = dict[str, Any]

# (partitions, replicas), each repeated according to its share of the validators.
STATE_LAYOUTS = [(2, 1)] * 9 + [(4, 1)] * 6 + [(1, 1), (8, 1), (1, 3), (2, 3), (2, 3)]
MIN_SHARD_COUNT = 2
MAX_SHARD_COUNT = 16
INTERVAL_S = 0.3
POLL_INTERVAL_S = 0.01


def draw_layouts(rng: random.Random, validator_count: int, worker_count: int) -> list[Layout]:
    """Returns layouts whose shards and state nodes use exactly `worker_count` hosts."""
    layouts = []
    for index in range(validator_count):
        partitions, replicas = STATE_LAYOUTS[index * 7 % len(STATE_LAYOUTS)]
        layouts.append(
            {
                "coordinators": 2 if replicas > 1 or rng.random() < 0.5 else 1,
                "shards": MIN_SHARD_COUNT,
                "partitions": partitions,
                "replicas": replicas,
            }
        )
    spare_count = worker_count - sum(
        layout["shards"] + layout["partitions"] * layout["replicas"] for layout in layouts
    )
    if not 0 <= spare_count <= validator_count * (MAX_SHARD_COUNT - MIN_SHARD_COUNT):
        raise SystemExit(f"{worker_count} worker hosts do not fit {validator_count} validators")
    for _ in range(spare_count):
        candidates = [layout for layout in layouts if layout["shards"] < MAX_SHARD_COUNT]
        # Weighting by size yields a few large validators.
        weights = [(layout["shards"] - 1) ** 1.2 for layout in candidates]
        rng.choices(candidates, weights)[0]["shards"] += 1
    return layouts


def draw_faults(
    rng: random.Random, nodes: list[str], duration_s: float, mean_gap_s: float
) -> list[JsonObject]:
    """Returns pauses and kills of one validator's `nodes` that do not overlap."""
    faults = []
    offset_s = rng.uniform(0, mean_gap_s)
    while offset_s < duration_s:
        fault: JsonObject = {
            "offset_s": offset_s,
            "node": rng.choice(nodes),
            "action": rng.choice(["pause", "kill"]),
            "duration_s": rng.uniform(0.2, 2),
        }
        faults.append(fault)
        offset_s += fault["duration_s"] + rng.uniform(0.5, 1.5) * mean_gap_s
    return faults


def assign_hosts(layout: Layout, client_host: str, worker_hosts: list[str]) -> dict[str, list[str]]:
    """Returns the hosts of each role, and removes the used ones from `worker_hosts`."""
    shard_hosts = [worker_hosts.pop(0) for _ in range(layout["shards"])]
    state_hosts = [worker_hosts.pop(0) for _ in range(layout["partitions"] * layout["replicas"])]
    return {
        "coordinator": [client_host, shard_hosts[0]],
        "shard": shard_hosts,
        "state": state_hosts,
    }


def create_plan(arguments: argparse.Namespace) -> None:
    client_hosts = arguments.client_hosts.read_text().split()
    worker_hosts = arguments.worker_hosts.read_text().split()
    layouts = draw_layouts(random.Random(arguments.seed), len(client_hosts), len(worker_hosts))
    validators = []
    for index, (layout, client_host) in enumerate(zip(layouts, client_hosts, strict=True)):
        name = f"validator-{index}"
        roles = assign_hosts(layout, client_host, worker_hosts)
        command = [arguments.kiroa, "init", "--dir", arguments.plan / name]
        command += ["--genesis", arguments.genesis, "--genesis-root", arguments.genesis_root]
        command += [f"--{flag}={count}" for flag, count in layout.items()]
        command += [f"--{role}-hosts={','.join(hosts)}" for role, hosts in roles.items()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        config = tomllib.loads((arguments.plan / name / "cluster.toml").read_text())
        nodes = {node: address["host"] for node, address in config["nodes"].items()}
        rng = random.Random(f"{arguments.seed}/{name}")
        duration_s = arguments.blocks * INTERVAL_S
        validators.append(
            {
                "name": name,
                "layout": layout,
                "client_host": client_host,
                "nodes": nodes,
                "delay_flags": [
                    f"--inject-latency={rng.choice(['0us', '500us', '2ms'])}",
                    "--inject-tail-delay=2s",
                    f"--inject-tail-probability={rng.choice([0.001, 0.01])}",
                ],
                "faults": draw_faults(rng, list(nodes), duration_s, arguments.fault_gap),
            }
        )
    plan = {"blocks": arguments.blocks, "workload": arguments.workload, "validators": validators}
    (arguments.plan / "plan.json").write_text(json.dumps(plan))


class Node:
    """One child process, which is restarted whenever it exits."""

    def __init__(self, name: str, command: list[str], log_path: Path, start_time: float) -> None:
        self.name, self.command, self.log_path = name, command, log_path
        self.start_time = start_time
        self.recovery_time: float | None = None
        self.start_process()

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def print_event(self, event: str) -> None:
        offset_s = round(time.time() - self.start_time, 3)
        print(json.dumps({"offset_s": offset_s, "node": self.name, "event": event}), flush=True)

    def inject_fault(self, fault: JsonObject) -> None:
        self.print_event(fault["action"])
        self.process.send_signal(signal.SIGSTOP if fault["action"] == "pause" else signal.SIGKILL)
        self.recovery_time = time.time() + fault["duration_s"]

    def poll_process(self) -> None:
        if self.recovery_time is None and self.process.poll() is not None:
            self.print_event(f"unexpected exit with status {self.process.returncode}")
            self.recovery_time = time.time() + 1
        if self.recovery_time is not None and time.time() >= self.recovery_time:
            self.recovery_time = None
            if self.process.poll() is None:
                self.process.send_signal(signal.SIGCONT)
            else:
                self.start_process()


def start_recorder(
    arguments: argparse.Namespace, plan: JsonObject, validator: JsonObject
) -> subprocess.Popen[bytes]:
    start_time = datetime.datetime.fromtimestamp(arguments.start_time, datetime.UTC)
    bundle = arguments.plan / validator["name"] / "bundles/client"
    command = [arguments.kiroa, "agreement", "record", "--dir", bundle, "--timeout=5m"]
    command += [f"--blocks={plan['blocks']}", f"--workload={plan['workload']}"]
    command += [f"--interval={INTERVAL_S}s", f"--start-time={start_time:%FT%TZ}"]
    path = arguments.output_directory / validator["name"]
    with Path(f"{path}.jsonl").open("w") as record, Path(f"{path}.log").open("w") as log:
        return subprocess.Popen(command, stdout=record, stderr=log)


def run_host(arguments: argparse.Namespace) -> None:
    plan = json.loads((arguments.plan / "plan.json").read_text())
    validator = next(v for v in plan["validators"] if arguments.host in v["nodes"].values())
    bundle = arguments.plan / validator["name"] / "bundles/hosts" / arguments.host
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    nodes = {}
    for name in [name for name, host in validator["nodes"].items() if host == arguments.host]:
        command = [arguments.kiroa, "node", "--dir", bundle, "--name", name]
        log_path = arguments.output_directory / f"{validator['name']}-{name}.log"
        nodes[name] = Node(name, command + validator["delay_flags"], log_path, arguments.start_time)
    is_client = arguments.host == validator["client_host"]
    recorders = [start_recorder(arguments, plan, validator)] if is_client else []
    faults = [fault for fault in validator["faults"] if fault["node"] in nodes]
    end_time = arguments.start_time + plan["blocks"] * INTERVAL_S + arguments.drain_timeout
    try:
        while time.time() < end_time:
            if faults and time.time() >= arguments.start_time + faults[0]["offset_s"]:
                fault = faults.pop(0)
                nodes[fault["node"]].inject_fault(fault)
            for node in nodes.values():
                node.poll_process()
            time.sleep(POLL_INTERVAL_S)
    finally:
        for process in recorders + [node.process for node in nodes.values()]:
            process.kill()
            process.wait()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kiroa", default="kiroa", help="path of the binary")
    parser.add_argument("--plan", type=Path, required=True, help="directory of the plan")
    commands = parser.add_subparsers(required=True)
    plan = commands.add_parser("plan")
    plan.set_defaults(function=create_plan)
    plan.add_argument("--client-hosts", type=Path, required=True, help="one for each validator")
    plan.add_argument("--worker-hosts", type=Path, required=True, help="for shards and state nodes")
    plan.add_argument("--genesis", required=True)
    plan.add_argument("--genesis-root", required=True)
    plan.add_argument("--workload", default="skewed")
    plan.add_argument("--blocks", type=int, default=200)
    plan.add_argument("--seed", type=int, default=1, help="seed of the layouts and faults")
    plan.add_argument("--fault-gap", type=float, default=20, help="mean seconds between faults")
    run = commands.add_parser("run")
    run.set_defaults(function=run_host)
    run.add_argument("--host", required=True)
    run.add_argument("--start-time", type=int, required=True, help="Unix time of block 1")
    run.add_argument(
        "--drain-timeout", type=float, default=120, help="seconds after the last block"
    )
    run.add_argument("--output-directory", type=Path, required=True)
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parsed_arguments = parse_arguments()
    parsed_arguments.function(parsed_arguments)
