"""The outcomes of transactions that were executed without a block."""

from dataclasses import dataclass

from kiroa._errors import InvalidResponseError
from kiroa._transaction import Status, create_status
from kiroa.v1 import kiroa_pb2 as proto


@dataclass(frozen=True, slots=True)
class TransactionCheck:
    """The outcome of one checked transaction."""

    status: Status
    expected_nonce: int | None
    """The nonce that it must have; `None` if it is malformed or the runtime has no nonces."""


@dataclass(frozen=True, slots=True)
class CheckReport:
    """The outcomes in request order, and the version that the transactions executed on."""

    parent_height: int
    parent_lineage: bytes
    results: list[TransactionCheck]


def parse_check_report(message: proto.CheckTransactionsResponse, count: int) -> CheckReport:
    """Checks that `message` has the outcomes of `count` transactions."""
    if len(message.results) != count:
        raise InvalidResponseError(f"expected {count} results, found {len(message.results)}")
    results = [
        TransactionCheck(
            create_status(result.status, result.status_name),
            result.expected_nonce if result.HasField("expected_nonce") else None,
        )
        for result in message.results
    ]
    return CheckReport(message.parent.height, message.parent.lineage, results)
