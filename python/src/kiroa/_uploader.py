"""The fast path: runs go straight to the shards, and the coordinator gets a manifest.

The `blake3` package cannot hash subtrees, so the shards return the descriptors. The manifest
therefore follows the uploads, and a late run simply goes to another shard.
"""

import queue
import threading
import time
from collections import Counter
from contextlib import suppress

import grpc

from kiroa._block import Block
from kiroa._cluster import ClusterDirectory
from kiroa._leader import Leader, LeaderTracker
from kiroa._runs import Run, RunScheduler, cut_runs, distribute_block
from kiroa._shards import UPLOAD_TIMEOUT_SECONDS, ShardLinks
from kiroa.v1 import kiroa_pb2 as proto

# A smaller block reaches the shards as soon through the coordinator, with fewer calls.
_MIN_UPLOADED_BYTES = 64 << 10
# Only abandoned proposals and failed submissions reach this bound.
_MAX_HELD_BYTES = 1 << 30
# Differences between two shards below this are scheduling noise.
_MIN_LAG_SECONDS = 0.005
# Without any acknowledgement, a block goes to the coordinator after this time and one second for
# every so many bytes.
_MIN_TIMEOUT_SECONDS, _MIN_BYTES_PER_SECOND = 0.25, 10 << 20
_WARM_UP_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 0.05


