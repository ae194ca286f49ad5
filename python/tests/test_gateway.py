"""The client of a gateway, against a devnet."""

import json

import pytest
from support import PROGRAM, TIMEOUT_SECONDS, reserve_ports, start_process

import kiroa


def test_payments_commit_while_the_devnet_starts_and_are_found_again(tmp_path, resources):
    alice, bob = kiroa.SigningKey.generate(), kiroa.SigningKey.generate()
    genesis = {
        "chain_id": 7,
        "min_fee": 1,
        "assets": [{"id": 0, "issuer": alice.address.hex()}],
        "balances": [{"address": alice.address.hex(), "asset": 0, "amount": 1000}],
    }
    (tmp_path / "genesis.json").write_text(json.dumps(genesis))
    port = reserve_ports(8, resources)
    flags = f"--genesis genesis.json --base-port {port + 1} --listen 127.0.0.1:{port}"
    command = [PROGRAM, "devnet", "--dir", "network", *flags.split()]
    start_process(command, tmp_path / "devnet.log", resources, cwd=tmp_path)
    gateway = kiroa.Gateway(f"http://127.0.0.1:{port}")
    # More than one page.
    payments = [
        kiroa.sign_payment(alice, bob.address, 2, chain_id=7, nonce=nonce, fee=1, memo=b"\xff&")
        for nonce in range(150)
    ]
    *reports, junk = gateway.commit_transactions([*payments, b"junk"], TIMEOUT_SECONDS)
    assert (junk.state, junk.error_code) == ("rejected", "malformed")
    assert {(report.state, report.status) for report in reports} == {("committed", 0)}
    assert reports[0].id == kiroa.Transaction.decode(payments[0]).compute_id()
    assert gateway.get_transaction(reports[0].id) == reports[0]
    assert gateway.submit_transactions(payments[:1]) == reports[:1]
    assert gateway.get_status().chain_id == 7
    account = gateway.get_account(alice.address)
    assert (account.pending_nonce, account.balances) == (150, {0: 550})
    assert gateway.get_account(alice.address, height=0).balances == {0: 1000}
    expected = list(map(kiroa.HistoryEntry, reports, payments))[::-1]
    assert list(gateway.stream_history(bob.address)) == expected
    assert list(gateway.search_memo(b"\xff&")) == expected
    with pytest.raises(kiroa.GatewayError, match="not_indexed") as failure:
        gateway.get_account(alice.address, height=2**63)
    assert not failure.value.is_retryable
