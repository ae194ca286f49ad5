"""The client of a gateway."""

import http.client
import json
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass
from typing import Any, Literal, TypeVar
from urllib.parse import urlencode, urlsplit

from kiroa._errors import KiroaError

_REQUEST_TIMEOUT_SECONDS = 30.0
"""Above the gateway's own limit on a request."""
_RESEND_INTERVAL_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 0.1
_RETRYABLE_STATUSES = (429, 502, 503, 504)
_FINAL_STATES = ("committed", "rejected")

_Answer = TypeVar("_Answer")


class GatewayError(KiroaError):
    """A request failed. `code` is the gateway's, or "unavailable" if no answer of it arrived."""

    def __init__(self, code: str, message: str, is_retryable: bool) -> None:
        super().__init__(code, message, is_retryable)
        self.code = code
        self.message = message
        self.is_retryable = is_retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


@dataclass(frozen=True, slots=True)
class TransactionReport:
    """The state of an id. After "pending" or "unknown", only resend the same bytes."""

    id: bytes
    state: Literal["pending", "committed", "rejected", "unknown"]
    height: int | None
    index: int | None
    status: int | None
    """Set once committed. Only 0 means that the operation took effect."""
    status_name: str | None
    error_code: str | None
    """Why the id is rejected, or why the mempool refused the submitted bytes."""
    error_message: str | None


@dataclass(frozen=True, slots=True)
class AssetStatus:
    """An asset's issuer, the sum of its balances and open holds, and its minimum fee."""

    issuer: bytes
    supply: int
    min_fee: int


@dataclass(frozen=True, slots=True)
class ChainStatus:
    """The chain's parameters, and the highest indexed height."""

    chain_id: int
    min_fee: int
    """That of asset 0."""
    height: int
    rules_version: int
    authority: bytes | None
    assets: dict[int, AssetStatus]


@dataclass(frozen=True, slots=True)
class BlockCommitment:
    """A committed block, according to the gateway. A verifier takes `commitment` from consensus."""

    height: int
    timestamp_ms: int
    transaction_count: int
    header_hash: bytes
    commitment: bytes


@dataclass(frozen=True, slots=True)
class Account:
    """An account after the block of `height`."""

    height: int
    nonce: int
    pending_nonce: int | None
    """The nonce for a new transaction; `None` at a requested height, or without a mempool."""
    balances: dict[int, int]
    """By asset."""
    frozen_assets: frozenset[int]


@dataclass(frozen=True, slots=True)
class HistoryEntry:
    """A committed transaction; `Transaction.decode` reads `transaction`."""

    report: TransactionReport
    transaction: bytes


def _parse_report(fields: Any) -> TransactionReport:
    error = fields.get("error", {})
    return TransactionReport(
        id=bytes.fromhex(fields["id"]),
        state=fields["state"],
        height=fields.get("height"),
        index=fields.get("index"),
        status=fields.get("status"),
        status_name=fields.get("status_name"),
        error_code=error.get("code"),
        error_message=error.get("message"),
    )


def _parse_status(fields: Any) -> ChainStatus:
    return ChainStatus(
        chain_id=fields["chain_id"],
        min_fee=fields["min_fee"],
        height=fields["height"],
        rules_version=fields["rules_version"],
        authority=fields["authority"] and bytes.fromhex(fields["authority"]),
        assets={
            it["id"]: AssetStatus(bytes.fromhex(it["issuer"]), it["supply"], it["min_fee"])
            for it in fields["assets"]
        },
    )


def _parse_block(fields: Any) -> BlockCommitment:
    return BlockCommitment(
        height=fields["height"],
        timestamp_ms=fields["timestamp_ms"],
        transaction_count=fields["transaction_count"],
        header_hash=bytes.fromhex(fields["header_hash"]),
        commitment=bytes.fromhex(fields["commitment"]),
    )


def _parse_account(fields: Any) -> Account:
    balances = fields["balances"]
    return Account(
        height=fields["height"],
        nonce=fields["nonce"],
        pending_nonce=fields.get("pending_nonce"),
        balances={it["asset"]: it["amount"] for it in balances},
        frozen_assets=frozenset(it["asset"] for it in balances if it["is_frozen"]),
    )


def _parse_page(page: Any) -> tuple[list[HistoryEntry], str | None]:
    entries = [
        HistoryEntry(_parse_report({**it, "state": "committed"}), bytes.fromhex(it["transaction"]))
        for it in page["transactions"]
    ]
    return entries, page["next_cursor"]


def _parse_response(status: int, body: bytes, parse: Callable[[Any], _Answer]) -> _Answer:
    """Returns what `parse` makes of the JSON `body`, or raises the `GatewayError` of `status`."""
    try:
        match json.loads(body):
            case fields if status == 200:
                return parse(fields)
            case {"error": {"code": str(code), "message": str(message)}}:
                raise GatewayError(code, message, status in _RETRYABLE_STATUSES)
    except (AttributeError, KeyError, TypeError, ValueError):
        pass
    # A proxy's answer is about its own state, unless it refuses the size of the request.
    message = f"status {status} with a body that is not a gateway's: {body[:200]!r}"
    if status == 413:
        raise GatewayError("request_too_large", message, False)
    raise GatewayError("unavailable", message, True)


def _encode_hex(name: str, value: bytes) -> str:
    """Returns `value`, the parameter `name`, in hex."""
    if not isinstance(value, bytes | bytearray | memoryview):
        raise TypeError(f"{name} must be bytes, not {type(value).__name__}")
    return value.hex()


