"""A sponsored sweep empties an account whose payments are in the mempool, so a block includes them without a fee.

The sweep and 1,000 payments of another lane are submitted in one request. With --control, the sweep has no sponsor.
"""

from local_devnet import *

PAYMENT_COUNT = 1000


def run_case(fixture):
    sender, sponsor, payee, issuer = map(derive_key, ["sender", "sponsor", "payee", "issuer"])
    fixture.write_genesis(build_genesis([(sender, 0, 10_000), (sponsor, 0, 100)], {0: issuer}, authority=issuer))
    fixture.start_devnet()
    sweep = sign_operation(sender, kiroa.Sweep(sponsor.address), 0, fee=2, sponsor=None if IS_CONTROL else sponsor)
    payments = [sign_transfer(sender, payee, 1, nonce, lane=1) for nonce in range(PAYMENT_COUNT)]
    require(submit_transactions([sweep, *payments], 3000)[0].get("status") == 0, "the sweep has not succeeded")
    paid_count = fetch_json(f"/v1/accounts/{sender.address.hex()}?lane=1")["nonce"]
    payment_set, blocks = set(payments), parse_block_file(fixture.directory / "blocks.bin")
    included_count = sum(transaction in payment_set for _, _, transactions in blocks for transaction in transactions)
    return included_count > paid_count, f"blocks included {included_count} of {PAYMENT_COUNT} payments, of which {paid_count} paid a fee"


run_script(run_case)
