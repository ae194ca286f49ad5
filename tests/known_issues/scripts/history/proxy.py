"""A loopback TCP proxy with one port for each pair of nodes, and a fault condition for each direction.

It runs in worker processes, so that the test's own threads add no latency. It never alters or reorders
the bytes of a connection.
"""

import asyncio
import ctypes
import math
import multiprocessing
import random
import socket
import struct
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import cast

HOST = "127.0.0.1"
MAX_QUEUED_BYTES = 1 << 20
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
# One classic BPF instruction, `ret #0`: the kernel discards every packet for the socket.
DROP_PROGRAM = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
# (sender, receiver)
Link = tuple[str, str]


@dataclass(frozen=True)
class Condition:
    """The fault on one link. The default forwards at once."""

    # Bytes and the end of the stream are held, in order. TCP keepalive probes still succeed.
    is_stalled: bool = False
    # Packets are also discarded, SYN and keepalive probes included. Set it on both directions.
    is_blackholed: bool = False
    delay_s: float = 0
    # Applies to each connection separately.
    bytes_per_s: float = math.inf
    # The share of reads that are delayed by `tail_delay_s`, with all later bytes of the connection.
    tail_probability: float = 0
    tail_delay_s: float = 2


HEALTHY = Condition()
STALL = Condition(is_stalled=True)
BLACKHOLE = Condition(is_stalled=True, is_blackholed=True)


@dataclass(frozen=True)
class Route:
    dialer: str
    listener: str
    proxy_port: int
    listener_port: int


def set_packet_filter(target: socket.socket, is_dropping: bool) -> None:
    # OSError: the socket is closed or has no filter.
    with suppress(OSError):
        if is_dropping:
            target.setsockopt(
                socket.SOL_SOCKET,
                SO_ATTACH_FILTER,
                struct.pack("HP", 1, ctypes.addressof(DROP_PROGRAM)),
            )
        else:
            target.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


class Endpoint(asyncio.Protocol):
    """One socket of a proxied connection. It forwards the bytes of `link` to `peer`."""

    def __init__(self, worker: "Worker", link: Link) -> None:
        self.worker, self.link = worker, link
        self.peer = self
        self.transport: asyncio.Transport | None = None
        # Pairs of delivery time and bytes; None is the end of the stream.
        self.queue: deque[tuple[float, bytes | None]] = deque()
        self.queued_bytes = 0
        self.transmission_end = self.stall_end = 0.0
        self.is_writable = True
        self.timer: asyncio.TimerHandle | None = None

    def get_condition(self) -> Condition:
        return self.worker.conditions.get(self.link, HEALTHY)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        target = transport.get_extra_info("socket")
        # Keepalive probes detect a close that a blackhole discarded, and do not expire during one.
        target.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in (
            (socket.TCP_KEEPIDLE, 1),
            (socket.TCP_KEEPINTVL, 1),
            (socket.TCP_KEEPCNT, 127),
        ):
            target.setsockopt(socket.IPPROTO_TCP, option, value)
        self.worker.endpoints.add(self)
        self.apply_condition()
        self.peer.forward_queue()

    def data_received(self, data: bytes) -> None:
        condition = self.get_condition()
        self.transmission_end = (
            max(self.transmission_end, self.worker.loop.time()) + len(data) / condition.bytes_per_s
        )
        has_tail_delay = self.worker.rng.random() < condition.tail_probability
        self.queue.append(
            (
                self.transmission_end + condition.delay_s + has_tail_delay * condition.tail_delay_s,
                data,
            )
        )
        self.queued_bytes += len(data)
        self.forward_queue()

    def connection_lost(self, exc: Exception | None) -> None:
        self.queue.append((0, None))
        self.forward_queue()

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        self.peer.forward_queue()

    def apply_condition(self) -> None:
        """Applies a new condition, and cancels the delays of the previous one."""
        self.queue, self.transmission_end = deque((0, data) for _, data in self.queue), 0
        if self.transport and not self.transport.is_closing():
            set_packet_filter(
                self.transport.get_extra_info("socket"), self.get_condition().is_blackholed
            )
        self.forward_queue()

    def forward_queue(self) -> None:
        if self.timer:
            self.timer.cancel()
            self.timer = None
        output = self.peer.transport
        while (
            self.queue
            and output
            and not self.get_condition().is_stalled
            and (self.peer.is_writable or output.is_closing())
        ):
            delivery_time, data = max(self.queue[0][0], self.stall_end), self.queue[0][1]
            if delivery_time > self.worker.loop.time():
                self.timer = self.worker.loop.call_at(delivery_time, self.forward_queue)
                break
            self.queue.popleft()
            if data is None:
                output.close()
                self.worker.endpoints.discard(self)
            else:
                self.queued_bytes -= len(data)
                if not output.is_closing():
                    output.write(data)
        if self.transport and self.queued_bytes > MAX_QUEUED_BYTES:
            self.transport.pause_reading()
        elif self.transport:
            self.transport.resume_reading()

    def reset_connection(self) -> None:
        self.worker.endpoints.discard(self)
        self.queue.clear()
        if self.transport and not self.transport.is_closing():
            self.transport.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
            self.transport.abort()


