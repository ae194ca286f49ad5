"""Which certificate of a node a channel accepts.

gRPC checks only a server name, and every certificate has the name `GENERATION.NAME.holder.kiroa`.
A channel to a node with a revoked generation therefore asks for one valid generation by name.
If only one key of that generation is valid, it asks for the name `FINGERPRINT.key.kiroa`.
"""

import re
import socket
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

_HOLDER_SUFFIX = ".holder.kiroa"
_PROBE_TIMEOUT_SECONDS = 3.0
_PROBE_INTERVAL_SECONDS = 0.25


def format_server_name(node: str, generation: int, key: int | None = None) -> str:
    """Generation 0 gives a name that every certificate of `node` has."""
    if key is not None:
        return f"{key}.key.kiroa"
    return f"{generation}.{node}{_HOLDER_SUFFIX}" if generation else f"{node}.node.kiroa"


def select_authorities(authorities: bytes, min_generation: int) -> bytes:
    """Returns the PEM certificates of `authorities` whose generation is not revoked."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=authorities.decode())
    selected = ""
    certificates: Any = context.get_ca_certs()
    for fields, encoded in zip(certificates, context.get_ca_certs(binary_form=True), strict=True):
        name = dict(entry for part in fields["subject"] for entry in part).get("commonName", "")
        match = re.search(r" generation (\d+)$", name)
        if (int(match[1]) if match else 0) >= min_generation:
            selected += ssl.DER_cert_to_PEM_cert(encoded)
    return selected.encode()


def fetch_generation(
    node: str, address: tuple[str, int], authorities: bytes, key_pair: tuple[Path, Path]
) -> int | None:
    """Returns the generation of the certificate that `node` presents, or `None` after a failure."""
    try:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=authorities.decode())
        context.load_cert_chain(*key_pair, password="")
        context.set_alpn_protocols(["h2"])
        with (
            socket.create_connection(address, _PROBE_TIMEOUT_SECONDS) as connection,
            context.wrap_socket(connection, server_hostname=format_server_name(node, 0)) as stream,
        ):
            certificate: Any = stream.getpeercert()
        names = [name for _, name in certificate["subjectAltName"] if name.endswith(_HOLDER_SUFFIX)]
        # Version 0.1.0 issued certificates without this name.
        return int(names[0].partition(".")[0]) if names else 0
    except (OSError, ValueError):
        return None


class PresentedGenerations:
    """The generation that each node presented last. It only selects a server name."""

    def __init__(self) -> None:
        self._generations: dict[str, int | None] = {}
        # The lock protects the field below it.
        self._lock = threading.Lock()
        self._next_probes: dict[str, float] = {}

    def get_generation(self, node: str) -> int | None:
        return self._generations.get(node)

    def record_generation(self, node: str, generation: int | None) -> None:
        if generation is not None:
            self._generations[node] = generation

    def start_probe(self, node: str, fetch: Callable[[], int | None]) -> None:
        """Runs `fetch` in a thread, unless a probe of `node` is running or has just ended."""

        def run_probe() -> None:
            self.record_generation(node, fetch())
            with self._lock:
                self._next_probes[node] = time.monotonic() + _PROBE_INTERVAL_SECONDS

        with self._lock:
            if time.monotonic() >= self._next_probes.get(node, 0):
                self._next_probes[node] = float("inf")
                threading.Thread(target=run_probe, daemon=True).start()
