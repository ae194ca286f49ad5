"""The change feed: each partition's changes, polled from its replicas and joined by height."""

import random
import time
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from queue import SimpleQueue

import grpc

from kiroa._cluster import ClusterDirectory, NodeChannel, Route
from kiroa._encoding import compute_digest
from kiroa._errors import ApiError, CallError, ClusterTimeoutError, InvalidResponseError, KiroaError
from kiroa._responses import BlockResult, Header, parse_result
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1.kiroa_pb2_grpc import StateStub

_POLL_INTERVAL_SECONDS = 0.05
# After this many empty answers the next replica is asked, because this one may be cut off.
_MAX_EMPTY_POLLS = 20
# The timeout of a call grows by this much with each consecutive failure.
_CALL_TIMEOUT_STEP_SECONDS = 5.0
# Limit on the wait for a peer's epoch.
_CHECK_TIMEOUT_SECONDS = 5.0
# After a check of epochs without a majority, the next one waits this many times its duration, so
# that silent peers do not delay every answer.
_CHECK_DELAY_FACTOR = 4
# A recovery raises the log epoch by at least this much.
_RECOVERY_EPOCH_STEP = 2**32
_MAX_HEIGHT = 2**64 - 1
_KEY_BYTES = 32
_DENIAL_CODES = (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED)


@dataclass(frozen=True, slots=True)
class BlockChanges(BlockResult):
    """A committed block with its receipts, which are never `None`, and its changed records."""

    records: dict[bytes, bytes] = field(repr=False)
    """The new value of each changed key, in key order; an empty value is a deletion."""


def _precedes_recovery(log_epoch: int, epoch: int) -> bool:
    return log_epoch > 0 and epoch - log_epoch > _RECOVERY_EPOCH_STEP // 2


class _PartitionFeed:
    """Reads the blocks of one partition, in order, from any of its replicas."""

    def __init__(
        self, cluster: ClusterDirectory, channels: dict[str, NodeChannel], timeout: float
    ) -> None:
        self._cluster, self._channels, self._timeout = cluster, channels, timeout
        self._nodes = deque(random.sample(list(channels), len(channels)))
        self._blocks: deque[proto.PartitionChanges] = deque()
        self._next_check_at = time.monotonic()

    def _has_missed_recovery(self, log_epoch: int) -> bool:
        """Compares the current replica's `log_epoch` with those of its peers.

        False once no recovery separates it from a majority, which includes a replica of every
        recovery. Otherwise true if a majority has other logs, or if any peer's log follows
        another recovery: after a wrong clock, the given-up log can have the later epoch.
        """
        started_at = time.monotonic()
        if started_at < self._next_check_at:
            return False
        _, *peers = self._nodes
        timeout = min(self._timeout, _CHECK_TIMEOUT_SECONDS)
        request = proto.GetChangesRequest(start_height=_MAX_HEIGHT)
        finished_calls: SimpleQueue[grpc.Future[proto.GetChangesResponse]] = SimpleQueue()
        routes: dict[object, Route] = {}
        for peer in peers:
            channel, route = self._channels[peer].get_channel_with_route()
            call = StateStub(channel).GetChanges.future(request, timeout)
            routes[call] = route
            call.add_done_callback(finished_calls.put)
        max_minority = len(self._nodes) // 2
        missing_count, other_epochs = max_minority, []
        for _ in peers:
            finished_call = finished_calls.get()
            self._cluster.lifetime.check_open()
            try:
                epoch = finished_call.result().log_epoch
            except grpc.RpcError as error:
                self._cluster.handle_failure(routes[finished_call], error)
                continue
            if _precedes_recovery(min(epoch, log_epoch), max(epoch, log_epoch)):
                other_epochs.append(epoch)
            else:
                missing_count -= 1
                if missing_count == 0:
                    return False
        if len(other_epochs) > max_minority or max(other_epochs, default=0) >= _RECOVERY_EPOCH_STEP:
            return True
        now = time.monotonic()
        self._next_check_at = now + (now - started_at) * _CHECK_DELAY_FACTOR
        return False

    def _request_blocks(self, height: int, timeout: float, is_outage: bool) -> KiroaError | None:
        """Asks the current replica for the blocks from `height` on, and returns any failure.

        During an outage, an empty answer is checked too, because it would restart the timeout.
        """
        node = self._nodes[0]
        channel, route = self._channels[node].get_channel_with_route()
        request = proto.GetChangesRequest(start_height=height)
        try:
            response = StateStub(channel).GetChanges(request, timeout)
        except grpc.RpcError as error:
            self._cluster.lifetime.check_open()
            return self._cluster.handle_failure(route, error)
        if (is_outage or response.blocks) and self._has_missed_recovery(response.log_epoch):
            detail = "a recovery separates its log from a peer's, and may have given up its blocks"
            return CallError(node, grpc.StatusCode.UNAVAILABLE, detail)
        self._blocks.extend(response.blocks)
        return None

    def _select_error(
        self, refusals: dict[str, KiroaError], outage: KiroaError | None
    ) -> KiroaError:
        """A refusal of the block is final only from every replica: a silent one may have it."""
        for refusal in refusals.values():
            is_denial = isinstance(refusal, CallError) and refusal.code in _DENIAL_CODES
            if is_denial or len(refusals) == len(self._nodes):
                return refusal
        return ClusterTimeoutError(f"no answer within {self._timeout} s; last cause: {outage}")

    def read_block(self, height: int) -> proto.PartitionChanges:
        """Waits for `height`.

        Fails once every replica has refused, or each was asked and the timeout has passed.
        """
        answered_at, empty_count, failure_count, outage = time.monotonic(), 0, 0, None
        refusals: dict[str, KiroaError] = {}
        self._cluster.lifetime.check_open()
        while not self._blocks:
            node = self._nodes[0]
            call_timeout = min(self._timeout, _CALL_TIMEOUT_STEP_SECONDS * (failure_count + 1))
            cause = self._request_blocks(height, call_timeout, failure_count > 0)
            if self._blocks:
                break
            # A peer's refusal shows that `height` is committed.
            if cause is None and any(isinstance(it, ApiError) for it in refusals.values()):
                detail = f"it lags below height {height}, which another replica has refused"
                cause = CallError(node, grpc.StatusCode.UNAVAILABLE, detail)
            if cause is None:
                answered_at, failure_count, refusals = time.monotonic(), 0, {}
                empty_count += 1
            else:
                empty_count, failure_count = 0, failure_count + 1
                if cause.is_retryable:
                    outage = cause
                else:
                    refusals[node] = cause
                is_late = time.monotonic() - answered_at >= self._timeout
                replica_count = len(self._nodes)
                if (is_late and failure_count >= replica_count) or len(refusals) == replica_count:
                    raise self._select_error(refusals, outage)
            if empty_count % _MAX_EMPTY_POLLS == 0:
                self._nodes.rotate()
                self._next_check_at = time.monotonic()
            time.sleep(_POLL_INTERVAL_SECONDS)
            self._cluster.lifetime.check_open()
        return self._blocks.popleft()


