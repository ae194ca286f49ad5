"""Transactions, blocks and key files against the vectors and the `kiroa` program."""

import dataclasses
import json
import os

import pytest
from support import Vector, derive_synthetic_key, run_command

import kiroa
from kiroa import Status, Transaction
from kiroa._feed import _iter_records
from kiroa._keys import _is_private_file
from kiroa._submitter import _encode_request
from kiroa.v1 import kiroa_pb2

KEY = kiroa.SigningKey(bytes(range(32)))
RECIPIENT = b"\7" * 32
PAYMENT = Transaction(
    chain_id=1, sender=KEY.address, nonce=0, fee=1, operation=kiroa.Transfer([(RECIPIENT, 5)])
)


def iter_transactions(vector):
    """Yields each encoded transaction with its expected status."""
    for block in vector.blocks:
        statuses = vector.expected[block.height]["statuses"]
        yield from zip(block.iter_transactions(), statuses, strict=True)


@pytest.mark.parametrize("name", ["tiny", "dense"])
def test_blocks_have_the_expected_hashes_and_encode_to_the_same_file(name, tmp_path):
    vector = Vector(name)
    hashes = [block.compute_hash().hex() for block in vector.blocks]
    assert hashes == [line["block_hash"] for line in vector.expected[1:]]
    kiroa.write_block_file(tmp_path / "blocks.bin", vector.blocks)
    assert (tmp_path / "blocks.bin").read_bytes() == (vector.directory / "blocks.bin").read_bytes()


@pytest.mark.parametrize("name", ["tiny", "dense"])
def test_decoding_fails_exactly_for_malformed_transactions(name):
    for encoded, status in iter_transactions(Vector(name)):
        if status == Status.MALFORMED:
            with pytest.raises(ValueError, match=r"must|unknown|range|do not match"):
                Transaction.decode(encoded)
        else:
            assert encoded.startswith(Transaction.decode(encoded).encode_body())


def test_signing_reproduces_the_vector_for_every_operation(dense):
    synthetic = dense.genesis["synthetic"]
    indexes = range(synthetic["signer_count"])
    keys = {
        key.address: key for key in (derive_synthetic_key(synthetic["seed"], i) for i in indexes)
    }
    reproduced = set()
    for encoded, status in iter_transactions(dense):
        if status == Status.MALFORMED:
            continue
        transaction = Transaction.decode(encoded)
        if not {transaction.sender, transaction.fee_payer} <= {*keys, None}:
            continue
        # The vector also has forged signatures, and valid ones that RFC 8032 does not produce.
        if transaction.sign(keys[transaction.sender], keys.get(transaction.fee_payer)) == encoded:
            assert status != Status.INVALID_SIGNATURE
            reproduced.add((transaction.operation.KIND, transaction.fee_payer is not None))
    assert {kind for kind, _ in reproduced} == set(range(5))
    assert (kiroa.Transfer.KIND, True) in reproduced


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"nonce": -1}, "nonce must be from 0"),
        ({"fee": 2**64}, "fee must be from 0"),
        ({"fee": 1.0}, "fee must be an int"),
        ({"memo": bytes(256)}, "length of memo"),
        ({"operation": kiroa.Burn(0)}, "amount must be from 1"),
        ({"operation": kiroa.Transfer([])}, "1 to 256"),
        ({"operation": kiroa.Sweep(bytes(31))}, "recipient must have 32 bytes"),
        ({"operation": kiroa.Sweep(RECIPIENT.hex())}, "parse_address"),
        ({"sender": RECIPIENT}, "sender_key is not the key"),
        ({"fee_payer": RECIPIENT}, "fee_payer_key must be the key"),
    ],
)
def test_invalid_field_is_named(changes, message):
    with pytest.raises((TypeError, ValueError), match=message):
        dataclasses.replace(PAYMENT, **changes).sign(KEY)


def test_invalid_block_file_is_refused(dense, tmp_path):
    content, path = (dense.directory / "blocks.bin").read_bytes(), tmp_path / "blocks.bin"
    oversized = content[:8] + bytes(40) + b"\1\0\0\0" + b"\xff" * 4
    for damaged, message in [(content[:-1], "truncated"), (b"", "KIROABK1"), (oversized, "most")]:
        path.write_bytes(damaged)
        with pytest.raises(ValueError, match=message):
            list(kiroa.read_block_file(path))


@pytest.mark.parametrize("length", [44, 125, 126, 127, 128, 16_383, 16_384, 3_500_000])
def test_submit_request_decodes_as_the_generated_message(length):
    block = kiroa_pb2.Block(encoded=b"\7" * length)
    other_fields = kiroa_pb2.SubmitRequest(acknowledged_height=300).SerializeToString()
    request = kiroa_pb2.SubmitRequest.FromString(_encode_request(block.encoded, other_fields))
    assert request == kiroa_pb2.SubmitRequest(block=block, acknowledged_height=300)


