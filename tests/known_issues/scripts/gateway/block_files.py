"""Steps that the cases about `blocks.bin` share."""

from local_devnet import *

PAYER, PAYEE, ISSUER = map(derive_key, ["payer", "payee", "issuer"])


def write_genesis(fixture, balance=10_000):
    fixture.write_genesis(build_genesis([(PAYER, 0, balance)], {0: ISSUER}))


def commit_payments(nonces):
    """Commits a payment of 10 for each of `nonces`, each in its own block."""
    for nonce in nonces:
        commit_successfully([sign_transfer(PAYER, PAYEE, 10, nonce)])


def get_start_error(fixture):
    """Starts the devnet. Returns None if it serves, and otherwise its last output line."""
    fixture.spawn_devnet()
    if fixture.wait_for_devnet():
        return None
    require(fixture.devnet.poll() is not None, "the devnet has neither served nor exited")
    return fixture.read_last_line("devnet.log") or "no output"
