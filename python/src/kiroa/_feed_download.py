"""The size of a partition's answers, which follows the link's rate so that no call times out."""

import time
from collections.abc import Sequence

from google.protobuf.message import DecodeError

from kiroa._errors import InvalidResponseError
from kiroa.v1 import kiroa_pb2 as proto

_MIN_RESPONSE_BYTES = 16 << 10
# An answer permits later ones of at most this many times its size.
_MAX_GROWTH_FACTOR = 16
# The share of a call's timeout that its answer should take.
_TIMEOUT_SHARE = 1 / 3


class Download:
    """Creates the requests of one partition, and joins the fragments of its large blocks."""

    def __init__(self) -> None:
        # Replicas share the limit at `None`, except one whose call has failed: it may be slower.
        self._max_bytes: dict[str | None, int] = {None: _MIN_RESPONSE_BYTES}
        # The fragments that have arrived of the block with `_digest`.
        self._prefix, self._digest = bytearray(), b""
        self._extended_at = 0.0

    def create_request(self, node: str, start_height: int) -> proto.GetChangesRequest:
        return proto.GetChangesRequest(
            start_height=start_height,
            max_bytes=self._max_bytes.get(node, self._max_bytes[None]),
            fragment_offset=len(self._prefix),
        )

    def get_progress_time(self) -> float:
        """Returns when the last fragment of an incomplete block arrived, or 0."""
        return self._extended_at if self._prefix else 0.0

    def reset_size(self, node: str) -> None:
        """Resets every limit after a failed call to `node`: the client's own link may be slow."""
        self._max_bytes = dict.fromkeys([*self._max_bytes, node], _MIN_RESPONSE_BYTES)

    def accept_response(
        self, node: str, response: proto.GetChangesResponse, duration: float, timeout: float
    ) -> Sequence[proto.PartitionChanges] | None:
        """Takes a `response` that arrived after `duration` of `timeout`.

        Returns its blocks, or `None` if further fragments are needed.
        """
        factor = 1 / max(duration / (timeout * _TIMEOUT_SHARE), 1 / _MAX_GROWTH_FACTOR)
        key = node if node in self._max_bytes else None
        self._max_bytes[key] = max(self._max_bytes[key], int(response.ByteSize() * factor))
        if response.HasField("fragment"):
            return self._append_fragment(response.fragment)
        if response.blocks:
            self._prefix.clear()
        return response.blocks

    def _append_fragment(
        self, fragment: proto.ChangesFragment
    ) -> list[proto.PartitionChanges] | None:
        if self._prefix and fragment.digest != self._digest:
            self._prefix.clear()
            return None
        self._prefix += fragment.data
        self._digest, self._extended_at = fragment.digest, time.monotonic()
        if not fragment.is_last:
            return None
        encoded, self._prefix = bytes(self._prefix), bytearray()
        try:
            return [proto.PartitionChanges.FromString(encoded)]
        except DecodeError as error:
            raise InvalidResponseError(f"the fragments are not a block: {error}") from None
