"""Transactions that got `invalid_nonce` in a block stay in the mempool, so one set fills block after block without a fee.

In each of 10 rounds the sender pays for one deposit and one sweep, which makes the first of 16,000 queued payments fail.
Each may be included once without a fee. With --control, there is one round.
"""

from collections import Counter

from local_devnet import *

QUEUE_LENGTH = 16_000
OFFERED_FEE = 1000


def run_case(fixture):
    sender, reserve, payee, issuer = map(derive_key, ["sender", "reserve", "payee", "issuer"])
    initial_balance, deposit = 10**9, 2 * QUEUE_LENGTH * OFFERED_FEE
    fixture.write_genesis(build_genesis([(reserve, 0, initial_balance)], {0: issuer}, authority=issuer))
    fixture.start_devnet()
    queue = [sign_transfer(sender, payee, 1, nonce, fee=OFFERED_FEE if nonce else 1, lane=1) for nonce in range(QUEUE_LENGTH)]
    round_count = 1 if IS_CONTROL else 10
    for round_index in range(round_count):
        commit_successfully([sign_transfer(reserve, sender, deposit, round_index)])
        if round_index == 0:
            submit_transactions(queue[1:])
        sweep = sign_operation(sender, kiroa.Sweep(reserve.address), round_index, fee=2, sponsor=reserve)
        submit_transactions([sweep, queue[0]])
        commit_successfully([sweep])
    blocks, queue_set = parse_block_file(fixture.directory / "blocks.bin"), set(queue[1:])
    inclusion_counts = Counter(item for _, _, transactions in blocks for item in transactions if item in queue_set)
    paid_amount = initial_balance - get_balance(reserve) - get_balance(sender)
    max_count = max(inclusion_counts.values(), default=0)
    return max_count > 1, (
        f"for fees of {paid_amount} in all, blocks had {inclusion_counts.total()} transactions that offer a fee of {OFFERED_FEE}, "
        f"each up to {max_count} times; blocks.bin has {(fixture.directory / 'blocks.bin').stat().st_size >> 20} MiB"
    )


run_script(run_case)
