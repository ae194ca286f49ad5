"""Rules 2: the encodings against the program's, and administration on a devnet."""

import json
import subprocess

import pytest
from support import PROGRAM, TIMEOUT_SECONDS, reserve_ports, start_process

import kiroa


def split_batch(batch):
    transactions, offset = [], 4
    while offset < len(batch):
        start = offset + 4
        offset = start + int.from_bytes(batch[offset:start], "little")
        transactions.append(batch[start:offset])
    return transactions


def test_decoder_accepts_exactly_the_well_formed_adversarial_transactions(tmp_path):
    files = ["--genesis", "genesis.json", "--blocks", "blocks.bin", "--rules", "2"]
    flags = [
        "--workload",
        "adversarial",
        "--accounts",
        "6",
        "--block-count",
        "10",
        "--transactions",
        "200",
    ]
    subprocess.run([PROGRAM, "generate", *files, *flags], cwd=tmp_path, check=True)
    command = [PROGRAM, "reference", *files, "--json", "--statuses"]
    lines = subprocess.check_output(command, cwd=tmp_path).splitlines()
    kinds = set()
    for block, line in zip(kiroa.read_block_file(tmp_path / "blocks.bin"), lines, strict=True):
        transactions = split_batch(*block.batches)
        for encoded, status in zip(transactions, json.loads(line)["statuses"], strict=True):
            if encoded == kiroa.encode_timestamp(int.from_bytes(encoded[1:9], "little")):
                assert status == kiroa.Status.SUCCESS
                continue
            if status == kiroa.Status.MALFORMED:
                with pytest.raises(ValueError, match=r"bytes|range|members|fee_payer"):
                    kiroa.Transaction.decode(encoded)
                continue
            transaction = kiroa.Transaction.decode(encoded)
            assert encoded.startswith(transaction.encode_body())
            kinds.add(transaction.operation.KIND)
    assert kinds == {*range(5), *range(16, 25)}


def test_board_creates_an_asset_pays_in_a_lane_and_replaces_itself(tmp_path, resources):
    *members, issuer = (kiroa.SigningKey.generate() for _ in range(4))
    board = kiroa.Multisig(2, [member.address for member in members])
    genesis = {"chain_id": 7, "min_fee": 1, "rules": 2, "authority": board.address.hex()}
    (tmp_path / "genesis.json").write_text(json.dumps({**genesis, "assets": []}))
    port = reserve_ports(8, resources)
    flags = f"--genesis genesis.json --base-port {port + 1} --listen 127.0.0.1:{port}"
    command = [PROGRAM, "devnet", "--dir", "network", *flags.split()]
    start_process(command, tmp_path / "devnet.log", resources, cwd=tmp_path)
    gateway = kiroa.Gateway(f"http://127.0.0.1:{port}")

    def commit_operation(sender, keys, operation, **fields):
        fields = {"chain_id": 7, "asset": 3, "nonce": 0, "fee": 0, **fields}
        transaction = kiroa.Transaction(sender=sender.address, operation=operation, **fields)
        approvals = [
            transaction.sign_for(board.address if key in members else key.address, key)
            for key in keys
        ]
        encoded = transaction.assemble(approvals, [board])
        assert kiroa.Transaction.decode(encoded) == transaction
        [report] = gateway.commit_transactions([encoded], TIMEOUT_SECONDS)
        return report.status_name or report.error_code

    creation = kiroa.CreateAsset(issuer.address, 4)
    with pytest.raises(ValueError, match="has 1 of 2 signatures"):
        commit_operation(board, members[:1], creation)
    assert commit_operation(board, members, creation) == "success"
    assert commit_operation(issuer, [issuer], kiroa.Mint(board.address, 100)) == "success"
    payment = kiroa.Transfer([kiroa.Output(issuer.address, 10)])
    assert commit_operation(board, members[1:], payment, lane=9, fee=3) == "fee_too_low"
    assert commit_operation(board, members[1:], payment, lane=9, fee=4) == "success"
    account = gateway.get_account(board.address, lane=9)
    assert (account.nonce, account.balances) == (1, {3: 86})
    report = next(gateway.stream_history(issuer.address)).report
    proof, block = gateway.get_proof(report.id), gateway.get_block(report.height)
    expected = (report.id, 0, report.height, report.index, block.timestamp_ms, block.header_hash)
    assert kiroa.verify_receipt(proof, block.commitment) == kiroa.ProvenReceipt(*expected)
    for index, byte in enumerate(proof):
        for changed in (proof[:index], proof[:index] + bytes([byte ^ 1]) + proof[index + 1 :]):
            with pytest.raises(ValueError, match="the proof"):
                kiroa.verify_receipt(changed, block.commitment)
    change, keys = kiroa.SetAuthority(issuer.address), [*members, issuer]
    assert commit_operation(board, members, change, nonce=1) == "unauthorized"
    assert commit_operation(board, keys, change, nonce=2, fee_payer=issuer.address) == "success"
    legs = [
        kiroa.Leg(issuer.address, board.address, 3, 2),
        kiroa.Leg(board.address, bytes(32), 3, 1),
    ]
    assert commit_operation(issuer, keys, kiroa.Exchange(legs), nonce=1, fee=8) == "success"
    hold = kiroa.Hold(issuer.address, 30, expiry_height=2**40)
    assert commit_operation(board, members, hold, lane=2, fee=4) == "success"
    status = gateway.get_status()
    assert (status.rules_version, status.authority) == (2, issuer.address)
    assert status.assets == {3: kiroa.AssetStatus(issuer.address, supply=100, min_fee=4)}
    with kiroa.Client(tmp_path / "network") as client:
        keys = [
            kiroa.AUTHORITY_KEY,
            kiroa.derive_config_key(3),
            kiroa.derive_nonce_key(board.address, 9),
            kiroa.derive_hold_key(board.address, 2, 0, asset=3),
        ]
        authority, config, nonce, held = (
            record.value for record in client.get_records(keys).records
        )
    assert (authority, kiroa.decode_config(config)) == (issuer.address, (7, 4))
    assert kiroa.decode_counter(nonce) == 1
    assert kiroa.decode_hold(held) == (issuer.address, 30, 2**40)
    assert commit_operation(issuer, [issuer], kiroa.Void(board.address, 2, 0), nonce=2) == "success"
    assert gateway.get_account(board.address).balances == {3: 86 + 2 - 1 - 4}
