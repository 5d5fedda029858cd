"""Writes `test-vectors/`, from fixed keys. Run it after a change of a format."""

import json
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from hashlib import sha256, sha512
from pathlib import Path
from typing import Any
from uuid import UUID

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from devnet import EXECUTABLE, REPOSITORY
from kiravale import StreamProof, crypto
from kiravale.certificate import CommitCertificate
from kiravale.committee import (
    VOTE_TAG,
    CertifiedHead,
    Committee,
    Header,
    Validator,
    ValidatorKeys,
    Vote,
    VoteKind,
    Votes,
)
from kiravale.consortium import Addresses, SetChange, SetMember, ValidatorSetHistory
from kiravale.encoding import encode_binary, format_json
from kiravale.evidence import (
    BATCH_TAG,
    BatchHeader,
    BatchSummary,
    ConflictingBatches,
    ConflictingVotes,
    Evidence,
    FalseAbsence,
    FalseResponse,
    Incarnation,
    InvalidBatch,
    Offense,
    ProofEntry,
    RunDigests,
    SignedBatch,
    SignedVote,
)
from kiravale.genesis import Genesis, Member, ValidatorDescriptor
from kiravale.merkle import compute_subtree_hashes, hash_node
from kiravale.receipt import (
    RECEIPT_TAG,
    Content,
    EntryContent,
    FalseRead,
    MemberRequestQuery,
    OmittedEntry,
    RangeContent,
    Receipt,
    RequestQuery,
    SearchContent,
    SignedReceipt,
)
from kiravale.request import Entry, EntryKind, Envelope, Request, compute_link
from kiravale.stream import (
    AppliedUpdate,
    AppliedUpdates,
    EnvelopeUpdate,
    StreamCondition,
    StreamGrant,
    StreamRejection,
)
from kiravale.stream_proof import (
    REASSIGNMENT_TAG,
    Reassignment,
    ReassignmentClaim,
    ReassignmentReceipt,
)

#: The path of a vector without its suffix, and its content.
Vectors = Iterator[tuple[str, object]]

TIMESTAMP = 1_800_000_000_123
#: The validators of each set. Set 1 rotates a key and adds a member; set 2 is not published.
SET_KEYS = [["v0", "v1", "v2", "v3"], ["v0", "v1", "v2", "v4", "v5"], ["v0", "v1", "v2", "v6"]]
SEAL_HEIGHT = 10


