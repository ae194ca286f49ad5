"""Addresses and credentials from a cluster directory or client bundle."""

import ssl
import threading
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, get_args

import grpc

from kiroa._encoding import compute_digest
from kiroa._errors import (
    ApiError,
    CallError,
    ConfigurationError,
    KiroaError,
    convert_rpc_error,
    report_other_history,
)
from kiroa._history_channel import HistoryChannel
from kiroa._keys import read_private_file
from kiroa._lifetime import Lifetime
from kiroa._revocation import (
    PresentedGenerations,
    fetch_generation,
    format_server_name,
    select_authorities,
)
from kiroa.v1 import kiroa_pb2 as proto

Role = Literal["admin", "backup", "query"]
"""From the most to the least privileged."""

_AUTHORITY_NAME = "ca"
_REPLICAS_PER_LAYOUT = 1000
_CHECKSUM_PREFIX = "# checksum of revision and credentials: "
_CONFIG_VERSIONS = (1, 2, 3)
_RELOAD_INTERVAL_SECONDS = 0.25
_MIN_PING_TIMEOUT_SECONDS = 15.0
_MAX_PING_TIMEOUT_SECONDS = 60.0
_CHANNEL_OPTIONS = (
    # An answer of the change feed holds a whole block's changes, which have under 2 GiB.
    ("grpc.max_receive_message_length", 2**31 - 1),
    # The default backoff of 1 s to 2 min would delay the return of a restarted coordinator.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    # A channel repeats a failed handshake until it is idle, even one that has been replaced.
    ("grpc.client_idle_timeout_ms", 10_000),
    # By default, a name whose address changed is resolved again only after 30 s.
    ("grpc.dns_min_time_between_resolutions_ms", 200),
    # Keepalives end a connection that stalled at a proxy, or whose peer lost power.
    ("grpc.keepalive_time_ms", 2_000),
    ("grpc.http2.max_pings_without_data", 0),
    # Each channel has its own connection, so that a status poll never waits behind a block.
    ("grpc.use_local_subchannel_pool", 1),
    # The client retries by itself, so gRPC need not retain each request.
    ("grpc.enable_retries", 0),
    # Like the `kiroa` program, connect directly even if `https_proxy` is set.
    ("grpc.enable_http_proxy", 0),
)


@dataclass(frozen=True)
class Partition:
    """Names a partition across splits."""

    layout: int
    """The number of splits before it."""
    index: int


