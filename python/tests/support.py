"""Test vectors, and clusters of child processes."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import grpc
from blake3 import blake3

import kiroa
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("KIROA_PROGRAM", REPOSITORY / "target/debug/kiroa")).resolve()
TIMEOUT_SECONDS = 120
"""Only a hung test reaches it."""
PORTS = range(2000, 10_000)
"""Below those of the Rust tests, and enough for over 100 concurrent clusters."""


def run_command(*arguments: object) -> str:
    """Runs `kiroa`, which must succeed, and returns its standard output."""
    command = [PROGRAM, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def wait_until(description: str, is_satisfied: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_satisfied():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.05)


def wait_for_changes(client: kiroa.Client, node: str, height: int) -> None:
    def has_changes() -> bool:
        request = kiroa_pb2.GetChangesRequest(start_height=height)
        with client.open_channel(node) as channel:
            try:
                return kiroa_pb2_grpc.StateStub(channel).GetChanges(request, TIMEOUT_SECONDS).blocks
            except grpc.RpcError:
                return False

    wait_until(f"{node} serves height {height}", has_changes)


def derive_synthetic_key(seed: int, index: int) -> kiroa.SigningKey:
    preimage = b"kiroa/synthetic/v1" + seed.to_bytes(8, "little") + index.to_bytes(8, "little")
    return kiroa.SigningKey(blake3(preimage).digest())


def reserve_ports(port_count: int, resources: ExitStack) -> int:
    """Returns the first of `port_count` free TCP ports.

    `resources` holds the UDP ports of the same numbers, so no other reservation overlaps them.
    """
    for base_port in random.sample(PORTS[:-port_count], 100):
        with ExitStack() as sockets:
            try:
                for port in range(base_port, base_port + port_count):
                    udp_socket = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    udp_socket.bind(("127.0.0.1", port))
                    socket.create_server(("", port)).close()
            except OSError:
                continue
            resources.push(sockets.pop_all())
            return base_port
    raise OSError(f"found no {port_count} consecutive free ports")


def start_process(command: list, log_path: Path, resources: ExitStack, **options):
    """Starts `command`, which is killed when `resources` closes."""
    with log_path.open("a") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log, **options)
    resources.callback(process.wait)
    resources.callback(process.kill)
    return process


class Vector:
    """A directory of testdata/vectors. `expected` is indexed by height."""

    def __init__(self, name: str) -> None:
        self.directory = REPOSITORY / "testdata/vectors" / name
        self.genesis_path = self.directory / "genesis.json"
        self.genesis = json.loads(self.genesis_path.read_text())
        self.blocks = list(kiroa.read_block_file(self.directory / "blocks.bin"))
        lines = (self.directory / "expected.jsonl").read_text().splitlines()
        self.expected = [json.loads(line) for line in lines]

    def assert_results(self, results: list[kiroa.BlockResult], heights: range) -> None:
        assert [result.header.height for result in results] == list(heights)
        for result in results:
            expected = self.expected[result.header.height]
            for field in ("block_hash", "state_root", "receipts_root"):
                assert getattr(result.header, field).hex() == expected[field]
            assert result.list_statuses() == expected["statuses"]


class Cluster:
    """A cluster with one child process for each node, all ended when `resources` closes."""

    def __init__(self, directory: Path, genesis: Path, flags: str, resources: ExitStack) -> None:
        self.directory, self.resources = directory, resources
        self.processes: dict[str, subprocess.Popen] = {}
        arguments = ["--dir", directory, "--base-port", reserve_ports(24, resources)]
        run_command("init", "--genesis", genesis, *arguments, *flags.split())
        self.nodes = sorted(path.stem for path in directory.glob("credentials/*-*.crt"))

    def start_node(self, node: str, *flags: str, directory: Path | None = None) -> None:
        command = [
            PROGRAM,
            "node",
            "--log-json",
            "--dir",
            directory or self.directory,
            "--name",
            node,
        ]
        command += flags
        environment = os.environ | {"KIROA_LOG": "info,kiroa_node::telemetry=debug"}
        log_path = self.directory / f"{node}.log"
        self.processes[node] = start_process(command, log_path, self.resources, env=environment)

    def start_all_nodes(self) -> None:
        """Starts every node and waits until all take part."""
        for node in self.nodes:
            self.start_node(node)
        self.wait_until_healthy()

    def wait_until_healthy(self) -> None:
        """Waits until every replica votes, every shard is usable and every node listens."""
        client = self.open_client()
        shard_count = sum(node.startswith("shard") for node in self.nodes)

        def is_healthy() -> bool:
            status = client.wait_until_ready()
            standings = set(status.replica_standings.values())
            return standings == {"voting"} and len(status.usable_shards) == shard_count

        wait_until("the cluster is healthy", is_healthy)
        # The status does not cover a standby.
        for node in self.nodes:
            with client.open_channel(node) as channel:
                grpc.channel_ready_future(channel).result(TIMEOUT_SECONDS)

    def kill_node(self, node: str) -> None:
        self.processes[node].kill()
        self.processes[node].wait()

    def pause_node(self, node: str) -> None:
        """Returns once every thread of `node` has stopped, which can be long after the signal."""
        process = self.processes[node]
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume_node(self, node: str) -> None:
        self.processes[node].send_signal(signal.SIGCONT)

    def copy_client_directory(self, name: str) -> Path:
        """Returns a copy of the cluster directory, which neither gets nor publishes a change."""
        ignore = shutil.ignore_patterns("data", "*.log")
        return shutil.copytree(self.directory, self.directory.with_name(name), ignore=ignore)

    def open_client(self, timeout: float = TIMEOUT_SECONDS, **options) -> kiroa.Client:
        client = kiroa.Client(self.directory, timeout=timeout, **options)
        return self.resources.enter_context(client)