def test_program_and_package_share_key_files_payments_and_blocks(tmp_path):
    sender_path, payer_path = tmp_path / "sender.key", tmp_path / "payer.key"
    KEY.save(sender_path)
    payer_address = kiroa.parse_address(run_command("key", "new", payer_path))
    transaction = dataclasses.replace(
        PAYMENT, asset=3, expiry_height=9, memo=b"rent", fee_payer=payer_address
    )
    signed = transaction.sign(KEY, kiroa.SigningKey.load(payer_path))
    flags = f"--to {RECIPIENT.hex()} --amount 5 --chain-id 1 --nonce 0 --fee 1 --asset 3"
    flags += " --expiry-height 9 --memo rent"
    line = run_command("pay", "--key", sender_path, "--fee-payer", payer_path, *flags.split())
    assert line == signed.hex()
    (tmp_path / "payments.txt").write_text(line)
    flags = ["--height", 4, "--fee-recipient", RECIPIENT.hex(), "--blocks", tmp_path / "block.bin"]
    run_command("pack", tmp_path / "payments.txt", *flags)
    expected = kiroa.Block.from_transactions(4, RECIPIENT, [signed])
    assert list(kiroa.read_block_file(tmp_path / "block.bin")) == [expected]


def test_key_file_is_private_checked_and_never_replaced(tmp_path):
    path = tmp_path / "account.key"
    KEY.save(path)
    assert path.stat().st_mode & 0o777 == 0o600
    with pytest.raises(FileExistsError):
        kiroa.SigningKey.generate().save(path)
    text = path.read_text()
    seed = json.loads(text)["seed"]
    path.write_text("\ufeff" + text.replace(seed, "0x" + seed.upper()), newline="\r\n")
    assert kiroa.SigningKey.load(path).address == KEY.address
    for damaged in (text.replace(seed, seed[:-1]), text.replace(seed, seed[:-1] + "0"), seed):
        path.write_text(damaged)
        with pytest.raises(kiroa.ConfigurationError, match="seed") as failure:
            kiroa.SigningKey.load(path)
        assert seed[:16] not in str(failure.value)
    path.write_text(text)
    path.chmod(0o604)
    with pytest.raises(kiroa.ConfigurationError, match="chmod 600"):
        kiroa.SigningKey.load(path)


@pytest.mark.parametrize(
    ("mode", "owner", "is_own_group", "expected"),
    [
        (0o600, 1000, False, True),
        (0o440, 0, True, True),
        (0o640, 1000, True, False),
        (0o440, 0, False, False),
        (0o460, 0, True, False),
        (0o444, 0, True, False),
    ],
)
def test_key_is_private_to_its_owner_or_to_root_and_an_own_group(
    mode, owner, is_own_group, expected
):
    group = os.getegid() if is_own_group else max([os.getegid(), *os.getgroups()]) + 1
    assert _is_private_file(os.stat_result((mode, 0, 0, 1, owner, group, 0, 0, 0, 0))) == expected


def test_block_is_independent_of_the_list_and_the_buffers_of_its_caller():
    batches = [bytearray(kiroa.encode_batch([b"first"]))]
    block = kiroa.Block(1, RECIPIENT, batches)
    expected = block.encode()
    batches[0][-1] = 0
    batches.append(kiroa.encode_batch([b"other"]))
    assert block.encode() == expected


def test_statuses_of_a_custom_runtime_are_listed():
    header = kiroa.Header(1, *[bytes(32)] * 4)
    statuses = kiroa.BlockResult(header, bytes([0, 99, 255])).list_statuses()
    assert statuses == [0, 99, 255]
    assert [status.name for status in statuses] == ["SUCCESS", "CUSTOM_99", "CUSTOM_255"]


def test_saving_a_key_syncs_the_file_and_then_its_directory(tmp_path, monkeypatch):
    inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    KEY.save(tmp_path / "key.json")
    assert inodes == [(tmp_path / "key.json").stat().st_ino, tmp_path.stat().st_ino]


def test_changed_records_of_every_length_parse_and_truncated_ones_are_refused():
    records = [(os.urandom(32), os.urandom(length)) for length in range(256)]
    packed = b"".join(key + bytes([len(value)]) + value for key, value in records)
    assert list(_iter_records(packed)) == records
    for missing_count in [1, 255, 256, 287]:
        with pytest.raises(kiroa.InvalidResponseError, match="truncated"):
            _iter_records(packed[:-missing_count])
