"""A cluster of separate `kiroa node` processes on loopback, with plain gRPC stubs and optional proxies."""

import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

import grpc
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1 import kiroa_pb2_grpc as stubs

from ledger_model import compute_digest, create_genesis
from proxy import Proxy, Route
from volatile_disk import VolatileDisks

KIROA = os.environ.get("KIROA", "kiroa")
BASE_PORT = int(os.environ.get("KIROA_BASE_PORT", "7400"))
CLIENT = "client"
# The ports of the nodes; those of the proxy follow.
NODE_PORT_COUNT = 150
SERVING_RESPONSE = b"\x08\x01"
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
    return (header.version.height, header.version.lineage, header.block_hash, header.state_root, header.receipts_root)


def parse_result(result):
    return (parse_header(result.header), result.receipts if result.HasField("receipts") else None)


def parse_error(error):
    trailers = dict(error.trailing_metadata() or ())
    parsed = {"code": error.code().name, "kind": None, "message": (error.details() or "")[:300], "fields": None}
    # If the caller's own deadline expires while trailers arrive, gRPC replaces their code.
    if "kiroa-error-bin" in trailers and "Deadline Exceeded" not in parsed["message"]:
        detail = proto.Error.FromString(trailers["kiroa-error-bin"])
        parsed.update(kind=detail.kind, fields=json.loads(detail.fields_json), is_retryable=detail.is_retryable, trailer=trailers.get("kiroa-retryable"))
    return parsed


def cut_runs(block, max_transactions):
    """Returns an UploadRunRequest for each run. No run spans two batches."""
    requests = []
    for batch, encoded in zip(block.batches, block.encode_batches()):
        start, end = 0, 4
        for index in range(0, max(len(batch), 1), max_transactions):
            end += sum(4 + len(it) for it in batch[index : index + max_transactions])
            requests.append(
                proto.UploadRunRequest(
                    height=block.height, batch_bytes=len(encoded), batch_offset=start, content=encoded[start:end], is_descriptor_requested=True
                )
            )
            start = end
    return requests


def describe_whole_batches(block):
    """Returns a manifest with one run for each batch, without uploading any."""
    runs = [
        proto.ManifestRun(run_descriptor=b"\0" + struct.pack("<I", len(batch)) + compute_digest(encoded), byte_count=len(encoded))
        for batch, encoded in zip(block.batches, block.encode_batches())
    ]
    return proto.Block(manifest=proto.Manifest(height=block.height, fee_recipient=block.fee_recipient, runs=runs))


def wait_until(predicate, timeout_s, interval_s=0.02):
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return value


def replace_file(path, content):
    """Replaces `path` atomically, unless it already has `content`."""
    if not path.exists() or path.read_bytes() != content:
        temporary = path.with_name(path.name + ".new")
        temporary.touch(0o600)
        temporary.write_bytes(content)
        temporary.rename(path)


