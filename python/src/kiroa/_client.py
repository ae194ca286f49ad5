"""The client of one cluster."""

import os
import time
import weakref
from collections.abc import Generator, Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Self

import grpc

from kiroa import _records
from kiroa._block import Block, check_block
from kiroa._channel import ReloadingChannel
from kiroa._check import CheckReport, parse_check_report
from kiroa._cluster import ClusterDirectory, Role
from kiroa._encoding import check_bytes32, compute_digest
from kiroa._errors import ApiError, ClusterTimeoutError, InvalidResponseError
from kiroa._feed import BlockChanges, stream_changes
from kiroa._leader import LeaderTracker, RetryableError, is_run_unavailable
from kiroa._proof import verify_records
from kiroa._records import Asset, ChainConfig
from kiroa._responses import (
    BlockResult,
    ClusterStatus,
    Header,
    RecordSet,
    parse_block_result,
    parse_records,
    parse_result,
    parse_status,
)
from kiroa._source import BlockSources
from kiroa._submitter import ExpectedParents, Submitter
from kiroa._uploader import Uploader
from kiroa.v1 import kiroa_pb2 as proto

_MAX_QUERY_KEYS = 1024
_MAX_HEIGHT = 2**64 - 1


def _report_deposed_coordinator() -> ApiError:
    return ApiError("not_active", "the coordinator that answered no longer leads", True, None)


def _report_lost_blocks(committed_height: int, acknowledged_height: int) -> ApiError:
    message = (
        f"the cluster has committed height {committed_height}, but the client saw height "
        f"{acknowledged_height} committed; its state was lost or restored from an old copy"
    )
    fields = {"committed_height": committed_height, "acknowledged_height": acknowledged_height}
    return ApiError("behind_client", message, False, fields)


def _report_missing_receipts(height: int) -> ApiError:
    message = f"the receipts of height {height} are no longer retained"
    return ApiError("not_retained", message, False, {"height": height})


def _is_child(header: Header, parent: Header) -> bool:
    return compute_digest(parent.lineage + header.block_hash) == header.lineage


def _report_replaced_block(header: Header) -> ApiError:
    message = f"the cluster no longer has the result of height {header.height} that was yielded"
    version = {"height": header.height, "lineage": header.lineage.hex()}
    fields = {"version": version, "has_final_rival": True}
    return ApiError("unknown_version", message, False, fields)


