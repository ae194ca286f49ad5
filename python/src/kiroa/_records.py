"""The keys and values of state records."""

import struct
from typing import Any, NamedTuple

from kiroa._encoding import check_bytes32, compute_digest, encode_integer
from kiroa._errors import InvalidResponseError

CONFIG_KEY = compute_digest(b"\0")
"""The key of the `ChainConfig`."""
AUTHORITY_KEY = compute_digest(b"\5")
"""The key of the authority of rules 2. While it is absent, that is the issuer of asset 0."""


class ChainConfig(NamedTuple):
    """The chain id that transactions must carry, and the minimum fee."""

    chain_id: int
    min_fee: int


class Asset(NamedTuple):
    """The issuer of an asset and the sum of its balances and open holds."""

    issuer: bytes
    supply: int


class HoldRecord(NamedTuple):
    """An amount that `recipient` can capture up to `expiry_height`."""

    recipient: bytes
    amount: int
    expiry_height: int


def derive_config_key(asset: int) -> bytes:
    """Returns the key of the `ChainConfig` of `asset`. If that is absent, `CONFIG_KEY` applies."""
    return compute_digest(b"\0" + encode_integer("asset", asset, 4)) if asset else CONFIG_KEY


def derive_nonce_key(address: bytes, lane: int = 0) -> bytes:
    """Returns the key of the nonce of `address` in `lane`."""
    suffix = encode_integer("lane", lane, 2) if lane else b""
    return compute_digest(b"\1" + check_bytes32("address", address) + suffix)


def _derive_account_key(prefix: bytes, address: bytes, asset: int) -> bytes:
    asset_bytes = encode_integer("asset", asset, 4)
    return compute_digest(prefix + asset_bytes + check_bytes32("address", address))


def derive_balance_key(address: bytes, asset: int = 0) -> bytes:
    """Returns the key of the balance of `address` in `asset`."""
    return _derive_account_key(b"\2", address, asset)


def derive_frozen_key(address: bytes, asset: int = 0) -> bytes:
    """Returns the key of the frozen flag of `address` for `asset`."""
    return _derive_account_key(b"\3", address, asset)


def derive_asset_key(asset: int) -> bytes:
    """Returns the key of the `Asset` record."""
    return compute_digest(b"\4" + encode_integer("asset", asset, 4))


def encode_hold_id(payer: bytes, lane: int, nonce: int) -> bytes:
    """Returns the bytes that name a hold."""
    counters = encode_integer("lane", lane, 2) + encode_integer("nonce", nonce, 8)
    return check_bytes32("payer", payer) + counters


def derive_hold_key(payer: bytes, lane: int, nonce: int, asset: int = 0) -> bytes:
    """Returns the key of the `HoldRecord` that `payer` created with `lane` and `nonce`."""
    hold_id = encode_hold_id(payer, lane, nonce)
    return compute_digest(b"\6" + encode_integer("asset", asset, 4) + hold_id)


def _unpack_value(name: str, layout: str, value: bytes) -> tuple[Any, ...]:
    try:
        return struct.unpack(layout, value)
    except struct.error:
        raise InvalidResponseError(f"value {value.hex()!r} is not {name} record") from None


def decode_counter(value: bytes) -> int:
    """Decodes a balance or nonce. An absent record is 0."""
    return int(_unpack_value("a balance or nonce", "<Q", value)[0]) if value else 0


def decode_config(value: bytes) -> ChainConfig:
    """Decodes the config record."""
    return ChainConfig(*_unpack_value("a config", "<IQ", value))


def decode_asset(value: bytes) -> Asset | None:
    """Decodes an asset record. Returns `None` if it is absent."""
    return Asset(*_unpack_value("an asset", "<32sQ", value)) if value else None


def decode_hold(value: bytes) -> HoldRecord | None:
    """Decodes a hold record. Returns `None` if it is absent."""
    return HoldRecord(*_unpack_value("a hold", "<32sQQ", value)) if value else None
