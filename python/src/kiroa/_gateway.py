"""The client of a gateway."""

import http.client
import json
import time
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass
from typing import Any, Literal
from urllib.parse import urlencode, urlsplit

from kiroa._errors import KiroaError

_REQUEST_TIMEOUT_SECONDS = 30.0
"""Above the gateway's own limit on a request."""
_RESEND_INTERVAL_SECONDS = 1.0
_RETRY_DELAY_SECONDS = 0.1
_RETRYABLE_STATUSES = (429, 503)


class GatewayError(KiroaError):
    """A request failed. `code` is the gateway's, or "unavailable" if no answer arrived."""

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
    """An asset's issuer, the sum of its balances and its minimum fee."""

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
        body: object = None,
        timeout: float = _REQUEST_TIMEOUT_SECONDS,
    ) -> Any:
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
                answer = json.load(response)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            raise GatewayError("unavailable", f"{url.netloc}: {error}", True) from error
        if response.status != 200:
            is_retryable = response.status in _RETRYABLE_STATUSES
            raise GatewayError(answer["error"]["code"], answer["error"]["message"], is_retryable)
        return answer

    def get_status(self) -> ChainStatus:
        """Returns the chain id, the authority, the assets and the indexed height."""
        fields = self._send_request("status", {})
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

    def _post_transactions(
        self, transactions: Iterable[bytes], wait: float, timeout: float
    ) -> list[TransactionReport]:
        body = {"transactions": [transaction.hex() for transaction in transactions]}
        answer = self._send_request("transactions", {"wait_ms": int(wait * 1000)}, body, timeout)
        return list(map(_parse_report, answer["results"]))

    def submit_transactions(
        self, transactions: Iterable[bytes], wait: float = 0.0
    ) -> list[TransactionReport]:
        """Submits signed `transactions`, and waits up to `wait` seconds while one is pending."""
        return self._post_transactions(transactions, wait, _REQUEST_TIMEOUT_SECONDS)

    def commit_transactions(
        self, transactions: Iterable[bytes], timeout: float = 60.0
    ) -> list[TransactionReport]:
        """Resends `transactions` across failures until none is pending or `timeout` passes.

        Returns the last answer. One that the mempool refuses is "unknown" there, with the cause.
        """
        transactions, deadline = list(transactions), time.monotonic() + timeout
        while True:
            wait = min(max(deadline - time.monotonic(), 0.0), _RESEND_INTERVAL_SECONDS)
            limit = max(deadline - time.monotonic(), 0.0) + _RESEND_INTERVAL_SECONDS
            try:
                reports = self._post_transactions(
                    transactions, wait, min(limit, _REQUEST_TIMEOUT_SECONDS)
                )
            except GatewayError as error:
                if not error.is_retryable or time.monotonic() >= deadline:
                    raise
                time.sleep(_RETRY_DELAY_SECONDS)
                continue
            if time.monotonic() >= deadline or all(it.state != "pending" for it in reports):
                return reports

    def get_transaction(self, transaction_id: bytes, wait: float = 0.0) -> TransactionReport:
        """Returns the state of an id, after waiting up to `wait` seconds while it is pending."""
        route = f"transactions/{transaction_id.hex()}"
        return _parse_report(self._send_request(route, {"wait_ms": int(wait * 1000)}))

    def get_proof(self, transaction_id: bytes) -> bytes:
        """Returns the proof of a committed transaction, for `verify_receipt`."""
        fields = self._send_request(f"transactions/{transaction_id.hex()}/proof", {})
        return bytes.fromhex(fields["proof"])

    def get_block(self, height: int) -> BlockCommitment:
        """Returns the timestamp, header hash and commitment of the block of `height`."""
        fields = self._send_request(f"blocks/{height}", {})
        return BlockCommitment(
            height=fields["height"],
            timestamp_ms=fields["timestamp_ms"],
            transaction_count=fields["transaction_count"],
            header_hash=bytes.fromhex(fields["header_hash"]),
            commitment=bytes.fromhex(fields["commitment"]),
        )

    def get_account(self, address: bytes, height: int | None = None, lane: int = 0) -> Account:
        """Returns the account at `height`, or at the highest indexed one, with `lane`'s nonces."""
        fields = self._send_request(f"accounts/{address.hex()}", {"height": height, "lane": lane})
        balances = fields["balances"]
        return Account(
            height=fields["height"],
            nonce=fields["nonce"],
            pending_nonce=fields.get("pending_nonce"),
            balances={it["asset"]: it["amount"] for it in balances},
            frozen_assets=frozenset(it["asset"] for it in balances if it["is_frozen"]),
        )

    def _stream_pages(self, route: str, query: dict[str, object]) -> Iterator[HistoryEntry]:
        cursor = None
        while True:
            page = self._send_request(route, {**query, "cursor": cursor})
            for fields in page["transactions"]:
                report = _parse_report({**fields, "state": "committed"})
                yield HistoryEntry(report, bytes.fromhex(fields["transaction"]))
            if (cursor := page["next_cursor"]) is None:
                return

    def stream_history(self, address: bytes) -> Iterator[HistoryEntry]:
        """Yields the committed transactions of `address`, newest first."""
        return self._stream_pages(f"accounts/{address.hex()}/transactions", {})

    def search_memo(self, memo: bytes) -> Iterator[HistoryEntry]:
        """Yields the committed transactions with exactly `memo`, newest first."""
        return self._stream_pages("transactions", {"memo_hex": memo.hex()})
