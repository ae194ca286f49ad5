"""Private keys, and the key file of `kiroa key new`."""

import json
import os
import secrets
from pathlib import Path
from typing import Self

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from kiroa._encoding import check_bytes32, parse_address
from kiroa._errors import ConfigurationError

_SIGNATURE_DOMAIN = b"\x0bkiroa/tx/v1"
_MEMBER_DOMAIN = b"\x0fkiroa/member/v1"
_KEY_FILE_VERSION = 1


def _is_private_file(status: os.stat_result) -> bool:
    """Only the owner has access, or root owns it and one of this process's groups may also read."""
    is_group_trusted = status.st_uid == 0 and status.st_gid in {os.getegid(), *os.getgroups()}
    return not status.st_mode & (0o037 if is_group_trusted else 0o077)


def read_private_file(path: Path) -> bytes:
    """Returns the content of `path`, which must be private, as a Kubernetes Secret is."""
    try:
        content, status = path.read_bytes(), path.stat()
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from error
    if os.name == "posix" and not _is_private_file(status):
        mode = status.st_mode & 0o777
        raise ConfigurationError(
            f"mode {mode:o} of {path} gives other users access; run `chmod 600` on it"
        )
    return content


class SigningKey:
    """An account's Ed25519 private key, expanded from a 32-byte RFC 8032 `seed`."""

    def __init__(self, seed: bytes) -> None:
        self._seed = check_bytes32("seed", seed)
        self._address, self._expanded_key = crypto_sign_seed_keypair(seed)

    def __repr__(self) -> str:
        return f"SigningKey(address={self._address.hex()})"

    @property
    def address(self) -> bytes:
        """The public key."""
        return self._address

    @classmethod
    def generate(cls) -> Self:
        """Returns a random key."""
        return cls(secrets.token_bytes(32))

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a key file."""
        content = read_private_file(Path(path))
        try:
            fields = json.loads(content)
            if fields["version"] != _KEY_FILE_VERSION:
                raise ConfigurationError(
                    f"{path}: expected version {_KEY_FILE_VERSION}, found {fields['version']}"
                )
            key, address = cls(parse_address(fields["seed"])), parse_address(fields["address"])
        except (AttributeError, KeyError, TypeError, ValueError):
            # The original message can quote the seed.
            raise ConfigurationError(
                f"{path}: expected JSON with `version`, and 64 hex digits in `address` and `seed`"
            ) from None
        if key.address != address:
            raise ConfigurationError(
                f"{path}: `seed` is not the private key of address {address.hex()}"
            )
        return key

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes a key file that only its owner can read. Raises `FileExistsError` if it exists."""
        fields = {
            "version": _KEY_FILE_VERSION,
            "address": self._address.hex(),
            "seed": self._seed.hex(),
        }
        with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(json.dumps(fields, indent=2).encode() + b"\n")
            file.flush()
            os.fsync(file.fileno())
        # Only POSIX can open a directory, whose new entry is not durable before this.
        if os.name == "posix":
            descriptor = os.open(Path(path).parent, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def sign_body(self, body: bytes) -> bytes:
        """Returns the 64-byte signature of an encoded body, for the key's own address."""
        return crypto_sign(_SIGNATURE_DOMAIN + body, self._expanded_key)[:64]

    def sign_as_member(self, body: bytes, signer_index: int) -> bytes:
        """Returns the signature of an encoded body for the k-of-n signer of `signer_index`."""
        return crypto_sign(_MEMBER_DOMAIN + bytes((signer_index,)) + body, self._expanded_key)[:64]
