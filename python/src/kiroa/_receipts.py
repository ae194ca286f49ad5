"""Block timestamps and receipt proofs."""

import struct
from dataclasses import dataclass

from kiroa._encoding import check_bytes32, compute_digest, encode_integer
from kiroa._transaction import Status

# version, header_hash, height, timestamp_ms, transaction_count, index, id, status
_PREFIX = struct.Struct("<B32sQQII32sB")
_SUMMARY = slice(1, 53)


def encode_timestamp(timestamp_ms: int) -> bytes:
    """Returns the transaction that gives a block of rules 2 its Unix time, if it is the first."""
    return b"\xff" + encode_integer("timestamp_ms", timestamp_ms, 8)


@dataclass(frozen=True, slots=True)
class ProvenReceipt:
    """The transaction `id` has used its nonce. Only `Status.SUCCESS` means that it took effect."""

    id: bytes
    status: Status
    height: int
    index: int
    timestamp_ms: int
    header_hash: bytes


def verify_receipt(proof: bytes, trusted_commitment: bytes) -> ProvenReceipt:
    """Returns the receipt of `proof`. Raises `ValueError` unless it leads to the commitment."""
    check_bytes32("trusted_commitment", trusted_commitment)
    if len(proof) < _PREFIX.size:
        raise ValueError(f"the proof has {len(proof)} bytes, expected at least {_PREFIX.size}")
    fields = _PREFIX.unpack_from(proof)
    version, header_hash, height, timestamp_ms, count, index, transaction_id, status = fields
    node, offset = compute_digest(transaction_id + bytes((status,))), _PREFIX.size
    for depth in range(32):
        if (index >> depth) ^ 1 <= (count - 1) >> depth:
            sibling, offset = proof[offset : offset + 32], offset + 32
            node = compute_digest(sibling + node if (index >> depth) % 2 else node + sibling)
    if version != 1 or index >= count or offset != len(proof) or not any(transaction_id):
        raise ValueError("the proof is not a receipt proof of version 1")
    if compute_digest(b"kiroa/commitment/v1" + proof[_SUMMARY] + node) != trusted_commitment:
        raise ValueError(f"the proof does not lead to the commitment {trusted_commitment.hex()}")
    return ProvenReceipt(transaction_id, Status(status), height, index, timestamp_ms, header_hash)
