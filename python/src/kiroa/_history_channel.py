"""The channel that names the client's history in every call."""

from collections.abc import Callable
from functools import partial, partialmethod
from typing import Any, Self

import grpc

TOLERANCE_HEADER = "kiroa-min-tolerance"
"""A coordinator that has checked this request header repeats it in the response."""

# Those that follow the request in each of gRPC's calling conventions.
_CALL_PARAMETERS = ("timeout", "metadata", "credentials", "wait_for_ready", "compression")


class MultiCallable:
    """One RPC method. `call` takes the name of gRPC's calling convention, then its arguments."""

    def __init__(self, call: Callable[..., Any]) -> None:
        self._call = call
        self.with_call = partial(call, "with_call")
        self.future = partial(call, "future")

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        return self._call("__call__", *arguments, **options)


class HistoryChannel(grpc.Channel):
    """Adds the header `kiroa-history-id` to the calls of `channel`, and `kiroa-min-tolerance`."""

    def __init__(
        self, channel: grpc.Channel, history_id: str, format_tolerance_bound: Callable[[], str]
    ) -> None:
        self._channel = channel
        self._history_id = history_id
        self._format_tolerance_bound = format_tolerance_bound

    def _create_multi_callable(self, kind: str, *method: Any, **method_options: Any) -> Any:
        # Registering a method would crash the process if another thread has closed the channel.
        method_options.pop("_registered_method", None)
        multi_callable = getattr(self._channel, kind)(*method, **method_options)

        def call_method(convention: str, *arguments: Any, **options: Any) -> Any:
            options.update(zip(_CALL_PARAMETERS, arguments[1:], strict=False))
            options["metadata"] = (
                *(options.get("metadata") or ()),
                ("kiroa-history-id", self._history_id),
                (TOLERANCE_HEADER, self._format_tolerance_bound()),
            )
            return getattr(multi_callable, convention)(*arguments[:1], **options)

        return MultiCallable(call_method)

    unary_unary: Any = partialmethod(_create_multi_callable, "unary_unary")
    unary_stream: Any = partialmethod(_create_multi_callable, "unary_stream")
    stream_unary: Any = partialmethod(_create_multi_callable, "stream_unary")
    stream_stream: Any = partialmethod(_create_multi_callable, "stream_stream")

    def subscribe(self, callback: Any, try_to_connect: bool = False) -> None:
        self._channel.subscribe(callback, try_to_connect)

    def unsubscribe(self, callback: Any) -> None:
        self._channel.unsubscribe(callback)

    def close(self) -> None:
        self._channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
