//! Requests: a signed envelope and an opaque payload.
//!
//! The encoding, with little-endian integers:
//!
//! | Offset | Bytes | Field |
//! |---|---|---|
//! | 0 | 1 | version: 1, or 3 with stream updates |
//! | 1 | 32 | ledger id |
//! | 33 | 32 | client public key |
//! | 65 | 16 | request id |
//! | 81 | 8 | `expires_at` |
//! | 89 | 1 | kind |
//! | 90 | 4 | payload length |
//! | 94 | 32 | payload SHA-256 |
//! | 126 | 1 or 17 | 0, or 1 and `after` |
//! | | 1 + length | `trade_id` |
//! | | | in version 3, a count and the updates |
//! | | 64 | signature |
//! | | | in version 3, the [`StreamOutcome`] |
//! | | payload length | payload, except in a rejection |
//!
//! In a submission or a batch, a *hint* may precede it: the byte 2, and the id of the request that
//! the [link](RequestId::new_link) in `after` hashes. It is not signed, and no entry has one. An
//! [exclusion](RequestId::new_exclusion) in a vote log of 0.3.0 has a hint for each of its ids.

mod envelope;
mod json;
mod streams;
mod trade_id;

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::envelope::{Envelope, RequestContent};
use self::json::RequestJson;
pub use self::trade_id::{TradeIdError, check_trade_id};
use crate::limits::{
    MAX_HINT_COUNT, MAX_PAYLOAD_BYTES, MAX_STREAM_UPDATE_COUNT, MAX_TRADE_ID_BYTES,
};
use crate::stream::{EnvelopeUpdate, NAME_PROOF_DOMAIN, StreamOutcome, encode_name_statement};
use crate::{Digest, PublicKey, RequestId, SecretKey, Signature, SignatureBatch, Timestamp};

const VERSION: u8 = 1;
const HINT_TAG: u8 = 2;
const STREAM_VERSION: u8 = 3;
const HINT_BYTES: usize = 17;
const DOMAIN: &str = "kiravale/request/v1";
const STREAM_DOMAIN: &str = "kiravale/request/v3";
const LEDGER_ID_OFFSET: usize = 1;
const CLIENT_OFFSET: usize = 33;
const REQUEST_ID_OFFSET: usize = 65;
const EXPIRES_AT_OFFSET: usize = 81;
const KIND_OFFSET: usize = 89;
const PAYLOAD_LENGTH_OFFSET: usize = 90;
const PAYLOAD_DIGEST_OFFSET: usize = 94;
const AFTER_OFFSET: usize = 126;
const SIGNATURE_BYTES: usize = 64;

/// A well-formed encoded request. Cloning shares the bytes. Parsing verifies neither the signature
/// nor the payload digest; [`Request::verify`] does.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "RequestJson", try_from = "RequestJson")]
pub struct Request {
    bytes: Bytes,
    hint_length: u8,
    envelope_length: u16,
    payload_offset: u16,
    kind: EntryKind,
}

/// A request id and its signer. All client keys of a member share their ids (R2).
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RequestKey {
    /// The signer.
    pub client: PublicKey,
    /// The id that the signer chose.
    pub request_id: RequestId,
}

/// The kind of an entry. Values from 128 are system entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshDeserialize, Serialize, Deserialize)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// A letter-of-credit event.
    LetterOfCredit = 1,
    /// A shipment handoff.
    ShipmentHandoff = 2,
    /// A payment release.
    PaymentRelease = 3,
    /// The start of a BFT epoch (H1). The payload is a [`crate::Handover`].
    Handover = 128,
    /// The end of a BFT epoch (B8). The payload is a [`crate::Seal`].
    Seal = 129,
    /// A validator's return after state loss (D4). The request id is its nonce.
    Rejoin = 130,
    /// Evidence of misbehavior (T2). The payload is a [`crate::evidence::Evidence`].
    Evidence = 131,
    /// A change to the registry. The payload is a [`crate::governance::GovernanceEntry`].
    Governance = 132,
    /// The end of a validator set (B8). The payload is a [`crate::governance::SetChange`].
    SetChange = 133,
    /// A request that failed a condition of a stream (R6). Its envelope has the kind of the request.
    Rejection = 134,
}

