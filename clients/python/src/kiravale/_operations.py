"""What both clients share: the native client, and the arguments and result of each of its calls."""

import json
import logging
from collections.abc import Callable, Collection, Iterable
from datetime import datetime
from functools import partial
from typing import Any, Final, Generic, NamedTuple, TypeVar, cast
from uuid import UUID

from kiravale import _native, _values
from kiravale._arguments import (
    check_integer,
    check_iterable,
    check_public_key,
    check_text,
    check_type,
    convert_time,
)
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.config import ClientConfig
from kiravale.consortium import Consortium
from kiravale.encoding import decode_binary, encode_binary, format_json, parse_json
from kiravale.errors import FormatError, KiravaleError, SignerError
from kiravale.evidence import Evidence
from kiravale.request import Entry, EntryKind, Record
from kiravale.results import EntryRange, SubscriptionUpdate, Timeline, ValidatorStatus
from kiravale.signer import Signer
from kiravale.stream import WriterNames
from kiravale.stream_proof import StreamProof, StreamStatus, build_status

T = TypeVar("T")

#: Ten years. A longer interval, such as `math.inf`, would overflow the core's clock.
_MAX_INTERVAL_S = 10 * 365 * 86_400

_logger = logging.getLogger("kiravale")


class EventKind:
    """The numbers of crates/python/src/mailbox.rs."""

    RESULT: Final = 0
    ERROR: Final = 1
    PROGRESS: Final = 2
    SIGNING_REQUEST: Final = 3
    SIGNING_CANCELLED: Final = 4


class Operation(NamedTuple, Generic[T]):
    start_call: Callable[[_native.EventRoute], _native.Call]
    decode_result: Callable[[Any], T]
    handle_progress: Callable[[Any], object] = lambda _: None


