"""Starts Kiroa nodes as separate processes in a temporary directory."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.parse
import urllib.request
from pathlib import Path
from typing import ClassVar

KIROA = shutil.which(os.environ.get("KIROA", "kiroa")) or "kiroa"
BASE_PORT = int(os.environ.get("KIROA_BASE_PORT", "20000"))
IS_CONTROL = "--control" in sys.argv
RESULT_FIELDS = ("height", "block_hash", "state_root", "receipts_root")


class SetupError(Exception):
    """A step that precedes the check failed."""


def run_command(*arguments, binary=None, is_checked=True, timeout=120, stdin=None):
    command = [str(binary or KIROA), *map(str, arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, input=stdin or ""
    )
    if is_checked and result.returncode:
        raise SetupError(
            f"{' '.join(command[1:3])} exited with {result.returncode}: {get_last_line(result.stderr)}"
        )
    return result


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def parse_rows(text):
    return [json.loads(line) for line in text.splitlines() if line.endswith("}")]


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(0.05)
    raise SetupError(f"timeout after {timeout} s: {description}")


class Workload:
    """A genesis file, a block file, and the reference's result for each height."""

    def __init__(
        self, root, block_count, transaction_count, account_count=2000, shape="uniform", seed=1
    ):
        self.root, self.options = root, (transaction_count, account_count, shape, seed)
        name = f"{shape}-{block_count}-{transaction_count}-{account_count}-{seed}"
        self.genesis, self.blocks = root / f"{name}.json", root / f"{name}.bin"
        self.generate_blocks(block_count, self.blocks, "--genesis", self.genesis)
        output = run_command(
            "reference", "--genesis", self.genesis, "--blocks", self.blocks, "--json", timeout=600
        ).stdout
        self.expected = {row["height"]: row for row in parse_rows(output)}

    def generate_blocks(self, block_count, path, *extra_arguments):
        transaction_count, account_count, shape, seed = self.options
        run_command(
            "generate",
            "--blocks",
            path,
            "--workload",
            shape,
            "--accounts",
            account_count,
            "--seed",
            seed,
            "--block-count",
            block_count,
            "--transactions",
            transaction_count,
            "--force",
            *extra_arguments,
            timeout=600,
        )

    def write_prefix(self, block_count):
        """Returns a file with heights 1 to block_count."""
        path = self.blocks.with_suffix(f".{block_count}.bin")
        if not path.exists():
            self.generate_blocks(block_count, path)
        return path

    def find_mismatch(self, rows):
        for row in rows:
            expected = self.expected[row["height"]]
            if any(
                row[field] != expected[field]
                for field in RESULT_FIELDS
                if field in row and field in expected
            ):
                return row
        return None


def write_block_range(workload, first_height, last_height):
    """Returns a block file with heights first_height to last_height of `workload`."""
    header_length = len(workload.write_prefix(0).read_bytes())
    content = workload.write_prefix(last_height).read_bytes()
    path = workload.blocks.with_suffix(f".{first_height}-{last_height}.bin")
    path.write_bytes(
        content[:header_length]
        + content[len(workload.write_prefix(first_height - 1).read_bytes()) :]
    )
    return path


def list_node_processes(supervisor):
    """Returns the process id of each node that `supervisor`, a `kiroa up` process, runs."""
    process_ids = {}
    for path in Path(f"/proc/{supervisor.pid}/task").glob("*/children"):
        for process_id in path.read_text().split():
            try:
                arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
            except OSError:
                continue
            if "--name" in arguments:
                process_ids[arguments[arguments.index("--name") + 1]] = int(process_id)
    return process_ids


def build_faulty_resolver(root, delay_seconds=None):
    """Returns a command prefix that preloads faulty_resolver.c, and the flag file whose existence enables the fault."""
    library, flag_path = root / "faulty_resolver.so", root / "resolver.flag"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-o",
            library,
            Path(__file__).with_name("faulty_resolver.c"),
            "-ldl",
        ],
        check=True,
    )
    delay = [] if delay_seconds is None else [f"RESOLVER_DELAY_SECONDS={delay_seconds}"]
    return ["env", f"LD_PRELOAD={library}", f"RESOLVER_FLAG={flag_path}", *delay], flag_path


def replace_file(path, content):
    """Replaces `path` atomically, as rsync does."""
    temporary_path = path.with_name(path.name + ".tmp")
    temporary_path.write_bytes(content)
    shutil.copymode(path, temporary_path)
    temporary_path.rename(path)


