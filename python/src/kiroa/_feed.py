"""The change feed: each partition's changes, polled from its replicas and joined by height."""

import math
import random
import re
import threading
import time
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from itertools import chain
from queue import SimpleQueue

import grpc

from kiroa._cluster import ClusterDirectory, NodeChannel, Partition, Route
from kiroa._encoding import compute_digest
from kiroa._errors import (
    ApiError,
    CallError,
    ClusterTimeoutError,
    ConfigurationError,
    InvalidResponseError,
    KiroaError,
    is_other_history,
)
from kiroa._feed_download import Download
from kiroa._feed_selection import ReplicaSelection
from kiroa._responses import BlockResult, Header, parse_result
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1.kiroa_pb2_grpc import StateStub

_POLL_INTERVAL_SECONDS = 0.05
# After this many empty answers the next replica is asked, because this one may be cut off.
_MAX_EMPTY_POLLS = 20
# The timeout of a call grows by this much with each consecutive failure.
_CALL_TIMEOUT_STEP_SECONDS = 5.0
# A subscriber leaves a working replica only for one that answers within this time.
_SELECTION_TIMEOUT_SECONDS = 1.0
_MAX_HEIGHT = 2**64 - 1
# A key, a length byte and a value. The regular expression engine parses records in half the time of
# a Python loop. It tries the lengths in order, so those of whole 8-byte integers come first.
_RECORD_PATTERN = re.compile(
    b"(?s)(.{32}).(%b)"
    % b"|".join(rb"(?<=\x%02x).{%d}" % (it, it) for it in sorted(range(256), key=lambda it: it % 8))
)
_DENIAL_CODES = (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED)


@dataclass(frozen=True, slots=True)
class BlockChanges(BlockResult):
    """A committed block with its receipts, which are never `None`, and its changed records."""

    records: dict[bytes, bytes] = field(repr=False)
    """The new value of each changed key, in key order; an empty value is a deletion."""


@dataclass
class _Failures:
    """The failed requests for one height since the last answer."""

    answered_at: float = field(default_factory=time.monotonic)
    count: int = 0
    last_outage: KiroaError | None = None
    refusals: dict[str, KiroaError] = field(default_factory=dict)
    """The errors that a retry cannot fix."""

    def record_error(self, node: str, error: KiroaError) -> None:
        self.count += 1
        if error.is_retryable:
            self.last_outage = error
        else:
            self.refusals[node] = error

    def is_block_refused(self) -> bool:
        """Returns whether a replica has refused the block itself, which is therefore committed."""
        refusals = self.refusals.values()
        return any(isinstance(it, ApiError) and not is_other_history(it) for it in refusals)

    def check_limits(self, cluster: ClusterDirectory, partition: Partition, timeout: float) -> None:
        """Fails once each replica was asked, and all of the target refused or `timeout` passed.

        A spare or leaving replica need not answer.
        """
        is_refused = cluster.get_target_replicas(partition) <= self.refusals.keys()
        # The first call may have asked for more than the link carries now.
        is_late = self.count >= 2 and time.monotonic() - self.answered_at >= timeout
        if self.count < len(cluster.list_replicas(partition)) or not (is_refused or is_late):
            return
        for refusal in self.refusals.values():
            if is_other_history(refusal):
                is_final = not self.is_block_refused()
            else:
                # A replica that did not answer may have the block.
                is_denial = isinstance(refusal, CallError) and refusal.code in _DENIAL_CODES
                is_final = is_refused or is_denial
            if is_final:
                raise refusal
        raise ClusterTimeoutError(f"no answer within {timeout} s; last cause: {self.last_outage}")