/// Why a request is malformed or invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum RequestError {
    #[error("request is truncated")]
    Truncated,
    #[error("request has {0} trailing bytes")]
    TrailingBytes(usize),
    #[error("unsupported request version {0}, expected {VERSION} or {STREAM_VERSION}")]
    Version(u8),
    #[error("request field `{0}` has an invalid encoding")]
    Field(&'static str),
    #[error("payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
    PayloadTooLarge(usize),
    #[error("trade_id has {0} bytes, expected at most {MAX_TRADE_ID_BYTES}")]
    TradeIdTooLong(usize),
    #[error(transparent)]
    TradeId(#[from] TradeIdError),
    #[error(
        "`after` is a link, which needs exactly one hint, which only a gRPC submission carries; over HTTP, use the predecessor's request_id"
    )]
    MissingHint,
    #[error("may_create needs protocol 6, which the ledger has not activated; omit it until then")]
    EarlyMayCreate,
    #[error("request is for ledger {0}")]
    OtherLedger(Digest),
    #[error("payload does not match the length and digest in the envelope")]
    PayloadMismatch,
    #[error("request signature is invalid")]
    Signature,
}

impl EntryKind {
    /// Returns whether validators, not member systems, author this kind.
    pub fn is_system(self) -> bool {
        self as u8 >= 128
    }

    fn is_valid_in_envelope(self, has_updates: bool) -> bool {
        self != Self::Rejection && !(has_updates && self.is_system())
    }

    /// Applies [`check_trade_id`] to a new entry of this kind. System entries belong to no trade.
    pub fn check_trade_id(self, trade_id: &str) -> Result<(), RequestError> {
        if self.is_system() { Ok(()) } else { Ok(check_trade_id(trade_id)?) }
    }
}

impl Request {
    /// Signs `content` with `key`.
    pub fn sign(
        ledger_id: Digest,
        key: &SecretKey,
        content: &RequestContent,
    ) -> Result<Self, RequestError> {
        let envelope = Envelope::new(ledger_id, key.get_public_key(), content)?;
        Self::assemble(&envelope, &key.sign(&envelope.get_signing_message()), &content.payload)
    }

    /// Encodes an envelope, its signature and its payload.
    pub fn assemble(
        envelope: &Envelope,
        signature: &Signature,
        payload: &[u8],
    ) -> Result<Self, RequestError> {
        Self::assemble_entry(envelope, signature, &StreamOutcome::Pending, payload)
    }

    fn assemble_entry(
        envelope: &Envelope,
        signature: &Signature,
        outcome: &StreamOutcome,
        payload: &[u8],
    ) -> Result<Self, RequestError> {
        check_lengths(envelope.trade_id.len(), payload.len())?;
        let update_count = envelope.streams.len();
        if update_count > MAX_STREAM_UPDATE_COUNT {
            return Err(RequestError::Field("streams"));
        }
        let is_rejection = matches!(outcome, StreamOutcome::Rejected(_));
        if !is_rejection && envelope.payload_length as usize != payload.len() {
            return Err(RequestError::PayloadMismatch);
        }
        let capacity = 256 + size_of_val(&envelope.streams[..]) + envelope.trade_id.len();
        let mut bytes = Vec::with_capacity(capacity + payload.len());
        envelope.write_to(&mut bytes);
        bytes.extend_from_slice(&signature.0);
        if update_count > 0 {
            BorshSerialize::serialize(outcome, &mut bytes).expect("writing to a Vec cannot fail");
        } else if *outcome != StreamOutcome::Pending {
            return Err(RequestError::Field("outcome"));
        }
        bytes.extend_from_slice(payload);
        Self::parse(bytes.into())
    }

    /// Parses `bytes`, which must hold exactly one request.
    pub fn parse(mut bytes: Bytes) -> Result<Self, RequestError> {
        let request = Self::parse_prefix(&mut bytes)?;
        check_end(&bytes).map(|()| request)
    }

    /// Like [`Request::parse`], but accepts a hint, and no stream outcome other than `Pending`.
    pub fn parse_submission(mut bytes: Bytes) -> Result<Self, RequestError> {
        let request = Self::parse_submission_prefix(&mut bytes)?;
        check_end(&bytes).map(|()| request)
    }

    /// Like [`Request::parse_prefix`], with the rules of [`Request::parse_submission`].
    pub fn parse_submission_prefix(input: &mut Bytes) -> Result<Self, RequestError> {
        let tags = input.iter().step_by(HINT_BYTES).take(MAX_HINT_COUNT);
        let hint_length = HINT_BYTES * tags.take_while(|&&tag| tag == HINT_TAG).count();
        if hint_length == 0 || !matches!(input.get(hint_length), Some(&(VERSION | STREAM_VERSION)))
        {
            return Self::parse_prefix(input)?.check_pending();
        }
        let request = Self::parse_prefix(&mut input.slice(hint_length..))?.check_pending()?;
        let bytes = input.split_to(hint_length + request.bytes.len());
        Ok(Self { bytes, hint_length: hint_length as u8, ..request })
    }

