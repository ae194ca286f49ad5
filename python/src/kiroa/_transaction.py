"""Transactions: encoding, signing and decoding."""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache
from typing import ClassVar, NamedTuple, Self

from kiroa._encoding import MAX_U64, check_bytes32, compute_digest, encode_integer
from kiroa._keys import SigningKey
from kiroa._multisig import Approval, Multisig, check_signature_layout, encode_signatures
from kiroa._records import encode_hold_id

_MAX_OUTPUTS = 256
_FEE_PAYER_FLAG, _LANE_FLAG = 1, 2
# kind, flags, chain_id, asset, nonce, expiry_height, fee, sender
_PREFIX = struct.Struct("<BBIIQQQ32s")
_MAX_LEGS = 16
_LEG = struct.Struct("<32s32sIQ")
_OUTPUT = struct.Struct("<32sQ")


class Status(IntEnum):
    """A transaction's outcome. 1 to 8 and 13 change nothing; the others use the nonce."""

    SUCCESS = 0
    MALFORMED = 1
    WRONG_CHAIN = 2
    EXPIRED = 3
    FEE_TOO_LOW = 4
    INVALID_SIGNATURE = 5
    INVALID_NONCE = 6
    FROZEN = 7
    FEE_UNPAID = 8
    INSUFFICIENT_FUNDS = 9
    UNAUTHORIZED = 10
    SUPPLY_OVERFLOW = 11
    ASSET_EXISTS = 12
    UNKNOWN_ASSET = 13
    PAYER_FROZEN = 14
    UNKNOWN_HOLD = 15
    HOLD_EXPIRED = 16

    @classmethod
    def _missing_(cls, value: object) -> Self | None:
        """Names the other status bytes, which a custom runtime can return, as in `CUSTOM_99`."""
        if not isinstance(value, int) or value not in range(256):
            return None
        return cls._create_custom(value, f"CUSTOM_{value}")

    @classmethod
    def _create_custom(cls, value: int, name: str) -> Self:
        status = int.__new__(cls, value)
        status._name_, status._value_ = name, value
        return status


@lru_cache(maxsize=1024)
def create_status(value: int, name: str) -> Status:
    """Returns the status `value` under the `name` that its runtime gives it, which may be empty."""
    name = "SUCCESS" if value == 0 else name.upper() or f"CUSTOM_{value}"
    if Status.__members__.get(name) == value:
        return Status(value)
    return Status._create_custom(value, name)


class Output(NamedTuple):
    """One payment of a transfer."""

    recipient: bytes
    amount: int


def _encode_output(recipient: bytes, amount: int) -> bytes:
    return check_bytes32("recipient", recipient) + encode_integer("amount", amount, 8, minimum=1)


@dataclass(frozen=True, slots=True)
class Transfer:
    """Pays 1 to 256 outputs, all or none. The minimum fee applies to each output."""

    KIND: ClassVar[int] = 0
    outputs: Sequence[Output]

    def encode_payload(self) -> bytes:
        output_count = len(self.outputs)
        if not 1 <= output_count <= _MAX_OUTPUTS:
            raise ValueError(f"outputs must have 1 to {_MAX_OUTPUTS} entries, not {output_count}")
        outputs = [_encode_output(*output) for output in self.outputs]
        return output_count.to_bytes(2, "little") + b"".join(outputs)


@dataclass(frozen=True, slots=True)
class Sweep:
    """Moves the sender's whole balance to `recipient`."""

    KIND: ClassVar[int] = 1
    recipient: bytes

    def encode_payload(self) -> bytes:
        return check_bytes32("recipient", self.recipient)


@dataclass(frozen=True, slots=True)
class Mint:
    """Creates supply and credits it. The sender must be the issuer."""

    KIND: ClassVar[int] = 2
    recipient: bytes
    amount: int

    def encode_payload(self) -> bytes:
        return _encode_output(self.recipient, self.amount)


@dataclass(frozen=True, slots=True)
class Burn:
    """Destroys an amount of the issuer's balance."""

    KIND: ClassVar[int] = 3
    amount: int

    def encode_payload(self) -> bytes:
        return encode_integer("amount", self.amount, 8, minimum=1)