def _find_partition(node: str) -> Partition | None:
    match node.split("-"):
        case ["state", index, replica]:
            return Partition(int(replica) // _REPLICAS_PER_LAYOUT, int(index))
    return None


@dataclass(frozen=True)
class _Revision:
    cluster_id: str
    history_id: str
    number: int
    min_tolerance: int
    addresses: dict[str, tuple[str, int]]
    target_replicas: list[set[str]]
    """For each partition, the replicas that are neither spare nor leaving."""
    layout: int
    """The number of splits before those partitions."""
    generations: dict[str, int]
    """That of each holder's latest certificate."""
    min_generations: dict[str, int]
    """Certificates below the highest value of any loaded revision are revoked."""
    valid_keys: dict[tuple[str, int], int]
    """The fingerprint of the only valid key of a holder's generation."""
    pem_files: tuple[bytes, bytes, bytes] = field(repr=False)
    """The authorities, the private key and the certificate."""


def _check_key_pair(certificate: Path, key: Path, contents: tuple[bytes, bytes]) -> None:
    """Fails unless the files match and still have `contents`. A rotation replaces them in turn."""
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(certificate, key, password="")
    except ssl.SSLError as error:
        raise ConfigurationError(f"{key} is not the key of {certificate}: {error}") from error
    if (certificate.read_bytes(), key.read_bytes()) != contents:
        raise ConfigurationError(f"{key} or {certificate} was replaced while it was read")


def _get_key_pair(directory: Path, role: Role) -> tuple[Path, Path]:
    return directory / "credentials" / f"{role}.crt", directory / "credentials" / f"{role}.key"


def _read_pem_files(
    directory: Path, role: Role, loaded: _Revision | None
) -> tuple[bytes, bytes, bytes]:
    """Returns the files of `loaded` if the new ones are unusable, so revocations still apply."""
    certificate, key = _get_key_pair(directory, role)
    try:
        authorities = (directory / "credentials" / "ca.crt").read_bytes()
        pem_files = (authorities, read_private_file(key), certificate.read_bytes())
        if not loaded or pem_files != loaded.pem_files:
            select_authorities(authorities, 0)
            _check_key_pair(certificate, key, (pem_files[2], pem_files[1]))
    except (OSError, ValueError, ConfigurationError):
        if not loaded:
            raise
        return loaded.pem_files
    return pem_files


def _verify_checksum(text: str, config: dict[str, Any]) -> None:
    """Fails if `text`, from which `config` was parsed, has a checksum that does not match."""
    values = [str(config.get("revision", 0))]
    for name, record in sorted(config.get("credentials", {}).items()):
        generations = f"{record['generation']} {record['min_generation']}"
        keys = "".join(f" {key}={record[key]}" for key in ("key", "min_key") if key in record)
        values.append(
            f"{name} {record.get('role', '')} {generations} {record.get('move_count', 0)}{keys}"
        )
    expected = _CHECKSUM_PREFIX + compute_digest("\n".join(values).encode()).hex()[:16]
    for line in text.splitlines():
        if line.startswith(_CHECKSUM_PREFIX) and line.rstrip() != expected:
            raise ValueError("its revision or [credentials] do not match its checksum")


def _list_target_replicas(config: dict[str, Any]) -> list[set[str]]:
    # Versions 1 and 2 have only the count.
    targets = (
        config.get("targets") or [{"replicas": range(config["replicas"])}] * config["partitions"]
    )
    return [
        {f"state-{partition}-{replica}" for replica in target["replicas"]}
        for partition, target in enumerate(targets)
    ]


def _read_revision(directory: Path, role: Role, loaded: _Revision | None) -> _Revision:
    path, credentials = directory / "cluster.toml", directory / "credentials"
    try:
        text = path.read_text(encoding="utf-8-sig")
        config = tomllib.loads(text)
        if config["version"] not in _CONFIG_VERSIONS:
            raise ValueError(f"expected version 1 to 3, found {config['version']}")
        _verify_checksum(text, config)
        addresses = {name: (node["host"], node["port"]) for name, node in config["nodes"].items()}
        if not any(name.startswith("coordinator-") for name in addresses):
            raise ValueError("it has no coordinator")
        number = int(config.get("revision", 0))
        generations, min_generations = {}, dict(loaded.min_generations if loaded else {})
        valid_keys = dict(loaded.valid_keys if loaded else {})
        for name, record in config.get("credentials", {}).items():
            if "min_key" in record:
                valid_keys.setdefault((name, int(record["min_generation"])), int(record["min_key"]))
            generations[name] = int(record["generation"])
            min_generations[name] = max(int(record["min_generation"]), min_generations.get(name, 0))
        authorities, key_pem, certificate_pem = _read_pem_files(directory, role, loaded)
        if min_authority := min_generations.get(_AUTHORITY_NAME):
            authorities = select_authorities(authorities, min_authority)
            if not (authorities or loaded):
                raise ValueError("it revokes every authority of credentials/ca.crt")
        # Without a root, gRPC would trust the system's. The client's certificate verifies no node.
        pem_files = (authorities or certificate_pem, key_pem, certificate_pem)
        return _Revision(
            config["cluster_id"],
            config.get("history_id", config["cluster_id"]),
            number,
            int(config.get("min_tolerance", 0)),
            addresses,
            _list_target_replicas(config),
            len(config.get("splits", [])),
            generations,
            min_generations,
            valid_keys,
            pem_files,
        )
    except ssl.SSLError as error:
        raise ConfigurationError(f"cannot use {credentials / 'ca.crt'}: {error}") from error
    except OSError as error:
        raise ConfigurationError(f"cannot read {error.filename}: {error.strerror}") from error
    except KeyError as error:
        raise ConfigurationError(f"{path} has no key {error}") from error
    except (AttributeError, TypeError, ValueError) as error:
        raise ConfigurationError(f"cannot use {path}: {error}") from error


@dataclass(frozen=True)
class Route:
    """All that a channel to one node depends on."""

    node: str
    address: tuple[str, int]
    generation: int
    """The only generation of the node's certificate that is accepted; 0 accepts any."""
    key: int | None
    """The fingerprint of the only key that is accepted."""
    min_authority_generation: int
    pem_files: tuple[bytes, bytes, bytes] = field(repr=False)
    ping_timeout: float
    history_id: str
    format_tolerance_bound: Callable[[], str] = field(repr=False, compare=False)

    @property
    def is_restricted(self) -> bool:
        """Whether the route accepts only one generation."""
        return self.generation > 0 or self.key is not None

    def open_channel(self) -> grpc.Channel:
        """Returns a new channel that accepts only the certificate of the node."""
        host, port = self.address
        target = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        server_name = (
            "grpc.ssl_target_name_override",
            format_server_name(self.node, self.generation, self.key),
        )
        credentials = grpc.ssl_channel_credentials(*self.pem_files)
        # Which of these options applies to keepalives depends on the version of gRPC.
        timeouts = [
            (name, int(self.ping_timeout * 1000))
            for name in ("grpc.keepalive_timeout_ms", "grpc.http2.ping_timeout_ms")
        ]
        options = (*_CHANNEL_OPTIONS, *timeouts, server_name)
        channel = grpc.secure_channel(target, credentials, options)
        return HistoryChannel(channel, self.history_id, self.format_tolerance_bound)


class ClusterDirectory:
    """Reads and rereads `directory`. Without `role`, it takes the most privileged credentials."""

    def __init__(
        self,
        directory: Path,
        role: Role | None,
        call_timeout: float = 0.0,
        history_id: str | None = None,
    ) -> None:
        self.lifetime = Lifetime()
        # A ping queues behind blocks, but a call must have time to replace three stalled channels.
        self._ping_timeout = min(
            max(call_timeout / 4, _MIN_PING_TIMEOUT_SECONDS), _MAX_PING_TIMEOUT_SECONDS
        )
        self._directory = directory.absolute()
        self._presented = PresentedGenerations()
        roles = (it for it in get_args(Role) if _get_key_pair(directory, it)[1].exists())
        self._role: Role = role or next(roles, "query")
        revision = _read_revision(directory, self._role, None)
        self.history_id = revision.history_id if history_id is None else history_id.lower()
        # The lock protects the fields below it.
        self._lock = threading.Lock()
        self._revision = revision
        # After a restore it is that of another cluster, whose files are never loaded.
        self._directory_history_id = revision.history_id
        # The latest revision number that a node has reported, with its coordinators' addresses.
        self._reported_coordinators: tuple[int, dict[str, tuple[str, int]]] = (0, {})
        self._read_at = time.monotonic()
        self.check_history()

    def _get_revision(self, is_forced: bool = False) -> _Revision:
        """Files that are invalid, older or from another cluster are not loaded."""
        with self._lock, suppress(ConfigurationError):
            if is_forced or time.monotonic() - self._read_at >= _RELOAD_INTERVAL_SECONDS:
                self._read_at, loaded = time.monotonic(), self._revision
                read = _read_revision(self._directory, self._role, loaded)
                if read.cluster_id == loaded.cluster_id and read.number >= loaded.number:
                    self._revision = read
                is_foreign = read.cluster_id != loaded.cluster_id
                self._directory_history_id = (read if is_foreign else self._revision).history_id
        return self._revision

    def list_coordinators(self) -> list[str]:
        nodes = self._get_later_coordinators() or self._get_revision().addresses
        return [node for node in nodes if node.startswith("coordinator-")]

    def list_nodes(self) -> list[str]:
        """Lists the directory's nodes, and the coordinators that this client has learned of."""
        return list(self._get_revision().addresses | self._get_later_coordinators())

    def _get_later_coordinators(self) -> dict[str, tuple[str, int]]:
        number, addresses = self._reported_coordinators
        return addresses if number > self._get_revision().number else {}

    def update_coordinators(self, number: int, addresses: dict[str, tuple[str, int]]) -> None:
        """Uses the coordinators of revision `number` while the directory has an earlier one."""
        with self._lock:
            if number > self._reported_coordinators[0]:
                self._reported_coordinators = number, addresses

    def list_partitions(self) -> list[Partition]:
        """Lists the partitions of the latest layout."""
        revision = self._get_revision()
        return [Partition(revision.layout, it) for it in range(len(revision.target_replicas))]

    def has_partition(self, partition: Partition) -> bool:
        """Returns false once the directory has a split of `partition`."""
        return self._get_revision().layout == partition.layout

    def list_replicas(self, partition: Partition) -> list[str]:
        """Lists the state nodes of `partition` with its spares, and during a split its parent's."""
        holders = (partition, Partition(partition.layout - 1, partition.index // 2))
        return [it for it in self._get_revision().addresses if _find_partition(it) in holders]

    def get_target_replicas(self, partition: Partition) -> set[str]:
        return self._get_revision().target_replicas[partition.index]

    def has_other_history(self) -> bool:
        """Returns whether the directory has left `history_id`, whose nodes may still answer."""
        self._get_revision()
        return self._directory_history_id != self.history_id

    def check_history(self) -> None:
        if self.has_other_history():
            raise report_other_history(self.history_id, self._directory_history_id)

    def get_min_tolerance(self) -> int:
        return self._get_revision().min_tolerance

    def find_outdated_record(self, status: proto.ClusterStatus) -> ApiError | None:
        """Returns an error if a record of a leader precedes a complete increase of the tolerance.

        A restored host of an earlier release ignores the header `kiroa-min-tolerance`.
        """
        revision = self._get_revision()
        for index, partition in enumerate(status.partitions if status.is_active else ()):
            record = partition.record
            if (
                record.config_revision < revision.number
                and record.set.tolerance < revision.min_tolerance
            ):
                detail = (
                    f"its leader has the replicas from before revision {revision.number} of "
                    "cluster.toml, as after the restore of a whole host; copy the current bundles "
                    "to every host"
                )
                message = f"partition {index} has no quorum: {detail}"
                fields = {"partition": index, "detail": detail}
                return ApiError("partition_unavailable", message, True, fields)
        return None

    def find_route(self, node: str) -> Route:
        revision = self._get_revision()
        address = self._get_later_coordinators().get(node) or revision.addresses.get(node)
        if address is None:
            raise ConfigurationError(f"cluster.toml has no node {node!r}")
        generation = revision.min_generations.get(node, 0)
        if generation or (node, 0) in revision.valid_keys:
            presented = self._presented.get_generation(node) or 0
            latest = max(revision.generations.get(node, 0), generation)
            generation = presented if presented >= generation else latest
        min_authority = revision.min_generations.get(_AUTHORITY_NAME, 0)
        key = revision.valid_keys.get((node, generation))
        return Route(
            node,
            address,
            generation,
            key,
            min_authority,
            revision.pem_files,
            self._ping_timeout,
            self.history_id,
            self._format_tolerance_bound,
        )

    def _format_tolerance_bound(self) -> str:
        revision = self._get_revision()
        return f"{revision.number}/{revision.min_tolerance}"

    def _fetch_generation(self, route: Route) -> int | None:
        key_pair = _get_key_pair(self._directory, self._role)
        return fetch_generation(route.node, route.address, route.pem_files[0], key_pair)

    def probe_route(self, node: str) -> None:
        """Waits for the generation that `node` presents, if its route depends on it."""
        if (route := self.find_route(node)).is_restricted:
            self._presented.record_generation(node, self._fetch_generation(route))

    def start_probe(self, node: str) -> None:
        """Asks `node` for its generation in the background."""
        with suppress(ConfigurationError):
            route = self.find_route(node)
            self._presented.start_probe(node, lambda: self._fetch_generation(route))

    def has_later_generation(self, route: Route) -> bool:
        """Returns whether the node has been issued a certificate that `route` does not accept."""
        latest = self._get_revision().generations.get(route.node, 0)
        return route.is_restricted and route.generation < latest

    def is_revoked(self, route: Route) -> bool:
        """Returns whether a channel of `route` may have accepted a certificate that is revoked."""
        revision = self._get_revision()
        if route.key != revision.valid_keys.get((route.node, route.generation)):
            return True
        min_generations = revision.min_generations
        is_authority_revoked = route.min_authority_generation < min_generations.get(
            _AUTHORITY_NAME, 0
        )
        return is_authority_revoked or route.generation < min_generations.get(route.node, 0)

    def handle_failure(self, route: Route, error: grpc.RpcError) -> KiroaError:
        """Converts `error`. If a certificate may be its cause, probes the node's generation."""
        node = route.node
        cause = convert_rpc_error(node, error)
        if isinstance(cause, CallError) and cause.code == grpc.StatusCode.UNAUTHENTICATED:
            # The node may have loaded a rotation of this client's key first.
            cause.is_retryable = (
                self._get_revision(is_forced=True).pem_files[1:] != route.pem_files[1:]
            )
        min_generation = self._get_revision().min_generations.get(node, 0)
        is_unavailable = isinstance(cause, CallError) and cause.code == grpc.StatusCode.UNAVAILABLE
        if (min_generation or route.is_restricted) and is_unavailable:
            self.start_probe(node)
            generation = self._presented.get_generation(node)
            if generation is not None and generation < min_generation:
                detail = f"generation {generation} of the credentials of {node} is revoked"
                return CallError(node, grpc.StatusCode.UNAVAILABLE, detail)
        return cause


class NodeChannel:
    """A channel that is replaced when its route changes."""

    def __init__(
        self, cluster: ClusterDirectory, node: str, is_closed_with_client: bool = True
    ) -> None:
        self._cluster = cluster
        # The lock protects the fields below it.
        self._lock = threading.Lock()
        self._route = cluster.find_route(node)
        # Closing a replaced channel would fail the calls of the threads that still hold it.
        self._channels = [self._route.open_channel()]
        self._is_closed = False
        if is_closed_with_client:
            cluster.lifetime.add_resource(self)

    def list_channels(self) -> list[grpc.Channel]:
        """Returns the replaced channels and the current one."""
        return list(self._channels)

    def get_channel_with_route(self) -> tuple[grpc.Channel, Route]:
        """A node that was removed keeps its last channel."""
        with self._lock:
            with suppress(ConfigurationError):
                route = self._cluster.find_route(self._route.node)
                if route != self._route and not self._is_closed:
                    self._route = route
                    self._channels.append(route.open_channel())
            return self._channels[-1], self._route

    def get_channel(self) -> grpc.Channel:
        return self.get_channel_with_route()[0]

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        for channel in self._channels:
            channel.close()
