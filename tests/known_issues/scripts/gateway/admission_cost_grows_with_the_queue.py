"""Compares the sequencer's processor time for refused submissions into a short and a long queue (F146)."""

import os
from pathlib import Path

from local_devnet import IS_CONTROL, build_genesis, derive_key, require, run_script, sign_transfer, submit_transactions

BALANCE = 10**9
SHORT_LENGTH, LONG_LENGTH = 100, 100 if IS_CONTROL else 16_000
REFUSAL_COUNT = 500
REQUEST_COUNT = 40
MAX_RATIO = 5


def read_processor_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_refusals(pid, key, queue_length):
    # Nonce 0 is missing, so the queue stays.
    reports = submit_transactions([sign_transfer(key, key, 1, nonce) for nonce in range(2, queue_length + 2)])
    require(all(report["state"] == "pending" for report in reports), "the queue was not admitted")
    unpayable = [sign_transfer(key, key, 1, 1, fee=BALANCE + 1 + index) for index in range(REFUSAL_COUNT)]
    start_seconds = read_processor_seconds(pid)
    for _ in range(REQUEST_COUNT):
        reports = submit_transactions(unpayable)
        require(all(report["error"]["code"] == "fee_unpaid" for report in reports), f"expected fee_unpaid: {reports[0]}")
    return read_processor_seconds(pid) - start_seconds


def run_case(fixture):
    keys = [derive_key("alice"), derive_key("bob")]
    fixture.write_genesis(build_genesis([(key, 0, BALANCE) for key in keys], {0: keys[0]}))
    fixture.start_devnet()
    pid = fixture.find_component("sequencer")
    short_seconds = measure_refusals(pid, keys[0], SHORT_LENGTH)
    long_seconds = measure_refusals(pid, keys[1], LONG_LENGTH)
    summary = f"the refusals took {short_seconds:.2f} s of processor time beside {SHORT_LENGTH} payments, and {long_seconds:.2f} s beside {LONG_LENGTH}"
    return long_seconds > MAX_RATIO * max(short_seconds, 0.1), summary


run_script(run_case)
