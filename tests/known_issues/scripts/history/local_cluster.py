"""A cluster of separate `kiroa node` processes on loopback, with plain gRPC stubs and optional proxies."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import grpc
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1 import kiroa_pb2_grpc as stubs
from ledger_model import compute_digest, create_genesis
from proxy import Proxy, Route

KIROA = os.environ.get("KIROA", "kiroa")
BASE_PORT = int(os.environ.get("KIROA_BASE_PORT", "7400"))
CLIENT = "client"
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 128 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
]
NICENESS_SETTINGS = ["threads.critical_nice=0", "threads.bulk_nice=0", "threads.background_nice=0"]


class SetupError(Exception):
    pass


def parse_header(header):
    return (
        header.version.height,
        header.version.lineage,
        header.block_hash,
        header.state_root,
        header.receipts_root,
    )


def parse_result(result):
    return (parse_header(result.header), result.receipts if result.HasField("receipts") else None)


def parse_error(error):
    trailers = dict(error.trailing_metadata() or ())
    parsed = {
        "code": error.code().name,
        "kind": None,
        "message": (error.details() or "")[:300],
        "fields": None,
    }
    if "kiroa-error-bin" in trailers:
        detail = proto.Error.FromString(trailers["kiroa-error-bin"])
        parsed.update(
            kind=detail.kind,
            fields=json.loads(detail.fields_json),
            is_retryable=detail.is_retryable,
            trailer=trailers.get("kiroa-retryable"),
        )
    return parsed


def cut_runs(block, max_transactions):
    """Returns an UploadRunRequest for each run. No run spans two batches."""
    requests = []
    for batch, encoded in zip(block.batches, block.encode_batches(), strict=False):
        start, end = 0, 4
        for index in range(0, max(len(batch), 1), max_transactions):
            end += sum(4 + len(it) for it in batch[index : index + max_transactions])
            requests.append(
                proto.UploadRunRequest(
                    height=block.height,
                    batch_bytes=len(encoded),
                    batch_offset=start,
                    content=encoded[start:end],
                    is_descriptor_requested=True,
                )
            )
            start = end
    return requests


def describe_whole_batches(block):
    """Returns a manifest with one run for each batch, without uploading any."""
    runs = [
        proto.ManifestRun(
            run_descriptor=b"\0" + struct.pack("<I", len(batch)) + compute_digest(encoded),
            byte_count=len(encoded),
        )
        for batch, encoded in zip(block.batches, block.encode_batches(), strict=False)
    ]
    return proto.Block(
        manifest=proto.Manifest(height=block.height, fee_recipient=block.fee_recipient, runs=runs)
    )


def wait_until(predicate, timeout_s, interval_s=0.02):
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


class Cluster:
    def __init__(
        self,
        coordinators=1,
        shards=2,
        partitions=1,
        replicas=1,
        settings=(),
        account_count=1000,
        has_proxy=False,
        node_options=(),
        keep_directory=None,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="kiroa-history-"))
        self.directory, self.keep_directory = self.root / "cluster", keep_directory
        self.node_options = ["--enable-fault-control", *node_options]
        self.coordinators = [f"coordinator-{index}" for index in range(coordinators)]
        self.shards = [f"shard-{index}" for index in range(shards)]
        self.partitions = [
            [f"state-{partition}-{replica}" for replica in range(replicas)]
            for partition in range(partitions)
        ]
        self.replicas = [name for partition in self.partitions for name in partition]
        self.names = self.replicas + self.shards + self.coordinators
        self.processes, self.channels, self.proxy, self.client_directory = (
            {},
            {},
            None,
            self.directory,
        )
        self.node_directories = dict.fromkeys(self.names, self.directory)
        (self.root / "genesis.json").write_text(json.dumps(create_genesis(account_count)))
        command = [
            KIROA,
            "init",
            "--dir",
            self.directory,
            "--genesis",
            self.root / "genesis.json",
            f"--coordinators={coordinators}",
            f"--shards={shards}",
            f"--partitions={partitions}",
            f"--replicas={replicas}",
            f"--base-port={BASE_PORT}",
            *(f"--set={it}" for it in settings),
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            shutil.rmtree(self.root)
            raise SetupError(f"kiroa init failed: {result.stderr}")
        if has_proxy:
            self.start_proxy()
        self.ports = {
            name: node["port"]
            for name, node in tomllib.loads((self.client_directory / "cluster.toml").read_text())[
                "nodes"
            ].items()
        }

    def start_proxy(self):
        """Gives each party a cluster.toml in which every other node's port is a listener of the proxy."""
        text = (self.directory / "cluster.toml").read_text()
        ports = {name: node["port"] for name, node in tomllib.loads(text)["nodes"].items()}
        routes = []
        for party in [*self.names, CLIENT]:
            mapping = {ports[party]: ports[party]} if party in ports else {}
            for name in self.names:
                if name != party:
                    routes.append(
                        Route(party, name, BASE_PORT + len(ports) + len(routes), ports[name])
                    )
                    mapping[ports[name]] = routes[-1].proxy_port
            directory = self.root / "parties" / party
            directory.mkdir(parents=True)
            (directory / "cluster.toml").write_text(
                re.sub(
                    r"(?m)^port = (\d+)$",
                    lambda match, mapping=mapping: f"port = {mapping[int(match[1])]}",
                    text,
                )
            )
            for entry in ("credentials", "genesis.json", "data"):
                (directory / entry).symlink_to(self.directory / entry)
            self.node_directories[party] = directory
        self.client_directory = self.node_directories.pop(CLIENT)
        self.proxy = Proxy(routes, 1, worker_count=2)

    def __enter__(self):
        try:
            for name in self.names:
                self.start_node(name)
            if not wait_until(self.is_healthy, 60):
                raise SetupError("the cluster is not healthy within 60 s")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in list(self.processes.values()):
            process.kill()
            process.wait()
        if self.proxy:
            self.proxy.close()
        if self.keep_directory:
            Path(self.keep_directory).mkdir(parents=True, exist_ok=True)
            for log in self.root.glob("*.log"):
                shutil.copy(log, self.keep_directory)
        shutil.rmtree(self.root)

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def start_node(self, name):
        with (self.root / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [
                    KIROA,
                    "node",
                    "--dir",
                    self.node_directories[name],
                    "--name",
                    name,
                    *self.node_options,
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop_node(self, name, signal_number=signal.SIGKILL):
        """Returns the exit status if the node had already exited."""
        process = self.processes[name]
        status = process.poll()
        process.send_signal(signal_number)
        process.wait(60)
        del self.processes[name]
        return status

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def open_channel(self, name, port=None):
        files = [
            (self.directory / "credentials" / file).read_bytes()
            for file in ("ca.crt", "admin.key", "admin.crt")
        ]
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", f"{name}.node.kiroa")]
        return grpc.secure_channel(
            f"127.0.0.1:{port or self.ports[name]}", grpc.ssl_channel_credentials(*files), options
        )

    def get_stub(self, name, purpose="query"):
        if (name, purpose) not in self.channels:
            stub_type = (
                stubs.AdminStub
                if purpose == "admin"
                else {"co": stubs.CoordinatorStub, "sh": stubs.ShardStub, "st": stubs.StateStub}[
                    name[:2]
                ]
            )
            self.channels[name, purpose] = stub_type(self.open_channel(name))
        return self.channels[name, purpose]

    def get_status(self, name, timeout_s=0.5):
        try:
            return self.get_stub(name, "status").GetStatus(
                proto.GetStatusRequest(), timeout=timeout_s
            )
        except grpc.RpcError:
            return None

    def find_leader(self):
        """Returns the name and status of the active coordinator with the highest epoch, or None."""
        statuses = [(name, self.get_status(name)) for name in self.coordinators]
        return max(
            (it for it in statuses if it[1] and it[1].is_active),
            key=lambda it: it[1].epoch,
            default=None,
        )

    def get_evidence(self, name):
        try:
            return self.get_stub(name).GetDiskEvidence(proto.GetDiskEvidenceRequest(), timeout=0.5)
        except grpc.RpcError:
            return None

    def is_voting(self, name):
        evidence = self.get_evidence(name)
        return bool(evidence) and evidence.standing == proto.STANDING_VOTING

    def is_healthy(self):
        leader = self.find_leader()
        return (
            bool(leader)
            and not leader[1].HasField("problem")
            and len(leader[1].usable_shards) == len(self.shards)
            and all(map(self.is_voting, self.replicas))
        )

    def set_faults(self, name, inbound=(), outbound=(), timeout_s=2):
        self.get_stub(name, "admin").SetFaults(
            proto.SetFaultsRequest(blocked_inbound_peers=inbound, blocked_outbound_peers=outbound),
            timeout=timeout_s,
        )

    def submit_contents(self, contents, name=None, timeout_s=30):
        """Sends `contents` on one stream. Returns the results, and the error that ended the stream or None."""
        results = []
        try:
            for result in self.get_stub(name or self.find_leader()[0], "submit").SubmitBlocks(
                (proto.SubmitRequest(block=it) for it in contents), timeout=timeout_s
            ):
                results.append(parse_result(result))
        except grpc.RpcError as error:
            return results, parse_error(error)
        return results, None

    def commit_blocks(self, blocks, timeout_s=60):
        """Submits `blocks` until each has a result, and returns the results."""
        results, error, deadline = [], None, time.monotonic() + timeout_s
        while len(results) < len(blocks):
            if time.monotonic() > deadline:
                raise SetupError(
                    f"block {blocks[len(results)].height} did not commit within {timeout_s} s: {error}"
                )
            if leader := self.find_leader():
                new_results, error = self.submit_contents(
                    [proto.Block(encoded=it.encode()) for it in blocks[len(results) :]], leader[0]
                )
                results += new_results
            if len(results) < len(blocks):
                time.sleep(0.05)
        return results


def run_scenario(scenario):
    """Runs `scenario(is_control)`, which returns (is_violated, description), and exits with 1, 0 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_violated, description = scenario("--control" in sys.argv)
    except Exception as error:
        print(f"SETUP FAILED: {type(error).__name__}: {error}", flush=True)
        os._exit(2)
    print(("BUG: " if is_violated else "OK: ") + description, flush=True)
    os._exit(int(is_violated))
