"""Set-up that the scripts of this directory share: a workload, clusters of separate processes, and backups."""

import contextlib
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
import traceback
from pathlib import Path

KIROA = os.environ["KIROA"]
BASE_PORT = int(os.environ.get("KIROA_BASE_PORT", 18000))
IS_CONTROL = "--control" in sys.argv
BLOCK_FILE_MAGIC = b"KIROABK1"
PROCESSES = []


class SetupError(Exception):
    """A step before the check has failed."""


def run_kiroa(*arguments, binary=None, is_checked=True, timeout=120):
    command = [str(binary or KIROA), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)
    if is_checked and result.returncode != 0:
        raise SetupError(f"kiroa {' '.join(command[1:])} exited with {result.returncode}: {result.stderr[-800:]}")
    return result


def start_kiroa(log_path, *arguments, binary=None):
    with open(log_path, "ab") as log:
        command = [str(binary or KIROA), *map(str, arguments)]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    PROCESSES.append(process)
    return process


def stop_process(process, signal_number=signal.SIGKILL):
    if process.poll() is None:
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(signal_number)
    return process.wait(timeout=60)


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def parse_rows(text):
    return [json.loads(line) for line in text.splitlines() if line.startswith("{") and line.endswith("}")]


def poll_until(predicate, timeout):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.1)
    return None


def wait_until(predicate, description, timeout=60):
    if result := poll_until(predicate, timeout):
        return result
    raise SetupError(f"timeout after {timeout} s: {description}")


def split_block_file(data):
    blocks, offset = [], len(BLOCK_FILE_MAGIC)
    while offset < len(data):
        start = offset
        (batch_count,) = struct.unpack_from("<I", data, offset + 40)
        offset += 44
        for _ in range(batch_count):
            offset += 4 + struct.unpack_from("<I", data, offset)[0]
        blocks.append(data[start:offset])
    return blocks


class Workload:
    """A genesis file, blocks, and the result of `kiroa reference` for each height."""

    def __init__(self, directory, block_count, transaction_count=20, account_count=2000, shape="uniform", rules=None, name="workload", seed=1):
        self.directory, self.name = directory, name
        self.genesis, self.block_file = directory / f"{name}.json", directory / f"{name}.bin"
        rules_options = ["--rules", rules] if rules else []
        run_kiroa(
            "generate",
            "--genesis",
            self.genesis,
            "--blocks",
            self.block_file,
            "--workload",
            shape,
            "--accounts",
            account_count,
            "--signers",
            min(account_count, 5000),
            "--block-count",
            block_count,
            "--transactions",
            transaction_count,
            "--seed",
            seed,
            *rules_options,
        )
        self.blocks = split_block_file(self.block_file.read_bytes())
        self.expected = self.run_reference(*rules_options)

    def run_reference(self, *options):
        result = run_kiroa("reference", "--genesis", self.genesis, "--blocks", self.block_file, "--json", *options)
        return {row["height"]: row for row in parse_rows(result.stdout)}

    def write_blocks(self, first_height, last_height):
        path = self.directory / f"{self.name}-{first_height}-{last_height}.bin"
        path.write_bytes(BLOCK_FILE_MAGIC + b"".join(self.blocks[first_height - 1 : last_height]))
        return path

    def list_wrong_heights(self, rows):
        return [row["height"] for row in rows if row["state_root"] != self.expected[row["height"]]["state_root"]]


def format_layout(port_offset=0, partitions=2, replicas=1, shards=1, coordinators=1, settings=()):
    return [
        "--base-port",
        BASE_PORT + port_offset,
        "--partitions",
        partitions,
        "--replicas",
        replicas,
        "--shards",
        shards,
        "--coordinators",
        coordinators,
        *(f"--set={setting}" for setting in settings),
    ]


