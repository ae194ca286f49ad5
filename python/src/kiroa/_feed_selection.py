"""The choice of the fastest replica for a subscriber that stays behind the committed height."""

import time
from collections.abc import Iterable
from dataclasses import dataclass

# A subscriber that lags by at most this many blocks keeps its replica.
_MAX_LAG_BLOCKS = 4
# The total wait for a replica that completes its measurement.
_MEASUREMENT_SECONDS = 2.0
# Each value for a replica lasts longer by this much, so one stall does not exclude it for long.
_LIFETIME_STEP_SECONDS = 5.0
_MAX_LIFETIME_SECONDS = 60.0


@dataclass
class _Measurement:
    node: str
    wait_time: float = 0.0
    block_count: int = 0


class ReplicaSelection:
    """Measures how long the replicas of one partition take to supply a block."""

    def __init__(self) -> None:
        self._measurement: _Measurement | None = None
        # Each replica's wait time for one block, and when that value expires.
        self._block_times: dict[str, tuple[float, float]] = {}
        self._lifetimes: dict[str, float] = {}

    def record_answer(self, node: str, wait_time: float, block_count: int, lag: int) -> bool:
        """Records that `node` supplied `block_count` blocks after `wait_time`.

        `lag` later blocks are committed. Returns whether that completes a measurement.
        """
        measurement, self._measurement = self._measurement, None
        if lag <= _MAX_LAG_BLOCKS:
            return False
        if measurement is None or measurement.node != node:
            measurement = _Measurement(node)
        measurement.wait_time += wait_time
        measurement.block_count += block_count
        if measurement.wait_time < _MEASUREMENT_SECONDS:
            self._measurement = measurement
            return False
        self.set_block_time(node, measurement.wait_time / measurement.block_count)
        return True

    def set_block_time(self, node: str, block_time: float) -> None:
        lifetime = min(_MAX_LIFETIME_SECONDS, self._lifetimes.get(node, 0) + _LIFETIME_STEP_SECONDS)
        self._lifetimes[node] = lifetime
        self._block_times[node] = (block_time, time.monotonic() + lifetime)

    def select_replica(self, nodes: Iterable[str]) -> str:
        """Returns one of `nodes` without a recent measurement, or else the fastest."""

        def get_block_time(node: str) -> float:
            block_time, expires_at = self._block_times.get(node, (0.0, 0.0))
            return block_time if time.monotonic() < expires_at else 0.0

        return min(nodes, key=get_block_time)
