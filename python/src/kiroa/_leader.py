"""Finding and following the active coordinator."""

import math
import random
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol, TypeVar, cast
from weakref import WeakSet

import grpc

from kiroa._cluster import ClusterDirectory, NodeChannel, Route
from kiroa._discovery import CoordinatorDiscovery
from kiroa._errors import (
    ApiError,
    CallError,
    ClusterTimeoutError,
    ConfigurationError,
    KiroaError,
    is_other_history,
)
from kiroa._history_channel import TOLERANCE_HEADER
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1.kiroa_pb2_grpc import CoordinatorStub

# The time between status polls of one coordinator, and between retries of a request.
_POLL_INTERVAL_SECONDS = 0.025
_POLL_TIMEOUT_SECONDS = 2.0
# The time between status polls of the only coordinator, while a stream waits for a commit.
_STREAM_POLL_INTERVAL_SECONDS = 0.25
_MAX_BUSY_DELAY_SECONDS = 1.0
# The leader is lost when a poll has no answer for this long, while polls of a standby are prompt.
_SILENCE_TIMEOUT_SECONDS = 0.25
_MAX_PROMPT_ROUND_SECONDS = 0.1
# The low 16 bits of an epoch are the id of its coordinator.
_EPOCH_OWNER_MASK = 0xFFFF
# A node serves 256 calls at a time on one connection, and may still count those that have ended.
_MAX_STREAMS_PER_CHANNEL = 128

Response = TypeVar("Response")


class Cancellable(Protocol):
    def cancel(self) -> Any: ...


class _Call(Cancellable, Protocol):
    def initial_metadata(self) -> Any: ...


@dataclass(frozen=True, eq=False)
class Leader:
    """A coordinator that reported itself active."""

    node: str
    epoch: int
    route: Route
    channel: grpc.Channel
    stub: CoordinatorStub
    control_stub: CoordinatorStub
    """For calls that must not wait behind a block."""


@dataclass(frozen=True)
class _PendingCall:
    leader: Leader
    deadline: float
    is_awaiting_commit: bool
    """Whether the call may pass `deadline` while `leader` is active."""


class RetryableError(Exception):
    """One attempt failed, and the next may succeed. A refusal is its `__cause__`."""


def is_run_unavailable(error: BaseException) -> bool:
    """Returns whether a retry of the request that raised `error` needs the whole block."""
    return isinstance(error, ApiError) and error.kind == "run_unavailable"


def _is_busy(error: BaseException | None) -> bool:
    return isinstance(error, ApiError) and error.kind == "busy"


