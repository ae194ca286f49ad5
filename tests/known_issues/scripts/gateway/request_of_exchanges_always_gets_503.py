"""A request within the documented limits gets the retryable 503 `mempool_unavailable` for ever if it has many exchanges.

It has one plain payment and 128 exchanges of 16 legs in distinct assets, and is sent 5 times. It must get one state for
each transaction or an error that is not retryable. With --control, all legs have one asset.
"""

from local_devnet import *

EXCHANGE_COUNT = 128


def run_case(fixture):
    trader, customer, payee, issuer = map(derive_key, ["trader", "customer", "payee", "issuer"])
    fixture.write_genesis(build_genesis([(trader, 0, 10**6), (customer, 0, 100)], {0: issuer}, authority=issuer))
    fixture.start_devnet()

    def sign_exchange(lane):
        assets = [0 if IS_CONTROL else 1 + 16 * lane + index for index in range(16)]
        legs = [kiroa.Leg(trader.address, payee.address, asset, 1) for asset in assets]
        return sign_operation(trader, kiroa.Exchange(legs), 0, fee=16, lane=lane)

    transactions = [sign_transfer(customer, payee, 1, 0), *map(sign_exchange, range(EXCHANGE_COUNT))]
    for _ in range(5):
        status, body = post_transactions(transactions, 5000)
        if status not in (0, 429, 503):
            return False, f"the request of {len(transactions)} transactions got status {status}"
        time.sleep(1)
    require(is_serving(), "the mempool is really unavailable")
    return True, f"5 of 5 requests got status {status} while the mempool served: {body['error']['message']}"


run_script(run_case)
