"""The key that signs requests and access tokens."""

import inspect
from collections.abc import Awaitable, Callable
from typing import Self

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from kiravale._arguments import check_bytes, check_callable, check_public_key
from kiravale.crypto import KeyRole, build_key_consent, is_valid_signature
from kiravale.encoding import FilePath, read_text_file
from kiravale.errors import FormatError, SignerError

_MAX_KEY_FILE_BYTES = 4096


def read_key_text(path: FilePath) -> str:
    if str(path).strip().lower().startswith("pkcs11:"):
        raise FormatError("path is a PKCS#11 URI, expected a key file")
    try:
        return read_text_file(path, _MAX_KEY_FILE_BYTES)
    except FormatError as error:
        raise FormatError(f'cannot read key file "{path}": {error}') from None


def parse_private_key(path: FilePath, pem: str, password: bytes | None) -> object:
    """`pem` is the text of the file at `path`."""
    try:
        return load_pem_private_key(pem.encode(), password)
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise FormatError(f'cannot read key file "{path}": {error}') from None


class Signer:
    """An Ed25519 key, which may be held by a hardware module or a remote service.

    `callback` returns the 64-byte pure Ed25519 signature of its argument, or an awaitable of it.
    It runs on the client's event loop, so wrap a slow call in `asyncio.to_thread`.
    """

    def __init__(
        self, public_key: bytes, callback: Callable[[bytes], bytes | Awaitable[bytes]]
    ) -> None:
        self.public_key = check_public_key("public_key", public_key)
        check_callable("callback", callback)
        self._callback = callback
        self._is_checked = False
        #: With the secret of a key file, the core signs without calling Python.
        self._seed: bytes | None = None

    @classmethod
    def read_key_file(cls, path: FilePath, password: bytes | None = None) -> Self:
        """Reads a PKCS#8 PEM file, as `kiravale keygen` and `openssl genpkey` write it."""
        password = None if password is None else check_bytes("password", password)
        key = parse_private_key(path, read_key_text(path), password)
        if not isinstance(key, Ed25519PrivateKey):
            raise FormatError(f'key file "{path}" holds a {type(key).__name__}, expected Ed25519')
        signer = cls(key.public_key().public_bytes_raw(), key.sign)
        # A subclass may override `sign_message`.
        signer._seed = key.private_bytes_raw() if cls is Signer else None
        return signer

    async def prove_possession(
        self, ledger_id: bytes, member: str, role: KeyRole = "client"
    ) -> bytes:
        """Returns the key's consent to its registration by `member`, as `kiravale prove-key`."""
        return await self.sign_message(build_key_consent(ledger_id, member, role))

    async def sign_message(self, message: bytes) -> bytes:
        """Verifies the first signature, which detects a callback for another key or algorithm."""
        try:
            result = self._callback(message)
            signature = bytes(await result if inspect.isawaitable(result) else result)
        except Exception as error:
            raise SignerError(f"the signing callback failed: {error!r}") from error
        is_trusted = self._is_checked and len(signature) == 64
        if not is_trusted and not is_valid_signature(self.public_key, message, signature):
            raise SignerError(f"the callback's signature is invalid for {self.public_key.hex()}")
        self._is_checked = True
        return signature