@dataclass(frozen=True, slots=True)
class SetFrozen:
    """Sets or clears the frozen flag of `address`. The sender must be the issuer."""

    KIND: ClassVar[int] = 4
    address: bytes
    is_frozen: bool

    def encode_payload(self) -> bytes:
        return check_bytes32("address", self.address) + (b"\1" if self.is_frozen else b"\0")


@dataclass(frozen=True, slots=True)
class BurnFrozen:
    """Rules 2: destroys an amount of the balance of a frozen `address`, as the issuer."""

    KIND: ClassVar[int] = 16
    address: bytes
    amount: int

    def encode_payload(self) -> bytes:
        return check_bytes32("address", self.address) + Burn(self.amount).encode_payload()


@dataclass(frozen=True, slots=True)
class SetIssuer:
    """Rules 2: replaces the asset's issuer, as that issuer or the authority."""

    KIND: ClassVar[int] = 17
    issuer: bytes

    def encode_payload(self) -> bytes:
        return check_bytes32("issuer", self.issuer)


@dataclass(frozen=True, slots=True)
class CreateAsset:
    """Rules 2: creates the asset with a supply of 0, as the authority."""

    KIND: ClassVar[int] = 18
    issuer: bytes
    min_fee: int

    def encode_payload(self) -> bytes:
        return check_bytes32("issuer", self.issuer) + encode_integer("min_fee", self.min_fee, 8)


@dataclass(frozen=True, slots=True)
class SetMinFee:
    """Rules 2: sets the asset's minimum fee, as the authority."""

    KIND: ClassVar[int] = 19
    min_fee: int

    def encode_payload(self) -> bytes:
        return encode_integer("min_fee", self.min_fee, 8)


@dataclass(frozen=True, slots=True)
class SetAuthority:
    """Rules 2: replaces the authority, as the current one. The new one must be the fee payer."""

    KIND: ClassVar[int] = 20
    authority: bytes

    def encode_payload(self) -> bytes:
        return check_bytes32("authority", self.authority)


class Leg(NamedTuple):
    """One payment of an exchange. Its payer must sign."""

    payer: bytes
    recipient: bytes
    asset: int
    amount: int


@dataclass(frozen=True, slots=True)
class Exchange:
    """Rules 2: moves 1 to 16 legs, all or none. The minimum fee applies to each leg."""

    KIND: ClassVar[int] = 21
    legs: Sequence[Leg]

    def encode_payload(self) -> bytes:
        if not 1 <= len(self.legs) <= _MAX_LEGS:
            raise ValueError(f"legs must have 1 to {_MAX_LEGS} entries, not {len(self.legs)}")
        parts = [bytes((len(self.legs),))]
        for payer, recipient, asset, amount in self.legs:
            parts += [check_bytes32("payer", payer), check_bytes32("recipient", recipient)]
            parts += [
                encode_integer("asset", asset, 4),
                encode_integer("amount", amount, 8, minimum=1),
            ]
        return b"".join(parts)


@dataclass(frozen=True, slots=True)
class Hold:
    """Rules 2: reserves `amount` for `recipient`, who can capture it up to `expiry_height`."""

    KIND: ClassVar[int] = 22
    recipient: bytes
    amount: int
    expiry_height: int

    def encode_payload(self) -> bytes:
        expiry_height = encode_integer("expiry_height", self.expiry_height, 8)
        return _encode_output(self.recipient, self.amount) + expiry_height


@dataclass(frozen=True, slots=True)
class Capture:
    """Rules 2: takes `amount` of the hold that `payer` sent with `lane` and `nonce`."""

    KIND: ClassVar[int] = 23
    payer: bytes
    lane: int
    nonce: int
    amount: int

    def encode_payload(self) -> bytes:
        hold_id = encode_hold_id(self.payer, self.lane, self.nonce)
        return hold_id + encode_integer("amount", self.amount, 8, minimum=1)


@dataclass(frozen=True, slots=True)
class Void:
    """Rules 2: returns the hold that `payer` sent with `lane` and `nonce`."""

    KIND: ClassVar[int] = 24
    payer: bytes
    lane: int
    nonce: int

    def encode_payload(self) -> bytes:
        return encode_hold_id(self.payer, self.lane, self.nonce)


