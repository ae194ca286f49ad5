"""The exceptions of the client."""

import json
from typing import Any, Self

import grpc

from kiroa.v1 import kiroa_pb2 as proto

# The codes of broken connections and streams.
_RETRYABLE_CODES = frozenset(
    {
        grpc.StatusCode.CANCELLED,
        grpc.StatusCode.DEADLINE_EXCEEDED,
        grpc.StatusCode.INTERNAL,
        grpc.StatusCode.RESOURCE_EXHAUSTED,
        grpc.StatusCode.UNAVAILABLE,
        grpc.StatusCode.UNKNOWN,
    }
)


class KiroaError(Exception):
    """The base class. A failed submission may still commit later."""

    is_retryable = False
    """Whether the same request can succeed later without an operator."""


class ConfigurationError(KiroaError):
    """A cluster directory, its credentials or a key file cannot be used."""


class ApiError(KiroaError):
    """The cluster refused a request. `kind` is a stable name such as "height_gap"."""

    def __init__(self, kind: str, message: str, is_retryable: bool, fields: Any) -> None:
        super().__init__(kind, message, is_retryable, fields)
        self.kind = kind
        self.message = message
        self.is_retryable = is_retryable
        self.fields = fields

    def __str__(self) -> str:
        return self.message

    @classmethod
    def from_message(cls, error: proto.Error) -> Self:
        """Converts the protobuf form."""
        fields = json.loads(error.fields_json or "null")
        return cls(error.kind, error.message, error.is_retryable, fields)


class CallError(KiroaError):
    """A call failed without a typed error: a connection, TLS or permission failure."""

    def __init__(self, node: str, code: grpc.StatusCode, detail: str) -> None:
        super().__init__(node, code, detail)
        self.node = node
        self.code = code
        self.detail = detail
        self.is_retryable = code in _RETRYABLE_CODES

    def __str__(self) -> str:
        return f"call to {self.node} failed: {self.detail}"


class ClusterTimeoutError(KiroaError, TimeoutError):
    """No attempt succeeded within the client's `timeout`."""

    is_retryable = True


class InvalidResponseError(KiroaError):
    """A response is malformed or does not match its request."""


class InvalidProofError(InvalidResponseError):
    """A proof does not lead to the state root."""


def is_other_history(error: BaseException | None) -> bool:
    return isinstance(error, ApiError) and error.kind == "other_history"


def report_other_history(expected: str, actual: str) -> ApiError:
    message = (
        f"the client follows history {expected}, but its cluster.toml has history {actual}: a "
        "recovery or restore separates them, and may have given up blocks. Compare your stored "
        'blocks with the cluster\'s, and open a new client (see "Histories" in docs/api.md)'
    )
    return ApiError("other_history", message, False, {"expected": expected, "actual": actual})


def convert_rpc_error(node: str, error: grpc.RpcError) -> KiroaError:
    """Converts the failure of a call to `node`."""
    trailers: Any = error.trailing_metadata()
    encoded = dict(trailers or ()).get("kiroa-error-bin")
    if encoded is not None:
        return ApiError.from_message(proto.Error.FromString(encoded))
    return CallError(node, error.code(), error.details() or error.code().name)
