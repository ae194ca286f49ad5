"""Learning of coordinators that the client's directory lacks."""

import math
import random
import time
from contextlib import suppress
from typing import Any

import grpc

from kiroa._cluster import ClusterDirectory, NodeChannel
from kiroa._errors import KiroaError
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1.kiroa_pb2_grpc import DiagnosticsStub

# The time before each round of questions. A takeover by a known standby ends sooner.
_ROUND_INTERVAL_SECONDS = 1.0
_ROUND_NODE_COUNT = 4


class CoordinatorDiscovery:
    """Asks random nodes for their coordinators. It never blocks, and the caller holds a lock."""

    def __init__(self, cluster: ClusterDirectory) -> None:
        self._cluster = cluster
        self._channels: dict[str, NodeChannel] = {}
        self._calls: list[Any] = []
        self._next_round_at = math.inf

    def advance_search(self, is_leader_lost: bool) -> None:
        """Applies the answers so far, and starts a round that is due."""
        for call in [call for call in self._calls if call.done()]:
            self._calls.remove(call)
            with suppress(grpc.RpcError, grpc.FutureCancelledError):
                answer = call.result()
                addresses = {
                    f"coordinator-{it.index}": (it.host, it.port) for it in answer.coordinators
                }
                self._cluster.update_coordinators(answer.revision, addresses)
        now = time.monotonic()
        if not is_leader_lost:
            self._next_round_at = math.inf
        elif now < self._next_round_at:
            self._next_round_at = min(self._next_round_at, now + _ROUND_INTERVAL_SECONDS)
        else:
            self._next_round_at = now + _ROUND_INTERVAL_SECONDS
            nodes = self._cluster.list_nodes()
            for node in random.sample(nodes, min(len(nodes), _ROUND_NODE_COUNT)):
                # The client may be closed, or the node removed.
                with suppress(KiroaError, ValueError):
                    self._ask_node(node)

    def _ask_node(self, node: str) -> None:
        if node not in self._channels:
            self._channels[node] = NodeChannel(self._cluster, node)
        method = DiagnosticsStub(self._channels[node].get_channel()).ListCoordinators
        request = proto.ListCoordinatorsRequest()
        self._calls.append(method.future(request, timeout=2 * _ROUND_INTERVAL_SECONDS))
