"""Pipelined submission of final blocks across failovers."""

import threading
from collections import deque
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass

import grpc

from kiroa._block import Block
from kiroa._encoding import encode_field_prefix
from kiroa._errors import ApiError, InvalidResponseError, KiroaError
from kiroa._leader import LeaderTracker, RetryableError, is_run_unavailable
from kiroa._lifetime import Lifetime
from kiroa._responses import BlockResult, Header, parse_block_result
from kiroa._source import BlockSource
from kiroa._uploader import Uploader
from kiroa.v1 import kiroa_pb2 as proto

# No block is accepted while the unacknowledged ones have this many bytes.
_MAX_PENDING_BYTES = 384 << 20


def _encode_request(block: bytes, other_fields: bytes) -> bytes:
    """Serializes a `SubmitRequest` with one copy of `block` (journal/python-client.md)."""
    inner_prefix = encode_field_prefix(1, len(block))
    outer_prefix = encode_field_prefix(1, len(inner_prefix) + len(block))
    return b"".join((other_fields, outer_prefix, inner_prefix, block))


class ExpectedParents:
    """The last and the highest block that a client committed, which its next ones follow."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.headers: tuple[Header, ...] = ()

    def record_commit(self, header: Header) -> None:
        with self._lock:
            self.headers = (header, max((header, *self.headers), key=lambda it: it.height))

    def record_submission(self, header: Header) -> None:
        """A resubmitted highest block keeps its lineage: a rival chain can have an equal block."""
        originals = (it for it in self.headers[-1:] if it.block_hash == header.block_hash)
        self.record_commit(next(originals, header))

    def list_parents(self, pending_parent: Block | None) -> list[Header]:
        """Lists the candidates for a block that follows the unacknowledged `pending_parent`."""
        if pending_parent is None:
            return list(self.headers)
        headers = [it for it in self.headers[-1:] if it.height == pending_parent.height]
        return [it for it in headers if it.block_hash == pending_parent.compute_hash()]


@dataclass
class _PendingBlock:
    block: Block
    manifest: proto.Block | None
    parent_lineage: bytes | None = None

    def attach_parent(self, header: Header) -> None:
        """Names `header` as the parent if it has the previous height, and none is named yet."""
        if self.parent_lineage is None and header.height + 1 == self.block.height:
            self.parent_lineage = header.lineage

    def encode_request(self, acknowledged_height: int) -> bytes:
        request = proto.SubmitRequest(
            block=self.manifest,
            acknowledged_height=acknowledged_height,
            parent_lineage=self.parent_lineage,
        ).SerializeToString()
        return _encode_request(self.block.encode(), request) if self.manifest is None else request


class Submitter:
    """Keeps each block until its result arrives, and sends it again after a failure.

    One thread reads the caller's iterable, so a source that blocks delays no result.
    """

    def __init__(
        self,
        lifetime: Lifetime,
        tracker: LeaderTracker,
        uploader: Uploader,
        parents: ExpectedParents,
        max_pending_blocks: int,
    ) -> None:
        self._lifetime = lifetime
        self._tracker = tracker
        self._uploader = uploader
        self._parents = parents
        self._max_pending_blocks = max_pending_blocks
        self._deadline = tracker.compute_deadline()
        # The condition protects the fields below it.
        self._condition = threading.Condition()
        self._pending: deque[_PendingBlock] = deque()
        self._pending_bytes = 0
        self._unsent: deque[_PendingBlock] = deque()
        self._is_input_open = True
        self._input_error: BaseException | None = None
        self._is_stopped = False
        lifetime.add_resource(self)

    def close(self) -> None:
        with self._condition:
            self._is_stopped = True
            self._condition.notify_all()

    def _wait_until(self, is_satisfied: Callable[[], object]) -> None:
        self._condition.wait_for(lambda: self._is_stopped or is_satisfied())

    def _is_accepting(self) -> bool:
        has_room = len(self._pending) < self._max_pending_blocks
        return has_room and self._pending_bytes < _MAX_PENDING_BYTES

    def _iter_consecutive_blocks(self, source: BlockSource) -> Iterator[Block]:
        height = None
        for block in source.iter_blocks(lambda: self._is_stopped):
            while height is not None and block.height != height + 1:
                late_block = block.height > height and source.sources.take_late_block(height + 1)
                if not late_block:
                    raise ValueError(f"the block after height {height} has height {block.height}")
                height += 1
                yield late_block
            height = block.height
            yield block

    def _read_input(self, source: BlockSource) -> None:
        try:
            for block in self._iter_consecutive_blocks(source):
                entry = _PendingBlock(block, self._uploader.upload_block(block))
                with self._condition:
                    pending_parent = self._pending[-1].block if self._pending else None
                    for header in self._parents.list_parents(pending_parent):
                        entry.attach_parent(header)
                    self._pending.append(entry)
                    self._pending_bytes += sum(map(len, block.batches))
                    self._unsent.append(entry)
                    self._condition.notify_all()
                    self._wait_until(self._is_accepting)
        except BaseException as error:  # noqa: BLE001 - `iter_results` raises it
            self._input_error = error
        with self._condition:
            self._is_input_open = False
            self._condition.notify_all()

    def _iter_requests(self, unsent: deque[_PendingBlock]) -> Iterator[bytes]:
        """Yields the requests of one stream, until another stream replaces `unsent`."""
        while True:
            with self._condition:
                self._wait_until(lambda: unsent or unsent is not self._unsent)
                if self._is_stopped or unsent is not self._unsent:
                    return
                entry = unsent.popleft()
            yield entry.encode_request(self._tracker.acknowledged_height)

    def _wait_for_block(self) -> bool:
        """Returns `False` once the input has ended and every block has its result."""
        with self._condition:
            self._wait_until(lambda: self._pending or not self._is_input_open)
            if self._is_stopped:
                self._lifetime.check_open()
            return bool(self._pending)

    def _run_stream(self) -> Iterator[BlockResult]:
        leader = self._tracker.find_leader(self._deadline)
        with self._condition:
            self._unsent = self._pending.copy()
            self._condition.notify_all()
        submit: grpc.StreamStreamMultiCallable[bytes, proto.BlockResult] = (
            leader.channel.stream_stream(
                "/kiroa.v1.Coordinator/SubmitBlocks", None, proto.BlockResult.FromString
            )
        )
        call = submit(self._iter_requests(self._unsent))
        try:
            while True:
                with self._tracker.watch_call(leader, call, self._deadline):
                    response = next(call, None)
                if response is None:
                    self._lifetime.check_open()
                    raise InvalidResponseError("the result stream ended with blocks pending")
                result = parse_block_result(response, self._pending[0].block)
                self._tracker.acknowledge_height(result.header.height)
                self._uploader.release_runs()
                with self._condition:
                    self._pending_bytes -= sum(map(len, self._pending.popleft().block.batches))
                    self._parents.record_submission(result.header)
                    if self._pending:
                        self._pending[0].attach_parent(result.header)
                    self._condition.notify_all()
                yield result
                if not self._wait_for_block():
                    return
                self._deadline = self._tracker.compute_deadline()
        finally:
            call.cancel()

    def _name_first_parent(self, get_committed_header: Callable[[], Header]) -> None:
        """Queries the first block's parent, unless its lineage or its commit is known."""
        entry = self._pending[0]
        height = entry.block.height
        if entry.parent_lineage or height - 1 <= self._tracker.acknowledged_height:
            return
        committed = get_committed_header()
        if height > (expected_height := committed.height + 1):
            message = f"height gap: the next block must have height {expected_height}, not {height}"
            fields = {"expected_height": expected_height, "height": height}
            raise ApiError("height_gap", message, False, fields)
        entry.attach_parent(committed)

    def iter_results(
        self, source: BlockSource, get_committed_header: Callable[[], Header]
    ) -> Generator[BlockResult, None, None]:
        source.has_failed = False
        threading.Thread(target=self._read_input, args=[source], daemon=True).start()
        try:
            if self._wait_for_block():
                self._name_first_parent(get_committed_header)
            self._deadline = self._tracker.compute_deadline()
            while self._wait_for_block():
                try:
                    yield from self._run_stream()
                except RetryableError:
                    pass
                except ApiError as error:
                    if not is_run_unavailable(error):
                        raise
                    with self._condition:
                        for entry in self._pending:
                            if entry.block.height == error.fields["height"]:
                                entry.manifest = None
            if self._input_error:
                raise self._input_error
        except KiroaError as error:
            source.has_failed = error.is_retryable
            raise
        finally:
            self.close()
            source.interrupt_reader()
