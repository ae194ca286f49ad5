"""The division of a block into runs, and of runs among shards."""

import struct
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import NamedTuple

from kiroa._block import Block
from kiroa._encoding import encode_field_prefix
from kiroa.v1 import kiroa_pb2 as proto

_LENGTH = struct.Struct("<I")
_MAX_RUN_COUNT = 256
# A block is not concentrated on fewer shards, because their messages are a small part of its cost.
_MIN_SHARD_COUNT = 8


class Run(NamedTuple):
    """A serialized `UploadRunRequest`, built with one copy of its `byte_count` bytes of content."""

    request: bytes
    byte_count: int


def _encode_run(fields: proto.UploadRunRequest, parts: list[bytes | memoryview]) -> Run:
    byte_count = sum(map(len, parts))
    prefix = encode_field_prefix(proto.UploadRunRequest.CONTENT_FIELD_NUMBER, byte_count)
    return Run(b"".join((fields.SerializeToString(), prefix, *parts)), byte_count)


def _find_boundary(batch: bytes, offset: int, target: int, min_count: int) -> tuple[int, int]:
    """Skips at least `min_count` transactions from `offset`, and all that start below `target`.

    Returns the offset reached, which is at most the size of `batch`, and the number skipped up
    to `min_count`.
    """
    count, last_offset, unpack = 0, len(batch) - _LENGTH.size, _LENGTH.unpack_from
    while offset <= last_offset and count < min_count:
        offset += 4 + unpack(batch, offset)[0]
        count += 1
    # This loop runs for nearly every transaction, so it keeps no count.
    target = min(target, last_offset + 1)
    while offset < target:
        offset += 4 + unpack(batch, offset)[0]
    return (offset if offset <= last_offset else len(batch)), count


def distribute_block(
    block: Block, placement: proto.Placement, usable_shards: Container[int]
) -> list[tuple[int, int]]:
    """Returns the shard and the share of each run, so that all shards finish together.

    The list is empty if the placement has no capacities, or if the block is too small for it.
    """
    if block.transaction_count < placement.slice_count * placement.min_slice_transactions:
        return []
    shards = [(it.shard, it.transaction_count) for it in placement.capacities]
    shards = sorted(
        (it for it in shards if it[0] in usable_shards and it[1]), key=lambda it: -it[1]
    )
    byte_count, round_count, total_capacity = sum(map(len, block.batches)), 1, 0
    selected: list[tuple[int, int]] = []
    for shard, capacity in shards[: min(placement.slice_count, _MAX_RUN_COUNT)]:
        selected.append((shard, capacity))
        total_capacity += capacity
        round_bytes = len(selected) * placement.max_run_bytes or byte_count
        round_count = min(-(-byte_count // round_bytes), _MAX_RUN_COUNT // len(selected))
        is_sufficient = total_capacity >= block.transaction_count and round_count == 1
        if is_sufficient and len(selected) >= _MIN_SHARD_COUNT:
            break
    return selected * round_count


def cut_runs(block: Block, shares: Sequence[int], min_transactions: int) -> Iterator[Run]:
    """Yields at most one run for each of `shares`, with bytes in about that proportion.

    The shards refuse the runs of a misframed batch.
    """
    block_bytes, total_share = sum(map(len, block.batches)), sum(shares)
    run_sizes = (-(-block_bytes * share // total_share) for share in shares)
    run_bytes = next(run_sizes)
    parts: list[bytes | memoryview] = []
    fields = proto.UploadRunRequest(height=block.height, is_descriptor_requested=True)
    byte_count = transaction_count = 0
    for index, batch in enumerate(block.batches):
        start = 0
        while True:
            if parts:
                parts.append(_LENGTH.pack(len(batch)))
            else:
                fields.batch_bytes, fields.batch_offset = len(batch), start
            target, min_count = start + run_bytes - byte_count, min_transactions - transaction_count
            end, count = _find_boundary(batch, max(start, _LENGTH.size), target, min_count)
            parts.append(memoryview(batch)[start:end])
            byte_count, transaction_count = byte_count + end - start, transaction_count + count
            is_full = byte_count >= run_bytes and transaction_count >= min_transactions
            if is_full or (end == len(batch) and index == len(block.batches) - 1):
                yield _encode_run(fields, parts)
                parts, byte_count, transaction_count = [], 0, 0
                run_bytes = next(run_sizes, block_bytes)
            if end == len(batch):
                break
            start = end


class RunScheduler:
    """Smooth weighted round robin, which continues from one block to the next."""

    def __init__(self) -> None:
        self._credits: dict[int, int] = {}

    def choose_shard(self, weights: Mapping[int, int]) -> int:
        unit = (1 << 32) // sum(weights.values())
        for shard, weight in weights.items():
            self._credits[shard] = self._credits.get(shard, 0) + unit * weight
        chosen = max(weights, key=self._credits.__getitem__)
        self._credits[chosen] -= unit * sum(weights.values())
        return chosen
