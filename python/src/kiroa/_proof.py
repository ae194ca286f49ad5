"""Inclusion and exclusion proofs."""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

from blake3 import blake3

from kiroa._encoding import ZERO_HASH, compute_digest
from kiroa._errors import InvalidProofError

_KEY_BITS = 256
_INTERNAL_FIRST_BYTES = [bytes([byte & 0x7F]) for byte in range(256)]


class Leaf(NamedTuple):
    """The record at the end of a path in the trie."""

    key: bytes
    value_hash: bytes


class Record(NamedTuple):
    """A key with its value, which is empty if the key is absent, and the proof of that."""

    key: bytes
    value: bytes
    siblings: Sequence[bytes]
    """The sibling of each node on the key's path, from the root downwards."""
    leaf: Leaf | None
    """`None` if the path ends in an empty subtree."""


def _reject_record(record: Record, cause: str) -> InvalidProofError:
    return InvalidProofError(f"the proof of key {record.key.hex()} is invalid: {cause}")


def _compute_terminal_node(record: Record) -> bytes:
    """Checks that the end of the path proves `record.value`, and returns its hash."""
    key, value, siblings, leaf = record
    if len(siblings) > _KEY_BITS or set(map(len, (key, *siblings, *(leaf or ())))) != {32}:
        raise _reject_record(record, f"expected 32-byte fields and at most {_KEY_BITS} siblings")
    if value and leaf != (key, compute_digest(value)):
        raise _reject_record(record, "the leaf does not hold the key and the value")
    if leaf is None:
        return ZERO_HASH
    if not value:
        shared_bit_count = _KEY_BITS - (int.from_bytes(key) ^ int.from_bytes(leaf.key)).bit_length()
        if not len(siblings) <= shared_bit_count < _KEY_BITS:
            raise _reject_record(record, "the leaf is not another key on the same path")
    digest = compute_digest(leaf.key + leaf.value_hash)
    return bytes([digest[0] | 0x80]) + digest[1:]


def verify_records(state_root: bytes, records: Iterable[Record]) -> None:
    """Raises `InvalidProofError` unless the proof of every record leads to `state_root`."""
    # In key order, each path needs hashing only below the node that it shares with the previous
    # one. `nodes` holds the verified nodes of the previous path by depth.
    nodes = [state_root] * (_KEY_BITS + 1)
    previous_key, previous_siblings = 0, list[bytes]()
    for record in sorted(records, key=attrgetter("key")):
        node = _compute_terminal_node(record)
        key, siblings = int.from_bytes(record.key), list(record.siblings)
        shared_bit_count = _KEY_BITS - (key ^ previous_key).bit_length()
        shared_depth = min(shared_bit_count, len(siblings), len(previous_siblings))
        path = key >> (_KEY_BITS - len(siblings))
        for depth in range(len(siblings), shared_depth, -1):
            nodes[depth], sibling = node, siblings[depth - 1]
            node = blake3(sibling + node if path & 1 else node + sibling).digest()
            if node[0] & 0x80:
                node = _INTERNAL_FIRST_BYTES[node[0]] + node[1:]
            path >>= 1
        if (
            node != nodes[shared_depth]
            or siblings[:shared_depth] != previous_siblings[:shared_depth]
        ):
            raise _reject_record(record, f"it does not lead to root {state_root.hex()}")
        previous_key, previous_siblings = key, siblings