class Client:
    """A thread-safe client that follows the active coordinator.

    `directory` is a cluster directory or client bundle. `role` selects the credentials; the default
    is the first of "admin", "backup" and "query" that is present. Calls are retried for `timeout`
    seconds. Large blocks go straight to the shards if `is_direct_upload_enabled` and they are
    reachable.

    The client stays in one history: `history_id`, which an earlier process stored, or else the one
    that `directory` has now. After a recovery, its calls raise the `ApiError` "other_history".
    """

    def __init__(
        self,
        directory: str | os.PathLike[str],
        *,
        role: Role | None = None,
        timeout: float = 60.0,
        is_direct_upload_enabled: bool = True,
        history_id: str | None = None,
    ) -> None:
        if not timeout > 0:
            raise ValueError(f"timeout must be above 0, not {timeout}")
        self._cluster = ClusterDirectory(Path(directory), role, timeout, history_id)
        self._timeout = timeout
        self._tracker = LeaderTracker(self._cluster, timeout)
        self._uploader = Uploader(self._cluster, self._tracker, is_direct_upload_enabled)
        self._sources = BlockSources()
        self._parents = ExpectedParents()
        self._close_connections = weakref.finalize(self, self._cluster.lifetime.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections. Pending and later calls raise `ValueError`."""
        self._close_connections()

    def open_channel(self, node: str) -> grpc.Channel:
        """Returns a new channel to `node`, such as "shard-0", for the stubs in `kiroa.v1`."""
        self._cluster.lifetime.check_open()
        return ReloadingChannel(self._cluster, node)

    @property
    def history_id(self) -> str:
        """The history of every result of this client, in hex. Store it with them."""
        return self._cluster.history_id

    @property
    def acknowledged_height(self) -> int:
        """The highest height that this client has seen committed."""
        return self._tracker.acknowledged_height

    def acknowledge_height(self, height: int) -> None:
        """Restores a stored `acknowledged_height`. A cluster below it raises "behind_client"."""
        self._tracker.acknowledge_height(height)

    def _request_status(self, must_be_ready: bool) -> ClusterStatus:
        def find_problem(status: proto.ClusterStatus) -> ApiError | None:
            is_blocking = must_be_ready and status.problem.kind != "stalled"
            if status.HasField("problem") and (is_blocking or not status.is_active):
                return ApiError.from_message(status.problem)
            return None

        while True:
            leader, response = self._tracker.call_leader(
                lambda stub: stub.GetStatus.future(proto.GetStatusRequest()), find_problem
            )
            has_quorum = response.problem.kind != "partition_unavailable"
            if has_quorum or not self._tracker.switch_to_successor(leader):
                return parse_status(leader.node, response)

    def get_status(self) -> ClusterStatus:
        """Returns the status of the active coordinator, after waiting for one."""
        return self._request_status(must_be_ready=False)

    def wait_until_ready(self) -> ClusterStatus:
        """Waits until the cluster can take new blocks, and returns its status.

        Its problem may be "stalled", because a stalled block can depend on a resubmission.
        """
        return self._request_status(must_be_ready=True)

    def prepare_uploads(self) -> None:
        """Connects to the shards, so that the first large block is uploaded to them too."""
        self._tracker.is_submitting = True
        self.get_status()
        self._uploader.warm_up()

    def submit_block(self, block: Block) -> BlockResult:
        """Commits a final block. A block that is already committed returns its original result."""
        (result,) = self._run_submitter([block], 1)
        return result

    def _run_submitter(
        self, blocks: Iterable[Block], max_pending_blocks: int
    ) -> Generator[BlockResult, None, None]:
        lifetime = self._cluster.lifetime
        lifetime.check_open()
        submitter = Submitter(
            lifetime, self._tracker, self._uploader, self._parents, max_pending_blocks
        )
        return submitter.iter_results(self._sources.get_source(blocks), self._get_committed_header)

    def submit_blocks(
        self, blocks: Iterable[Block], *, max_pending_blocks: int = 8
    ) -> Generator[BlockResult, None, None]:
        """Commits `blocks` in height order, pipelined, and yields each durable result.

        Nothing is submitted until the generator is iterated. Another thread reads `blocks`, up to
        `max_pending_blocks` ahead; its exception is raised after the results of the earlier blocks.
        An ended call takes nothing from `iter(blocks.get, None)` over a `queue.Queue`. Any other
        iterator cannot be interrupted: its late block goes to the next call with that iterator.
        """
        if max_pending_blocks < 1:
            raise ValueError(f"max_pending_blocks must be at least 1, not {max_pending_blocks}")
        self._tracker.is_submitting = True
        yield from self._run_submitter(blocks, max_pending_blocks)

    def speculate_block(self, block: Block, parent: Header | None = None) -> BlockResult:
        """Executes a proposal on `parent`, or on the last final block, without persisting it.

        "busy" is raised without a retry: finalize or abandon proposals to free capacity.
        """
        if manifest := self._uploader.upload_block(check_block(block)):
            try:
                return self._speculate_content(manifest, block, parent)
            except ApiError as error:
                if not is_run_unavailable(error):
                    raise
        return self._speculate_content(proto.Block(encoded=block.encode()), block, parent)

    def _speculate_content(
        self, content: proto.Block, block: Block, parent: Header | None
    ) -> BlockResult:
        lineage = parent.lineage if parent else None
        request = proto.SpeculateRequest(block=content, parent_lineage=lineage)
        _, response = self._tracker.call_leader(
            lambda stub: stub.Speculate.future(request), final_kind="busy"
        )
        return parse_block_result(response, block)

    def finalize_proposal(self, header: Header) -> BlockResult:
        """Commits a proposal and its ancestors.

        After "run_unavailable", submit the block. After "unknown_version", do so only if its parent
        is committed and the field "has_final_rival" is false.
        """
        request = proto.FinalizeRequest(
            version=proto.StateVersion(height=header.height, lineage=header.lineage),
            acknowledged_height=self.acknowledged_height,
        )
        try:
            _, response = self._tracker.call_leader(lambda stub: stub.Finalize.future(request))
        except ApiError as error:
            # The coordinator does not know the block, so it cannot tell that its parent has lost.
            if error.kind == "unknown_version" and not error.fields.get("has_final_rival"):
                error.fields["has_final_rival"] = self._has_lost_parent(header)
            raise
        self._parents.record_commit(header)
        return self._acknowledge_result(response, header.height)

    def _has_lost_parent(self, header: Header) -> bool:
        committed = self.get_status().committed
        if committed.height >= header.height:
            return self.get_result(header.height).header.lineage != header.lineage
        return committed.height == header.height - 1 and not _is_child(header, committed)

    def abandon_proposals(self, height: int) -> int:
        """Drops every proposal at or above `height`, and returns their number."""
        request = proto.AbandonRequest(height=height)
        _, response = self._tracker.call_leader(lambda stub: stub.Abandon.future(request))
        return response.abandoned_count

    def _acknowledge_result(self, response: proto.BlockResult, height: int) -> BlockResult:
        result = parse_result(response, height)
        self.acknowledge_height(height)
        self._uploader.release_runs()
        return result

    def get_result(self, height: int) -> BlockResult:
        """Returns the result of a committed `height`."""
        request = proto.GetResultRequest(height=height)
        _, response = self._tracker.call_leader(lambda stub: stub.GetResult.future(request))
        return self._acknowledge_result(response, height)

    def _get_committed_header(self) -> Header:
        """Unlike the header of a status, this one is confirmed by a quorum as the latest."""
        try:
            return self.get_result(_MAX_HEIGHT).header
        except ApiError as error:
            if error.kind != "not_committed":
                raise
            committed_height: int = error.fields["committed_height"]
        return self.get_result(committed_height).header

    def _request_receipts(self, height: int) -> proto.BlockResult:
        """Returns the result with receipts, and waits for any silent replica that may have them."""
        request = proto.GetResultRequest(height=height, is_every_replica_required=True)
        _, response = self._tracker.call_leader(lambda stub: stub.GetResult.future(request))
        if not response.HasField("receipts"):
            raise _report_missing_receipts(height)
        return response

    def stream_results(
        self, start_height: int, *, require_receipts: bool = True
    ) -> Generator[BlockResult, None, None]:
        """Yields every committed result from `start_height` on, once each, without end.

        It resumes by itself after a failure. It waits for the next block without a limit, but
        raises `ClusterTimeoutError` if no coordinator is active for `timeout`. At a height whose
        receipts are gone it raises the `ApiError` "not_retained", unless `require_receipts` is off.
        If a rival has replaced a yielded block after a data loss, it raises "unknown_version".
        """
        parent: Header | None = None
        height, deadline = start_height, self._tracker.compute_deadline()
        while True:
            leader = self._tracker.find_leader(self._tracker.extend_deadline(deadline))
            with (
                self._tracker.reserve_stream(leader) as stub,
                ExitStack() as resources,
                suppress(RetryableError),
            ):
                call = stub.StreamResults(proto.StreamResultsRequest(start_height=height))
                resources.callback(call.cancel)
                while True:
                    deadline = self._tracker.compute_deadline()
                    with self._tracker.watch_call(leader, call, deadline, is_awaiting_commit=True):
                        response = next(call, None)
                    if response is None:
                        raise InvalidResponseError(f"the stream ended before height {height}")
                    if require_receipts and height > 0 and not response.HasField("receipts"):
                        response = self._request_receipts(height)
                    result = self._acknowledge_result(response, height)
                    if parent and not _is_child(result.header, parent):
                        raise _report_replaced_block(parent)
                    yield result
                    height, parent = height + 1, result.header

    def stream_changes(self, start_height: int) -> Generator[BlockChanges, None, None]:
        """Yields every committed block from `start_height` on, with its receipts and changes.

        The cluster needs the option `storage.is_feed_enabled`. The stream waits for the next block
        without a limit, and skips none: it raises the `ApiError` "not_retained" if no replica of a
        partition has that block. Closing the generator closes its connections.
        """
        yield from stream_changes(self._cluster, start_height, self._timeout)

    def _check_answer_height(self, height: int, acknowledged_height: int) -> ApiError | None:
        """A deposed coordinator may still answer from the last version that it committed.

        So only a refusal that a quorum has confirmed shows that the cluster is behind.
        """
        if height >= acknowledged_height:
            return None
        try:
            self.get_result(acknowledged_height)
        except ApiError as error:
            if error.kind == "not_committed":
                return _report_lost_blocks(error.fields["committed_height"], acknowledged_height)
        return _report_deposed_coordinator()

    def _request_records(
        self, keys: Sequence[bytes], height: int | None, final_kind: str | None = None
    ) -> RecordSet:
        request = proto.GetRecordsRequest(keys=keys, height=height)
        min_height = self.acknowledged_height if height is None else 0

        def find_problem(response: proto.GetRecordsResponse) -> ApiError | None:
            return self._check_answer_height(response.header.version.height, min_height)

        _, response = self._tracker.call_leader(
            lambda stub: stub.GetRecords.future(request), find_problem, final_kind=final_kind
        )
        return parse_records(response, request)

    def _request_chunks(self, keys: Sequence[bytes], height: int | None) -> RecordSet:
        first = self._request_records(keys[:_MAX_QUERY_KEYS], height)
        header, records = first.header, first.records
        # While a replica is silent, an expired version counts as unavailable.
        final_kind = "partition_unavailable" if height is None else None
        for index in range(_MAX_QUERY_KEYS, len(keys), _MAX_QUERY_KEYS):
            chunk = keys[index : index + _MAX_QUERY_KEYS]
            records += self._request_records(chunk, header.height, final_kind).records
        return RecordSet(header, records)

    def _request_latest_chunks(self, keys: Sequence[bytes]) -> RecordSet:
        """Starts again if the first chunk's version expires before the last chunk is read."""
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                return self._request_chunks(keys, None)
            except ApiError as error:
                if error.kind not in ("not_retained", "partition_unavailable"):
                    raise
                if time.monotonic() >= deadline:
                    raise ClusterTimeoutError(
                        f"within {self._timeout} s, no version was retained until all "
                        f"{len(keys)} keys were read; last cause: {error}"
                    ) from error

    def get_records(
        self, keys: Iterable[bytes], *, height: int | None = None, state_root: bytes | None = None
    ) -> RecordSet:
        """Returns any number of records from one version, after verifying their proofs.

        `height` is a retained height; the default is the latest, never below `acknowledged_height`.
        The proofs must lead to `state_root`, a root that you trust, or else to the cluster's own.
        """
        keys = [check_bytes32("each of keys", key) for key in keys]
        record_set = (
            self._request_latest_chunks(keys)
            if height is None
            else self._request_chunks(keys, height)
        )
        header, records = record_set.header, record_set.records
        if state_root is not None and check_bytes32("state_root", state_root) != header.state_root:
            raise InvalidResponseError(
                f"expected state_root {state_root.hex()} at height {header.height}, "
                f"found {header.state_root.hex()}"
            )
        verify_records(header.state_root, records)
        self.acknowledge_height(header.height)
        return record_set

    def check_transactions(
        self,
        transactions: Iterable[bytes],
        *,
        parent: Header | None = None,
        fee_recipient: bytes = bytes(32),
        is_independent: bool = False,
    ) -> CheckReport:
        """Returns the outcomes that `transactions` would have as the block after `parent`.

        `parent` is a proposal or a recent committed block; the default is the latest. With
        `is_independent`, none sees the changes of the earlier ones. The call changes nothing, needs
        only query credentials, and takes up to 1,024 transactions and 256 KiB.
        """
        request = proto.CheckTransactionsRequest(
            transactions=transactions,
            fee_recipient=check_bytes32("fee_recipient", fee_recipient),
            is_independent=is_independent,
        )
        if parent:
            request.parent.height, request.parent.lineage = parent.height, parent.lineage
        min_height = 0 if parent else self.acknowledged_height

        def find_problem(response: proto.CheckTransactionsResponse) -> ApiError | None:
            return self._check_answer_height(response.parent.height, min_height)

        _, response = self._tracker.call_leader(
            lambda stub: stub.CheckTransactions.future(request), find_problem
        )
        return parse_check_report(response, len(request.transactions))

    def _get_value(self, key: bytes, height: int | None) -> bytes:
        return self.get_records([key], height=height).records[0].value

    def get_balance(self, address: bytes, asset: int = 0, *, height: int | None = None) -> int:
        """Returns the proven balance of `address` in `asset`."""
        key = _records.derive_balance_key(address, asset)
        return _records.decode_counter(self._get_value(key, height))

    def get_nonce(self, address: bytes, *, height: int | None = None) -> int:
        """Returns the proven nonce that the next transaction of `address` must have."""
        return _records.decode_counter(self._get_value(_records.derive_nonce_key(address), height))

    def is_frozen(self, address: bytes, asset: int = 0, *, height: int | None = None) -> bool:
        """Returns the proven frozen flag of `address` for `asset`."""
        return bool(self._get_value(_records.derive_frozen_key(address, asset), height))

    def get_asset(self, asset: int, *, height: int | None = None) -> Asset | None:
        """Returns the proven issuer and supply of `asset`, or `None` if it does not exist."""
        return _records.decode_asset(self._get_value(_records.derive_asset_key(asset), height))

    def get_config(self) -> ChainConfig:
        """Returns the proven chain id and minimum fee."""
        return _records.decode_config(self._get_value(_records.CONFIG_KEY, None))