def _iter_records(packed: bytes) -> Iterator[tuple[bytes, bytes]]:
    offset = 0
    while offset < len(packed):
        start = offset + _KEY_BYTES + 1
        if start > len(packed) or (end := start + packed[start - 1]) > len(packed):
            raise InvalidResponseError(f"the changed record at offset {offset} is truncated")
        yield packed[offset : start - 1], packed[start:end]
        offset = end


def _join_partitions(
    parts: Sequence[proto.PartitionChanges], height: int, parent: Header | None
) -> BlockChanges:
    first = parts[0].result
    first.receipts = first.receipts  # An empty block's receipts are unset, and must be checked too.
    result = parse_result(first, height)
    header = result.header
    if any(part.result.header != first.header for part in parts):
        raise InvalidResponseError(f"the changes of height {height} have different headers")
    if parent and compute_digest(parent.lineage + header.block_hash) != header.lineage:
        raise InvalidResponseError(f"height {height} does not follow the previous block")
    records = dict(record for part in parts for record in _iter_records(part.records))
    return BlockChanges(header, result.receipts, records)


def stream_changes(
    cluster: ClusterDirectory, start_height: int, timeout: float
) -> Generator[BlockChanges, None, None]:
    """Implements `Client.stream_changes`."""
    cluster.lifetime.check_open()
    with ExitStack() as channels:

        def open_channel(node: str) -> NodeChannel:
            return channels.enter_context(closing(NodeChannel(cluster, node)))

        feeds = [
            _PartitionFeed(cluster, {node: open_channel(node) for node in nodes}, timeout)
            for nodes in cluster.partition_replicas
        ]
        height, parent = start_height, None
        while True:
            block = _join_partitions([feed.read_block(height) for feed in feeds], height, parent)
            yield block
            height, parent = height + 1, block.header
