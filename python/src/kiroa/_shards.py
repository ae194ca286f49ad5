"""The connections to the shards, and which of them this client avoids."""

import math
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import grpc

from kiroa._block import encode_batch
from kiroa._cluster import ClusterDirectory, NodeChannel
from kiroa._errors import ConfigurationError
from kiroa.v1 import kiroa_pb2 as proto

UPLOAD_TIMEOUT_SECONDS = 4.0
_PROBE_INTERVAL_SECONDS = 1.0
_PROBE_BATCH = encode_batch([bytes(128 << 10)])
# A shard does not store a run of height 0.
_PROBE = proto.UploadRunRequest(
    batch_bytes=len(_PROBE_BATCH), content=_PROBE_BATCH
).SerializeToString()

UploadHandler = Callable[[proto.UploadRunResponse | None], object]
"""Receives the response, or `None` after a failure."""


@dataclass
class _Link:
    channel: NodeChannel
    is_usable: bool = False
    was_late: bool = False
    next_probe: float = 0.0
    # A probe must be faster than the upload that the shard was too slow for.
    max_probe_seconds: float = math.inf


class ShardLinks:
    """A shard gets runs only after a probe, which also opens its connection."""

    def __init__(self, cluster: ClusterDirectory) -> None:
        self._cluster = cluster
        # The lock protects the fields below it.
        self._lock = threading.Lock()
        self._links: dict[int, _Link] = {}

    def _get_link(self, shard: int) -> _Link:
        with self._lock:
            self._cluster.lifetime.check_open()
            if shard not in self._links:
                self._links[shard] = _Link(NodeChannel(self._cluster, f"shard-{shard}"))
            return self._links[shard]

    def upload_run(self, shard: int, request: bytes, handle: UploadHandler) -> None:
        """Starts an upload. `handle` runs on one of gRPC's threads."""

        def finish_upload(call: "grpc.Future[proto.UploadRunResponse]") -> None:
            if not call.cancelled() and isinstance(error := call.exception(), grpc.RpcError):
                self._cluster.handle_failure(route, error)
            handle(None if call.cancelled() or call.exception() else call.result())

        try:
            upload: grpc.UnaryUnaryMultiCallable[bytes, proto.UploadRunResponse]
            channel, route = self._get_link(shard).channel.get_channel_with_route()
            upload = channel.unary_unary(
                "/kiroa.v1.Shard/UploadRun", None, proto.UploadRunResponse.FromString
            )
            call = upload.future(request, timeout=UPLOAD_TIMEOUT_SECONDS)
        except (ConfigurationError, ValueError):
            handle(None)
        else:
            call.add_done_callback(finish_upload)

    def is_usable(self, shard: int) -> bool:
        return shard in self._links and self._links[shard].is_usable

    def probe_shards(self, shards: Iterable[int]) -> None:
        """Starts the probes that are due."""
        for shard in shards:
            try:
                link, start = self._get_link(shard), time.monotonic()
            except (ConfigurationError, ValueError):
                continue
            if not link.is_usable and start >= link.next_probe:
                link.next_probe = math.inf
                self.upload_run(shard, _PROBE, self._create_probe_handler(link, start))

    @staticmethod
    def _create_probe_handler(link: _Link, start: float) -> UploadHandler:
        def finish_probe(response: proto.UploadRunResponse | None) -> None:
            link.is_usable = bool(response) and time.monotonic() - start < link.max_probe_seconds
            link.next_probe = time.monotonic() + _PROBE_INTERVAL_SECONDS
            # The limit relaxes, so that a measurement from a quiet moment does not last.
            link.max_probe_seconds *= 1.1

        return finish_probe

    def record_success(self, shard: int) -> None:
        self._links[shard].was_late = False

    def record_failure(self, shard: int, peer_seconds: float | None) -> None:
        """Avoids `shard` after a failure, or after two uploads slower than `peer_seconds`."""
        link = self._links[shard]
        if peer_seconds is None or link.was_late:
            link.is_usable, link.max_probe_seconds = False, peer_seconds or math.inf
            link.next_probe = time.monotonic() + _PROBE_INTERVAL_SECONDS
        link.was_late = True