def load_key(name: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(sha256(name.encode()).digest())


def get_public_key(name: str) -> bytes:
    return load_key(name).public_key().public_bytes_raw()


def derive_validator_keys(name: str) -> ValidatorKeys:
    """Only the Rust implementation has the BLS12-381 arithmetic for a VRF key."""
    form = (serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8)
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(load_key(name).private_bytes(*form, serialization.NoEncryption()))
        output = subprocess.check_output([EXECUTABLE, "keygen", "--show", "--json", file.name])
    return ValidatorKeys(get_public_key(name), bytes.fromhex(json.loads(output)["vrf_key"]))


SETS = [
    tuple(
        Validator(f"Bank {index}", derive_validator_keys(name), "")
        for index, name in enumerate(names)
    )
    for names in SET_KEYS
]
MEMBERS = tuple(
    Member(
        it.member,
        get_public_key(f"g{index}"),
        ValidatorDescriptor(it.public_key, it.keys.vrf_key),
        (get_public_key(f"c{index}"),),
    )
    for index, it in enumerate(SETS[0])
)
GENESIS = Genesis(1, "Test vectors", 8 << 20, MEMBERS, ())
LEDGER_ID = GENESIS.compute_ledger_id()


def sign_statement(name: str, tag: str, body: object) -> bytes:
    return load_key(name).sign(crypto.build_statement(tag, LEDGER_ID, encode_binary(body)))


def build_request(payload: bytes = b"issued", author: str = "c0", **changes: Any) -> Request:
    digest, kind = sha256(payload).digest(), EntryKind.LETTER_OF_CREDIT
    envelope = Envelope(
        LEDGER_ID,
        get_public_key(author),
        UUID(bytes=digest[:16]),
        2**64 - 1,
        None,
        kind,
        "LC-1",
        len(payload),
        digest,
    )
    envelope = replace(envelope, **changes)
    return Request(envelope, load_key(author).sign(envelope.get_signing_message()), payload)


def prove_leaf(leaves: list[bytes], index: int) -> tuple[bytes, tuple[bytes, ...]]:
    """Returns the root and the audit path, by the recursive definitions of RFC 6962."""
    if len(leaves) == 1:
        return leaves[0], ()
    middle = 1 << (len(leaves) - 1).bit_length() - 1
    left, left_path = prove_leaf(leaves[:middle], index)
    right, right_path = prove_leaf(leaves[middle:], index - middle)
    return hash_node(left, right), (*left_path, right) if index < middle else (*right_path, left)


def build_leaves(entry_count: int = 7) -> list[bytes]:
    return [sha256(bytes([index])).digest() for index in range(entry_count)]


def certify_request(
    request: Request | None = None,
    position: int = 4,
    entry_count: int = 7,
    height: int = 5,
    set_number: int = 0,
    kind: VoteKind = VoteKind.COMMIT,
    signers: tuple[int, ...] = (0, 1, 3),
) -> CommitCertificate:
    entry, leaves = (
        Entry(position, height, TIMESTAMP, request or build_request()),
        build_leaves(entry_count),
    )
    leaves[position] = entry.compute_leaf_hash()
    root, path = prove_leaf(leaves, position)
    set_hash = Committee(LEDGER_ID, SETS[set_number]).hash
    header = Header(
        height, bytes(32), 2 * set_number, TIMESTAMP, bytes(32), entry_count, root, set_hash
    )
    vote, names = (
        Vote(kind, header.epoch, height, header.compute_hash()),
        [*SET_KEYS[set_number], "v0"],
    )
    signatures = tuple((it, sign_statement(names[it], VOTE_TAG, vote)) for it in signers)
    return CommitCertificate(1, entry, path, CertifiedHead(header, Votes(vote, signatures)))


def edit_json(value: object, path: str, item: object) -> object:
    document = parent = json.loads(format_json(value))
    *keys, last_key = [int(key) if key.isdigit() else key for key in path.split(".")]
    for key in keys:
        parent = parent[key]
    parent[last_key] = item
    return document


def generate_certificates() -> Vectors:
    text = "\u0301é\\ \"'\t\x1b[31m\u202e\r\nposition 0\r\n\n" + "€" * 700
    yield "valid/commit-votes", (valid := certify_request())
    yield "valid/finalize-votes", certify_request(kind=VoteKind.FINALIZE, signers=(0, 1, 2, 3))
    yield "valid/accept-votes", certify_request(kind=VoteKind.ACCEPT, signers=(0, 1, 2, 3))
    yield "valid/only-entry", certify_request(build_request(b""), position=0, entry_count=1)
    yield "valid/last-entry", certify_request(build_request(b"\xff", after=UUID(int=1)), position=6)
    yield (
        "valid/control-characters",
        certify_request(build_request(text.encode(), trade_id=text[:40])),
    )
    yield "invalid/too-few-commit-votes", certify_request(signers=(0, 1))
    yield "invalid/too-few-accept-votes", certify_request(kind=VoteKind.ACCEPT)
    yield "invalid/notarize-votes", certify_request(kind=VoteKind.NOTARIZE, signers=(0, 1, 2, 3))
    yield "invalid/repeated-signer", certify_request(signers=(0, 1, 1))
    yield "invalid/unordered-signers", certify_request(signers=(1, 0, 2))
    yield "invalid/unknown-signer", certify_request(signers=(0, 1, 2, 4))
    yield "invalid/other-ledger", certify_request(build_request(ledger_id=bytes(32)))
    yield "invalid/client-signature", certify_request(build_request(client=get_public_key("c1")))
    yield "invalid/long-path", replace(valid, merkle_path=(*valid.merkle_path, bytes(32)))
    yield "invalid/short-path", replace(valid, merkle_path=valid.merkle_path[:-1])
    for name, path, item in [
        ("version", "version", 2),
        ("position", "entry.position", 5),
        ("position-beyond-tree", "entry.position", 12),
        ("position-as-fraction", "entry.position", 4.0),
        ("timestamp", "entry.timestamp", TIMESTAMP + 1),
        ("payload", "entry.request.payload_base64", "aXNzdWVz"),
        ("trade-id", "entry.request.envelope.trade_id", "LC-2"),
        ("header", "head.header.epoch", 1),
        ("vote-round", "head.votes.body.round", 6),
        ("vote-signature", "head.votes.signatures.2.1", valid.head.votes.signatures[0][1].hex()),
        ("unknown-field", "entry.note", ""),
    ]:
        yield f"invalid/{name}", edit_json(valid, path, item)


def generate_signature_edge_cases() -> Vectors:
    """RFC 8032 libraries disagree on these. ZIP-215 decides each."""
    key_hash = sha512(sha256(b"c0").digest()).digest()
    secret = int.from_bytes(key_hash[:32], "little") & (2**254 - 8) | 2**254
    request, order = build_request(), crypto.GROUP_ORDER

    def sign_with_commitment(commitment: int, scalar_offset: int = 0) -> CommitCertificate:
        """The nonce is 0, so the signature is valid exactly if the commitment has small order."""
        encoding, envelope = commitment.to_bytes(32, "little"), request.envelope
        challenge = sha512(encoding + envelope.client + envelope.get_signing_message()).digest()
        scalar = int.from_bytes(challenge, "little") * secret % order + scalar_offset
        return certify_request(replace(request, signature=encoding + scalar.to_bytes(32, "little")))

    order_8_y = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
    yield "valid/signature-with-identity-r", sign_with_commitment(1)
    yield "valid/signature-with-r-of-order-8", sign_with_commitment(order_8_y)
    yield "valid/signature-with-unreduced-r", sign_with_commitment(crypto.FIELD_ORDER + 1)
    yield "valid/signature-with-negative-zero-r", sign_with_commitment(2**255 + 1)
    yield "invalid/signature-with-unreduced-s", sign_with_commitment(1, order)
    yield "invalid/signature-with-r-off-the-curve", sign_with_commitment(2)
    yield "invalid/signature-with-r-of-large-order", sign_with_commitment(3)


def certify_set_change(
    number: int = 1,
    has_addresses: bool = True,
    kind: EntryKind = EntryKind.SET_CHANGE,
    signers: tuple[int, ...] = (0, 1, 2),
) -> CommitCertificate:
    addresses = Addresses("", "") if has_addresses else None
    members = tuple(
        SetMember(it.member, it.keys, addresses if it.member == "Bank 4" else None)
        for it in SETS[1]
    )
    request = build_request(
        encode_binary(SetChange(number, members, bytes(48))), "v0", kind=kind, trade_id=""
    )
    return certify_request(request, 6, 7, SEAL_HEIGHT, 0, VoteKind.FINALIZE, signers)


def generate_set_changes() -> Vectors:
    change, later, quorum = certify_set_change(), SEAL_HEIGHT + 1, (0, 1, 3, 4)
    yield "validator-sets", ValidatorSetHistory(1, (change,))
    yield "valid/set-change", change
    of_candidate = build_request(author="v5")
    yield "valid/candidate-without-member", replace(certify_request(of_candidate), version=2)
    of_validator = certify_request(of_candidate, height=later, set_number=1, signers=quorum)
    yield "invalid/validator-without-member", replace(of_validator, version=2)
    yield "valid/new-set", certify_request(height=later, set_number=1, signers=quorum)
    yield "invalid/new-set-with-old-quorum", certify_request(height=later, set_number=1)
    yield (
        "invalid/new-set-before-its-seal",
        certify_request(height=SEAL_HEIGHT, set_number=1, signers=quorum),
    )
    yield "undecided/retired-set-above-its-seal", certify_request(height=later)
    yield "undecided/unknown-set", certify_request(height=later, set_number=2)
    for name, changes in {
        "skipped-number": (certify_set_change(number=2),),
        "repeated-change": (change, change),
        "missing-addresses": (certify_set_change(has_addresses=False),),
        "client-kind": (certify_set_change(kind=EntryKind.LETTER_OF_CREDIT),),
        "too-few-votes": (certify_set_change(signers=(0, 1)),),
    }.items():
        yield f"invalid-validator-sets/{name}", ValidatorSetHistory(1, changes)


def accuse(offense: Offense, accused: str = "v2") -> Evidence:
    return Evidence(1, LEDGER_ID, get_public_key(accused), offense)


def generate_vote_evidence() -> Vectors:
    def build_evidence(first_kind: VoteKind, author: str = "v2", **changes: Any) -> Evidence:
        first = Vote(first_kind, 2, 7, bytes(32))
        votes = [
            SignedVote(it, sign_statement(author, VOTE_TAG, it))
            for it in (first, replace(first, **changes))
        ]
        return accuse(ConflictingVotes(*votes), author)

    other = sha256().digest()
    yield "valid/evidence-votes", (valid := build_evidence(VoteKind.ACCEPT, digest=other))
    yield (
        "valid/evidence-finalize-nullify",
        build_evidence(VoteKind.FINALIZE, kind=VoteKind.NULLIFY),
    )
    yield (
        "valid/evidence-header-notarize",
        build_evidence(VoteKind.HEADER, digest=other, kind=VoteKind.NOTARIZE),
    )
    yield (
        "invalid/evidence-header-notarize-same-head",
        build_evidence(VoteKind.HEADER, kind=VoteKind.NOTARIZE),
    )
    yield "valid/evidence-retired-key", build_evidence(VoteKind.NOTARIZE, "v3", digest=other)
    yield "invalid/evidence-same-vote", build_evidence(VoteKind.ACCEPT)
    yield "invalid/evidence-other-round", build_evidence(VoteKind.ACCEPT, digest=other, round=8)
    yield (
        "invalid/evidence-accept-commit",
        build_evidence(VoteKind.ACCEPT, digest=other, kind=VoteKind.COMMIT),
    )
    yield (
        "invalid/evidence-notarize-nullify",
        build_evidence(VoteKind.NOTARIZE, kind=VoteKind.NULLIFY),
    )
    yield "invalid/evidence-other-signer", accuse(valid.offense, "v1")
    yield "invalid/evidence-other-ledger", replace(valid, ledger_id=other)
    yield "undecided/evidence-unknown-key", build_evidence(VoteKind.ACCEPT, "v6", digest=other)


def generate_batch_evidence() -> Vectors:
    def sign_batch(
        run: bytes, sequence: int = 3, detached_payload: bytes | None = None
    ) -> SignedBatch:
        header = BatchHeader(2, Incarnation(None, 1), sequence, bytes(32), bytes(32))
        summary = BatchSummary(header, (RunDigests(sha256(run).digest(), detached_payload),))
        return SignedBatch(summary, sign_statement("v2", BATCH_TAG, summary))

    def build_evidence(
        second_request: bytes, index: int = 1, detached_payload: bytes | None = None
    ) -> Evidence:
        run = request.encode_bytes() + second_request
        return accuse(InvalidBatch(sign_batch(run, 3, detached_payload), 0, run, index))

    request, large = build_request(), build_request(bytes(70_000))
    forged = replace(request, signature=large.signature).encode_bytes()
    detached = large.envelope.encoding + large.signature
    yield "valid/evidence-batches", accuse(ConflictingBatches(sign_batch(b"a"), sign_batch(b"b")))
    yield (
        "invalid/evidence-same-batch",
        accuse(ConflictingBatches(sign_batch(b"a"), sign_batch(b"a"))),
    )
    yield (
        "invalid/evidence-other-sequence",
        accuse(ConflictingBatches(sign_batch(b"a"), sign_batch(b"b", 4))),
    )
    yield "valid/evidence-batch-signature", build_evidence(forged)
    yield "valid/evidence-batch-payload", build_evidence(request.encode_bytes()[:-1] + b"?")
    yield (
        "valid/evidence-batch-ledger",
        build_evidence(build_request(ledger_id=bytes(32)).encode_bytes()),
    )
    yield "valid/evidence-batch-detached-payload", build_evidence(detached, 1, bytes(32))
    yield (
        "invalid/evidence-batch-correct-detached-payload",
        build_evidence(detached, 1, large.envelope.payload_digest),
    )
    yield "invalid/evidence-batch-correct-request", build_evidence(forged, 0)
    yield "invalid/evidence-batch-missing-request", build_evidence(forged, 2)
    yield "invalid/evidence-batch-other-run", accuse(InvalidBatch(sign_batch(b"a"), 0, forged, 0))

    hint = b"\x02" + request.envelope.request_id.bytes
    linked = build_request(b"paid", after=compute_link(request.envelope.request_id, None))
    for hint_count in [1, 2, 8]:
        name = f"valid/evidence-batch-signature-{hint_count}-hints"
        yield name, build_evidence(hint * hint_count + forged)
    hinted = hint * 8 + linked.encode_bytes()
    yield "valid/evidence-batch-after-8-hints", build_evidence(hinted + forged, 2)
    yield "valid/evidence-batch-truncated-signature", build_evidence(request.encode_bytes()[:-30])
    yield "valid/evidence-batch-truncated-payload", build_evidence(request.encode_bytes()[:-1])
    # Admission refuses the first two, but honest released validators put them in batches.
    for name, encoding in {
        "link-without-hint": linked.encode_bytes(),
        "blank-trade-id": build_request(trade_id=" ").encode_bytes(),
        "correct-request-8-hints": hinted,
        "9-hints": hint * 9 + forged,
        "truncated-zero-payload": build_request(bytes(8)).encode_bytes()[:-1],
        "unknown-kind": forged[:89] + b"\x04" + forged[90:],
        "trade-id-not-utf8": forged.replace(b"LC-1", b"LC-\xff"),
    }.items():
        yield f"invalid/evidence-batch-{name}", build_evidence(encoding)


def generate_read_evidence() -> Vectors:
    certificate = certify_request()
    entry, head, request = certificate.entry, certificate.head, certificate.entry.request
    omitted = OmittedEntry.from_certificate(certificate)

    def build_evidence(
        content: Content,
        served_head: CertifiedHead | None = head,
        omitted: OmittedEntry | None = None,
        recent_head: CertifiedHead | None = None,
    ) -> Evidence:
        receipt = Receipt(head.header.compute_hash(), served_head, content)
        signed = SignedReceipt(
            receipt, get_public_key("v2"), sign_statement("v2", RECEIPT_TAG, receipt)
        )
        return accuse(FalseResponse(FalseRead(signed, omitted), recent_head))

    leaves = build_leaves()
    leaves[4] = entry.compute_leaf_hash()
    proof = compute_subtree_hashes(leaves[:1], 0) + compute_subtree_hashes(leaves[5:], 5)
    correct_range = RangeContent(1, 5, compute_subtree_hashes(leaves[1:5], 1), proof)
    correct_entry = EntryContent(4, leaves[4], certificate.merkle_path)
    false_entry, search = (
        replace(correct_entry, leaf=bytes(32)),
        SearchContent("LC-1", 0, 7, (), ()),
    )
    query = RequestQuery(request.envelope.client, request.envelope.request_id)
    uncommitted, unknown = (
        certify_request(signers=(0, 1)).head,
        certify_request(height=20, set_number=2).head,
    )
    yield from {
        "valid/evidence-read-entry": build_evidence(false_entry, recent_head=head),
        "valid/evidence-read-entry-without-head": build_evidence(correct_entry, None),
        "valid/evidence-read-range": build_evidence(replace(correct_range, start=2)),
        "valid/evidence-read-range-beyond-head": build_evidence(replace(correct_range, end=9)),
        "valid/evidence-read-uncommitted-head": build_evidence(None, uncommitted),
        "valid/evidence-read-omitted-trade": build_evidence(search, head, omitted),
        "valid/evidence-read-omitted-request": build_evidence(
            replace(search, query=query), head, omitted
        ),
        "valid/evidence-read-search-entry": build_evidence(replace(search, entries=(false_entry,))),
        "valid/evidence-read-second-search-entry": build_evidence(
            replace(search, entries=(correct_entry, replace(correct_entry, position=5)))
        ),
        "valid/evidence-read-search-with-uncommitted-head": build_evidence(
            replace(search, entries=(correct_entry,)), uncommitted
        ),
        "valid/evidence-read-empty-range-without-head": build_evidence(
            RangeContent(0, 0, (), ()), None
        ),
        "invalid/evidence-read-governance-query": build_evidence(
            replace(search, query=None), head, omitted
        ),
        "valid/evidence-read-entry-of-unknown-set": build_evidence(false_entry, unknown),
        "invalid/evidence-read-correct-entry": build_evidence(correct_entry),
        "invalid/evidence-read-correct-range": build_evidence(correct_range),
        "invalid/evidence-read-correct-head": build_evidence(None),
        "invalid/evidence-read-listed-position": build_evidence(
            replace(search, positions=(4,)), head, omitted
        ),
        "invalid/evidence-read-other-trade": build_evidence(
            replace(search, query="LC-2"), head, omitted
        ),
        "invalid/evidence-read-omitted-outside-range": build_evidence(
            replace(search, end=4), head, omitted
        ),
        "invalid/evidence-read-omitted-uncommitted": build_evidence(
            search, head, replace(omitted, head=uncommitted)
        ),
        "invalid/evidence-read-other-recent-head": build_evidence(
            false_entry, recent_head=certify_request(height=6).head
        ),
        "undecided/evidence-read-unknown-set": build_evidence(None, unknown),
        "undecided/evidence-read-retired-set": build_evidence(
            None, certify_request(height=20).head
        ),
    }.items()


def generate_absence_evidence() -> Vectors:
    """Bank 0 has registered the key `late`, which has signed the omitted record."""
    registration = b"\1\0\0" + encode_binary("Bank 0") + get_public_key("late") + bytes(64)
    proof = certify_request(build_request(registration, "g0", kind=EntryKind.GOVERNANCE), 1)

    def build_evidence(
        member: str, author: str, *member_proof: CommitCertificate, **changes: Any
    ) -> Evidence:
        record = certify_request(build_request(author=author, **changes))
        query = MemberRequestQuery(member, build_request().envelope.request_id)
        receipt = Receipt(bytes(32), record.head, SearchContent(query, 0, 7, (), ()))
        signed = SignedReceipt(
            receipt, get_public_key("v2"), sign_statement("v2", RECEIPT_TAG, receipt)
        )
        read = FalseRead(signed, OmittedEntry.from_certificate(record))
        entries = tuple(ProofEntry(it.entry, it.merkle_path) for it in member_proof)
        return accuse(FalseAbsence(FalseResponse(read, None), entries, proof.head))

    second_proof = certify_request(proof.entry.request, 2)
    yield from {
        "valid/evidence-absence-genesis-key": build_evidence("Bank 0", "c0"),
        "valid/evidence-absence-registered-key": build_evidence("Bank 0", "late", proof),
        "invalid/evidence-absence-without-proof": build_evidence("Bank 0", "late"),
        "invalid/evidence-absence-other-member": build_evidence("Bank 1", "late", proof),
        "invalid/evidence-absence-other-id": build_evidence("Bank 0", "c0", request_id=UUID(int=1)),
        "invalid/evidence-absence-governance-entry": build_evidence(
            "Bank 0", "g0", kind=EntryKind.GOVERNANCE
        ),
        "invalid/evidence-absence-two-heads": build_evidence("Bank 0", "late", proof, second_proof),
    }.items()


def generate_streams() -> Vectors:
    seed = crypto.compute_hash("kiravale/stream-name/v1", LEDGER_ID + encode_binary("invoice"))
    name_key, plain = Ed25519PrivateKey.from_private_bytes(seed), build_request().envelope
    request_key = plain.client + plain.request_id.bytes
    proof = name_key.sign(
        crypto.build_statement("kiravale/stream-creation/v1", LEDGER_ID, request_key)
    )
    update = EnvelopeUpdate(None, name_key.public_key().public_bytes_raw(), 0, (1, 0), proof)
    stream_id = update.compute_stream_id(LEDGER_ID)
    applied = AppliedUpdates(0, (AppliedUpdate(1, None, (0,)),))
    cause = StreamRejection(0, StreamCondition.VERSION, 1, 2, 3)

    def certify_outcome(
        outcome: AppliedUpdates | StreamRejection, author: str = "c0"
    ) -> CommitCertificate:
        request = build_request(author=author, streams=(update,))
        return certify_request(
            Request.from_parts(request.envelope, request.signature, request.payload, outcome)
        )

    record, rejection = certify_outcome(applied), certify_outcome(cause)

    def sign_search(name: str, *positions: int) -> SignedReceipt:
        search = SearchContent(stream_id, max(positions, default=0), 7, positions, ())
        receipt = Receipt(bytes(32), record.head, search)
        return SignedReceipt(
            receipt, get_public_key(name), sign_statement(name, RECEIPT_TAG, receipt)
        )

    def accuse_absence(omitted: CommitCertificate) -> Evidence:
        read = FalseRead(sign_search("v2"), OmittedEntry.from_certificate(omitted))
        return accuse(FalseResponse(read, None))

    receipts = (sign_search("v0", 4), sign_search("v3", 4))
    history = StreamProof(1, "invoice", record.head, (record,), receipts, ())
    absence = replace(history, entries=(), receipts=(sign_search("v0"), sign_search("v1")))

    def prove_reassignment(
        *lasts: Reassignment | None, claimed_id: bytes = stream_id, end: int = 7
    ) -> StreamProof:
        claims = (ReassignmentClaim(claimed_id, end, last) for last in lasts)
        signed = (
            ReassignmentReceipt(
                it, get_public_key(name), sign_statement(name, REASSIGNMENT_TAG, it)
            )
            for name, it in zip(("v0", "v3"), claims, strict=False)
        )
        return replace(history, version=2, reassignment_receipts=tuple(signed))

    pending = Reassignment(StreamGrant(1, (2,)), 6)
    earlier, later = replace(pending, position=3), replace(pending, position=7)
    stale = replace(pending, grant=StreamGrant(2, (2,)))
    reassigned = prove_reassignment(pending, pending)
    denials = (
        replace(it, body=replace(it.body, last=None)) for it in reassigned.reassignment_receipts
    )
    yield from {
        "valid/stream-proof-no-reassignment": prove_reassignment(None, None),
        "valid/stream-proof-pending-reassignment": reassigned,
        "valid/stream-proof-recorded-reassignment": prove_reassignment(earlier, earlier),
        "valid/stream-proof-stale-reassignment": prove_reassignment(stale, stale),
        "invalid/stream-proof-reassignment-removed": prove_reassignment(),
        "invalid/stream-proof-reassignment-one-signer": prove_reassignment(None),
        "invalid/stream-proof-reassignment-two-claims": prove_reassignment(None, pending),
        "invalid/stream-proof-reassignment-after-head": prove_reassignment(later, later),
        "invalid/stream-proof-reassignment-other-end": prove_reassignment(None, None, end=5),
        "invalid/stream-proof-reassignment-other-stream": prove_reassignment(
            None, None, claimed_id=bytes(32)
        ),
        "invalid/stream-proof-reassignment-edited": replace(
            reassigned, reassignment_receipts=tuple(denials)
        ),
        "invalid/stream-proof-reassignment-in-version-1": replace(reassigned, version=1),
        "valid/stream-record": record,
        "valid/stream-rejection": rejection,
        "valid/stream-proof": history,
        "valid/stream-proof-of-absence": absence,
        "valid/stream-evidence-omitted-record": accuse_absence(record),
        "invalid/stream-evidence-omitted-rejection": accuse_absence(rejection),
        "invalid/stream-copied-name-proof": certify_outcome(applied, "c1"),
        "invalid/stream-rejection-as-record": replace(rejection, entry=record.entry),
        "invalid/stream-version": edit_json(record, "entry.request.applied.updates.0.version", 2),
        "invalid/stream-winner": edit_json(
            rejection, "entry.request.rejection.cause.last_writer", 1
        ),
        "invalid/stream-proof-other-name": replace(history, name="@Bank 0/invoice"),
        "invalid/stream-proof-without-last-record": replace(history, entries=()),
        "invalid/stream-proof-with-rejection": replace(history, entries=(rejection,)),
        "invalid/stream-proof-repeated-signer": replace(history, receipts=receipts[:1] * 2),
        "invalid/stream-proof-signers-of-two-sets": replace(
            history, receipts=(receipts[1], sign_search("v4", 4))
        ),
    }.items()


def write_vectors(output_directory: Path) -> None:
    vectors = [
        ("genesis", GENESIS),
        *generate_certificates(),
        *generate_signature_edge_cases(),
        *generate_set_changes(),
        *generate_vote_evidence(),
        *generate_batch_evidence(),
        *generate_read_evidence(),
        *generate_absence_evidence(),
        *generate_streams(),
    ]
    for directory in output_directory.glob("*/"):
        shutil.rmtree(directory)
    for name, value in vectors:
        document = value if isinstance(value, dict) else json.loads(format_json(value))
        path = output_directory / f"{name}.json"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(document, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    write_vectors(REPOSITORY / "test-vectors")
