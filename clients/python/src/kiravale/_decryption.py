"""Offline decryption for the verifier (docs/formats.md, "Confidential payloads")."""

import base64
import hmac
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Self

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

from kiravale.certificate import CommitCertificate
from kiravale.consortium import Consortium
from kiravale.crypto import compute_hash
from kiravale.encoding import U8, Digest
from kiravale.encryption_key import EncryptionKey
from kiravale.errors import DecryptionError, FormatError
from kiravale.request import EntryKind, Request
from kiravale.stream import AppliedUpdates

_PREFIX = b"KVCRYPT\1"
_HEADER_BYTES = 45
_SLOT_BYTES = 84
_TAG_BYTES = 16
_KEM_SUITE_ID = b"KEM\x00\x20"
_HPKE_SUITE_ID = b"HPKE\x00\x20\x00\x01\x00\x03"
_INVALID_CIPHERTEXT_MESSAGE = (
    "the payload does not decrypt: its sender built it wrongly, or copied it from another record"
)

#: The payload of a plain record, the plaintext of an encrypted one, or why there is none.
Plaintext = bytes | DecryptionError


class NotRecipientError(DecryptionError):
    """No key has the id of a slot."""


class UnknownMemberError(DecryptionError):
    """The context needs the signer's member."""


@dataclass(frozen=True, slots=True)
class EncryptedPayload:
    key_commitment: bytes
    slots: tuple[bytes, ...]
    ciphertext: bytes

    @classmethod
    def from_request(cls, request: Request) -> Self | None:
        """Returns `None` unless `request` is a member's record with an encrypted payload."""
        payload = request.payload
        if request.envelope.kind >= EntryKind.HANDOVER or not payload.startswith(_PREFIX):
            return None
        slot_count = int.from_bytes(payload[_HEADER_BYTES - 1 : _HEADER_BYTES])
        end = _HEADER_BYTES + slot_count * _SLOT_BYTES
        if not slot_count or len(payload) < end + _TAG_BYTES:
            return None
        slots = (payload[it : it + _SLOT_BYTES] for it in range(_HEADER_BYTES, end, _SLOT_BYTES))
        return cls(payload[8:40], tuple(slots), payload[end:])

    def has_content_key(self, context: bytes, content_key: bytes) -> bool:
        commitment = compute_hash("kiravale/key-commitment/v1", context + content_key)
        return commitment == self.key_commitment

    def decrypt_content(self, context: bytes, content_key: bytes) -> bytes:
        if not self.has_content_key(context, content_key):
            raise DecryptionError("content_key is not the key that the record commits to")
        try:
            return ChaCha20Poly1305(content_key).decrypt(bytes(12), self.ciphertext, context)
        except InvalidTag:
            raise DecryptionError(_INVALID_CIPHERTEXT_MESSAGE) from None


@dataclass(frozen=True, slots=True)
class Disclosure:
    """A certificate with the key that decrypts its payload."""

    version: U8
    certificate: CommitCertificate
    content_key: Digest

    def __post_init__(self) -> None:
        if self.version != 1:
            raise FormatError(f"the disclosure has version {self.version}, expected 1")

    def decrypt_payload(self, consortium: Consortium) -> bytes:
        """The caller has verified the certificate."""
        payload = EncryptedPayload.from_request(self.certificate.entry.request)
        if not payload:
            raise DecryptionError("the payload is not encrypted")
        context = _build_context(self.certificate, consortium)
        return payload.decrypt_content(context, self.content_key)


