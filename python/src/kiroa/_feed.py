"""The change feed: each partition's changes, polled from its replicas and joined by height."""

import math
import random
import threading
import time
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue

import grpc

from kiroa._cluster import ClusterDirectory, NodeChannel, Route
from kiroa._encoding import compute_digest
from kiroa._errors import ApiError, CallError, ClusterTimeoutError, InvalidResponseError, KiroaError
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
# Limit on the wait for a peer in the check of an answer. The client's timeout does not shorten it,
# because an answer passes the check if the peers are silent.
_CHECK_TIMEOUT_SECONDS = 5.0
# A peer that exceeds that limit gets a probe with this timeout. While that is pending, the peer has
# the short timeout, so that it does not delay every answer as much.
_PROBE_TIMEOUT_SECONDS = 20.0
_SHORT_CHECK_TIMEOUT_SECONDS = 0.25
# After this time without an answer, a peer is also asked on a new connection, because a firewall
# may have dropped the old one without a reset.
_HEDGE_DELAY_SECONDS = 1.0
# A subscriber leaves a working replica only for one that answers within this time.
_SELECTION_TIMEOUT_SECONDS = 1.0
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


def _lacks_version(answer: proto.GetChangesResponse, version: proto.StateVersion | None) -> bool:
    # A node of an earlier release returns no version.
    return version is not None and answer.HasField("version") and answer.version != version


