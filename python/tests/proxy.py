"""TCP proxies between a client and the nodes of a test cluster."""

import math
import queue
import re
import socket
import threading
import time
import tomllib
from collections import Counter
from contextlib import suppress

from support import Cluster

CHUNK_BYTES = 8192


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class ProxiedBundle:
    """A client directory that reaches the nodes with `name_prefix` through proxies.

    Each direction of a connection has the rate `bytes_per_second` and the delay `delay_seconds`.
    """

    def __init__(
        self,
        cluster: Cluster,
        name_prefix: str | tuple[str, ...],
        *,
        bytes_per_second: float = math.inf,
        delay_seconds: float = 0.0,
    ) -> None:
        self.directory = cluster.copy_client_directory("client")
        self.byte_counts = Counter()
        """The forwarded bytes of each node, in both directions."""
        self._bytes_per_second, self._delay_seconds = bytes_per_second, delay_seconds
        self._stalled_before = self._closed_before = -math.inf
        config = (self.directory / "cluster.toml").read_text()
        for name, node in tomllib.loads(config)["nodes"].items():
            if name.startswith(name_prefix):
                listener = cluster.resources.enter_context(socket.create_server(("127.0.0.1", 0)))
                port, proxy_port = node["port"], listener.getsockname()[1]
                start_thread(self._accept_connections, listener, name, port)
                config = re.sub(rf"\bport = {port}\b", f"port = {proxy_port}", config)
        (self.directory / "cluster.toml").write_text(config)

    def stall_connections(self, *, includes_new: bool = False) -> None:
        """Discards all further bytes of the open connections, and optionally of later ones."""
        self._stalled_before = math.inf if includes_new else time.monotonic()

    def close_connections(self) -> None:
        """Closes each open connection instead of forwarding its next bytes."""
        self._closed_before = time.monotonic()

    def _accept_connections(self, listener: socket.socket, node: str, port: int) -> None:
        with suppress(OSError):
            while True:
                inbound = listener.accept()[0]
                try:
                    outbound = socket.create_connection(("127.0.0.1", port))
                except ConnectionRefusedError:
                    inbound.close()
                    continue
                for source, destination in (inbound, outbound), (outbound, inbound):
                    chunks = queue.SimpleQueue()
                    start_thread(self._receive_chunks, node, source, chunks)
                    start_thread(self._send_chunks, chunks, destination)

    def _receive_chunks(self, node: str, source: socket.socket, chunks: queue.SimpleQueue) -> None:
        accepted_at = time.monotonic()
        with suppress(OSError):
            while (chunk := source.recv(CHUNK_BYTES)) and accepted_at > self._closed_before:
                if accepted_at > self._stalled_before:
                    self.byte_counts[node] += len(chunk)
                    time.sleep(len(chunk) / self._bytes_per_second)
                    chunks.put((time.monotonic() + self._delay_seconds, chunk))
        chunks.put(None)

    def _send_chunks(self, chunks: queue.SimpleQueue, destination: socket.socket) -> None:
        with suppress(OSError), destination:
            for due_time, chunk in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(chunk)
            # `close` alone sends no FIN while the other direction's thread is in `recv`.
            destination.shutdown(socket.SHUT_RDWR)
