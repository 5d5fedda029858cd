"""The payload that commits to a document which stays off the ledger (docs/formats.md)."""

import hashlib

from kiravale.encoding import Digest, get_codec, parse_text_file
from kiravale.errors import VerificationError

_PREFIX = b"KVATTCH\1"


def parse_attachment(payload: bytes) -> bytes | None:
    """Returns the salted digest, or `None` if `payload` is not that of an attachment."""
    is_attachment = payload.startswith(_PREFIX) and len(payload) == len(_PREFIX) + 32
    return payload.removeprefix(_PREFIX) if is_attachment else None


def check_attachment(path: str, salt_path: str | None, payload: bytes) -> None:
    """Raises `VerificationError` unless `payload` commits to the document at `path`."""
    if not (digest := parse_attachment(payload)):
        raise VerificationError("the record has no attachment")
    salt_path = salt_path or f"{path}.salt"
    salt = parse_text_file(salt_path, lambda text: get_codec(Digest).import_json(text.strip()))
    with open(path, "rb") as file:
        hasher = hashlib.file_digest(
            file, lambda: hashlib.sha256(b"kiravale/attachment/v1\0" + salt)
        )
    if hasher.digest() != digest:
        raise VerificationError(
            f'"{path}" with the salt "{salt_path}" is not the record\'s attachment'
        )