class _PartitionFeed:
    """Reads the blocks of one partition, in order, from the replicas that the directory has now.

    A replica serves only committed blocks, and those never change within a history. The answer of
    any one replica therefore suffices.
    """

    def __init__(self, cluster: ClusterDirectory, partition: Partition, timeout: float) -> None:
        self._cluster, self._partition, self._timeout = cluster, partition, timeout
        self._node = ""
        self._node = random.choice(self._list_replicas())
        self._blocks: deque[proto.PartitionChanges] = deque()
        self._download, self._selection = Download(), ReplicaSelection()
        self.committed_height = 0
        """That of the replica which supplied the last answer."""
        # Asks a random replica for its committed height, which shows whether the current one lags.
        self._height_probe: grpc.Future[proto.GetChangesResponse] | None = None
        self._probed_height = 0
        # The number of blocks in the last answer, or 0 after a failed read-ahead.
        self._answer_block_count = 0
        # The lock protects the fields below it, because another thread can call `close`.
        self._lock = threading.Lock()
        self._channels: dict[str, NodeChannel] = {}
        self._is_closed = False

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        for channel in self._channels.values():
            channel.close()

    def _list_replicas(self) -> list[str]:
        # After a split, the directory names none.
        return self._cluster.list_replicas(self._partition) or [self._node]

    def _connect_replica(self, node: str) -> tuple[StateStub, Route]:
        with self._lock:
            if self._is_closed:
                raise ValueError("the feed is closed")
            if node not in self._channels:
                try:
                    self._channels[node] = NodeChannel(self._cluster, node)
                except ConfigurationError as error:  # The node has just left the directory.
                    raise CallError(node, grpc.StatusCode.UNAVAILABLE, str(error)) from None
        channel, route = self._channels[node].get_channel_with_route()
        return StateStub(channel), route

    def _request_committed_height(
        self, node: str, timeout: float
    ) -> "grpc.Future[proto.GetChangesResponse]":
        stub, _ = self._connect_replica(node)
        return stub.GetChanges.future(proto.GetChangesRequest(start_height=_MAX_HEIGHT), timeout)

    def _compute_call_timeout(self, failure_count: int) -> float:
        return min(self._timeout, _CALL_TIMEOUT_STEP_SECONDS * (failure_count + 1))

    def _rotate_replicas(self) -> None:
        nodes = self._list_replicas()
        self._node = min((it for it in nodes if it > self._node), default=min(nodes))

    def _select_replica(self) -> None:
        """Changes to a replica that answers, and that is or may be faster than the current one."""
        nodes = self._list_replicas()
        # The current replica, which would end the search, may have left the directory.
        for _ in nodes:
            if (node := self._selection.select_replica(nodes)) == self._node:
                return
            # This value remains if the replica supplies no blocks.
            self._selection.set_block_time(node, math.inf)
            with suppress(grpc.RpcError, CallError):
                self._request_committed_height(node, _SELECTION_TIMEOUT_SECONDS).result()
                self._node = node
                return

    def _call_replica(
        self, request: proto.GetChangesRequest, timeout: float
    ) -> proto.GetChangesResponse:
        stub, route = self._connect_replica(self._node)
        try:
            return stub.GetChanges(request, timeout)
        except grpc.RpcError as error:
            raise self._cluster.handle_failure(route, error) from None
        finally:
            self._cluster.lifetime.check_open()

    def _request_blocks(self, height: int, timeout: float) -> KiroaError | None:
        """Asks the current replica for the blocks from `height` on, and returns any failure."""
        blocks, min_timeout = None, min(timeout, _CALL_TIMEOUT_STEP_SECONDS)
        while blocks is None:
            request, sent_at = self._download.create_request(self._node, height), time.monotonic()
            try:
                response = self._call_replica(request, timeout)
            except CallError as error:
                self._download.reset_size(self._node)
                return error
            except ApiError as error:
                return error
            duration = time.monotonic() - sent_at
            blocks = self._download.accept_response(self._node, response, duration, min_timeout)
        self._blocks.extend(blocks)
        self.committed_height, self._answer_block_count = response.committed_height, len(blocks)
        return None

    def _update_probed_height(self) -> None:
        if self._height_probe and not self._height_probe.done():
            return
        probe, self._height_probe = self._height_probe, None
        peer = random.choice(self._list_replicas())
        with suppress(grpc.RpcError, CallError):
            if peer != self._node:
                self._height_probe = self._request_committed_height(
                    peer, _CALL_TIMEOUT_STEP_SECONDS
                )
            if probe:
                self._probed_height = max(self._probed_height, probe.result().committed_height)

    def _record_answer(self, height: int, started_at: float) -> None:
        """Measures the wait since `started_at` for the last answer, which began at `height`."""
        wait_time, block_count = time.monotonic() - started_at, self._answer_block_count
        self._update_probed_height()
        lag = max(self.committed_height, self._probed_height) - (height + block_count - 1)
        if self._selection.record_answer(self._node, wait_time, block_count, lag):
            self._select_replica()

    def wait_for_block(self, height: int) -> None:
        """Waits until the block at `height` has arrived, or `_Failures.check_limits` fails.

        It also returns once the directory has a later layout.
        """
        started_at, failures, empty_count = time.monotonic(), _Failures(), 0
        while True:
            self._cluster.lifetime.check_open()
            # A recovery may have given up the buffered blocks too.
            self._cluster.check_history()
            if self._blocks or not self._cluster.has_partition(self._partition):
                return
            cause = self._request_blocks(height, self._compute_call_timeout(failures.count))
            if self._blocks:
                self._record_answer(height, started_at)
                return
            if cause is None and failures.is_block_refused():
                detail = f"it lags below height {height}, which another replica has refused"
                cause = CallError(self._node, grpc.StatusCode.UNAVAILABLE, detail)
            if cause is None:
                empty_count, failures = empty_count + 1, _Failures()
            else:
                empty_count = 0
                failures.record_error(self._node, cause)
                failures.answered_at = max(failures.answered_at, self._download.get_progress_time())
                failures.check_limits(self._cluster, self._partition, self._timeout)
            if empty_count % _MAX_EMPTY_POLLS == 0:
                self._rotate_replicas()
            time.sleep(_POLL_INTERVAL_SECONDS)

    def fill_buffer(self, height: int) -> None:
        """Waits for `height`. If that has arrived, makes one attempt to read ahead.

        Otherwise partitions whose answers end at different heights would be read in turn.
        """
        if not self._blocks:
            self.wait_for_block(height)
            return
        next_height, started_at = height + len(self._blocks), time.monotonic()
        if len(self._blocks) < self._answer_block_count and next_height <= self.committed_height:
            self._answer_block_count = 0
            if self._request_blocks(next_height, self._compute_call_timeout(0)):
                self._rotate_replicas()
            elif self._answer_block_count:
                self._record_answer(next_height, started_at)

    @property
    def is_empty(self) -> bool:
        return not self._blocks

    def pop_block(self) -> proto.PartitionChanges:
        return self._blocks.popleft()