class LeaderTracker:
    """Knows the leader, and cancels the calls to one that has a successor.

    A paused or cut-off coordinator leaves its connections open, so one thread for each coordinator
    polls it while a call is pending.
    """

    def __init__(self, cluster: ClusterDirectory, timeout: float) -> None:
        self._timeout = timeout
        self._cluster = cluster
        # The start of each coordinator's unanswered poll; minus infinity after two failed ones.
        self._silent_since: dict[str, float] = {}
        self.is_submitting = False
        """Only a client that submits blocks reports a lost leader to the standbys."""
        # The condition protects the fields below it.
        self._condition = threading.Condition()
        # For each coordinator, the channel for requests and that for status polls.
        self._channels: dict[str, tuple[NodeChannel, NodeChannel]] = {}
        # For each route to a leader, the number of open streams on each channel for streams.
        self._stream_counts: defaultdict[Route, Counter[grpc.Channel]] = defaultdict(Counter)
        self._leader: Leader | None = None
        # Why each coordinator is not the leader.
        self._causes: dict[str, KiroaError] = {}
        # The start of each coordinator's last completed poll.
        self._polled_at: dict[str, float] = {}
        # The time and the cause of the last request that a leader refused.
        self._refusal: tuple[float, KiroaError] | None = None
        self._waiter_count = 0
        self._successor_waiter_count = 0
        # When the last answered poll of each coordinator began.
        self._last_poll_times: dict[str, float] = {}
        self._calls: dict[Cancellable, _PendingCall] = {}
        # The calls whose leader has passed `_check_response`.
        self._checked_calls: WeakSet[Cancellable] = WeakSet()
        # Since when the polls of the leader have failed or shown it inactive.
        self._inactive_since = math.inf
        self._background_call: tuple[Leader, Cancellable] | None = None
        self._discovery = CoordinatorDiscovery(cluster)
        self._is_closed = False
        self._acknowledged_height = 0

    def _is_outdated(self, leader: Leader) -> bool:
        """Returns whether `leader` may be revoked, or may have missed a recovery."""
        return self._cluster.has_other_history() or self._cluster.is_revoked(leader.route)

    def _follow_directory(self) -> None:
        """Watches added coordinators, and forgets a leader whose channel was replaced."""
        self._discovery.advance_search(self._leader is None or self._inactive_since < math.inf)
        for node in self._cluster.list_coordinators():
            if node not in self._channels:
                with suppress(ConfigurationError):
                    channels = NodeChannel(self._cluster, node), NodeChannel(self._cluster, node)
                    self._channels[node] = channels
                    self._cluster.lifetime.add_resource(self)
                    self._cluster.lifetime.start_thread(node, partial(self._watch_node, node))
        leader = self._leader
        if leader and (
            leader.channel is not self._channels[leader.node][0].get_channel()
            or self._is_outdated(leader)
        ):
            self._leader = None

    def _is_retired(self, node: str) -> bool:
        """Returns whether `node` was removed and no call depends on it any longer."""
        leaders = [self._leader, *(call.leader for call in self._calls.values())]
        is_used = any(leader and leader.node == node for leader in leaders)
        return not is_used and node not in self._cluster.list_coordinators()

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()

    @property
    def acknowledged_height(self) -> int:
        return self._acknowledged_height

    def acknowledge_height(self, height: int) -> None:
        with self._condition:
            self._acknowledged_height = max(self._acknowledged_height, height)

    def compute_deadline(self) -> float:
        return time.monotonic() + self._timeout

    def extend_deadline(self, deadline: float) -> float:
        """Returns `deadline` or, if later, the time at which the leader's inactivity times out."""
        return max(deadline, min(self._inactive_since, time.monotonic()) + self._timeout)

    def _cancel_calls(self) -> None:
        """Cancels the calls that passed their deadline or went to a deposed or revoked leader."""
        now, epoch = time.monotonic(), self._leader.epoch if self._leader else 0
        for call, pending in self._calls.items():
            leader, deadline = pending.leader, pending.deadline
            if pending.is_awaiting_commit:
                deadline = self.extend_deadline(deadline)
            if leader.epoch < epoch or now > deadline or self._is_outdated(leader):
                call.cancel()
        if self._background_call and self._background_call[0] is not self._leader:
            self._background_call[1].cancel()
            self._background_call = None

    def wait_for_known_leader(self) -> Leader | None:
        """Waits until a request has found a leader. Returns `None` once the client is closed."""
        with self._condition:
            self._condition.wait_for(lambda: self._is_closed or self._leader)
            return None if self._is_closed else self._leader

    def cancel_with_leader(self, leader: Leader, call: Cancellable) -> None:
        """Cancels `call` when `leader` is replaced. The call causes no polls."""
        with self._condition:
            self._background_call = leader, call

    def _is_poll_needed(self, answered_at: float) -> bool:
        if self._successor_waiter_count:
            return True
        if self._leader is None:
            return bool(self._waiter_count or self._calls)
        if len(self._channels) > 1:
            return bool(self._calls)
        is_due = time.monotonic() - answered_at >= _STREAM_POLL_INTERVAL_SECONDS
        return is_due and any(call.is_awaiting_commit for call in self._calls.values())

    def _watch_node(self, node: str) -> None:
        prompt_since = answered_at = -math.inf

        def has_work() -> bool:
            return self._is_closed or self._is_poll_needed(answered_at)

        while True:
            with self._condition:
                self._condition.wait_for(has_work, _POLL_INTERVAL_SECONDS)
                if self._is_closed:
                    return
                self._cancel_calls()
                if self._calls:
                    self._follow_directory()
                if not self._is_poll_needed(answered_at):
                    self._silent_since.pop(node, None)
                    continue
                if self._is_retired(node):
                    self._causes.pop(node, None)
                    return
                channel, route = self._channels[node][1].get_channel_with_route()
            stub = CoordinatorStub(channel)
            status = self._poll_node(route, stub)
            previous, answered_at = answered_at, time.monotonic()
            if answered_at - previous > _MAX_PROMPT_ROUND_SECONDS:
                prompt_since = answered_at
            elif status and not status.is_active and self._is_lost(status.epoch, prompt_since):
                with suppress(grpc.RpcError, ValueError):
                    request = proto.TakeOverRequest(epoch=status.epoch)
                    stub.TakeOver(request, timeout=_SILENCE_TIMEOUT_SECONDS)
            time.sleep(_POLL_INTERVAL_SECONDS)

    def _is_lost(self, epoch: int, prompt_since: float) -> bool:
        since = self._silent_since.get(f"coordinator-{epoch & _EPOCH_OWNER_MASK}", math.inf)
        is_overdue = time.monotonic() - max(since, prompt_since) >= _SILENCE_TIMEOUT_SECONDS
        return self.is_submitting and (is_overdue or since == -math.inf)

    def _poll_node(self, route: Route, stub: CoordinatorStub) -> proto.ClusterStatus | None:
        node, status, started_at = route.node, None, time.monotonic()
        has_failed_before = node in self._silent_since
        self._silent_since.setdefault(node, started_at)
        try:
            status = stub.GetStatus(proto.GetStatusRequest(), timeout=_POLL_TIMEOUT_SECONDS)
            cause: KiroaError = ApiError.from_message(status.problem)
        except grpc.RpcError as error:
            cause = self._cluster.handle_failure(route, error)
        except ValueError:
            return None  # The channel is closed.
        if status and (refusal := self._cluster.find_outdated_record(status)):
            status, cause = None, refusal
        if self._cluster.is_revoked(route):
            status, cause = None, CallError(node, grpc.StatusCode.UNAVAILABLE, "it is revoked")
        # A healthy node's connection ends with a revoked key or at a proxy, so only the failure of
        # a new one is evidence.
        if not (isinstance(cause, CallError) and cause.is_retryable):
            del self._silent_since[node]
        elif has_failed_before:
            self._silent_since[node] = -math.inf
        with self._condition:
            # A failure can be stale: a channel repeats its last error until it has reconnected.
            if status:
                self._last_poll_times[node] = started_at
            if status and status.is_active:
                self._inactive_since = math.inf
            elif self._leader and self._leader.node == node:
                # A poll outlasts its timeout only if this process was suspended.
                failed_since = max(started_at, time.monotonic() - _POLL_TIMEOUT_SECONDS)
                self._inactive_since = min(self._inactive_since, failed_since)
            if (
                status
                and status.is_active
                and (not self._leader or status.epoch > self._leader.epoch)
            ):
                channel, route = self._channels[node][0].get_channel_with_route()
                request_stub = CoordinatorStub(channel)
                self._leader = Leader(node, status.epoch, route, channel, request_stub, stub)
                self._causes.pop(node, None)
                self._cancel_calls()
            elif self._leader is None:
                self._causes[node], self._polled_at[node] = cause, started_at
            self._condition.notify_all()
        return status

    def _raise_final_cause(self, started_at: float) -> None:
        # An operator may have removed the cause of a poll from before `started_at`.
        causes = {
            node: cause
            for node, cause in self._causes.items()
            if not cause.is_retryable and self._polled_at[node] >= started_at
        }
        for node, cause in causes.items():
            # A coordinator of another history may be the only one that has missed a recovery.
            nodes = self._cluster.list_coordinators()
            if not is_other_history(cause) or all(is_other_history(causes.get(it)) for it in nodes):
                raise self._causes.pop(node)

    def find_leader(self, deadline: float) -> Leader:
        """Returns the known leader, or waits for a coordinator to become active."""
        # After a fork, the condition may belong to a thread that no longer exists.
        self._cluster.lifetime.check_open()
        started_at = time.monotonic()
        with self._condition:
            while True:
                self._cluster.lifetime.check_open()
                self._cluster.check_history()
                if time.monotonic() > deadline:
                    raise self._create_timeout_error(deadline - self._timeout)
                self._follow_directory()
                if self._leader:
                    return self._leader
                self._raise_final_cause(started_at)
                self._waiter_count += 1
                if self._waiter_count == 1:
                    self._condition.notify_all()
                try:
                    self._condition.wait(_POLL_INTERVAL_SECONDS)
                finally:
                    self._waiter_count -= 1

    def switch_to_successor(self, leader: Leader) -> bool:
        """Awaits a new status of each other coordinator. Returns whether one leads a later epoch.

        A `leader` without a quorum does not learn of its successor.
        """
        started_at = time.monotonic()
        nodes = set(self._cluster.list_coordinators()) - {leader.node}

        def has_successor() -> bool:
            return self._leader is not None and self._leader.epoch > leader.epoch

        def is_decided() -> bool:
            poll_times = (self._last_poll_times.get(node, -math.inf) for node in nodes)
            return self._is_closed or has_successor() or all(it >= started_at for it in poll_times)

        with self._condition:
            self._successor_waiter_count += 1
            self._condition.notify_all()
            try:
                self._condition.wait_for(is_decided, _POLL_TIMEOUT_SECONDS)
            finally:
                self._successor_waiter_count -= 1
            return has_successor()

    def _create_timeout_error(self, started_at: float) -> KiroaError:
        answers = [cause for cause in self._causes.values() if isinstance(cause, ApiError)]
        refusals = [self._refusal[1]] if self._refusal and self._refusal[0] >= started_at else []
        if answers and not self._leader and all(map(is_other_history, [*answers, *refusals])):
            return answers[0]
        messages = map(str, [*refusals, *self._causes.values()])
        causes = "; ".join(dict.fromkeys(messages)) or "the coordinator did not respond"
        return ClusterTimeoutError(
            f"no answer from the cluster within {self._timeout} s; last cause: {causes}"
        )

    @contextmanager
    def reserve_stream(self, leader: Leader) -> Iterator[CoordinatorStub]:
        """Yields a stub for one stream without an end, which keeps no other call waiting."""
        with self._condition:
            counts = self._stream_counts[leader.route]
            channel = next((it for it in counts if counts[it] < _MAX_STREAMS_PER_CHANNEL), None)
            if channel is None:
                channel = leader.route.open_channel()
                self._cluster.lifetime.add_resource(channel)
            counts[channel] += 1
        try:
            yield CoordinatorStub(channel)
        finally:
            with self._condition:
                counts[channel] -= 1

    def _check_response(self, leader: Leader, call: Cancellable) -> None:
        """Refuses the answer of a restored host whose release ignores `kiroa-min-tolerance`.

        The channel may have reconnected since the last poll, so only a later one shows that.
        """
        if call in self._checked_calls or not self._cluster.get_min_tolerance():
            return
        if TOLERANCE_HEADER not in dict(cast(_Call, call).initial_metadata() or ()):
            try:
                request = proto.GetStatusRequest()
                status = leader.control_stub.GetStatus(request, timeout=_POLL_TIMEOUT_SECONDS)
            except ValueError:
                raise RetryableError from None  # The channel is closed.
            if not status.is_active:
                raise self.handle_failure(leader, ApiError.from_message(status.problem))
            if refusal := self._cluster.find_outdated_record(status):
                raise self.handle_failure(leader, refusal)
        self._checked_calls.add(call)

    @contextmanager
    def watch_call(
        self, leader: Leader, call: Cancellable, deadline: float, is_awaiting_commit: bool = False
    ) -> Iterator[None]:
        """Surrounds a wait for `call`, whose failure raises `RetryableError` or `KiroaError`."""
        self._cluster.lifetime.check_open()
        with self._condition:
            self._calls[call] = _PendingCall(leader, deadline, is_awaiting_commit)
        try:
            yield
            self._check_response(leader, call)
            if self._is_outdated(leader):
                raise RetryableError
        except grpc.FutureCancelledError:
            raise RetryableError from None
        except grpc.RpcError as error:
            cause = self._cluster.handle_failure(leader.route, error)
            raise self.handle_failure(leader, cause) from (
                cause if isinstance(cause, ApiError) and cause.is_retryable else None
            )
        finally:
            with self._condition:
                del self._calls[call]

    def handle_failure(self, leader: Leader, cause: KiroaError) -> Exception:
        """Returns the exception to raise. Before a retry it waits, unless a successor is known."""
        if not cause.is_retryable or is_run_unavailable(cause):
            return cause
        with self._condition:
            if isinstance(cause, ApiError):
                self._refusal = time.monotonic(), cause
            if self._leader is not leader:
                return RetryableError()
            # A busy coordinator still leads.
            self._leader, self._causes = leader if _is_busy(cause) else None, {leader.node: cause}
        time.sleep(_POLL_INTERVAL_SECONDS)
        return RetryableError()

    def call_leader(
        self,
        start_call: Callable[[CoordinatorStub], "grpc.Future[Response]"],
        find_problem: Callable[[Response], KiroaError | None] = lambda _: None,
        *,
        final_kind: str | None = None,
    ) -> tuple[Leader, Response]:
        """Makes an idempotent call, with retries until the timeout or a refusal of `final_kind`."""
        deadline, busy_delay = self.compute_deadline(), _POLL_INTERVAL_SECONDS
        while True:
            leader = self.find_leader(deadline)
            call = start_call(leader.stub)
            try:
                with self.watch_call(leader, call, deadline):
                    response = call.result()
                if problem := find_problem(response):
                    raise self.handle_failure(leader, problem)
            except RetryableError as error:
                if isinstance(error.__cause__, ApiError) and error.__cause__.kind == final_kind:
                    raise error.__cause__ from None
                if _is_busy(error.__cause__):
                    time.sleep(random.uniform(0, busy_delay))
                    busy_delay = min(2 * busy_delay, _MAX_BUSY_DELAY_SECONDS)
                continue
            finally:
                call.cancel()
            return leader, response
