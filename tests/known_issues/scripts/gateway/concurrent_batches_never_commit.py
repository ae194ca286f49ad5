"""Wallets that each call `commit_transactions` with one batch of 4,096 valid payments keep each other from ever completing.
No fault is needed, and no request exceeds a size limit. The control sends the same batches, four at a time."""

import threading
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from blake3 import blake3
from local_devnet import *

BATCH_COUNT, BATCH_LENGTH = int(os.environ.get("BATCH_COUNT", 320)), 4096
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 90))


def sign_batch(batch_index):
    """Each payment has its own synthetic sender and no expiry, so no batch depends on another."""
    batch = []
    for index in range(batch_index * BATCH_LENGTH, (batch_index + 1) * BATCH_LENGTH):
        key = kiroa.SigningKey(blake3(b"kiroa/synthetic/v1" + struct.pack("<QQ", 0, index)).digest())
        batch.append(sign_transfer(key, key, 1, 0))
    return batch


def commit_batch(batch, start):
    start.wait()
    try:
        reports = kiroa.Gateway(GATEWAY_URL).commit_transactions(batch, TIMEOUT_SECONDS)
        return "committed" if all(report.status == 0 for report in reports) else str({(report.state, report.error_code) for report in reports})
    except kiroa.GatewayError as error:
        return error.code


def run_case(fixture):
    count = BATCH_COUNT * BATCH_LENGTH
    synthetic = {"seed": 0, "asset": 0, "amount": 1000, "account_count": count, "signer_count": count}
    fixture.write_genesis(build_genesis([], {0: derive_key("issuer")}) | {"synthetic": synthetic})
    with ProcessPoolExecutor(4) as pool:
        batches = list(pool.map(sign_batch, range(BATCH_COUNT)))
    fixture.start_devnet()
    started_at, block_path = time.monotonic(), fixture.directory / "blocks.bin"
    with ThreadPoolExecutor(4 if IS_CONTROL else BATCH_COUNT) as pool:
        start = threading.Event()
        futures, progress = [pool.submit(commit_batch, batch, start) for batch in batches], []
        start.set()
        while not wait_until(lambda: all(future.done() for future in futures), 15):
            progress.append(block_path.stat().st_size // (len(batches[0][0]) + 4))
    outcomes = Counter(future.result() for future in futures)
    return outcomes["committed"] < BATCH_COUNT, (
        f"after {time.monotonic() - started_at:.0f} s the calls ended with {dict(outcomes)}; "
        f"of {BATCH_COUNT * BATCH_LENGTH} payments, blocks had about {progress} at intervals of 15 s"
    )


run_script(run_case)
