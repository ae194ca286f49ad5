"""The answers of a cluster, converted from protobuf and checked."""

import struct
from dataclasses import dataclass, field

from kiroa._block import Block
from kiroa._encoding import compute_digest
from kiroa._errors import ApiError, InvalidResponseError
from kiroa._proof import Leaf, Record
from kiroa._transaction import Status, create_status
from kiroa.v1 import kiroa_pb2 as proto

_STATUSES = list(map(Status, range(256)))


@dataclass(frozen=True, slots=True)
class RulesDigest:
    """Identifies the rules under which a chain has reached one height."""

    version: int
    """The rules version of the block at that height; 0 for genesis."""
    hash: bytes
    """Covers the runtime's name and the rules version of every block up to that height."""


@dataclass(frozen=True, slots=True)
class Header:
    """The result of one block. `block_hash` and `receipts_root` are zero for genesis."""

    height: int
    lineage: bytes
    block_hash: bytes
    state_root: bytes
    receipts_root: bytes
    rules: RulesDigest | None = field(default=None, compare=False)
    """Set in the header of every result, status and feed block."""

    def compute_hash(self) -> bytes:
        """Returns the header hash of docs/ledger.md. Raises `ValueError` if `rules` is `None`."""
        if self.rules is None:
            raise ValueError(f"the header of height {self.height} has no rules; use get_result")
        timestamp_ms = 0
        prefix = struct.pack("<QQI", self.height, timestamp_ms, self.rules.version)
        roots = self.lineage + self.block_hash + self.state_root + self.receipts_root
        return compute_digest(b"kiroa/header/v1" + prefix + self.rules.hash + roots)


@dataclass(frozen=True, slots=True)
class BlockResult:
    """A header with its receipts."""

    header: Header
    receipts: bytes | None = field(repr=False)
    """One status byte for each transaction; `None` once the cluster no longer retains them."""
    status_names: dict[int, str] | None = field(
        default=None, repr=False, compare=False, kw_only=True
    )
    """The runtime's names of the failure statuses in `receipts`; `None` selects the ledger's."""

    def list_statuses(self) -> list[Status]:
        """Returns the status of each transaction. Raises `LookupError` without receipts."""
        if self.receipts is None:
            raise LookupError(f"the receipts of height {self.header.height} are not retained")
        names, statuses = self.status_names, _STATUSES
        if names is not None:
            statuses = [create_status(value, names.get(value, "")) for value in range(256)]
        return [statuses[byte] for byte in self.receipts]


@dataclass(frozen=True, slots=True)
class RecordSet:
    """Records whose proofs lead to `header.state_root`, in request order."""

    header: Header
    records: list[Record]


@dataclass(frozen=True, slots=True)
class ClusterStatus:
    """The active coordinator's view of the cluster."""

    coordinator: str
    epoch: int
    committed: Header
    problem: ApiError | None
    """Why the cluster cannot take blocks; `None` if it can."""
    usable_shards: list[int]
    replica_standings: dict[str, str]
    """Such as {"state-0-0": "voting"}."""


def _parse_header(
    message: proto.Header, expected_height: int | None, rules: proto.RulesDigest | None = None
) -> Header:
    height = message.version.height
    if expected_height not in (None, height):
        raise InvalidResponseError(f"expected height {expected_height}, found height {height}")
    digests = message.version.lineage, message.block_hash, message.state_root, message.receipts_root
    if set(map(len, digests)) != {32} or (rules is not None and len(rules.hash) != 32):
        raise InvalidResponseError(f"a digest in the header of height {height} is not 32 bytes")
    return Header(
        height, *digests, None if rules is None else RulesDigest(rules.version, rules.hash)
    )


def parse_result(message: proto.BlockResult, height: int) -> BlockResult:
    """Checks that `message` is the result of `height` with matching receipts."""
    header = _parse_header(message.header, height, message.rules)
    receipts = message.receipts if message.HasField("receipts") else None
    if height > 0 and receipts is not None and compute_digest(receipts) != header.receipts_root:
        raise InvalidResponseError(f"the receipts of height {height} do not match receipts_root")
    names = {entry.status: entry.name for entry in message.status_names}
    return BlockResult(header, receipts, status_names=names)


def parse_block_result(message: proto.BlockResult, block: Block) -> BlockResult:
    """Checks that `message` is the result of exactly `block`."""
    result = parse_result(message, block.height)
    if result.header.block_hash != block.compute_hash():
        raise InvalidResponseError(f"the result of height {block.height} is that of another block")
    return result


def _parse_record(message: proto.Record) -> Record:
    proof = message.proof
    leaf = Leaf(proof.leaf.key, proof.leaf.value_hash) if proof.HasField("leaf") else None
    return Record(message.key, message.value, proof.siblings[:], leaf)


def parse_records(message: proto.GetRecordsResponse, request: proto.GetRecordsRequest) -> RecordSet:
    """Checks that `message` answers `request`, without verifying the proofs."""
    header = _parse_header(message.header, request.height if request.HasField("height") else None)
    records = list(map(_parse_record, message.records))
    if [record.key for record in records] != request.keys[:]:
        raise InvalidResponseError("the returned keys differ from the requested keys")
    return RecordSet(header, records)


def parse_status(coordinator: str, message: proto.ClusterStatus) -> ClusterStatus:
    """Converts the status that `coordinator` reported."""
    return ClusterStatus(
        coordinator=coordinator,
        epoch=message.epoch,
        committed=_parse_header(message.committed, None, message.rules),
        problem=ApiError.from_message(message.problem) if message.HasField("problem") else None,
        usable_shards=list(message.usable_shards),
        replica_standings={
            replica.node: proto.Standing.Name(replica.standing).removeprefix("STANDING_").lower()
            for replica in message.replicas
        },
    )