class _PartitionFeed:
    """Reads the blocks of one partition, in order, from any of its replicas."""

    def __init__(
        self, cluster: ClusterDirectory, channels: dict[str, NodeChannel], timeout: float
    ) -> None:
        self._cluster, self._channels, self._timeout = cluster, channels, timeout
        self._nodes = deque(random.sample(list(channels), len(channels)))
        self._blocks: deque[proto.PartitionChanges] = deque()
        self._download, self._selection = Download(), ReplicaSelection()
        # The highest committed height of the peers that confirmed the last answer.
        self._peer_height = 0
        self.committed_height = 0
        """That of the replica which supplied the last answer."""
        # The number of blocks in the last answer, or 0 after a failed read-ahead.
        self._answer_block_count = 0
        self._probes: dict[str, grpc.Future[proto.GetChangesResponse]] = {}
        # For each node, the channel of its last probe, which must not get an earlier error.
        self._probe_channels: dict[str, grpc.Channel] = {}

    def close(self) -> None:
        for channel in list(self._probe_channels.values()):
            channel.close()

    def _start_probe(self, route: Route, request: proto.GetChangesRequest) -> None:
        if previous := self._probe_channels.get(route.node):
            previous.close()
        channel = self._probe_channels[route.node] = route.open_channel()
        self._cluster.lifetime.add_resource(channel)
        self._probes[route.node] = StateStub(channel).GetChanges.future(
            request, _PROBE_TIMEOUT_SECONDS
        )

    def _ask_replicas(
        self, nodes: list[str], version: proto.StateVersion | None, timeout: float
    ) -> Iterator[proto.GetChangesResponse | KiroaError]:
        """Asks `nodes` whether they have `version`, and yields the results as they arrive.

        A node with a pending probe has the short timeout instead of `timeout`. One whose channel
        fails is asked last, on a new channel: the old one may repeat the error of an earlier
        connection attempt, or have had a connection that the node no longer knows.
        """
        request = proto.GetChangesRequest(start_height=_MAX_HEIGHT, checked_version=version)
        failed_nodes, channels = [], [self._channels[it].get_channel_with_route() for it in nodes]
        for answer in self._call_replicas(channels, request, timeout):
            if isinstance(answer, CallError) and answer.code != grpc.StatusCode.DEADLINE_EXCEEDED:
                failed_nodes.append(answer.node)
            else:
                yield answer
        routes = [self._channels[node].get_channel_with_route()[1] for node in failed_nodes]
        with ExitStack() as resources:
            channels = [(resources.enter_context(it.open_channel()), it) for it in routes]
            for channel, _ in channels:
                self._cluster.lifetime.add_resource(channel)
            yield from self._call_replicas(channels, request, timeout)

    def _call_replicas(
        self,
        channels: list[tuple[grpc.Channel, Route]],
        request: proto.GetChangesRequest,
        timeout: float,
    ) -> Iterator[proto.GetChangesResponse | KiroaError]:
        finished_calls: SimpleQueue[grpc.Future[proto.GetChangesResponse]] = SimpleQueue()
        calls: dict[object, tuple[Route, float]] = {}

        def start_call(channel: grpc.Channel, route: Route, call_timeout: float) -> object:
            call = StateStub(channel).GetChanges.future(request, call_timeout)
            calls[call] = route, call_timeout
            call.add_done_callback(finished_calls.put)
            return call

        # The first call to each node that has no result yet.
        pending_calls: dict[str, object] = {}
        for channel, route in channels:
            is_silent = route.node in self._probes and not self._probes[route.node].done()
            call_timeout = _SHORT_CHECK_TIMEOUT_SECONDS if is_silent else timeout
            pending_calls[route.node] = start_call(channel, route, call_timeout)
        hedge_at = time.monotonic() + _HEDGE_DELAY_SECONDS
        can_hedge = timeout > _HEDGE_DELAY_SECONDS
        with ExitStack() as resources:
            while pending_calls:
                try:
                    wait_time = max(0, hedge_at - time.monotonic()) if can_hedge else None
                    finished_call = finished_calls.get(timeout=wait_time)
                except Empty:
                    can_hedge = False
                    for route, _ in [calls[it] for it in pending_calls.values()]:
                        channel = resources.enter_context(route.open_channel())
                        self._cluster.lifetime.add_resource(channel)
                        start_call(channel, route, timeout)
                    continue
                self._cluster.lifetime.check_open()
                route, call_timeout = calls[finished_call]
                if route.node not in pending_calls:
                    continue
                answer: proto.GetChangesResponse | KiroaError
                try:
                    answer = finished_call.result()
                except grpc.RpcError as error:
                    answer = self._cluster.handle_failure(route, error)
                    is_hedge = finished_call is not pending_calls[route.node]
                    if is_hedge and isinstance(answer, CallError):
                        continue
                    is_expired = error.code() == grpc.StatusCode.DEADLINE_EXCEEDED
                    if is_expired and call_timeout >= _CHECK_TIMEOUT_SECONDS:
                        self._start_probe(route, request)
                del pending_calls[route.node]
                yield answer

    def _compute_call_timeout(self, failure_count: int) -> float:
        return min(self._timeout, _CALL_TIMEOUT_STEP_SECONDS * (failure_count + 1))

    def _rotate_replicas(self) -> None:
        self._nodes.rotate()
        self._probes.clear()

    def _select_replica(self) -> None:
        """Changes to a replica that answers, and that is or may be faster than the current one."""
        while (node := self._selection.select_replica(self._nodes)) != self._nodes[0]:
            # This value remains if the replica supplies no blocks.
            self._selection.set_block_time(node, math.inf)
            (answer,) = self._ask_replicas([node], None, _SELECTION_TIMEOUT_SECONDS)
            if not isinstance(answer, KiroaError):
                self._nodes.rotate(-self._nodes.index(node))
                self._probes.clear()
                return

    def _check_history(
        self, log_epoch: int, version: proto.StateVersion | None
    ) -> KiroaError | None:
        """Checks an answer of the current replica, whose blocks end at `version`.

        Returns no error once a majority, which includes a replica of every recovery, has `version`
        and no recovery separates it from `log_epoch`. Otherwise returns one if a majority has other
        logs, if a peer is busy, or if one has a rival block or follows another recovery: after a
        wrong clock, the given-up log can have the later epoch.
        """
        self._peer_height = 0
        node, *peers = self._nodes
        max_minority = len(self._nodes) // 2
        missing_count, other_logs, has_rival, busy_error = max_minority, [], False, None
        for answer in self._ask_replicas(peers, version, _CHECK_TIMEOUT_SECONDS):
            if isinstance(answer, KiroaError):
                if isinstance(answer, ApiError) and answer.is_retryable:
                    busy_error = answer
            elif _precedes_recovery(*sorted([answer.log_epoch, log_epoch])):
                has_rival |= answer.log_epoch >= _RECOVERY_EPOCH_STEP
                other_logs.append(answer)
            elif _lacks_version(answer, version):
                other_logs.append(answer)
            else:
                self._peer_height = max(self._peer_height, answer.committed_height)
                missing_count -= 1
                if missing_count == 0:
                    return None
        for peer_version in (it.version for it in other_logs if it.HasField("version")):
            (answer,) = self._ask_replicas([node], peer_version, _CHECK_TIMEOUT_SECONDS)
            if isinstance(answer, KiroaError):
                return answer
            has_rival |= _lacks_version(answer, peer_version)
        if has_rival or len(other_logs) > max_minority:
            detail = "a peer has another history, so its blocks may have been given up"
            return CallError(node, grpc.StatusCode.UNAVAILABLE, detail)
        return busy_error

    def _request_blocks(self, height: int, timeout: float, is_outage: bool) -> KiroaError | None:
        """Asks the current replica for the blocks from `height` on, and returns any failure.

        During an outage, an empty answer is checked too, because it would restart the timeout.
        """
        blocks, min_timeout = None, min(timeout, _CALL_TIMEOUT_STEP_SECONDS)
        node = self._nodes[0]
        while blocks is None:
            channel, route = self._channels[node].get_channel_with_route()
            request, sent_at = self._download.create_request(node, height), time.monotonic()
            try:
                response = StateStub(channel).GetChanges(request, timeout)
            except grpc.RpcError as error:
                self._cluster.lifetime.check_open()
                cause = self._cluster.handle_failure(route, error)
                if isinstance(cause, CallError):
                    self._download.reset_size(node)
                return cause
            self._cluster.lifetime.check_open()
            duration = time.monotonic() - sent_at
            blocks = self._download.accept_response(node, response, duration, min_timeout)
        version = blocks[-1].result.header.version if blocks else None
        if (is_outage or blocks) and (refusal := self._check_history(response.log_epoch, version)):
            return refusal
        self._blocks.extend(blocks)
        self.committed_height, self._answer_block_count = response.committed_height, len(blocks)
        return None

    def _record_answer(self, height: int, started_at: float) -> None:
        """Measures the wait since `started_at` for the last answer, which began at `height`."""
        wait_time, block_count = time.monotonic() - started_at, self._answer_block_count
        lag = self._peer_height - (height + block_count - 1)
        if self._selection.record_answer(self._nodes[0], wait_time, block_count, lag):
            self._select_replica()

    def _select_error(
        self, refusals: dict[str, KiroaError], outage: KiroaError | None
    ) -> KiroaError:
        """A refusal of the block is final only from every replica: a silent one may have it."""
        for refusal in refusals.values():
            is_denial = isinstance(refusal, CallError) and refusal.code in _DENIAL_CODES
            if is_denial or len(refusals) == len(self._nodes):
                return refusal
        return ClusterTimeoutError(f"no answer within {self._timeout} s; last cause: {outage}")

    def wait_for_block(self, height: int) -> None:
        """Waits for `height`.

        Fails once every replica has refused, or each was asked and the timeout has passed.
        """
        answered_at, empty_count, failure_count, outage = time.monotonic(), 0, 0, None
        refusals: dict[str, KiroaError] = {}
        lagging_nodes: set[str] = set()
        started_at = answered_at
        self._cluster.lifetime.check_open()
        while not self._blocks:
            node = self._nodes[0]
            call_timeout = self._compute_call_timeout(failure_count)
            cause = self._request_blocks(height, call_timeout, failure_count > 0)
            if self._blocks:
                self._record_answer(height, started_at)
                break
            # A peer's refusal shows that `height` is committed, unless a majority lacks it.
            if cause is None and any(isinstance(it, ApiError) for it in refusals.values()):
                lagging_nodes.add(node)
                if len(lagging_nodes) <= len(self._nodes) // 2:
                    detail = f"it lags below height {height}, which another replica has refused"
                    cause = CallError(node, grpc.StatusCode.UNAVAILABLE, detail)
            if cause is None:
                answered_at, failure_count, refusals = time.monotonic(), 0, {}
                lagging_nodes.clear()
                empty_count += 1
            else:
                empty_count, failure_count = 0, failure_count + 1
                if cause.is_retryable:
                    outage = cause
                else:
                    refusals[node] = cause
                answered_at = max(answered_at, self._download.get_progress_time())
                is_late = time.monotonic() - answered_at >= self._timeout
                replica_count = len(self._nodes)
                # The first call may have asked for more than the link carries now.
                is_late &= failure_count >= max(replica_count, 2)
                if is_late or len(refusals) == replica_count:
                    raise self._select_error(refusals, outage)
            if empty_count % _MAX_EMPTY_POLLS == 0:
                self._rotate_replicas()
            time.sleep(_POLL_INTERVAL_SECONDS)
            self._cluster.lifetime.check_open()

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
            if self._request_blocks(next_height, self._compute_call_timeout(0), is_outage=False):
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
        for feed in feeds:
            channels.callback(feed.close)
        height, parent = start_height, None
        while True:
            for feed in feeds:
                if feed.is_empty and any(it.committed_height > height for it in feeds):
                    _fill_buffers(feeds, height, channels)
                feed.wait_for_block(height)
            block = _join_partitions([feed.pop_block() for feed in feeds], height, parent)
            yield block
            height, parent = height + 1, block.header