Operation = (
    Transfer
    | Sweep
    | Mint
    | Burn
    | SetFrozen
    | BurnFrozen
    | SetIssuer
    | CreateAsset
    | SetMinFee
    | SetAuthority
    | Exchange
    | Hold
    | Capture
    | Void
)
_PAYLOAD_LAYOUTS: dict[int, tuple[type[Operation], str]] = {
    Sweep.KIND: (Sweep, "<32s"),
    Mint.KIND: (Mint, "<32sQ"),
    Burn.KIND: (Burn, "<Q"),
    SetFrozen.KIND: (SetFrozen, "<32s?"),
    BurnFrozen.KIND: (BurnFrozen, "<32sQ"),
    SetIssuer.KIND: (SetIssuer, "<32s"),
    CreateAsset.KIND: (CreateAsset, "<32sQ"),
    SetMinFee.KIND: (SetMinFee, "<Q"),
    SetAuthority.KIND: (SetAuthority, "<32s"),
    Hold.KIND: (Hold, "<32sQQ"),
    Capture.KIND: (Capture, "<32sHQQ"),
    Void.KIND: (Void, "<32sHQ"),
}


def _decode_operation(kind: int, rest: bytes) -> Operation:
    """Decodes the payload at the start of `rest`."""
    if kind == Transfer.KIND:
        outputs = rest[2 : 2 + _OUTPUT.size * int.from_bytes(rest[:2], "little")]
        return Transfer([Output(*fields) for fields in _OUTPUT.iter_unpack(outputs)])
    if kind == Exchange.KIND:
        legs = rest[1 : 1 + _LEG.size * rest[0]]
        return Exchange([Leg(*fields) for fields in _LEG.iter_unpack(legs)])
    if kind not in _PAYLOAD_LAYOUTS:
        raise ValueError(f"kind {kind} is unknown")
    operation_type, layout = _PAYLOAD_LAYOUTS[kind]
    return operation_type(*struct.unpack_from(layout, rest))


