"""Blocks and block files."""

import io
import os
import struct
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO, Self

from kiroa._encoding import check_bytes32, compute_digest, encode_integer

MAX_BLOCK_BYTES = 64 << 20
_MAX_BATCHES = 65_536
_MAX_TRANSACTIONS = 500_000
_FILE_MAGIC = b"KIROABK1"
# height, fee_recipient, batch_count
_PREFIX = struct.Struct("<Q32sI")
_LENGTH = struct.Struct("<I")


def _check_limit(unit: str, count: int, limit: int) -> None:
    if count > limit:
        raise ValueError(f"a block holds at most {limit} {unit}, not {count}")


def _join_frames(prefix: bytes, items: Sequence[bytes]) -> bytes:
    parts = [prefix] * (2 * len(items) + 1)
    parts[1::2] = map(_LENGTH.pack, map(len, items))
    parts[2::2] = items
    return b"".join(parts)


def _read_exactly(file: BinaryIO, byte_count: int) -> bytes:
    content = file.read(byte_count)
    if len(content) < byte_count:
        raise ValueError(f"truncated block: expected {byte_count} bytes, found {len(content)}")
    return content


def _read_length(file: BinaryIO) -> int:
    return int.from_bytes(_read_exactly(file, _LENGTH.size), "little")


def encode_batch(transactions: Sequence[bytes]) -> bytes:
    """Encodes signed `transactions` as one batch."""
    return _join_frames(_LENGTH.pack(len(transactions)), transactions)


@dataclass(frozen=True, slots=True)
class Block:
    """A block of `batches` from `encode_batch`. Raises `ValueError` above a ledger limit."""

    height: int
    fee_recipient: bytes
    batches: Sequence[bytes] = field(repr=False)

    def __post_init__(self) -> None:
        # The block is encoded later, when the caller may have reused its list or its buffers.
        batches = (it if isinstance(it, bytes) else memoryview(it).tobytes() for it in self.batches)
        object.__setattr__(self, "batches", tuple(batches))
        _check_limit("batches", len(self.batches), _MAX_BATCHES)
        _check_limit("transactions", self.transaction_count, _MAX_TRANSACTIONS)
        batch_bytes = sum(_LENGTH.size + len(batch) for batch in self.batches)
        _check_limit("bytes", len(self._encode_prefix()) + batch_bytes, MAX_BLOCK_BYTES)

    @classmethod
    def from_transactions(
        cls, height: int, fee_recipient: bytes, transactions: Sequence[bytes]
    ) -> Self:
        """Returns a block with one batch of signed `transactions`."""
        return cls(height, fee_recipient, [encode_batch(transactions)])

    @property
    def transaction_count(self) -> int:
        """The number of transactions in all batches."""
        return sum(int.from_bytes(batch[: _LENGTH.size], "little") for batch in self.batches)

    def _encode_prefix(self) -> bytes:
        height = encode_integer("height", self.height, 8)
        fee_recipient = check_bytes32("fee_recipient", self.fee_recipient)
        return height + fee_recipient + _LENGTH.pack(len(self.batches))

    def encode(self) -> bytes:
        """Returns the block in the ledger format."""
        return _join_frames(self._encode_prefix(), self.batches)

    def compute_hash(self) -> bytes:
        """Returns `block_hash`."""
        return compute_digest(self._encode_prefix() + b"".join(map(compute_digest, self.batches)))

    def iter_transactions(self) -> Iterator[bytes]:
        """Yields the signed transactions in block order."""
        for index, batch in enumerate(self.batches):
            file = io.BytesIO(batch)
            for _ in range(_read_length(file)):
                yield _read_exactly(file, _read_length(file))
            if file.tell() < len(batch):
                raise ValueError(f"batch {index} has {len(batch) - file.tell()} trailing bytes")


def check_block(block: object) -> Block:
    """Returns `block`, or raises `TypeError`."""
    if not isinstance(block, Block):
        raise TypeError(f"expected a kiroa.Block, found {type(block).__name__}")
    return block


def _read_block(file: BinaryIO) -> Block:
    height, fee_recipient, batch_count = _PREFIX.unpack(_read_exactly(file, _PREFIX.size))
    _check_limit("batches", batch_count, _MAX_BATCHES)
    batches, byte_count = [], _PREFIX.size
    for _ in range(batch_count):
        length = _read_length(file)
        byte_count += _LENGTH.size + length
        _check_limit("bytes", byte_count, MAX_BLOCK_BYTES)
        batches.append(_read_exactly(file, length))
    return Block(height, fee_recipient, batches)


def read_block_file(path: str | os.PathLike[str]) -> Iterator[Block]:
    """Yields the blocks of a block file, one in memory at a time."""
    with Path(path).open("rb") as file:
        if file.read(len(_FILE_MAGIC)) != _FILE_MAGIC:
            raise ValueError(f"{path} is not a block file: it does not start with KIROABK1")
        while file.peek(1):
            yield _read_block(file)


def write_block_file(path: str | os.PathLike[str], blocks: Iterable[Block]) -> None:
    """Writes `blocks`, which must be in height order, to a new file."""
    with Path(path).open("xb") as file:
        file.write(_FILE_MAGIC)
        file.writelines(block.encode() for block in blocks)
