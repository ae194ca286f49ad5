"""`check_transactions`, and the status names of other runtimes."""

import json

from blake3 import blake3

import kiroa
from kiroa import Status
from kiroa._responses import parse_result
from kiroa.v1 import kiroa_pb2 as proto


def test_check_tells_a_stale_nonce_from_a_future_one_also_on_a_proposal(start_cluster, tmp_path):
    key = kiroa.SigningKey.generate()
    genesis = {
        "chain_id": 7,
        "min_fee": 1,
        "assets": [{"id": 0, "issuer": key.address.hex()}],
        "balances": [{"address": key.address.hex(), "asset": 0, "amount": 100}],
    }
    (tmp_path / "genesis.json").write_text(json.dumps(genesis))
    cluster = start_cluster(genesis=tmp_path / "genesis.json")
    admin, query = cluster.open_client(), cluster.open_client(role="query")
    payments = [
        kiroa.sign_payment(key, bytes(32), 40, chain_id=7, nonce=nonce, fee=1) for nonce in range(3)
    ]

    def list_outcomes(**options):
        results = query.check_transactions(iter(payments), **options).results
        return [(result.status.name, result.expected_nonce) for result in results]

    proposal = admin.speculate_block(kiroa.Block.from_transactions(1, bytes(32), payments[:1]))
    assert list_outcomes() == [("SUCCESS", 0), ("SUCCESS", 1), ("INSUFFICIENT_FUNDS", 2)]
    expected = [("INVALID_NONCE", 1), ("SUCCESS", 1), ("INVALID_NONCE", 1)]
    assert list_outcomes(parent=proposal.header, is_independent=True) == expected
    admin.finalize_proposal(proposal.header)
    assert list_outcomes(is_independent=True) == expected
    assert query.check_transactions([b""]).results == [
        kiroa.TransactionCheck(Status.MALFORMED, None)
    ]
    assert query.check_transactions([]) == kiroa.CheckReport(1, proposal.header.lineage, [])


def test_every_call_names_the_statuses_of_its_result(start_cluster):
    client = start_cluster("--set storage.is_feed_enabled=true").open_client()
    first, second = (kiroa.Block.from_transactions(height, bytes(32), [b""]) for height in (1, 2))
    results = [client.submit_block(first), client.speculate_block(second)]
    results += [client.finalize_proposal(results[1].header), client.get_result(1)]
    results += [next(client.stream_results(1)), next(client.stream_changes(1))]
    for result in results:
        assert result.list_statuses()[0] is Status.MALFORMED


def test_status_of_another_runtime_does_not_get_the_name_of_the_ledger():
    receipts, zero = bytes([0, 3, 4]), bytes(32)
    message = proto.BlockResult(
        header=proto.Header(
            version=proto.StateVersion(height=1, lineage=zero),
            block_hash=zero,
            state_root=zero,
            receipts_root=blake3(receipts).digest(),
        ),
        receipts=receipts,
        rules=proto.RulesDigest(version=1, hash=zero),
        status_names=[proto.StatusName(status=3, name="wrong_nonce")],
    )
    statuses = parse_result(message, 1).list_statuses()
    assert [status.name for status in statuses] == ["SUCCESS", "WRONG_NONCE", "CUSTOM_4"]
    assert statuses == list(receipts)
