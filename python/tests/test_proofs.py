"""Proof verification against a trie built from the ledger format's definition."""

import random

import pytest
from blake3 import blake3

from kiroa import InvalidProofError, Leaf, Record, verify_records


def get_bit(key, index):
    return key[index // 8] >> (7 - index % 8) & 1


def compute_root(state, depth=0):
    if not state:
        return bytes(32)
    if len(state) == 1:
        ((key, value),) = state.items()
        digest = blake3(key + blake3(value).digest()).digest()
        return bytes([digest[0] | 0x80]) + digest[1:]
    halves = [compute_root(half, depth + 1) for half in split_state(state, depth)]
    digest = blake3(b"".join(halves)).digest()
    return bytes([digest[0] & 0x7F]) + digest[1:]


def split_state(state, depth):
    return [{key: state[key] for key in state if get_bit(key, depth) == bit} for bit in (0, 1)]


def prove_key(state, key):
    value, siblings = state.get(key, b""), []
    while len(state) > 1:
        halves, bit = split_state(state, len(siblings)), get_bit(key, len(siblings))
        siblings.append(compute_root(halves[1 - bit], len(siblings) + 1))
        state = halves[bit]
    leaf = next((Leaf(key, blake3(value).digest()) for key, value in state.items()), None)
    return Record(key, value, siblings, leaf)


def create_proofs(record_count):
    """Returns a root with the proofs of every record and of 30 absent keys."""
    generator = random.Random(record_count)
    state = {generator.randbytes(32): generator.randbytes(8) for _ in range(record_count)}
    keys = [*state, *(generator.randbytes(32) for _ in range(30))]
    return compute_root(state), [prove_key(state, key) for key in keys]


def flip_bit(content):
    return content[:-1] + bytes([content[-1] ^ 1])


def iter_forgeries(record):
    yield record._replace(value=flip_bit(record.value) if record.value else b"\1")
    yield record._replace(siblings=[*record.siblings, bytes(32)])
    yield record._replace(siblings=[bytes(32)] * 257)
    if record.value:
        yield record._replace(value=b"")
        yield record._replace(key=flip_bit(record.key))
    if record.leaf:
        yield record._replace(value=b"", leaf=None)
        yield record._replace(leaf=Leaf(record.leaf.key, flip_bit(record.leaf.value_hash)))
        # The same 64 hashed bytes, split elsewhere.
        joined = b"".join(record.leaf)
        yield record._replace(value=b"", leaf=Leaf(joined[:31], joined[31:]))
    for index, sibling in enumerate(record.siblings):
        before, after = record.siblings[:index], record.siblings[index + 1 :]
        yield record._replace(siblings=[*before, flip_bit(sibling), *after])
        yield record._replace(siblings=[*before, *after])
        other_key = (int.from_bytes(record.key) ^ 1 << (255 - index)).to_bytes(32)
        yield record._replace(key=other_key)


@pytest.mark.parametrize("record_count", [0, 1, 2, 40])
def test_valid_proofs_pass_only_under_their_root(record_count):
    root, records = create_proofs(record_count)
    verify_records(root, records)
    for record in records:
        with pytest.raises(InvalidProofError, match="does not lead to root"):
            verify_records(flip_bit(root), [record])


@pytest.mark.parametrize("record_count", [0, 1, 2, 40])
def test_forged_proofs_fail_alone_and_among_valid_ones(record_count):
    root, records = create_proofs(record_count)
    for record in records:
        for forgery in iter_forgeries(record):
            for batch in ([forgery], [*records, forgery], [forgery, record]):
                with pytest.raises(InvalidProofError):
                    verify_records(root, batch)


def test_keys_that_differ_in_the_last_bit_have_256_siblings():
    state = {bytes(32): b"\1", flip_bit(bytes(32)): b"\2"}
    records = [prove_key(state, key) for key in state]
    assert [len(record.siblings) for record in records] == [256, 256]
    verify_records(compute_root(state), records)