    fn check_pending(self) -> Result<Self, RequestError> {
        match self.get_stream_outcome() {
            None | Some(StreamOutcome::Pending) => Ok(self),
            Some(_) => Err(RequestError::Field("outcome")),
        }
    }

    /// Returns this request with `predecessor_id` as its hint.
    pub fn add_hint(&self, predecessor_id: RequestId) -> Self {
        self.add_hints(&[predecessor_id])
    }

    /// Returns this request with `request_ids` as its hints.
    pub fn add_hints<const COUNT: usize>(&self, request_ids: &[RequestId; COUNT]) -> Self {
        const { assert!(COUNT <= MAX_HINT_COUNT) };
        let mut bytes = Vec::with_capacity(COUNT * HINT_BYTES + self.bytes.len());
        bytes.extend(request_ids.iter().flat_map(|id| std::iter::once(HINT_TAG).chain(id.0)));
        bytes.extend_from_slice(self.get_entry_bytes());
        Self { bytes: bytes.into(), hint_length: (COUNT * HINT_BYTES) as u8, ..*self }
    }

    /// Returns this request as an entry holds it.
    pub fn strip_hint(&self) -> Self {
        Self { bytes: self.bytes.slice(usize::from(self.hint_length)..), hint_length: 0, ..*self }
    }

    /// Parses one request from the start of `input` without a copy, and advances `input`.
    pub fn parse_prefix(input: &mut Bytes) -> Result<Self, RequestError> {
        let get_byte = |offset: usize| input.get(offset).copied().ok_or(RequestError::Truncated);
        if !matches!(get_byte(0)?, VERSION | STREAM_VERSION) {
            return Err(RequestError::Version(input[0]));
        }
        let trade_id_offset = match get_byte(AFTER_OFFSET)? {
            0 => AFTER_OFFSET + 2,
            1 => AFTER_OFFSET + 18,
            _ => return Err(RequestError::Field("after")),
        };
        let trade_id_length = usize::from(get_byte(trade_id_offset - 1)?);
        let payload_length = u32::from_le_bytes(read_array(input, PAYLOAD_LENGTH_OFFSET)) as usize;
        check_lengths(trade_id_length, payload_length)?;
        let has_updates = input[0] == STREAM_VERSION;
        let mut kind = (EntryKind::try_from_slice(&input[KIND_OFFSET..=KIND_OFFSET]).ok())
            .filter(|kind| kind.is_valid_in_envelope(has_updates))
            .ok_or(RequestError::Field("kind"))?;
        let trade_id_end = trade_id_offset + trade_id_length;
        let (update_bytes, outcome_bytes, is_rejection) = match has_updates {
            true => streams::parse_stream_fields(
                input.get(trade_id_end..).ok_or(RequestError::Truncated)?,
                &Digest(read_array(input, LEDGER_ID_OFFSET)),
            )?,
            false => (0, 0, false),
        };
        let envelope_length = trade_id_end + update_bytes;
        let payload_offset = envelope_length + SIGNATURE_BYTES + outcome_bytes;
        let mut length = payload_offset + payload_length;
        if is_rejection {
            (kind, length) = (EntryKind::Rejection, payload_offset);
        }
        if input.len() < length {
            return Err(RequestError::Truncated);
        }
        if str::from_utf8(&input[trade_id_offset..trade_id_end]).is_err() {
            return Err(RequestError::Field("trade_id"));
        }
        let bytes = input.split_to(length);
        let (envelope_length, payload_offset) = (envelope_length as u16, payload_offset as u16);
        Ok(Self { bytes, hint_length: 0, envelope_length, payload_offset, kind })
    }

    /// Verifies the ledger id, the payload digest, the signature and the name proofs.
    pub fn verify(&self, ledger_id: &Digest) -> Result<(), RequestError> {
        let mut signatures = SignatureBatch::default();
        self.queue_verification(ledger_id, &mut signatures)?;
        if signatures.verify_all() { Ok(()) } else { Err(RequestError::Signature) }
    }

    /// Verifies the ledger id and the payload digest, and on success adds the signature and any
    /// name proofs to `signatures`.
    pub fn queue_verification(
        &self,
        ledger_id: &Digest,
        signatures: &mut SignatureBatch,
    ) -> Result<(), RequestError> {
        if self.get_ledger_id() != *ledger_id {
            return Err(RequestError::OtherLedger(self.get_ledger_id()));
        }
        self.verify_payload()?;
        self.queue_signatures(signatures);
        Ok(())
    }