class Gateway:
    """Calls the gateway at `url`, with one connection for each request. It is thread-safe."""

    def __init__(self, url: str) -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"url is {url!r}, expected one such as http://127.0.0.1:7380")

    def _send_request(
        self,
        route: str,
        query: dict[str, object],
        parse: Callable[[Any], _Answer],
        body: object = None,
        timeout: float = _REQUEST_TIMEOUT_SECONDS,
    ) -> _Answer:
        url = self._url
        connect = (
            http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        )
        query = {name: value for name, value in query.items() if value is not None}
        target = f"{url.path.rstrip('/')}/v1/{route}?{urlencode(query)}"
        try:
            with closing(connect(url.netloc, timeout=timeout)) as connection:
                if body is None:
                    connection.request("GET", target)
                else:
                    headers = {"Content-Type": "application/json"}
                    connection.request("POST", target, json.dumps(body), headers)
                response = connection.getresponse()
                content = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise GatewayError("unavailable", f"{url.netloc}: {error}", True) from error
        return _parse_response(response.status, content, parse)

    def get_status(self) -> ChainStatus:
        """Returns the chain id, the authority, the assets and the indexed height."""
        return self._send_request("status", {}, _parse_status)

    def _post_transactions(
        self, transactions: Iterable[bytes], wait: float, timeout: float
    ) -> list[TransactionReport]:
        texts = [_encode_hex("each of transactions", it) for it in transactions]

        def parse_results(answer: Any) -> list[TransactionReport]:
            return [_parse_report(it) for it, _ in zip(answer["results"], texts, strict=True)]

        query: dict[str, object] = {"wait_ms": int(wait * 1000)}
        body = {"transactions": texts}
        return self._send_request("transactions", query, parse_results, body, timeout)

    def submit_transactions(
        self, transactions: Iterable[bytes], wait: float = 0.0
    ) -> list[TransactionReport]:
        """Submits signed `transactions`, and waits up to `wait` seconds while one is pending."""
        return self._post_transactions(transactions, wait, _REQUEST_TIMEOUT_SECONDS)

    def commit_transactions(
        self, transactions: Iterable[bytes], timeout: float = 60.0
    ) -> list[TransactionReport]:
        """Resends `transactions` across failures until none is pending or `timeout` passes.

        Returns the last answer for each. One that the mempool refuses is "unknown", with the cause.
        """
        unresolved, deadline = dict(enumerate(transactions)), time.monotonic() + timeout
        reports: dict[int, TransactionReport] = {}
        while True:
            wait = min(max(deadline - time.monotonic(), 0.0), _RESEND_INTERVAL_SECONDS)
            limit = max(deadline - time.monotonic(), 0.0) + _RESEND_INTERVAL_SECONDS
            try:
                answer = self._post_transactions(
                    unresolved.values(), wait, min(limit, _REQUEST_TIMEOUT_SECONDS)
                )
            except GatewayError as error:
                if not error.is_retryable or time.monotonic() >= deadline:
                    raise
                time.sleep(_RETRY_DELAY_SECONDS)
                continue
            reports.update(zip(unresolved, answer, strict=True))
            if time.monotonic() >= deadline or all(it.state != "pending" for it in answer):
                return list(reports.values())
            # Each repetition of a final transaction would cost a check and a look-up.
            unresolved = {
                index: transaction
                for index, transaction in unresolved.items()
                if reports[index].state not in _FINAL_STATES
            }

    def get_transaction(self, transaction_id: bytes, wait: float = 0.0) -> TransactionReport:
        """Returns the state of an id, after waiting up to `wait` seconds while it is pending."""
        route = f"transactions/{_encode_hex('transaction_id', transaction_id)}"
        return self._send_request(route, {"wait_ms": int(wait * 1000)}, _parse_report)

    def get_proof(self, transaction_id: bytes) -> bytes:
        """Returns the proof of a committed transaction, for `verify_receipt`."""
        route = f"transactions/{_encode_hex('transaction_id', transaction_id)}/proof"
        return self._send_request(route, {}, lambda fields: bytes.fromhex(fields["proof"]))

    def get_block(self, height: int) -> BlockCommitment:
        """Returns the timestamp, header hash and commitment of the block of `height`."""
        return self._send_request(f"blocks/{height}", {}, _parse_block)

    def get_account(self, address: bytes, height: int | None = None, lane: int = 0) -> Account:
        """Returns the account at `height`, or at the highest indexed one, with `lane`'s nonces."""
        route = f"accounts/{_encode_hex('address', address)}"
        return self._send_request(route, {"height": height, "lane": lane}, _parse_account)

    def _stream_pages(self, route: str, query: dict[str, object]) -> Iterator[HistoryEntry]:
        cursor = None
        while True:
            entries, cursor = self._send_request(route, {**query, "cursor": cursor}, _parse_page)
            yield from entries
            if cursor is None:
                return

    def stream_history(self, address: bytes) -> Iterator[HistoryEntry]:
        """Yields the committed transactions of `address`, newest first."""
        return self._stream_pages(f"accounts/{_encode_hex('address', address)}/transactions", {})

    def search_memo(self, memo: bytes) -> Iterator[HistoryEntry]:
        """Yields the committed transactions with exactly `memo`, newest first."""
        return self._stream_pages("transactions", {"memo_hex": _encode_hex("memo", memo)})