class Worker:
    """Serves some routes in one process. Its `set_`, `reset_` and `stall_` methods implement those of `Proxy`."""

    def __init__(self, routes: Sequence[Route], seed: int) -> None:
        self.loop = asyncio.new_event_loop()
        self.rng = random.Random(seed)
        self.conditions: dict[Link, Condition] = {}
        self.endpoints: set[Endpoint] = set()
        self.tasks: set[asyncio.Task[None]] = set()
        self.listeners = {route: socket.create_server((HOST, route.proxy_port)) for route in routes}
        for route, listener in self.listeners.items():
            listener.setblocking(False)
            self.loop.add_reader(listener, self.accept_connection, route)

    def accept_connection(self, route: Route) -> None:
        with suppress(BlockingIOError, ConnectionAbortedError):
            task = self.loop.create_task(
                self.connect_listener(route, self.listeners[route].accept()[0])
            )
            self.tasks.add(task)
            task.add_done_callback(self.tasks.discard)

    async def connect_listener(self, route: Route, accepted: socket.socket) -> None:
        dialer, listener = (
            Endpoint(self, (route.dialer, route.listener)),
            Endpoint(self, (route.listener, route.dialer)),
        )
        dialer.peer, listener.peer = listener, dialer
        accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await self.loop.connect_accepted_socket(lambda: dialer, accepted)
        try:
            await self.loop.create_connection(lambda: listener, HOST, route.listener_port)
        except OSError:
            dialer.reset_connection()

    def set_conditions(self, conditions: Mapping[Link, Condition]) -> None:
        self.conditions.update(conditions)
        for route, listener in self.listeners.items():
            if condition := conditions.get((route.dialer, route.listener)):
                set_packet_filter(listener, condition.is_blackholed)
        for endpoint in list(self.endpoints):
            if endpoint.link in conditions:
                endpoint.apply_condition()

    def reset_connections(self, links: set[Link]) -> None:
        for endpoint in [endpoint for endpoint in self.endpoints if endpoint.link in links]:
            endpoint.reset_connection()
            endpoint.peer.reset_connection()

    def stall_connection(self, link: Link, duration_s: float) -> None:
        if candidates := [endpoint for endpoint in self.endpoints if endpoint.link == link]:
            endpoint = self.rng.choice(candidates)
            endpoint.stall_end = endpoint.peer.stall_end = self.loop.time() + duration_s

    def handle_command(self, control: Connection) -> None:
        try:
            method, *arguments = control.recv()
        except EOFError:
            self.loop.stop()
            return
        getattr(self, method)(*arguments)
        control.send(None)


def run_worker(routes: Sequence[Route], seed: int, control: Connection) -> None:
    worker = Worker(routes, seed)
    worker.loop.add_reader(control.fileno(), worker.handle_command, control)
    control.send(None)
    worker.loop.run_forever()


class Proxy:
    """Controls the workers, from one thread. Each method returns after its effect has begun."""

    def __init__(self, routes: Sequence[Route], seed: int, worker_count: int = 3) -> None:
        context = multiprocessing.get_context("spawn")
        self.controls, self.processes = [], []
        for index in range(worker_count):
            control, worker_control = context.Pipe()
            process = context.Process(
                target=run_worker,
                args=(routes[index::worker_count], seed + index, worker_control),
                daemon=True,
            )
            process.start()
            worker_control.close()
            self.controls.append(control)
            self.processes.append(process)
        for control in self.controls:
            control.recv()

    def send_command(self, *command: object) -> None:
        for control in self.controls:
            control.send(command)
        for control in self.controls:
            control.recv()

    def set_conditions(self, links: Iterable[Link], condition: Condition) -> None:
        self.send_command("set_conditions", dict.fromkeys(links, condition))

    def reset_connections(self, links: Iterable[Link]) -> None:
        """Sends a TCP reset to both ends of every connection of `links`."""
        self.send_command("reset_connections", set(links))

    def stall_connection(self, link: Link, duration_s: float) -> None:
        """Holds both directions of one random connection of `link` for `duration_s`."""
        self.send_command("stall_connection", link, duration_s)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.join()