def decrypt_certificate(
    certificate: CommitCertificate, consortium: Consortium, keys: Sequence[EncryptionKey]
) -> Plaintext:
    """The caller has verified `certificate`. Each key tries every slot with its id."""
    payload = EncryptedPayload.from_request(certificate.entry.request)
    if not payload:
        return certificate.entry.request.payload
    sealed_keys = [
        (key, slot[4:])
        for key in keys
        for slot in payload.slots
        if slot[:4] == compute_hash("kiravale/encryption-key-id/v1", key.public_key)[:4]
    ]
    if not sealed_keys:
        return NotRecipientError(
            "the payload is encrypted, and none of the encryption keys is that of a recipient"
        )
    try:
        context = _build_context(certificate, consortium)
        for key, sealed_key in sealed_keys:
            content_key = _open_message(key, sealed_key, b"kiravale/content-key/v1\0" + context)
            if content_key and payload.has_content_key(context, content_key):
                return payload.decrypt_content(context, content_key)
    except DecryptionError as error:
        return error
    return DecryptionError(_INVALID_CIPHERTEXT_MESSAGE)


def build_report(request: Request, plaintext: Plaintext) -> dict[str, str]:
    """Returns the fields that JSON output adds to `request`: none unless it is encrypted."""
    if not EncryptedPayload.from_request(request):
        return {}
    if isinstance(plaintext, DecryptionError):
        states = {NotRecipientError: "encrypted", UnknownMemberError: "unattributed"}
        return {"encryption": states.get(type(plaintext), "undecryptable")}
    report = {"encryption": "decrypted"}
    with suppress(UnicodeDecodeError):
        report["plaintext"] = plaintext.decode()
    return report | {"plaintext_base64": base64.b64encode(plaintext).decode()}


def _build_context(certificate: CommitCertificate, consortium: Consortium) -> bytes:
    request = certificate.entry.request
    if isinstance(request.outcome, AppliedUpdates):
        # A stream proof holds no member proof, but the certified outcome names the writer.
        member_id = request.outcome.writer
    else:
        members = consortium.copy_with_changes(certificate.set_changes).list_members()
        member = certificate.member or consortium.find_member(request.envelope.client)
        if member is None or member not in members:
            raise UnknownMemberError(
                "the payload is encrypted, and the member of its signer is not proven"
            )
        member_id = members.index(member)
    return (
        consortium.ledger_id + member_id.to_bytes(2, "little") + request.envelope.request_id.bytes
    )


def _open_message(key: EncryptionKey, sealed: bytes, info: bytes) -> bytes | None:
    """HPKE's `OpenBase` (RFC 9180), which `cryptography` lacks in its oldest supported versions."""
    encapsulated_key, ciphertext = sealed[:32], sealed[32:]
    try:
        private_key = X25519PrivateKey.from_private_bytes(key._secret)
        agreed = private_key.exchange(X25519PublicKey.from_public_bytes(encapsulated_key))
        kem_key = _extract_key(_KEM_SUITE_ID, b"", b"eae_prk", agreed)
        kem_context = encapsulated_key + key.public_key
        shared_secret = _expand_key(_KEM_SUITE_ID, kem_key, b"shared_secret", kem_context, 32)
        schedule = b"\0" + _extract_key(_HPKE_SUITE_ID, b"", b"psk_id_hash", b"")
        schedule += _extract_key(_HPKE_SUITE_ID, b"", b"info_hash", info)
        secret = _extract_key(_HPKE_SUITE_ID, shared_secret, b"secret", b"")
        cipher = ChaCha20Poly1305(_expand_key(_HPKE_SUITE_ID, secret, b"key", schedule, 32))
        nonce = _expand_key(_HPKE_SUITE_ID, secret, b"base_nonce", schedule, 12)
        return cipher.decrypt(nonce, ciphertext, b"")
    except (ValueError, InvalidTag):
        return None


def _extract_key(suite_id: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite_id + label + material, "sha256")


def _expand_key(suite_id: bytes, key: bytes, label: bytes, info: bytes, length: int) -> bytes:
    """`length` is at most 32, which is one block of HKDF."""
    labeled_info = length.to_bytes(2, "big") + b"HPKE-v1" + suite_id + label + info
    return hmac.digest(key, labeled_info + b"\1", "sha256")[:length]
