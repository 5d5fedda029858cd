"""The key that decrypts confidential records (docs/confidentiality.md)."""

from typing import Self

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from kiravale._arguments import check_bytes, check_public_key
from kiravale.encoding import FilePath
from kiravale.errors import FormatError
from kiravale.signer import parse_private_key, read_key_text


class EncryptionKey:
    """An X25519 private key, from its 32 bytes."""

    def __init__(self, private_key: bytes) -> None:
        self._secret = check_public_key("private_key", private_key)
        key = X25519PrivateKey.from_private_bytes(self._secret)
        self.public_key = key.public_key().public_bytes_raw()

    @classmethod
    def read_key_file(cls, path: FilePath, password: bytes | None = None) -> Self:
        """Reads a PKCS#8 PEM file, as `kiravale keygen --encryption` writes it."""
        password = None if password is None else check_bytes("password", password)
        return cls._parse_pem(path, read_key_text(path), password)

    @classmethod
    def _parse_pem(cls, path: FilePath, pem: str, password: bytes | None) -> Self:
        key = parse_private_key(path, pem, password)
        if not isinstance(key, X25519PrivateKey):
            raise FormatError(f'key file "{path}" holds a {type(key).__name__}, expected X25519')
        return cls(key.private_bytes_raw())
