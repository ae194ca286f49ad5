"""Times `CheckTransactions`, and the latency of blocks with and without a flood of checks.

Set KIROA_PROGRAM to a release build.
"""

import json
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support import Cluster, run_command

import kiroa

TRANSACTION_FLAGS = ["--accounts", 100_000, "--transactions", 5000]
FLOOD_THREAD_COUNT = 8


def measure_calls(client, transactions):
    for count, run_count in [(1, 300), (100, 100), (1024, 30)]:
        times_ms = []
        for _ in range(run_count):
            start = time.perf_counter()
            results = client.check_transactions(transactions[:count]).results
            times_ms.append((time.perf_counter() - start) * 1e3)
            assert all(result.status == 0 for result in results)
        median_ms = statistics.median(times_ms)
        print(f"{count:5} payments: median {median_ms:.2f} ms, max {max(times_ms):.2f} ms")


def measure_blocks(cluster, client, transactions, thread_count):
    is_finished = threading.Event()

    def send_checks():
        count = 0
        while not is_finished.is_set():
            count += len(client.check_transactions(transactions).results)
        return count

    with ThreadPoolExecutor(FLOOD_THREAD_COUNT) as pool:
        start, futures = time.monotonic(), [pool.submit(send_checks) for _ in range(thread_count)]
        try:
            flags = [*TRANSACTION_FLAGS, "--blocks", 20, "--interval", "300ms", "--json"]
            report = json.loads(run_command("bench", "--dir", cluster.directory, *flags))
        finally:
            is_finished.set()
    rate = sum(future.result() for future in futures) / (time.monotonic() - start)
    print(f"{rate:7.0f} checked payments/s: block latency {report['latency_ms']}", flush=True)


def main():
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        genesis, blocks = directory / "genesis.json", directory / "blocks.bin"
        files = ["--genesis", genesis, "--blocks", blocks]
        run_command("generate", *files, *TRANSACTION_FLAGS, "--block-count", 1)
        transactions = list(next(kiroa.read_block_file(blocks)).iter_transactions())[:1024]
        cluster = Cluster(directory / "cluster", genesis, "--shards 2 --partitions 2", resources)
        cluster.start_all_nodes()
        client = cluster.open_client(role="query")
        measure_calls(client, transactions)
        for thread_count in [0, FLOOD_THREAD_COUNT] * 3:
            measure_blocks(cluster, client, transactions, thread_count)


if __name__ == "__main__":
    main()