class Cluster:
    """With `has_proxy` or `has_party_directories`, each node and the client has its own copy of cluster.toml, which `publish_revision` updates."""

    draw_tuning, stale_config_share, party_tunings, stale_parties = None, 0, {}, {}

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
        has_party_directories=False,
        rules="1",
        has_volatile_disks=False,
        snapshot=None,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="kiroa-history-"))
        self.directory, self.keep_directory = self.root / "cluster", keep_directory
        self.node_options = ["--enable-fault-control", *node_options]
        self.processes, self.channels, self.proxy, self.routes, self.ports = {}, {}, None, {}, {}
        self.lock, self.has_party_directories = threading.RLock(), has_party_directories or has_proxy
        self.client_directory, self.volatile_disks = self.get_party_directory(CLIENT), has_volatile_disks and VolatileDisks(self.root)
        (self.root / "genesis.json").write_text(json.dumps(create_genesis(account_count)))
        source = (
            ["snapshot", "import", "--file", snapshot, "--header", snapshot.with_suffix(".json")]
            if snapshot
            else ["init", "--genesis", self.root / "genesis.json"]
        )
        command = [
            KIROA,
            *source,
            "--dir",
            self.directory,
            f"--coordinators={coordinators}",
            f"--shards={shards}",
            f"--partitions={partitions}",
            f"--replicas={replicas}",
            f"--base-port={BASE_PORT}",
            f"--rules={rules}",
            *(f"--set={it}" for it in settings),
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode:
            shutil.rmtree(self.root)
            raise SetupError(f"kiroa init failed: {result.stderr}")
        if has_proxy:
            self.proxy = Proxy([], 1, worker_count=2)
        self.load_revision()

    def get_party_directory(self, party):
        return self.root / "parties" / party if self.has_party_directories else self.directory

    def load_revision(self):
        """Reads the operator's directory, and publishes it to the client. Call it only while no command changes that directory."""
        with self.lock:
            self.text = (self.directory / "cluster.toml").read_text()
            self.config = config = tomllib.loads(self.text)
            self.credentials = {path.name: path.read_bytes() for path in (self.directory / "credentials").iterdir() if path.is_file()}
            self.metadata = [("kiroa-history-id", config.get("history_id", config["cluster_id"]))]
            if self.proxy:
                self.add_routes()
            self.ports |= {name: self.get_port(CLIENT, name) for name in config["nodes"]}
            targets = config.get("targets") or [{"replicas": range(config["replicas"])}] * config["partitions"]

            def list_names(targets, *keys):
                return [[f"state-{partition}-{index}" for key in keys for index in target.get(key, [])] for partition, target in enumerate(targets)]

            def list_role(prefix):
                return sorted((name for name in config["nodes"] if name.startswith(prefix)), key=lambda name: [int(it) for it in name.split("-")[1:]])

            # `partitions` has the replicas that should vote, and `groups` every replica of each child or parent partition.
            self.partitions, self.spares = list_names(targets, "replicas"), sum(list_names(targets, "spares"), [])
            self.groups = list_names(targets, "replicas", "spares", "leaving") + list_names(config.get("parents", []), "replicas", "spares", "leaving")
            self.coordinators, self.shards, self.replicas = list_role("coordinator"), list_role("shard"), list_role("state")
            self.leaving = set(self.replicas) - {*sum(self.partitions, []), *self.spares}
            self.names = self.replicas + self.shards + self.coordinators
            self.publish_revision(CLIENT)

    def add_routes(self):
        nodes, routes = self.config["nodes"], []
        for party in [*nodes, CLIENT]:
            for name, node in nodes.items():
                if name != party and (party, node["port"]) not in self.routes:
                    routes.append(Route(party, name, BASE_PORT + NODE_PORT_COUNT + len(self.routes), node["port"]))
                    self.routes[party, node["port"]] = routes[-1].proxy_port
        self.proxy.add_routes(routes)

    def get_port(self, party, name):
        port = self.config["nodes"][name]["port"]
        return self.routes.get((party, port), port)

    def publish_revision(self, party):
        """Gives `party` the loaded revision. With a proxy, every other node's port in it is a listener of the proxy."""
        if not self.has_party_directories:
            return
        with self.lock:
            directory = self.get_party_directory(party)
            if not directory.exists():
                (directory / "credentials").mkdir(parents=True)
                for entry in ("genesis.json", "data"):
                    (directory / entry).symlink_to(self.directory / entry)
            for file in ["ca.crt", *(f"{holder}.{suffix}" for holder in (["admin", "query"] if party == CLIENT else [party]) for suffix in ("crt", "key"))]:
                if file in self.credentials:
                    replace_file(directory / "credentials" / file, self.credentials[file])
            text = re.sub(r"(?m)^port = (\d+)$", lambda match: f"port = {self.routes.get((party, int(match[1])), match[1])}", self.text)
            if tuning := self.party_tunings.get(party):
                settings = {f"{section}.{name}": value for section, table in self.config.get("tuning", {}).items() for name, value in table.items()} | tuning
                text = re.sub(r"(?m)^\[tuning\.\w+\]\n(\w.*\n)*", "", text)
                for section in sorted({name.split(".")[0] for name in settings}):
                    text += f"\n[tuning.{section}]\n" + "".join(
                        f"{name.split('.')[1]} = {json.dumps(value)}\n" for name, value in settings.items() if name.startswith(section + ".")
                    )
            replace_file(directory / "cluster.toml", text.encode())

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
        with self.lock:
            processes, self.processes, self.names = list(self.processes.values()), {}, []
        for process in processes:
            process.kill()
            process.wait()
        if self.proxy:
            self.proxy.close()
        if self.keep_directory:
            Path(self.keep_directory).mkdir(parents=True, exist_ok=True)
            for log in self.root.glob("*.log"):
                shutil.copy(log, self.keep_directory)
        shutil.rmtree(self.root, ignore_errors=True)

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def read_log(self, name):
        return (self.root / f"{name}.log").read_text(errors="replace")

    def start_process(self, name, arguments):
        environment = self.volatile_disks.create_environment(name) if self.volatile_disks and name.startswith("state") else None
        with (self.root / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [KIROA, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True
            )

    def start_node(self, name):
        """Starts `name` with the loaded revision, unless that revision lacks it."""
        with self.lock:
            if name in self.names:
                if self.draw_tuning:
                    self.party_tunings[name] = self.draw_tuning()
                    with (self.root / f"{name}.log").open("a") as log:
                        print("TUNING", self.party_tunings[name], file=log)
                if (
                    self.get_party_directory(name).exists()
                    and random.random() < self.stale_config_share
                    and name.startswith(("state", "coordinator"))
                    and name not in self.leaving
                ):
                    timer = threading.Timer(random.uniform(1, 6), self.publish_revision, [name])
                    timer.daemon = True
                    timer.start()
                else:
                    self.publish_revision(name)
                self.start_process(name, ["node", "--dir", self.get_party_directory(name), "--name", name, *self.node_options])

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
        files = [self.credentials[file] for file in ("ca.crt", "admin.key", "admin.crt")]
        options = [*CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", f"{name}.node.kiroa")]
        return grpc.secure_channel(f"127.0.0.1:{port or self.ports[name]}", grpc.ssl_channel_credentials(*files), options)

    def get_stub(self, name, purpose="query"):
        key = (name, purpose, self.ports[name])
        if key not in self.channels:
            stub_types = {
                "admin": stubs.AdminStub,
                "diagnostics": stubs.DiagnosticsStub,
                "health": lambda channel: channel.unary_unary("/grpc.health.v1.Health/Check"),
            }
            stub_type = stub_types.get(purpose) or {"co": stubs.CoordinatorStub, "sh": stubs.ShardStub, "st": stubs.StateStub}[name[:2]]
            self.channels[key] = stub_type(self.open_channel(name))
        return self.channels[key]

    def get_status(self, name, timeout_s=0.5):
        try:
            return self.get_stub(name, "status").GetStatus(proto.GetStatusRequest(), timeout=timeout_s)
        except grpc.RpcError:
            return None

    def find_leader(self):
        """Returns the name and status of the active coordinator with the highest epoch, or None."""
        statuses = [(name, self.get_status(name)) for name in self.coordinators]
        return max((it for it in statuses if it[1] and it[1].is_active), key=lambda it: it[1].epoch, default=None)

    def is_voting(self, name):
        """Returns the answer of the gRPC health service, which is also true for a spare that does not vote."""
        try:
            return self.get_stub(name, "health")(b"", timeout=0.5) == SERVING_RESPONSE
        except grpc.RpcError:
            return False

    def is_healthy(self):
        leader = self.find_leader()
        return (
            bool(leader)
            and not leader[1].HasField("problem")
            and len(leader[1].usable_shards) == len(self.shards)
            and all(map(self.is_voting, sum(self.partitions, [])))
        )

    def set_faults(self, name, inbound=(), outbound=(), timeout_s=2):
        self.get_stub(name, "admin").SetFaults(proto.SetFaultsRequest(blocked_inbound_peers=inbound, blocked_outbound_peers=outbound), timeout=timeout_s)

    def submit_contents(self, contents, name=None, timeout_s=30, acknowledged_height=None):
        """Sends `contents` on one stream. Returns the results, and the error that ended the stream or None.

        The first block's parent is the committed block up to `acknowledged_height`, by default the coordinator's committed height.
        """
        results, name = [], name or self.find_leader()[0]
        if acknowledged_height is None:
            status = self.get_status(name)
            acknowledged_height = status.committed.version.height if status else 0
        requests = (proto.SubmitRequest(block=it, acknowledged_height=acknowledged_height) for it in contents)
        try:
            for result in self.get_stub(name, "submit").SubmitBlocks(requests, timeout=timeout_s, metadata=self.metadata):
                results.append(parse_result(result))
        except grpc.RpcError as error:
            return results, parse_error(error)
        return results, None

    def commit_blocks(self, blocks, timeout_s=60):
        """Submits `blocks` until each has a result, and returns the results."""
        results, error, deadline = [], None, time.monotonic() + timeout_s
        while len(results) < len(blocks):
            if time.monotonic() > deadline:
                raise SetupError(f"block {blocks[len(results)].height} did not commit within {timeout_s} s: {error}")
            if leader := self.find_leader():
                new_results, error = self.submit_contents([proto.Block(encoded=it.encode()) for it in blocks[len(results) :]], leader[0])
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
