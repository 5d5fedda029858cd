"""Checks each outcome that a client received, from the raw bytes that it sent and got back."""

from binascii import a2b_base64
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256

from . import formats, timing
from .findings import Findings, Promise
from .formats import FormatError, Header, Json, Request, format_key
from .history import Chunk, History
from .ledger import Ledger
from .timing import Interval, Observations

# A block's timestamp may be 10 s ahead of a voter's clock (R5), which may be 5 s ahead.
MAX_LEDGER_TIME_LEAD_MS = 15_000


def check_submissions(
    history: History,
    ledger: Ledger,
    heads: dict[str, Header],
    stable_intervals: list[Interval],
    findings: Findings,
) -> Observations:
    check_chunk = partial(_check_chunk, history, ledger, heads, stable_intervals)
    observations = Observations()
    chunks = history.list_chunks("submissions.jsonl")
    for chunk_observations, chunk_findings in history.map_chunks(check_chunk, chunks):
        observations.merge_observations(chunk_observations)
        findings.merge_findings(chunk_findings)
    return observations


def _check_chunk(
    history: History,
    ledger: Ledger,
    heads: dict[str, Header],
    stable_intervals: list[Interval],
    chunk: Chunk,
) -> tuple[Observations, Findings]:
    checker = _SubmissionChecker(history, ledger, heads, stable_intervals, chunk.clock_error_us)
    for submission in chunk.read_records():
        checker.check_submission(submission)
    return checker.observations, checker.findings


@dataclass
class _SubmissionChecker:
    history: History
    ledger: Ledger
    heads: dict[str, Header]
    stable_intervals: list[Interval]
    clock_error_us: int
    observations: Observations = field(default_factory=Observations)
    findings: Findings = field(default_factory=Findings)

    def check_submission(self, submission: Json) -> None:
        purpose, prerequisite = _split_variant(submission["purpose"])
        outcome, details = _split_variant(submission["outcome"])
        self.findings.statistics[f"submissions: {purpose}, {outcome}"] += 1
        if outcome == "refused" and not details["retry_after_ms"]:
            description = f"the refusal of {submission['request']} has no retry_after_ms"
            self.findings.add_violation(Promise.RETRY_HINT, description)
        if purpose == "invalid":
            # An invalid request in the ledger is found there, and also has no valid submission.
            if outcome == "certified":
                description = f"invalid {submission['request']} was certified"
                self.findings.add_violation(Promise.NO_INVALID_ENTRY, description)
            return

        request = formats.parse_request(a2b_base64(submission["raw"]["signed_envelope"]))
        sent_at = submission["sent_at"]
        completed_at = submission["completed_at"] or self.history.ended_at
        position = self.ledger.positions.get(self.ledger.normalize_key(request.key))
        # A replay copies an entry from the ledger, so it does not show that a client sent it.
        if purpose != "replay" and position is not None:
            envelope_digest = sha256(request.signed_envelope).digest()
            if self.ledger.entries[position].envelope_digest == envelope_digest:
                earliest_sent_at = sent_at - self.clock_error_us
                timing.record_minimum(self.observations.sent_at, position, earliest_sent_at)
        if purpose in ("original", "dependent"):
            member = self.history.genesis.client_keys.get(request.client, -1)
            is_certified = outcome in ("certified", "conflict")
            new_request = timing.NewRequest(sent_at, completed_at, is_certified, member)
            self.observations.new_requests.append(new_request)
        if purpose == "dependent" and position is not None:
            prerequisite_key = formats.parse_key(prerequisite)
            if (
                self.ledger.positions.get(self.ledger.normalize_key(prerequisite_key), position)
                >= position
            ):
                problem = f"does not follow {format_key(prerequisite_key)}"
                self._add_violation(Promise.DEPENDENCY_ORDER, request, problem)

        if outcome in ("certified", "conflict"):
            certificate = submission["raw"]["certificate"]
            self._check_certificate(request, outcome, details, certificate, completed_at)
        elif outcome == "rejected":
            self._check_rejection(request, position, completed_at)
        elif outcome == "unanswered":
            intervals = timing.clip_intervals(self.stable_intervals, sent_at, completed_at)
            if any(end - start > timing.MAX_GAP_US for start, end in intervals):
                problem = f"has no answer from {sent_at} to {completed_at}"
                self._add_violation(Promise.NO_SILENT_DROP, request, problem)
        elif outcome != "refused":
            raise FormatError(f"unknown outcome {outcome!r}")

    def _check_certificate(
        self, request: Request, outcome: str, details: Json, certificate: Json, completed_at: int
    ) -> None:
        position, header = details["position"], self.heads.get(details["head"])
        envelope = a2b_base64(certificate["signed_envelope"])
        leaf = formats.hash_leaf(certificate["height"], certificate["timestamp"], envelope)
        path = a2b_base64(certificate["merkle_path"])
        if header is None or not formats.is_inclusion_proof_valid(leaf, position, path, header):
            problem = f"has no valid proof of position {position} under head {details['head']}"
            self._add_violation(Promise.VALID_CERTIFICATE, request, problem)
            return
        self.observations.record_head(header, completed_at + self.clock_error_us)
        timing.record_minimum(self.observations.certified_at, position, completed_at)
        entries = self.ledger.entries
        if position >= len(entries) or entries[position].leaf_hash != leaf:
            problem = f"is certified at position {position}, but is not there in the ledger"
            self._add_violation(Promise.CERTIFIED_POSITION, request, problem)

        is_identical = envelope == request.signed_envelope
        recorded = request if is_identical else formats.parse_request(envelope)
        has_same_content = recorded.compute_content_digest() == request.compute_content_digest()
        if self.ledger.normalize_key(recorded.key) != self.ledger.normalize_key(request.key):
            problem = f"got the certificate of {format_key(recorded.key)}"
            self._add_violation(Promise.VALID_CERTIFICATE, request, problem)
        elif has_same_content != (outcome == "certified"):
            problem = f"has outcome {outcome}, but has_same_content is {has_same_content}"
            self._add_violation(Promise.EXACTLY_ONCE, request, problem)

    def _check_rejection(self, request: Request, position: int | None, completed_at: int) -> None:
        """A valid request is rejected only if its id is absent at a head past its expiry (R3)."""
        if position is not None and self.ledger.entries[position].timestamp <= request.expires_at:
            problem = f"was rejected, but its id is at position {position}"
            self._add_violation(Promise.FINAL_REJECTION, request, problem)
        max_ledger_time = min(
            self.ledger.headers[-1].timestamp,
            (completed_at + self.clock_error_us) // 1000 + MAX_LEDGER_TIME_LEAD_MS,
        )
        if max_ledger_time <= request.expires_at:
            problem = f"was rejected at {completed_at}, before expires_at {request.expires_at}"
            self._add_violation(Promise.NO_SILENT_DROP, request, problem)

    def _add_violation(self, promise: Promise, request: Request, problem: str) -> None:
        self.findings.add_violation(promise, f"{format_key(request.key)} {problem}")


def _split_variant(value: str | Json) -> tuple[str, Json]:
    """Returns the name and the fields of a JSON enumeration value."""
    return (value, {}) if isinstance(value, str) else next(iter(value.items()))
