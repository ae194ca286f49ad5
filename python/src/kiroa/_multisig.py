"""The k-of-n accounts of rules 2."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

from kiroa._encoding import check_bytes32, compute_digest

SIGNATURE_BYTES = 64
_MAX_MEMBERS = 16


@dataclass(frozen=True, slots=True, init=False)
class Multisig:
    """An account that needs the signatures of `threshold` of its `members`, given in any order."""

    threshold: int
    members: tuple[bytes, ...]

    def __init__(self, threshold: int, members: Iterable[bytes]) -> None:
        members = tuple(sorted(check_bytes32("member", member) for member in members))
        for first, second in pairwise(members):
            if first == second:
                raise ValueError(f"members must be distinct, but {first.hex()} is repeated")
        if not 1 <= threshold <= len(members) <= _MAX_MEMBERS:
            raise ValueError(
                f"expected 1 to {_MAX_MEMBERS} distinct members and a threshold from 1 to their "
                f"number, found {len(members)} members and threshold {threshold}"
            )
        object.__setattr__(self, "threshold", threshold)
        object.__setattr__(self, "members", members)

    def _encode_policy(self) -> bytes:
        return bytes((self.threshold, len(self.members))) + b"".join(self.members)

    @property
    def address(self) -> bytes:
        """The hash of the threshold and the members."""
        return compute_digest(b"kiroa/multisig/v1" + self._encode_policy())


class Approval(NamedTuple):
    """The `signature` of `public_key` for `account`: that key's own address, or a k-of-n one."""

    account: bytes
    public_key: bytes
    signature: bytes


def encode_signatures(
    signers: Sequence[bytes], approvals: Sequence[Approval], accounts: Iterable[Multisig]
) -> bytes:
    """Returns what follows the body of a transaction of `signers`."""
    if any(len(approval.signature) != SIGNATURE_BYTES for approval in approvals):
        raise ValueError(f"each signature must have {SIGNATURE_BYTES} bytes")
    multisigs = {account.address: account for account in accounts if account.address in signers}
    parts = []
    for signer in signers:
        account = multisigs.get(signer)
        signatures = {key: signature for address, key, signature in approvals if address == signer}
        members, threshold = (account.members, account.threshold) if account else ((signer,), 1)
        indexes = [index for index, member in enumerate(members) if member in signatures]
        if len(indexes) < threshold:
            raise ValueError(f"{signer.hex()} has {len(indexes)} of {threshold} signatures")
        if account is None:
            parts += [b"\0" if multisigs else b"", signatures[signer]]
        else:
            parts.append(account._encode_policy())
            parts += [bytes((index,)) + signatures[members[index]] for index in indexes[:threshold]]
    return b"".join(parts)


def check_signature_layout(encoded: bytes, signer_count: int) -> None:
    """Raises `ValueError` or `IndexError` unless `encoded` can follow a body with these signers."""
    if len(encoded) == SIGNATURE_BYTES * signer_count:
        return
    offset, has_multisig = 0, False
    for _ in range(signer_count):
        if (threshold := encoded[offset]) == 0:
            offset += 1 + SIGNATURE_BYTES
            continue
        end = offset + 2 + 32 * encoded[offset + 1]
        members = tuple(encoded[start : start + 32] for start in range(offset + 2, end, 32))
        offset, has_multisig = end + (1 + SIGNATURE_BYTES) * threshold, True
        indexes = [encoded[start] for start in range(end, offset, 1 + SIGNATURE_BYTES)]
        is_ascending = indexes == sorted(set(indexes)) and indexes[-1] < len(members)
        if Multisig(threshold, members).members != members or not is_ascending:
            raise ValueError("the members or their indexes are not ascending and in range")
    if offset != len(encoded) or not has_multisig:
        raise ValueError(f"{len(encoded)} bytes do not match the {signer_count} signers")
