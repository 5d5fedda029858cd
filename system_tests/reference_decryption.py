"""A second implementation of "Confidential payloads" in docs/formats.md, and of RFC 9180.

It shares no code with the product: its primitives are libsodium's and the standard library's.
"""

import hashlib
import hmac

from nacl.bindings import (
    crypto_aead_chacha20poly1305_ietf_decrypt,
    crypto_scalarmult,
    crypto_scalarmult_base,
)

KEM_SUITE_ID = b"KEM\x00\x20"
HPKE_SUITE_ID = b"HPKE\x00\x20\x00\x01\x00\x03"
SLOT_BYTES = 84


def compute_hash(tag: str, data: bytes) -> bytes:
    return hashlib.sha256(tag.encode() + b"\0" + data).digest()


def extract_key(suite_id: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite_id + label + material, "sha256")


def expand_key(suite_id: bytes, key: bytes, label: bytes, info: bytes, length: int) -> bytes:
    """`length` is at most 32, which is one block of HKDF."""
    labeled_info = length.to_bytes(2, "big") + b"HPKE-v1" + suite_id + label + info
    return hmac.digest(key, labeled_info + b"\1", "sha256")[:length]


def open_base(private_key: bytes, sealed: bytes, info: bytes, aad: bytes) -> bytes:
    """`sealed` is the encapsulated key and the ciphertext."""
    encapsulated_key, ciphertext = sealed[:32], sealed[32:]
    agreed = crypto_scalarmult(private_key, encapsulated_key)
    kem_key = extract_key(KEM_SUITE_ID, b"", b"eae_prk", agreed)
    kem_context = encapsulated_key + crypto_scalarmult_base(private_key)
    shared_secret = expand_key(KEM_SUITE_ID, kem_key, b"shared_secret", kem_context, 32)
    schedule = b"\0" + extract_key(HPKE_SUITE_ID, b"", b"psk_id_hash", b"")
    schedule += extract_key(HPKE_SUITE_ID, b"", b"info_hash", info)
    secret = extract_key(HPKE_SUITE_ID, shared_secret, b"secret", b"")
    key = expand_key(HPKE_SUITE_ID, secret, b"key", schedule, 32)
    nonce = expand_key(HPKE_SUITE_ID, secret, b"base_nonce", schedule, 12)
    return crypto_aead_chacha20poly1305_ietf_decrypt(ciphertext, aad, nonce, key)


def decrypt_payload(private_key: bytes, context: bytes, payload: bytes) -> bytes:
    assert payload[:8] == b"KVCRYPT\1"
    commitment, end = payload[8:40], 45 + payload[44] * SLOT_BYTES
    slots = [payload[start : start + SLOT_BYTES] for start in range(45, end, SLOT_BYTES)]
    key_id = compute_hash("kiravale/encryption-key-id/v1", crypto_scalarmult_base(private_key))[:4]
    slot = next(slot for slot in slots if slot.startswith(key_id))
    content_key = open_base(private_key, slot[4:], b"kiravale/content-key/v1\0" + context, b"")
    assert compute_hash("kiravale/key-commitment/v1", context + content_key) == commitment
    return crypto_aead_chacha20poly1305_ietf_decrypt(payload[end:], context, bytes(12), content_key)