class _BlockUpload:
    """The uploads of one block."""

    def __init__(self, links: ShardLinks) -> None:
        self._links = links
        self._start = time.monotonic()
        self._responses: queue.SimpleQueue[tuple[int, int, proto.UploadRunResponse | None]]
        self._responses = queue.SimpleQueue()
        # The first shard of each run that is not acknowledged.
        self._open: dict[int, int] = {}
        self.runs: list[Run] = []
        self.results: dict[int, tuple[int, proto.UploadRunResponse]] = {}

    def _send_run(self, index: int, shard: int) -> None:
        self._links.upload_run(
            shard,
            self.runs[index].request,
            lambda response: self._responses.put((index, shard, response)),
        )

    def add_run(self, run: Run, shard: int) -> None:
        self._open[len(self.runs)] = shard
        self.runs.append(run)
        self._send_run(len(self.runs) - 1, shard)

    def _receive_responses(self, max_open_count: int, deadline: float) -> None:
        with suppress(queue.Empty):
            while len(self._open) > max_open_count:
                timeout = max(deadline - time.monotonic(), 0)
                index, shard, response = self._responses.get(timeout=timeout)
                if response is None:
                    self._links.record_failure(shard, None)
                elif index in self._open:
                    self.results[index] = shard, response
                    if self._open.pop(index) == shard:
                        self._links.record_success(shard)

    def wait_for_results(self) -> bool:
        """Returns whether every run is on a shard."""
        byte_count = sum(run.byte_count for run in self.runs)
        deadline = time.monotonic() + _MIN_TIMEOUT_SECONDS + byte_count / _MIN_BYTES_PER_SECOND
        self._receive_responses(min(-(-len(self.runs) // 4), len(self.runs) - 1), deadline)
        peer_seconds = time.monotonic() - self._start
        lag = max(peer_seconds / 2, _MIN_LAG_SECONDS)
        self._receive_responses(0, min(time.monotonic() + lag, deadline))
        late_shards = dict(self._open)
        fast_shards = [shard for shard, _ in self.results.values()]
        for index, shard in zip(late_shards, fast_shards, strict=False):
            self._send_run(index, shard)
        self._receive_responses(0, deadline)
        for index, shard in late_shards.items():
            if index in self._open:
                self._links.record_failure(shard, None)
            elif self.results[index][0] != shard:
                self._links.record_failure(shard, peer_seconds)
        return not self._open


class Uploader:
    """Uploads runs, and keeps each until its height commits."""

    def __init__(self, cluster: ClusterDirectory, tracker: LeaderTracker, is_enabled: bool) -> None:
        self._tracker = tracker
        self._lifetime = cluster.lifetime
        self._links = ShardLinks(cluster)
        self._is_enabled = is_enabled
        self._placement = proto.Placement()
        # The lock protects the fields below it.
        self._lock = threading.Lock()
        self._is_started = False
        self._scheduler = RunScheduler()
        self._runs: dict[tuple[int, bytes], Run] = {}

    def _start(self) -> None:
        self._lifetime.check_open()
        self._tracker.is_submitting = True
        with self._lock:
            if self._is_enabled and not self._is_started:
                self._is_started = True
                self._lifetime.add_resource(self._tracker)
                self._lifetime.start_thread("placement", self._follow_placement)

    def _follow_placement(self) -> None:
        served_ids: set[tuple[int, int]] = set()
        while leader := self._tracker.wait_for_known_leader():
            # `ValueError` is a closed channel.
            with suppress(grpc.RpcError, ValueError):
                call = leader.control_stub.WatchPlacement(proto.WatchPlacementRequest())
                self._tracker.cancel_with_leader(leader, call)
                for placement in call:
                    self._placement = placement
                    self._links.probe_shards(entry.shard for entry in placement.weights)
                    requests = {(placement.epoch, it.id): it for it in placement.requested_runs}
                    for request_id in requests.keys() - served_ids:
                        self._supply_run(leader, requests[request_id])
                    served_ids = set(requests)
            time.sleep(_RETRY_DELAY_SECONDS)

    def _supply_run(self, leader: Leader, request: proto.RunRequest) -> None:
        with self._lock:
            run = self._runs.get((request.height, request.digest))
        if not run:
            return

        def relay_failure(response: proto.UploadRunResponse | None) -> None:
            if response is None:
                relay = proto.ForwardRunRequest(
                    shard=request.shard, run=proto.UploadRunRequest.FromString(run.request)
                )
                with suppress(ValueError):
                    call = leader.stub.ForwardRun.future(relay, timeout=UPLOAD_TIMEOUT_SECONDS)
                    # gRPC cancels a call that has neither a reference nor a callback.
                    call.add_done_callback(lambda _: None)

        if self._links.is_usable(request.shard):
            self._links.upload_run(request.shard, run.request, relay_failure)
        else:
            relay_failure(None)

    def _list_usable_weights(self) -> dict[int, int]:
        weights = {entry.shard: entry.weight for entry in self._placement.weights if entry.weight}
        self._links.probe_shards(weights)
        return {shard: weight for shard, weight in weights.items() if self._links.is_usable(shard)}

    def warm_up(self) -> None:
        """Waits a short time until every listed shard is connected."""
        self._start()
        deadline = time.monotonic() + _WARM_UP_SECONDS
        while self._is_enabled and time.monotonic() < deadline:
            if 0 < len(self._list_usable_weights()) == len(self._placement.weights):
                return
            time.sleep(_MIN_LAG_SECONDS)

    def release_runs(self) -> None:
        """Drops the runs of committed heights.

        Above the bound, it evicts the oldest run of the height with the most bytes, which is where
        abandoned proposals accumulate.
        """
        with self._lock:
            byte_counts: Counter[int] = Counter()
            for key, run in list(self._runs.items()):
                if key[0] <= self._tracker.acknowledged_height:
                    del self._runs[key]
                else:
                    byte_counts[key[0]] += run.byte_count
            while byte_counts.total() > _MAX_HELD_BYTES:
                _, height = max((count, height) for height, count in byte_counts.items())
                oldest_key = next(key for key in self._runs if key[0] == height)
                byte_counts[height] -= self._runs.pop(oldest_key).byte_count

    def upload_block(self, block: Block) -> proto.Block | None:
        """Returns the manifest of `block`, or `None` if the coordinator must get all of it."""
        self._start()
        if sum(map(len, block.batches)) < _MIN_UPLOADED_BYTES:
            return None
        placement, weights = self._placement, self._list_usable_weights()
        if not weights or 2 * len(weights) < len(placement.weights):
            return None
        upload = _BlockUpload(self._links)
        run_count = max(min(placement.slice_count, len(weights)), 1)
        distribution = distribute_block(block, placement, weights)
        shares = [share for _, share in distribution] or [1] * run_count
        for index, run in enumerate(cut_runs(block, shares, placement.min_slice_transactions)):
            with self._lock:
                shard = (
                    distribution[index][0]
                    if distribution
                    else self._scheduler.choose_shard(weights)
                )
            upload.add_run(run, shard)
        if not upload.wait_for_results():
            return None
        manifest = proto.Manifest(height=block.height, fee_recipient=block.fee_recipient)
        for index, run in enumerate(upload.runs):
            shard, response = upload.results[index]
            descriptor = response.run_descriptor
            manifest.runs.add(run_descriptor=descriptor, byte_count=run.byte_count, shard=shard)
            with self._lock:
                # A run that is uploaded again becomes the newest.
                self._runs.pop((block.height, response.digest), None)
                self._runs[block.height, response.digest] = run
        self.release_runs()
        return proto.Block(manifest=manifest)
