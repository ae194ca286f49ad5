"""python/README.md promises `ValueError` or `TypeError` for an invalid argument. `Gateway` raises `AttributeError` for
the hex strings that the command line prints. With --control, the same mistake is made with `derive_balance_key`.
"""

from local_devnet import *


def check_behaviour(fixture):
    fixture.create_devnet()
    gateway, text = fixture.gateway, fixture.alice.address.hex()
    calls = (
        {"derive_balance_key": lambda: kiroa.derive_balance_key(text)}
        if IS_CONTROL
        else {
            "get_account": lambda: gateway.get_account(text),
            "get_transaction": lambda: gateway.get_transaction(text),
            "get_proof": lambda: gateway.get_proof(text),
            "stream_history": lambda: list(gateway.stream_history(text)),
            "search_memo": lambda: list(gateway.search_memo("invoice-1")),
            "commit_transactions": lambda: gateway.commit_transactions([text]),
        }
    )
    failures = []
    for name, call in calls.items():
        try:
            call()
        except (ValueError, TypeError, kiroa.KiroaError):
            pass
        except AttributeError:
            failures.append(name)
    return not failures, f"{len(failures)} of {len(calls)} calls raise AttributeError: {failures}"


run_script(check_behaviour)