class Cluster:
    """Owns the node processes of one cluster directory."""

    instances: ClassVar[list] = []

    def __init__(
        self,
        directory,
        partitions=2,
        replicas=3,
        shards=2,
        coordinators=2,
        port_offset=0,
        settings=(),
    ):
        self.directory, self.processes, self.clients = directory, {}, []
        self.state_nodes = [f"state-{p}-{r}" for p in range(partitions) for r in range(replicas)]
        self.shards = [f"shard-{index}" for index in range(shards)]
        self.coordinators = [f"coordinator-{index}" for index in range(coordinators)]
        self.nodes = self.state_nodes + self.shards + self.coordinators
        self.layout = [
            f"--partitions={partitions}",
            f"--replicas={replicas}",
            f"--shards={shards}",
            f"--coordinators={coordinators}",
            f"--base-port={BASE_PORT + port_offset}",
            *(f"--set={setting}" for setting in settings),
        ]
        Cluster.instances.append(self)

    def create_from_genesis(self, genesis, binary=None):
        run_command(
            "init", "--dir", self.directory, "--genesis", genesis, *self.layout, binary=binary
        )
        return self

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def get_log_path(self, name):
        return self.directory.parent / f"{self.directory.name}.{name}.log"

    def read_log(self, name):
        return self.get_log_path(name).read_text()

    def start_nodes(self, names=None, *options, binary=None):
        for name in self.nodes if names is None else names:
            assert name not in self.processes, f"{name} is already running"
            with self.get_log_path(name).open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        str(binary or KIROA),
                        "node",
                        "--dir",
                        self.directory,
                        "--name",
                        name,
                        *options,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def signal_nodes(self, names, number):
        for name in names:
            self.processes[name].send_signal(number)

    def stop_nodes(self, names=None, number=signal.SIGKILL):
        names = list(self.processes if names is None else names)
        self.signal_nodes(names, number)
        for name in names:
            self.processes.pop(name).wait()

    def list_exited_nodes(self):
        return {
            name: process.returncode
            for name, process in self.processes.items()
            if process.poll() is not None
        }

    def get_status(self, binary=None):
        rows = parse_rows(
            run_command(
                "status", "--dir", self.directory, "--json", is_checked=False, binary=binary
            ).stdout
        )
        return rows[0] if rows else {}

    def wait_until_ready(self, binary=None, timeout=60):
        run_command(
            "status",
            "--dir",
            self.directory,
            "--wait",
            f"{timeout}s",
            binary=binary,
            timeout=timeout + 30,
        )

    def wait_until_voting(self, names=None, timeout=60):
        def are_voting():
            standings = {
                row["node"]: row["standing"] for row in self.get_status().get("replicas", [])
            }
            return all(standings.get(name) == "voting" for name in names or self.state_nodes)

        wait_until(are_voting, "replicas vote", timeout)

    def submit_blocks(self, path, *options, binary=None, is_checked=True):
        return run_command(
            "submit",
            "--dir",
            self.directory,
            "--blocks",
            path,
            "--json",
            *options,
            binary=binary,
            is_checked=is_checked,
            timeout=300,
        )

    def start_submit(self, path, *options, binary=None):
        """Returns the process, and a function that reads the results printed so far."""
        output_path = (
            self.directory.parent / f"{self.directory.name}.submit-{len(self.clients)}.jsonl"
        )
        with output_path.open("wb") as output, output_path.with_suffix(".log").open("wb") as log:
            process = subprocess.Popen(
                [
                    str(binary or KIROA),
                    "submit",
                    "--dir",
                    self.directory,
                    "--blocks",
                    path,
                    "--json",
                    *options,
                ],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=log,
            )
        process.log_path = output_path.with_suffix(".log")
        self.clients.append(process)
        return process, lambda: parse_rows(output_path.read_text())

    def export_snapshot(self, path, *options, binary=None):
        return run_command(
            "snapshot",
            "export",
            "--dir",
            self.directory,
            "--file",
            path,
            "--header",
            f"{path}.json",
            "--json",
            *options,
            binary=binary,
            is_checked=False,
            timeout=300,
        )

    def start_process(self, log_name, *command):
        """Starts `command`, which close() kills, and returns the process with its `log_path`."""
        log_path = self.directory.parent / f"{log_name}.log"
        with log_path.open("ab") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        process.log_path = log_path
        self.clients.append(process)
        return process

    def read_config(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())

    def start_prometheus(self):
        """Starts Prometheus as docs/monitoring.md describes, and returns a function that evaluates a query."""
        if not shutil.which("prometheus") or "KIROA_SOURCE" not in os.environ:
            raise SetupError("prometheus must be installed, and KIROA_SOURCE must name a checkout")
        for name in ("prometheus.yml", "alerts.yml"):
            shutil.copy(Path(os.environ["KIROA_SOURCE"]) / "monitoring" / name, self.directory)
        (self.directory / "targets.json").write_text(
            run_command("targets", "--dir", self.directory).stdout
        )
        address = f"127.0.0.1:{BASE_PORT + 49}"
        self.start_process(
            "prometheus",
            "prometheus",
            "--config.file",
            self.directory / "prometheus.yml",
            "--storage.tsdb.path",
            self.directory / "metrics",
            "--web.listen-address",
            address,
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def evaluate_query(query):
            try:
                with opener.open(
                    f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': query})}",
                    timeout=10,
                ) as reply:
                    return json.load(reply)["data"]["result"]
            except OSError:
                return []

        wait_until(
            lambda: len(evaluate_query("up == 1")) == len(self.nodes),
            "Prometheus scrapes every node",
        )
        return evaluate_query

    def close(self):
        for process in self.clients:
            process.kill()
            process.wait()
        self.stop_nodes()


def run_check(check):
    """Exits with the status that check(root) returns beside its message, or with 2 after an exception."""
    root = Path(tempfile.mkdtemp(prefix="kiroa-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        status, message = check(root)
    except SetupError as error:
        status, message = 2, f"set-up failed: {error}"
    except Exception as error:
        traceback.print_exc()
        status, message = 2, f"set-up failed: {error!r}"
    finally:
        for cluster in Cluster.instances:
            cluster.close()
        if os.environ.get("KIROA_KEEP"):
            print(f"kept {root}")
        else:
            shutil.rmtree(root)
    print(message)
    sys.exit(status)
