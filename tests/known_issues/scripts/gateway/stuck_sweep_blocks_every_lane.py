"""A sweep that waits behind a nonce gap reserves the whole balance, so every other lane gets `fee_unpaid` for 10 minutes.

A stuck transaction must delay only its own lane. The account has 1,000,000, and lane 2 pays 1. With --control,
the stuck transaction is a transfer of 1.
"""

from local_devnet import *


def run_case(fixture):
    payer, payee, issuer = map(derive_key, ["payer", "payee", "issuer"])
    fixture.write_genesis(build_genesis([(payer, 0, 10**6)], {0: issuer}, authority=issuer))
    fixture.start_devnet()
    operation = kiroa.Transfer([kiroa.Output(payee.address, 1)]) if IS_CONTROL else kiroa.Sweep(payee.address)
    submit_transactions([sign_operation(payer, operation, 1, lane=1)])
    for _ in range(15):
        report = submit_transactions([sign_transfer(payer, payee, 1, 0, lane=2)], 5000)[0]
        if report["state"] == "committed":
            return False, f"the payment of lane 2 committed with status {report['status']}"
        time.sleep(1)
    return True, f"with a balance of {get_balance(payer)}, the payment of lane 2 was refused 15 times: {report['error']['message']}"


run_script(run_case)
