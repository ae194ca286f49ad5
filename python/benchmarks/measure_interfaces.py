"""Times every way to submit and read blocks, on the same `skewed` blocks.

Each way of submitting gets a new local cluster with three replicas and 1.5 ms of latency each way,
and must end at the reference's state root. Times are medians, in ms for a block.
"""

import argparse
import itertools
import json
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import kiroa

INTERVAL_SECONDS = 0.6
WARMUP_BLOCK_COUNT = 2


def compute_median_ms(latencies_ms):
    return f"{statistics.median(latencies_ms[WARMUP_BLOCK_COUNT:]):.1f}"


class Measurement:
    def __init__(self, arguments, directory):
        self.arguments, self.directory = arguments, directory
        self.cluster, self.blocks = directory / "cluster", directory / "blocks.bin"
        self.files = f"--genesis {directory}/genesis.json --blocks {self.blocks}"
        self.run_command(
            f"generate {self.files} --workload skewed --accounts {arguments.accounts}"
            f" --transactions {arguments.transactions} --block-count {arguments.blocks}"
        )
        lines = self.run_command(f"reference {self.files} --json").splitlines()
        self.expected_root = json.loads(lines[-1])["state_root"]

    def run_command(self, arguments, program="kiroa"):
        command = [self.arguments.build_directory / program, *arguments.split()]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode:
            raise RuntimeError(f"{program} {arguments} failed: {process.stderr[-400:]}")
        return process.stdout

    @contextmanager
    def start_cluster(self):
        self.run_command(
            f"init --dir {self.cluster} --genesis {self.directory}/genesis.json --replicas 3"
            f" --set storage.is_feed_enabled=true {self.arguments.init_flags}"
        )
        command = [self.arguments.build_directory / "kiroa", "up", "--dir", self.cluster]
        command += ["--inject-latency", "1500us"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as up:
            try:
                self.run_command(f"status --dir {self.cluster} --wait 120s")
                yield
                status = self.run_command(f"status --dir {self.cluster} --json")
            finally:
                up.terminate()
        if json.loads(status)["state_root"] != self.expected_root:
            raise RuntimeError(f"expected the root {self.expected_root}, but got {status}")
        (self.directory / "header.json").write_text(status)
        shutil.rmtree(self.cluster)

    def time_submit_command(self, flags):
        arguments = f"submit --dir {self.cluster} --blocks {self.blocks} --json {flags}"
        output = self.run_command(f"{arguments} --interval {INTERVAL_SECONDS}s")
        return compute_median_ms([json.loads(line)["latency_ms"] for line in output.splitlines()])

    def time_command(self, arguments):
        started_at = time.perf_counter()
        self.run_command(f"{arguments} --dir {self.cluster} --blocks {self.blocks}")
        return f"{(time.perf_counter() - started_at) * 1e3 / self.arguments.blocks:.1f}"

    def time_example(self, name, arguments, pattern):
        output = self.run_command(f"{self.cluster} {arguments}", f"examples/measure_{name}")
        return ", ".join(re.findall(pattern, output))

    def time_python_client(self):
        latencies_ms = []
        with kiroa.Client(self.cluster) as client:
            client.prepare_uploads()
            for block in kiroa.read_block_file(self.blocks):
                time.sleep(INTERVAL_SECONDS / 2)
                started_at = time.perf_counter()
                client.submit_block(block)
                latencies_ms.append((time.perf_counter() - started_at) * 1e3)
        return compute_median_ms(latencies_ms)

    def time_python_feed(self):
        with kiroa.Client(self.cluster) as client:
            started_at = time.perf_counter()
            for changes in itertools.islice(client.stream_changes(1), self.arguments.blocks):
                for _ in changes.records:
                    pass
            return f"{(time.perf_counter() - started_at) * 1e3 / self.arguments.blocks:.1f}"

    def time_loaded_queries(self):
        submit = [self.arguments.build_directory / "kiroa", "submit", "--dir", self.cluster]
        submit += ["--blocks", self.blocks, "--interval", f"{INTERVAL_SECONDS}s"]
        with subprocess.Popen(submit, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            duration = f"--duration {(self.arguments.blocks - 2) * INTERVAL_SECONDS:.1f}s"
            result = self.time_example("queries", duration, r"p(?:50|99) [\d.]+\w+")
            process.communicate()
        return result

    def iter_rows(self):
        with self.start_cluster():
            yield "rust", self.time_submit_command("")
            feed_flags = f"--start-height 1 --blocks {self.arguments.blocks}"
            yield "rust feed", self.time_example("feed", feed_flags, r"([\d.]+) ms a block")
            yield "python feed", self.time_python_feed()
        for name, measure in [
            ("plain grpc", lambda: self.time_submit_command("--through-coordinator")),
            ("python", self.time_python_client),
            (
                "finalize, speculate, submit",
                lambda: self.time_example("speculation", self.blocks, r"p50 ([\d.]+\w+)"),
            ),
            ("query under load", self.time_loaded_queries),
            ("unpaced submit", lambda: self.time_command("submit")),
            ("replay", lambda: self.time_command(f"replay --header {self.directory}/header.json")),
        ]:
            with self.start_cluster():
                yield name, measure()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "build_directory",
        type=Path,
        help="has kiroa and the examples measure_feed, measure_queries and measure_speculation",
    )
    parser.add_argument("--transactions", type=int, default=20_000)
    parser.add_argument("--blocks", type=int, default=12)
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--init-flags", default="")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        for name, result in Measurement(arguments, Path(directory)).iter_rows():
            print(f"{arguments.transactions} {name}: {result}", flush=True)


if __name__ == "__main__":
    main()
