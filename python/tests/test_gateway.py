"""The client of a gateway, against a devnet and a scripted proxy."""

import http.server
import json
import threading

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
    # This body exceeds the sockets' buffers, so the gateway answers while it is being sent.
    with pytest.raises(kiroa.GatewayError, match="request_too_large") as failure:
        gateway.submit_transactions([bytes(4000)] * 4000)
    assert not failure.value.is_retryable


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        request = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append(json.loads(request)["transactions"])
        status, body = self.server.responses.pop(0)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body)


def start_proxy(responses, resources):
    """Returns a client of a server that gives `responses` in order, and its requests."""
    server = resources.enter_context(http.server.HTTPServer(("127.0.0.1", 0), ScriptedHandler))
    server.responses, server.requests = responses, []
    threading.Thread(target=server.serve_forever, daemon=True).start()
    resources.callback(server.shutdown)
    return kiroa.Gateway(f"http://127.0.0.1:{server.server_port}"), server.requests


def create_response(*states):
    results = [{"id": "00" * 32, "state": state} for state in states]
    return 200, json.dumps({"results": results}).encode()


def test_answers_of_a_proxy_are_retried_unless_they_refuse_the_size(resources):
    responses = [
        (503, b'{"message": "no upstream"}'),
        (429, b'{"error": "Too Many Requests"}'),
        (500, b'{"error": {"code": 500, "message": "reset"}}'),
        (502, b'{"error": {"code": "BadGateway", "message": "reset"}}'),
        (502, b"<h1>Passerelle incorrecte \xe9</h1>"),
        (200, b"[]"),
        create_response(),
        create_response("committed"),
        (413, b"<h1>Too large</h1>"),
    ]
    gateway, _ = start_proxy(responses, resources)
    [report] = gateway.commit_transactions([b"a"], TIMEOUT_SECONDS)
    assert report.state == "committed"
    with pytest.raises(kiroa.GatewayError, match="request_too_large"):
        gateway.commit_transactions([b"a"], TIMEOUT_SECONDS)


def test_only_transactions_without_a_final_state_are_resent(resources):
    responses = [
        create_response("committed", "pending", "rejected", "unknown"),
        create_response("committed", "unknown"),
    ]
    gateway, requests = start_proxy(responses, resources)
    reports = gateway.commit_transactions([b"\0", b"\1", b"\2", b"\3"], TIMEOUT_SECONDS)
    assert [it.state for it in reports] == ["committed", "committed", "rejected", "unknown"]
    assert requests == [["00", "01", "02", "03"], ["01", "03"]]


def test_text_in_place_of_bytes_names_the_parameter(resources):
    gateway, _ = start_proxy([], resources)
    for method, name in [
        (gateway.get_account, "address"),
        (gateway.stream_history, "address"),
        (gateway.get_transaction, "transaction_id"),
        (gateway.get_proof, "transaction_id"),
        (gateway.search_memo, "memo"),
        (lambda text: gateway.submit_transactions([text]), "transactions"),
        (lambda text: gateway.commit_transactions([text]), "transactions"),
    ]:
        with pytest.raises(TypeError, match=f"{name} must be bytes, not str"):
            method("00" * 32)


def test_repeated_member_is_named():
    with pytest.raises(ValueError, match="07" * 32):
        kiroa.Multisig(2, [b"\7" * 32, b"\1" * 32, b"\7" * 32])