@dataclass(frozen=True, slots=True, kw_only=True)
class Transaction:
    """The signed fields of a transaction. The fee is in `asset`."""

    chain_id: int
    sender: bytes
    nonce: int
    fee: int
    operation: Operation
    asset: int = 0
    expiry_height: int = MAX_U64
    fee_payer: bytes | None = None
    memo: bytes = b""
    lane: int = 0
    """Selects one of the sender's independent nonces. Rules 1 have only lane 0."""

    def encode_body(self) -> bytes:
        """Returns the signed bytes. Raises `ValueError` for a field outside its range."""
        fee_payer = b"" if self.fee_payer is None else check_bytes32("fee_payer", self.fee_payer)
        legs = self.operation.legs if isinstance(self.operation, Exchange) else ()
        if fee_payer != self.sender and any(payer == self.fee_payer for payer, *_ in legs):
            raise ValueError("the payer of a leg may be fee_payer only if it is also the sender")
        flags = _FEE_PAYER_FLAG * bool(fee_payer) + _LANE_FLAG * bool(self.lane)
        parts = (
            bytes((self.operation.KIND, flags)),
            encode_integer("chain_id", self.chain_id, 4),
            encode_integer("asset", self.asset, 4),
            encode_integer("nonce", self.nonce, 8),
            encode_integer("expiry_height", self.expiry_height, 8),
            encode_integer("fee", self.fee, 8),
            check_bytes32("sender", self.sender),
            fee_payer,
            encode_integer("lane", self.lane, 2) if self.lane else b"",
            encode_integer("the length of memo", len(self.memo), 1),
            self.memo,
            self.operation.encode_payload(),
        )
        return b"".join(parts)

    def compute_id(self) -> bytes:
        """Returns `transaction_id`."""
        return compute_digest(self.encode_body())

    def list_signers(self) -> list[bytes]:
        """Lists the sender, then any fee payer, then each other payer of an exchange once."""
        signers = [self.sender] if self.fee_payer is None else [self.sender, self.fee_payer]
        legs = self.operation.legs if isinstance(self.operation, Exchange) else ()
        return [*signers, *dict.fromkeys(payer for payer, *_ in legs if payer not in signers)]

    def sign(self, sender_key: SigningKey, fee_payer_key: SigningKey | None = None) -> bytes:
        """Returns the encoded transaction with its signatures."""
        body = self.encode_body()
        if sender_key.address != self.sender:
            raise ValueError(f"sender_key is not the key of sender {self.sender.hex()}")
        if (fee_payer_key and fee_payer_key.address) != self.fee_payer:
            expected = self.fee_payer and f"the key of fee_payer {self.fee_payer.hex()}"
            raise ValueError(f"fee_payer_key must be {expected}")
        if len(self.list_signers()) > 1 + (fee_payer_key is not None):
            raise ValueError("the other payers of the exchange must sign too; use `assemble`")
        signed = body + sender_key.sign_body(body)
        return signed if fee_payer_key is None else signed + fee_payer_key.sign_body(body)

    def sign_for(self, account: bytes, key: SigningKey) -> Approval:
        """Signs for one signer: the address of `key`, or a k-of-n account with that member."""
        body, signers = self.encode_body(), self.list_signers()
        if account not in signers:
            raise ValueError(f"account {account.hex()} is not a signer of the transaction")
        if account == key.address:
            return Approval(account, key.address, key.sign_body(body))
        return Approval(account, key.address, key.sign_as_member(body, signers.index(account)))

    def assemble(self, approvals: Iterable[Approval], accounts: Iterable[Multisig] = ()) -> bytes:
        """Returns the encoded transaction from `approvals`, the results of `sign_for`.

        `accounts` must include each k-of-n signer. Raises `ValueError` if a signature is missing.
        """
        signatures = encode_signatures(self.list_signers(), list(approvals), accounts)
        return self.encode_body() + signatures

    @classmethod
    def decode(cls, encoded: bytes) -> Self:
        """Decodes a signed transaction without checking its signatures.

        Raises `ValueError` exactly for a timestamp, or if rules 2 give it `Status.MALFORMED`.
        """
        try:
            kind, flags, chain_id, asset, nonce, expiry, fee, sender = _PREFIX.unpack_from(encoded)
            has_fee_payer = bool(flags & _FEE_PAYER_FLAG)
            lane_offset = _PREFIX.size + 32 * has_fee_payer
            memo_offset = lane_offset + 2 * bool(flags & _LANE_FLAG) + 1
            payload_offset = memo_offset + encoded[memo_offset - 1]
            transaction = cls(
                chain_id=chain_id,
                sender=sender,
                nonce=nonce,
                fee=fee,
                operation=_decode_operation(kind, encoded[payload_offset:]),
                asset=asset,
                expiry_height=expiry,
                fee_payer=encoded[_PREFIX.size : lane_offset] or None,
                memo=encoded[memo_offset:payload_offset],
                lane=int.from_bytes(encoded[lane_offset : memo_offset - 1], "little"),
            )
            body = transaction.encode_body()
            check_signature_layout(encoded[len(body) :], len(transaction.list_signers()))
        except (IndexError, struct.error):
            raise ValueError(
                f"{len(encoded)} bytes do not match the transaction's fields"
            ) from None
        # Every transaction has one encoding, so this applies the remaining range checks.
        if not encoded.startswith(body):
            raise ValueError("flags, lane, output_count or frozen is outside its range")
        return transaction


def sign_payment(
    key: SigningKey,
    recipient: bytes,
    amount: int,
    *,
    chain_id: int,
    nonce: int,
    fee: int,
    asset: int = 0,
    expiry_height: int = MAX_U64,
    memo: bytes = b"",
    lane: int = 0,
) -> bytes:
    """Returns a signed transfer of `amount` from the account of `key` to `recipient`."""
    transaction = Transaction(
        chain_id=chain_id,
        sender=key.address,
        nonce=nonce,
        fee=fee,
        operation=Transfer([Output(recipient, amount)]),
        asset=asset,
        expiry_height=expiry_height,
        memo=memo,
        lane=lane,
    )
    return transaction.sign(key)