class Cluster:
    """The node processes of one cluster directory. With host bundles, each node runs from a copy of its bundle."""

    def __init__(self, directory, binary=None):
        self.directory, self.binary, self.processes = Path(directory), binary, {}

    def run_command(self, *arguments, **options):
        """Inserts --dir after the name of the command."""
        index = 2 if arguments[0] in ("snapshot", "agreement") else 1
        options.setdefault("binary", self.binary)
        return run_kiroa(*arguments[:index], "--dir", self.directory, *arguments[index:], **options)

    def read_config(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())

    def list_nodes(self, prefix=""):
        return [name for name in self.read_config()["nodes"] if name.startswith(prefix)]

    def get_host_directory(self, host):
        return self.directory.parent / f"{self.directory.name}-{host}"

    def get_node_directory(self, name):
        if not (self.directory / "bundles/hosts").exists():
            return self.directory
        return self.get_host_directory(self.read_config()["nodes"][name]["host"])

    def publish_bundles(self, excluded_hosts=()):
        """Installs the bundle of a new host, and copies all but `data` to any other."""
        for bundle in sorted(self.directory.glob("bundles/hosts/*")):
            destination = self.get_host_directory(bundle.name)
            if bundle.name in excluded_hosts:
                continue
            if not destination.exists():
                shutil.copytree(bundle, destination)
            else:
                copy_bundle(bundle, destination)

    def get_log_path(self, name):
        return self.directory.parent / f"{self.directory.name}.{name}.log"

    def read_log(self, name):
        return self.get_log_path(name).read_text(errors="replace")

    def start_nodes(self, names=None, options=()):
        """Without `names`, starts each node of cluster.toml that has no process."""
        for name in [it for it in self.list_nodes() if it not in self.processes] if names is None else names:
            self.processes[name] = start_kiroa(
                self.get_log_path(name), "node", "--dir", self.get_node_directory(name), "--name", name, *options, binary=self.binary
            )
        return self

    def stop_nodes(self, names=None, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in list(self.processes if names is None else names)]
        for process in processes:
            if process.poll() is None:
                process.send_signal(signal_number)
        return [process.wait(timeout=60) for process in processes]

    def list_exited_nodes(self):
        return {name: process.returncode for name, process in self.processes.items() if process.poll() is not None}

    def get_status(self):
        return (parse_rows(self.run_command("status", "--json", is_checked=False).stdout) or [{}])[0]

    def wait_until_ready(self, timeout=60):
        self.run_command("status", "--wait", f"{timeout}s", timeout=timeout + 30)
        return self

    def wait_until_voting(self, timeout=60):
        def are_voting():
            status = self.get_status()
            return status.get("is_ready") and all(row["standing"] == "voting" for row in status["replicas"])

        wait_until(are_voting, "every replica votes", timeout)
        return self

    def submit_blocks(self, path, *options, **run_options):
        return parse_rows(self.run_command("submit", "--blocks", path, "--json", *options, **run_options).stdout)

    def wait_until_dropped(self, height):
        """Waits until no replica retains the block of `height`."""
        is_dropped = lambda: self.run_command("receipts", "--height", height, is_checked=False).returncode != 0
        wait_until(is_dropped, f"the replicas drop block {height}")

    def set_rules(self, schedule):
        """Step 2 of "Change an existing chain" in docs/administration.md, without the publication."""
        path = self.directory / "cluster.toml"
        text = re.sub(r"(?m)^rules = .*\n", "", path.read_text())
        temporary_path = path.with_name("cluster.toml.edited")
        temporary_path.write_text(re.sub(r"(?m)^version = ", f'rules = "{schedule}"\nversion = ', text, count=1))
        temporary_path.replace(path)
        self.run_command("cluster", "update")


def copy_bundle(source, destination):
    """Replaces cluster.toml and the credentials of `destination` atomically, file by file, as rsync does."""
    for path in [source / "cluster.toml", *sorted((source / "credentials").iterdir())]:
        target = destination / path.relative_to(source)
        shutil.copy2(path, f"{target}.tmp")
        os.replace(f"{target}.tmp", target)


def create_cluster(directory, genesis, *options, binary=None):
    run_kiroa("init", "--dir", directory, "--genesis", genesis, *options, binary=binary)
    cluster = Cluster(directory, binary)
    cluster.publish_bundles()
    return cluster


def run_script(run_case):
    """`run_case` takes a directory, and returns whether the bug showed and a description."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        try:
            has_bug, description = run_case(Path(directory))
            exit_code, line = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {description}"
        except Exception as error:
            traceback.print_exc(file=sys.stdout)
            exit_code, line = 2, f"SET-UP FAILED: {error}"
        finally:
            for process in PROCESSES:
                stop_process(process)
    print(" ".join(line.split()))
    sys.exit(exit_code)