    pub(crate) fn queue_signatures(&self, signatures: &mut SignatureBatch) {
        let domain = if self.has_updates() { STREAM_DOMAIN } else { DOMAIN };
        signatures.push(
            &self.get_client(),
            domain,
            self.get_envelope_bytes(),
            &self.get_signature(),
        );
        for EnvelopeUpdate { name_key, name_proof, .. } in self.iter_updates() {
            if let Some(proof) = name_proof {
                let statement = encode_name_statement(&self.get_ledger_id(), &self.get_key());
                signatures.extend_last(&name_key, NAME_PROOF_DOMAIN, &statement, &proof);
            }
        }
    }

    /// Verifies the payload against the digest in the envelope. A leaf covers only the envelope,
    /// so every reader of certified entries must call this.
    pub fn verify_payload(&self) -> Result<(), RequestError> {
        let is_match = self.matches_payload_digest(&Digest::hash_bytes(self.get_payload()));
        if is_match { Ok(()) } else { Err(RequestError::PayloadMismatch) }
    }

    /// Like [`Request::verify_payload`], from the payload's `digest`. A rejection has no payload.
    pub fn matches_payload_digest(&self, digest: &Digest) -> bool {
        *digest == self.get_payload_digest() || self.kind == EntryKind::Rejection
    }

    /// Returns the index of the first of `requests` that fails [`Request::verify_payload`].
    pub fn find_payload_mismatch(requests: &[Self]) -> Option<usize> {
        let digests = Digest::hash_messages(requests.iter().map(|request| [request.get_payload()]));
        requests
            .iter()
            .zip(digests)
            .position(|(request, digest)| !request.matches_payload_digest(&digest))
    }

    /// Returns whether `other`, which has the same id and member, is a retry and not a conflict
    /// (R2). `expires_at` and `after` only say when a request may commit, and may differ.
    pub fn has_same_content(&self, other: &Self) -> bool {
        self.get_envelope_kind() == other.get_envelope_kind()
            && self.get_trade_id() == other.get_trade_id()
            && self.get_payload_digest() == other.get_payload_digest()
            && (self.iter_updates().map(EnvelopeUpdate::to_content))
                .eq(other.iter_updates().map(EnvelopeUpdate::to_content))
    }

