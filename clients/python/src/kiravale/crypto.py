"""Tagged hashes, and Ed25519 verification by the rules of ZIP-215."""

from hashlib import sha256, sha512
from typing import Literal

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from kiravale.encoding import encode_binary
from kiravale.errors import VerificationError

#: Extended coordinates (X, Y, Z, T) with x = X / Z, y = Y / Z and x y = T / Z.
Point = tuple[int, int, int, int]

FIELD_ORDER = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_CURVE_D = -121665 * pow(121666, -1, FIELD_ORDER) % FIELD_ORDER
_SQUARE_ROOT_OF_MINUS_ONE = pow(2, (FIELD_ORDER - 1) // 4, FIELD_ORDER)
_IDENTITY = (0, 1, 1, 0)
BASE_POINT_ENCODING = b"\x58" + b"\x66" * 31

KeyRole = Literal["client", "governance"]
_KEY_CONSENT_TAGS = {
    "client": "kiravale/key-possession/v1",
    "governance": "kiravale/governance-key-possession/v1",
}


def compute_hash(tag: str, data: bytes) -> bytes:
    return sha256(tag.encode() + b"\0" + data).digest()


def build_key_consent(ledger_id: bytes, member: str, role: KeyRole = "client") -> bytes:
    """Returns what a key signs to consent to its registration by `member` in `role`."""
    if role not in _KEY_CONSENT_TAGS:
        raise ValueError(f"role is {role!r}, expected one of {list(_KEY_CONSENT_TAGS)}")
    return build_statement(_KEY_CONSENT_TAGS[role], ledger_id, encode_binary(member))


def build_statement(tag: str, ledger_id: bytes, body: bytes) -> bytes:
    """Returns the bytes that are signed for `body`."""
    return bytes([len(tag)]) + tag.encode() + ledger_id + body


def verify_statement(
    tag: str, ledger_id: bytes, body: bytes, signer: bytes, signature: bytes
) -> None:
    if not is_valid_signature(signer, build_statement(tag, ledger_id, body), signature):
        raise VerificationError(f"the signature of key {signer.hex()} is invalid")


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Applies ZIP-215.

    OpenSSL checks the equation without the cofactor, which implies the one with it. So only a
    signature that OpenSSL refuses needs the 50 times slower arithmetic below.
    """
    if len(signature) != 64 or (scalar := int.from_bytes(signature[32:], "little")) >= GROUP_ORDER:
        return False
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        pass
    else:
        return True
    key, commitment = decode_point(public_key), decode_point(signature[:32])
    base = decode_point(BASE_POINT_ENCODING)
    if key is None or commitment is None or base is None:
        return False
    challenge = int.from_bytes(sha512(signature[:32] + public_key + message).digest(), "little")
    total = add_points(commitment, multiply_point(key, challenge % GROUP_ORDER))
    return _has_small_order(add_points(total, multiply_point(base, GROUP_ORDER - scalar)))


def is_valid_public_key(public_key: bytes) -> bool:
    """Returns whether `public_key` is a curve point that is not of small order."""
    point = decode_point(public_key)
    return point is not None and not _has_small_order(point)


def decode_point(encoding: bytes) -> Point | None:
    """Accepts the non-canonical encodings too: an unreduced y, and x = 0 with the sign bit."""
    is_negative, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    square = (y * y - 1) * pow(_CURVE_D * y * y + 1, -1, FIELD_ORDER) % FIELD_ORDER
    x = pow(square, (FIELD_ORDER + 3) // 8, FIELD_ORDER)
    if x * x % FIELD_ORDER != square:
        x = x * _SQUARE_ROOT_OF_MINUS_ONE % FIELD_ORDER
    if x * x % FIELD_ORDER != square:
        return None
    x = x if x % 2 == is_negative else -x
    return (x, y, 1, x * y)


def add_points(left: Point, right: Point) -> Point:
    """The complete addition law of RFC 8032, section 5.1.4."""
    (x1, y1, z1, t1), (x2, y2, z2, t2) = left, right
    a, b = (y1 - x1) * (y2 - x2) % FIELD_ORDER, (y1 + x1) * (y2 + x2) % FIELD_ORDER
    c, d = 2 * _CURVE_D * t1 * t2 % FIELD_ORDER, 2 * z1 * z2 % FIELD_ORDER
    e, f, g, h = b - a, d - c, d + c, b + a
    return (e * f % FIELD_ORDER, g * h % FIELD_ORDER, f * g % FIELD_ORDER, e * h % FIELD_ORDER)


def multiply_point(point: Point, scalar: int) -> Point:
    """Its time depends on `scalar`, so use it for public values only."""
    product = _IDENTITY
    for bit in bin(scalar)[2:]:
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product


def _has_small_order(point: Point) -> bool:
    x, y, z, _ = multiply_point(point, 8)
    return x == 0 and y == z