def _fill_buffers(feeds: Sequence[_PartitionFeed], height: int, channels: ExitStack) -> None:
    """Fills the buffers concurrently. The first error closes `channels`, which ends the threads."""
    errors: SimpleQueue[Exception | None] = SimpleQueue()

    def fill_buffer(feed: _PartitionFeed) -> None:
        try:
            feed.fill_buffer(height)
            errors.put(None)
        except Exception as error:  # noqa: BLE001 - the calling thread raises it
            errors.put(error)

    with ExitStack() as threads:
        try:
            for feed in feeds:
                thread = threading.Thread(target=fill_buffer, args=[feed], daemon=True)
                thread.start()
                threads.callback(thread.join)
            for _ in feeds:
                if error := errors.get():
                    raise error
        except BaseException:
            channels.close()
            raise


def _wait_for_parts(feeds: Sequence[_PartitionFeed], height: int, channels: ExitStack) -> bool:
    """Waits until each feed has the block at `height`. Returns false if a split replaces them."""
    for feed in feeds:
        if feed.is_empty and any(it.committed_height > height for it in feeds):
            _fill_buffers(feeds, height, channels)
        feed.wait_for_block(height)
    return not any(feed.is_empty for feed in feeds)


def _iter_records(packed: bytes) -> Iterator[tuple[bytes, bytes]]:
    # The list repeats three items: the bytes that no record matched, a key, and its value.
    fields = _RECORD_PATTERN.split(packed)
    if any(fields[::3]):
        raise InvalidResponseError(f"the {len(packed)} bytes of changed records are truncated")
    return zip(fields[1::3], fields[2::3], strict=True)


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
    # During a split, two parts may both have the changes of their parent.
    records = dict(chain.from_iterable(_iter_records(part.records) for part in parts))
    return BlockChanges(header, result.receipts, records, status_names=result.status_names)


def stream_changes(
    cluster: ClusterDirectory, start_height: int, timeout: float
) -> Generator[BlockChanges, None, None]:
    """Implements `Client.stream_changes`."""
    cluster.lifetime.check_open()
    height, parent = start_height, None
    while True:
        with ExitStack() as channels:
            feeds = [_PartitionFeed(cluster, it, timeout) for it in cluster.list_partitions()]
            for feed in feeds:
                channels.callback(feed.close)
            while _wait_for_parts(feeds, height, channels):
                block = _join_partitions([feed.pop_block() for feed in feeds], height, parent)
                yield block
                height, parent = height + 1, block.header
