"""A channel on which a stub can be created while or after another thread closes it."""

from functools import partialmethod
from typing import Any, Self

import grpc


class UnregisteredChannel(grpc.Channel):
    """Registers no method with `channel`: on a closed one, gRPC would crash the process."""

    def __init__(self, channel: grpc.Channel) -> None:
        self._channel = channel

    def _delegate_call(self, name: str, *arguments: Any, **options: Any) -> Any:
        options.pop("_registered_method", None)
        return getattr(self._channel, name)(*arguments, **options)

    unary_unary: Any = partialmethod(_delegate_call, "unary_unary")
    unary_stream: Any = partialmethod(_delegate_call, "unary_stream")
    stream_unary: Any = partialmethod(_delegate_call, "stream_unary")
    stream_stream: Any = partialmethod(_delegate_call, "stream_stream")
    subscribe: Any = partialmethod(_delegate_call, "subscribe")
    unsubscribe: Any = partialmethod(_delegate_call, "unsubscribe")

    def close(self) -> None:
        self._channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