class Session:
    """Once it is unreferenced, its native client closes."""

    def __init__(self, consortium: Consortium, signer: Signer, config: ClientConfig | None) -> None:
        self.consortium = check_type("consortium", consortium, Consortium)
        self.signer = check_type("signer", signer, Signer)
        config = ClientConfig() if config is None else check_type("config", config, ClientConfig)
        self._on_evidence = config.on_evidence
        #: Only its message passes through the core, so this supplies its cause.
        self.last_signer_error: SignerError | None = None
        history, seed, replica = consortium.get_history(), signer._seed, config.replica
        members = [it.member for it in consortium.committees[len(history.changes)].validators]
        if config.home_member not in (None, *members):
            raise ValueError(f"home_member is {config.home_member!r}, expected one of {members}")
        self.callback_mailbox = None if seed else _native.Mailbox()
        self.native = _native.Client(
            {
                "genesis_json": format_json(consortium.genesis),
                "history_json": format_json(history),
                "public_key": signer.public_key,
                "seed": seed,
                "callback_mailbox": self.callback_mailbox,
                "home_index": members.index(config.home_member) if config.home_member else None,
                "is_ordered": config.is_ordered,
                "request_lifetime_s": config.request_lifetime_s,
                "response_timeout_s": min(config.response_timeout_s, _MAX_INTERVAL_S),
                "read_retry_period_s": min(config.read_retry_period_s, _MAX_INTERVAL_S),
                "allow_stale": config.allow_stale,
                "max_pending_requests": config.max_pending_requests,
                "replica": (replica.address, replica.public_key) if replica else None,
                "encryption_keys": [key._secret for key in config.encryption_keys],
            }
        )

    def close(self) -> None:
        self.native.close()
        self.callback_mailbox = self.last_signer_error = None

    def take_events(self, mailbox: _native.Mailbox) -> list[tuple[int, int, Any]]:
        """Also passes on the validator sets and the evidence that the core has found by now."""
        events, set_number = mailbox.take_events(), len(self.consortium.committees) - 1
        if changes := self.native.get_set_changes(set_number):
            certificates = [decode_binary(CommitCertificate, it) for it in changes]
            self.consortium.add_changes(set_number, certificates)
        for data in self.native.take_evidence():
            try:
                if self._on_evidence:
                    self._on_evidence(decode_binary(Evidence, data))
            except Exception:
                _logger.exception("the on_evidence callback failed")
        return events

    def decode_error(self, encoded: Any) -> KiravaleError:
        error, original = _values.decode_error(*encoded), self.last_signer_error
        if original and original.args == error.args:
            error.__cause__ = original.__cause__
        return error

    def encode_records(self, records: list[Record]) -> list[_values.EncodedRecord]:
        """If one has a wrong type, none is sent, and all count as failed."""
        try:
            return list(map(_values.encode_record, records))
        except (TypeError, FormatError):
            unsent = [it for it in records if isinstance(it, Record)]
            self.native.fail_records(list(map(_values.encode_unsent_record, unsent)))
            raise

    def skip_failed_records(self, request_ids: UUID | Iterable[UUID]) -> None:
        if isinstance(request_ids, UUID):
            request_ids = [request_ids]
        values = check_iterable("request_ids", request_ids)
        self.native.skip_failed_records([check_type("request_id", it, UUID).bytes for it in values])

    def get_failed_request_ids(self) -> list[UUID]:
        return [UUID(bytes=it) for it in self.native.get_failed_request_ids()]

    def submit(self, record: Record) -> Operation[CommitCertificate]:
        start_call = partial(self.native.submit, self.encode_records([record])[0])
        return Operation(start_call, _values.decode_certificate)

    def submit_many(self, records: Iterable[Record]) -> Operation[list[CommitCertificate]]:
        encoded_records = self.encode_records(check_iterable("records", records))
        certificates: list[CommitCertificate] = []
        return Operation(
            partial(self.native.submit_many, encoded_records),
            lambda _: certificates,
            lambda group: certificates.extend(map(_values.decode_certificate, group)),
        )

    def get_outcome(
        self, request_id: UUID, client: bytes | None
    ) -> Operation[CommitCertificate | None]:
        id_bytes = check_type("request_id", request_id, UUID).bytes
        if client is None:
            start_call = partial(self.native.find_request, id_bytes)
            return Operation(start_call, _values.decode_sole_certificate)
        start_call = partial(self.native.get_outcome, id_bytes, check_public_key("client", client))
        return Operation(start_call, _values.decode_optional_certificate)

    def find_member(self, key: bytes) -> Operation[str | None]:
        start_call = partial(self.native.find_member, check_public_key("key", key))
        return Operation(start_call, lambda member: member)

    def attribute_certificate(self, certificate: CommitCertificate) -> Operation[CommitCertificate]:
        text = format_json(check_type("certificate", certificate, CommitCertificate))
        start_call = partial(self.native.attribute_certificate, text)
        return Operation(start_call, partial(parse_json, CommitCertificate))

    def decrypt_payload(self, entry: Entry) -> Operation[bytes]:
        request = check_type("entry", entry, Entry).request.encode_bytes()
        fields = entry.position, entry.height, entry.timestamp, request
        return Operation(partial(self.native.decrypt_payload, fields), bytes)

    def get_entry(self, position: int) -> Operation[CommitCertificate | None]:
        start_call = partial(self.native.get_entry, check_integer("position", position))
        return Operation(start_call, _values.decode_optional_certificate)

    def read_range(self, start: int, max_count: int) -> Operation[EntryRange]:
        max_count = min(check_integer("max_count", max_count), 2**32 - 1)
        return Operation(
            partial(self.native.read_range, check_integer("start", start), max_count),
            lambda it: EntryRange(
                _values.decode_entries(it[0]), _values.decode_optional_head(it[1])
            ),
        )

    def get_head(self) -> Operation[CertifiedHead | None]:
        return Operation(self.native.get_head, _values.decode_optional_head)

    def get_latest_head(self) -> Operation[CertifiedHead | None]:
        return Operation(self.native.get_latest_head, _values.decode_optional_head)

    def get_timeline(self, trade_id: str, start: int) -> Operation[Timeline]:
        trade_id, start = check_text("trade_id", trade_id), check_integer("start", start)
        return Operation(
            partial(self.native.get_timeline, trade_id, start),
            lambda it: Timeline(tuple(map(_values.decode_certificate, it[0])), it[1]),
        )

    def get_stream(self, name: str) -> Operation[StreamStatus]:
        return Operation(
            partial(self.native.get_stream, check_text("name", name)),
            lambda it: build_status(
                self.consortium,
                it[0],
                _values.decode_optional_certificate(it[1]),
                _values.decode_optional_head(it[2]),
                it[3] and (it[3][0], _parse_writers(it[3][1])),
            ),
        )

    def prove_stream(self, name: str) -> Operation[StreamProof]:
        start_call = partial(self.native.prove_stream, check_text("name", name))
        return Operation(start_call, partial(parse_json, StreamProof))

    def get_status(self) -> Operation[ValidatorStatus]:
        return Operation(self.native.get_status, _values.decode_status)

    def submit_evidence(self, evidence: Evidence) -> Operation[bool]:
        data = encode_binary(check_type("evidence", evidence, Evidence))
        return Operation(partial(self.native.submit_evidence, data), bool)

    def open_subscription(
        self,
        start: int,
        kinds: Collection[EntryKind],
        members: Collection[str],
        stream_writer: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> _native.Subscription:
        return self.native.subscribe(
            check_integer("start", start),
            bytes(map(_values.encode_kind, check_iterable("kinds", kinds))),
            [check_text("member", it) for it in check_iterable("members", members)],
            None if stream_writer is None else check_text("stream_writer", stream_writer),
            None if since is None else convert_time("since", since),
            None if until is None else convert_time("until", until),
        )

    def receive_update(
        self, subscription: _native.Subscription, index: int
    ) -> Operation[SubscriptionUpdate]:
        return Operation(
            partial(self.native.receive_update, subscription, index),
            lambda it: SubscriptionUpdate(_values.decode_entries(it[0]), it[1]),
            _logger.warning,
        )


def _parse_writers(text: str) -> WriterNames:
    writers = json.loads(text)
    return cast(WriterNames, writers if isinstance(writers, str) else tuple(writers))
