"""Times the client on small and large inputs, against a temporary cluster of 1 million accounts.

Set KIROA_PROGRAM to a release build. Each row is the median of its runs; the CPU time is the
client's alone.
"""

import itertools
import json
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from support import Cluster, derive_synthetic_key

import kiroa

SIGNER_COUNT = 20_000
SYNTHETIC = {"seed": 1, "asset": 0, "amount": 10**9, "account_count": 10**6}


def print_timing(name, run_count, function):
    wall_times, cpu_times = [], []
    for _ in range(run_count):
        wall_start, cpu_start = time.perf_counter(), time.process_time()
        function()
        wall_times.append(time.perf_counter() - wall_start)
        cpu_times.append(time.process_time() - cpu_start)
    wall_ms, cpu_ms = statistics.median(wall_times) * 1e3, statistics.median(cpu_times) * 1e3
    print(f"{name:38}{wall_ms:10.3f} ms{cpu_ms:10.3f} ms CPU", flush=True)


def measure_client(client):
    signers = [derive_synthetic_key(1, index) for index in range(SIGNER_COUNT)]
    address, heights, payments = signers[0].address, itertools.count(1), []

    def sign_payments(count):
        payments[:] = (
            kiroa.sign_payment(key, address, 1, chain_id=1, nonce=0, fee=1)
            for key in signers[:count]
        )

    def build_block(count):
        """Repeated payments fail their nonce check, which costs the client nothing."""
        return kiroa.Block.from_transactions(next(heights), address, (payments * 10)[:count])

    def submit_blocks(block_count, transaction_count):
        batches = [kiroa.encode_batch(payments[:transaction_count])]
        blocks = (kiroa.Block(next(heights), address, batches) for _ in range(block_count))
        list(client.submit_blocks(blocks))

    print_timing("sign 1 payment", 1000, lambda: sign_payments(1))
    print_timing("sign 20,000 payments", 3, lambda: sign_payments(20_000))
    print_timing("decode 20,000 payments", 3, lambda: list(map(kiroa.Transaction.decode, payments)))
    for count, run_count in [(1, 100), (20_000, 9), (200_000, 3)]:
        name = f"build and submit a block of {count:,}"
        print_timing(name, run_count, lambda count=count: client.submit_block(build_block(count)))
    print_timing("pipeline 200 blocks of 1", 3, lambda: submit_blocks(200, 1))
    print_timing("pipeline 10 blocks of 20,000", 3, lambda: submit_blocks(10, 20_000))
    print_timing(
        "stream 700 results", 3, lambda: list(itertools.islice(client.stream_results(1), 700))
    )
    result = client.submit_block(build_block(20_000))
    print_timing("list 20,000 statuses", 9, result.list_statuses)
    keys = [kiroa.derive_balance_key(key.address) for key in signers]
    for count, run_count in [(1, 300), (1024, 9), (20_000, 3)]:
        name = f"query and verify {count:,} records"
        print_timing(name, run_count, lambda count=count: client.get_records(keys[:count]))


def main():
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        genesis = {
            "chain_id": 1,
            "min_fee": 1,
            "assets": [{"id": 0, "issuer": "00" * 32}],
            "synthetic": SYNTHETIC | {"signer_count": SIGNER_COUNT},
        }
        (directory / "genesis.json").write_text(json.dumps(genesis))
        cluster = Cluster(
            directory / "cluster", directory / "genesis.json", "--shards 4", resources
        )
        cluster.start_all_nodes()
        measure_client(cluster.open_client())


if __name__ == "__main__":
    main()
