"""The channel that `Client.open_channel` returns."""

from functools import partialmethod
from typing import Any, Self

import grpc

from kiroa._cluster import ClusterDirectory, NodeChannel
from kiroa._history_channel import MultiCallable


class ReloadingChannel(grpc.Channel):
    """Starts each call with the node's current address and credentials. Its caller closes it."""

    def __init__(self, cluster: ClusterDirectory, node: str) -> None:
        self._cluster = cluster
        cluster.probe_route(node)
        self._channel = NodeChannel(cluster, node, is_closed_with_client=False)

    def _create_multi_callable(self, kind: str, *method: Any, **method_options: Any) -> Any:
        def call_method(convention: str, *arguments: Any, **options: Any) -> Any:
            channel, route = self._channel.get_channel_with_route()
            if self._cluster.has_later_generation(route):
                self._cluster.start_probe(route.node)
            multi_callable = getattr(channel, kind)(*method, **method_options)
            try:
                return getattr(multi_callable, convention)(*arguments, **options)
            except grpc.RpcError as error:
                codes = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)
                if route.generation and error.code() in codes:
                    self._cluster.start_probe(route.node)
                raise

        return MultiCallable(call_method)

    unary_unary: Any = partialmethod(_create_multi_callable, "unary_unary")
    unary_stream: Any = partialmethod(_create_multi_callable, "unary_stream")
    stream_unary: Any = partialmethod(_create_multi_callable, "stream_unary")
    stream_stream: Any = partialmethod(_create_multi_callable, "stream_stream")

    def subscribe(self, callback: Any, try_to_connect: bool = False) -> None:
        self._channel.get_channel().subscribe(callback, try_to_connect)

    def unsubscribe(self, callback: Any) -> None:
        for channel in self._channel.list_channels():
            channel.unsubscribe(callback)

    def close(self) -> None:
        self._channel.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