    /// Returns the whole encoding, with the hint.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn get_entry_bytes(&self) -> &[u8] {
        &self.bytes[self.hint_length.into()..]
    }

    fn get_envelope_bytes(&self) -> &[u8] {
        &self.get_entry_bytes()[..self.envelope_length.into()]
    }

    /// Returns the encoded envelope, the signature and any stream outcome: the part that a leaf covers.
    pub fn get_signed_envelope(&self) -> &[u8] {
        &self.get_entry_bytes()[..self.payload_offset.into()]
    }

    /// Returns the payload. That of a rejection is empty.
    pub fn get_payload(&self) -> &[u8] {
        &self.get_entry_bytes()[self.payload_offset.into()..]
    }

    /// Returns the deduplication key.
    pub fn get_key(&self) -> RequestKey {
        let request_id = RequestId(read_array(self.get_entry_bytes(), REQUEST_ID_OFFSET));
        RequestKey { client: self.get_client(), request_id }
    }

    /// Returns [`Envelope::ledger_id`].
    pub fn get_ledger_id(&self) -> Digest {
        Digest(read_array(self.get_entry_bytes(), LEDGER_ID_OFFSET))
    }

    /// Returns [`Envelope::client`].
    pub fn get_client(&self) -> PublicKey {
        PublicKey(read_array(self.get_entry_bytes(), CLIENT_OFFSET))
    }

    /// Returns [`Envelope::expires_at`].
    pub fn get_expires_at(&self) -> Timestamp {
        Timestamp(u64::from_le_bytes(read_array(self.get_entry_bytes(), EXPIRES_AT_OFFSET)))
    }

    /// Returns [`Envelope::after`].
    pub fn get_after(&self) -> Option<RequestId> {
        (self.get_entry_bytes()[AFTER_OFFSET] == 1)
            .then(|| RequestId(read_array(self.get_entry_bytes(), AFTER_OFFSET + 1)))
    }

    /// Returns the request that must precede this one in the ledger (R1). For a link, that is the hint.
    pub fn get_predecessor(&self) -> Option<RequestId> {
        let after = self.get_after()?;
        if after.is_link() && usize::from(self.hint_length) == HINT_BYTES {
            return Some(RequestId(read_array(&self.bytes, 1)));
        }
        (!after.is_label()).then_some(after)
    }

    /// Fails if `after` is a link without exactly one hint, which no new block satisfies.
    pub fn check_hint(&self) -> Result<(), RequestError> {
        let is_missing = usize::from(self.hint_length) != HINT_BYTES
            && self.get_after().is_some_and(|it| it.is_link());
        if is_missing { Err(RequestError::MissingHint) } else { Ok(()) }
    }

    /// Returns the hints if `after` is their [exclusion](RequestId::new_exclusion).
    pub fn get_excluded_ids(&self) -> Option<Vec<RequestId>> {
        let hints = self.bytes[..self.hint_length.into()].chunks(HINT_BYTES);
        let hints = Some(hints).filter(|hints| hints.len() > 1)?;
        let request_ids = Vec::from_iter(hints.map(|hint| RequestId(read_array(hint, 1))));
        (self.get_after()? == RequestId::new_exclusion(&request_ids)).then_some(request_ids)
    }

    /// Returns the [link](RequestId::new_link) to this request.
    pub fn compute_link(&self) -> RequestId {
        match self.kind {
            EntryKind::Rejection => RequestId::new_rejection_link(),
            _ => RequestId::new_link(self.get_key().request_id, self.get_after()),
        }
    }

    /// Returns [`Envelope::kind`], also for a rejection.
    pub fn get_envelope_kind(&self) -> EntryKind {
        let byte = &self.get_entry_bytes()[KIND_OFFSET..=KIND_OFFSET];
        EntryKind::try_from_slice(byte).expect("checked by parsing")
    }

    /// Returns [`Envelope::kind`], or [`EntryKind::Rejection`].
    pub fn get_kind(&self) -> EntryKind {
        self.kind
    }

    /// Returns [`Envelope::trade_id`].
    pub fn get_trade_id(&self) -> &str {
        str::from_utf8(&self.get_entry_bytes()[self.locate_trade_id()]).expect("checked by parsing")
    }

    fn locate_trade_id(&self) -> Range<usize> {
        let bytes = self.get_entry_bytes();
        let offset = AFTER_OFFSET + 2 + 16 * usize::from(bytes[AFTER_OFFSET]);
        offset..offset + usize::from(bytes[offset - 1])
    }

    /// Returns [`Envelope::payload_digest`].
    pub fn get_payload_digest(&self) -> Digest {
        Digest(read_array(self.get_entry_bytes(), PAYLOAD_DIGEST_OFFSET))
    }

    /// Returns the signature.
    pub fn get_signature(&self) -> Signature {
        Signature(read_array(self.get_entry_bytes(), self.envelope_length.into()))
    }

    /// Decodes the envelope.
    pub fn to_envelope(&self) -> Envelope {
        Envelope {
            ledger_id: self.get_ledger_id(),
            client: self.get_client(),
            request_id: self.get_key().request_id,
            expires_at: self.get_expires_at(),
            after: self.get_after(),
            kind: self.get_envelope_kind(),
            trade_id: self.get_trade_id().to_owned(),
            payload_length: u32::from_le_bytes(read_array(
                self.get_entry_bytes(),
                PAYLOAD_LENGTH_OFFSET,
            )),
            payload_digest: self.get_payload_digest(),
            streams: self.iter_updates().collect(),
        }
    }
}

impl std::fmt::Debug for Request {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Request({:?}, {:?})", self.kind, self.get_key())
    }
}

impl BorshSerialize for Request {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.get_entry_bytes(), writer)
    }
}

impl BorshDeserialize for Request {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::parse(Vec::<u8>::deserialize_reader(reader)?.into()).map_err(io::Error::other)
    }
}

fn check_end(remainder: &[u8]) -> Result<(), RequestError> {
    if remainder.is_empty() { Ok(()) } else { Err(RequestError::TrailingBytes(remainder.len())) }
}

fn check_lengths(trade_id_length: usize, payload_length: usize) -> Result<(), RequestError> {
    if trade_id_length > MAX_TRADE_ID_BYTES {
        return Err(RequestError::TradeIdTooLong(trade_id_length));
    }
    if payload_length > MAX_PAYLOAD_BYTES {
        return Err(RequestError::PayloadTooLarge(payload_length));
    }
    Ok(())
}

fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    *bytes[offset..].first_chunk().expect("the caller checked the length")
}
