//! Batches: the requests that one validator admitted, signed and chained on its lane (L1).
//!
//! The encoding is a version byte, the [`BatchHeader`], the requests and the owner's signature.
//! The owner signs the [`BatchSummary`], so evidence (T2) need not hold the whole batch. Links and
//! the vote log carry a shorter, packed encoding of the same batch.

mod packing;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::evidence::Statement;
use crate::limits::MAX_BATCH_BYTES;
use crate::{
    Committee, DecodeError, Digest, MemberId, Position, Request, SecretKey, Signable, Signature,
    SignatureBatch, ValidatorIndex, ValidatorSet,
};

const VERSION: u8 = 2;
/// Releases up to 0.3.0 wrote the owner's index in its validator set as [`BatchHeader::owner`].
const INDEXED_VERSION: u8 = 1;
/// [`VERSION`] with packed requests.
const PACKED_VERSION: u8 = 3;
const SIGNATURE_BYTES: usize = 64;
/// A run ends with the request that brings it to this length. A longer payload is detached.
const RUN_BYTES: usize = 64 << 10;

/// A well-formed encoded batch. Cloning shares it. Parsing verifies no signature.
#[derive(Clone)]
pub struct Batch {
    id: BatchId,
    data: Arc<BatchData>,
}

/// One process lifetime of a lane's owner.
#[derive(
    Debug,
    Default,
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
#[serde(deny_unknown_fields)]
pub struct Incarnation {
    /// The position of the owner's last Rejoin entry (D4).
    pub rejoin_position: Option<Position>,
    /// Raised durably at each start.
    #[serde(with = "crate::encoding::json_integer")]
    pub start_counter: u64,
}

/// The fields of a batch that precede its requests.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BatchHeader {
    /// The member whose lane this is, so that the signature and digest outlast a shift of indexes (G4).
    pub owner: MemberId,
    /// The owner's incarnation.
    pub incarnation: Incarnation,
    /// The index within the incarnation, from 0.
    #[serde(with = "crate::encoding::json_integer")]
    pub sequence: u64,
    /// The digest of the previous batch of the incarnation, or zero for the first.
    pub parent: Digest,
    /// The hash of the header that cleared the owner's last flag, or zero. It dates the batch (T2).
    pub clearance_head: Digest,
}

/// Names a batch. The derived order is that of lanes, then that of batches in a lane.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// The index of [`BatchHeader::owner`] in the validator set that uses this id.
    pub owner: ValidatorIndex,
    /// [`BatchHeader::incarnation`].
    pub incarnation: Incarnation,
    /// [`BatchHeader::sequence`].
    pub sequence: u64,
    /// Covers every byte after the version, so validity is a function of the id (L4).
    pub digest: Digest,
}

struct BatchData {
    summary: BatchSummary,
    signature: Signature,
    requests: Vec<Request>,
    bytes: Bytes,
    /// If present, the requests have one ledger id, and each payload matches its digest.
    packed_bytes: Option<Bytes>,
}

/// What the owner of a batch signs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchSummary {
    /// The header.
    pub header: BatchHeader,
    /// The digests of consecutive runs of whole requests, which cover each byte once.
    pub runs: Vec<RunDigests>,
}

/// The SHA-256 digests of one run of requests.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunDigests {
    /// Of the encoded requests, without a detached payload.
    pub requests: Digest,
    /// Of the last request's payload, if that is longer than 64 KiB.
    pub detached_payload: Option<Digest>,
}

impl Signable for BatchSummary {
    const DOMAIN: &str = "kiravale/batch/v1";
}

/// The statement of a batch's owner that `relay` sends the batch to `recipients` (F7).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct RelayAssignment {
    /// The validator set that the indexes belong to.
    pub set_number: u64,
    /// The batch.
    pub batch: BatchId,
    /// The validator that forwards it.
    pub relay: ValidatorIndex,
    /// An honest owner names each validator in at most one assignment of a batch.
    pub recipients: ValidatorSet,
}

impl Signable for RelayAssignment {
    const DOMAIN: &str = "kiravale/relay-assignment/v1";
}

impl BatchId {
    /// Returns the key that orders the batches of one lane.
    pub fn get_slot(&self) -> (Incarnation, u64) {
        (self.incarnation, self.sequence)
    }
}

impl Batch {
    /// The most request bytes that fit one batch.
    pub const MAX_CONTENT_BYTES: usize = MAX_BATCH_BYTES - 256;

    /// Signs a batch. `requests` must total at most [`Batch::MAX_CONTENT_BYTES`].
    pub fn sign(
        header: BatchHeader,
        requests: &[Request],
        ledger_id: &Digest,
        key: &SecretKey,
    ) -> Self {
        let request_bytes: usize = requests.iter().map(|request| request.as_bytes().len()).sum();
        let mut bytes = start_encoding(VERSION, &header, request_bytes);
        for request in requests {
            bytes.extend_from_slice(request.as_bytes());
        }
        let summary =
            BatchSummary::compute(header, requests, &bytes[bytes.len() - request_bytes..]);
        let signature = key.sign(&summary.get_signing_message(ledger_id));
        bytes.extend_from_slice(&signature.0);
        let packed_bytes = packing::can_pack(requests, ledger_id).then(|| {
            let mut packed_bytes = start_encoding(PACKED_VERSION, &header, request_bytes);
            packing::pack_requests(requests, ledger_id, &mut packed_bytes);
            packed_bytes.extend_from_slice(&signature.0);
            packed_bytes.into()
        });
        Self::parse_unpacked(bytes.into(), packed_bytes, |_, _, _| summary)
            .expect("the requests fit a batch")
    }

    /// Parses and hashes either encoding. The id is that of set 0 until [`Batch::bind_to_set`].
    pub fn parse(bytes: Bytes) -> Result<Self, DecodeError> {
        if bytes.first() != Some(&PACKED_VERSION) {
            return Self::parse_unpacked(bytes, None, BatchSummary::compute);
        }
        let build_error = || DecodeError("batch has a malformed packed request".to_owned());
        let (header, content, signature) = split_encoding(&bytes)?;
        let packed_requests = packing::split_requests(content).ok_or_else(build_error)?;
        let request_bytes = packed_requests.iter().map(|it| it.get_unpacked_length()).sum();
        let mut unpacked = start_encoding(VERSION, &header, request_bytes);
        packing::unpack_requests(&packed_requests, &mut unpacked);
        unpacked.extend_from_slice(&signature.0);
        let batch =
            Self::parse_unpacked(unpacked.into(), Some(bytes.clone()), BatchSummary::compute)?;
        let has_same_layout = (packed_requests.iter().zip(batch.get_requests()))
            .all(|(packed, request)| packed.has_same_layout(request));
        has_same_layout.then_some(batch).ok_or_else(build_error)
    }

    fn parse_unpacked(
        bytes: Bytes,
        packed_bytes: Option<Bytes>,
        get_summary: impl FnOnce(BatchHeader, &[Request], &[u8]) -> BatchSummary,
    ) -> Result<Self, DecodeError> {
        let (header, content, signature) = split_encoding(&bytes)?;
        let BatchHeader { owner, incarnation, sequence, .. } = header;
        let mut input = bytes.slice_ref(content);
        let mut requests = Vec::new();
        while input.has_remaining() {
            let request = Request::parse_submission_prefix(&mut input);
            requests.push(request.map_err(|error| DecodeError(error.to_string()))?);
        }
        let summary = get_summary(header, &requests, content);
        let digest = Digest::hash_value("kiravale/batch-id/v1", &(&summary, signature));
        let id = BatchId { owner: ValidatorIndex(owner.0), incarnation, sequence, digest };
        let data = BatchData { summary, signature, requests, bytes, packed_bytes };
        Ok(Self { id, data: Arc::new(data) })
    }

    /// Returns the batch with the id that it has in `committee`, or `None` if that lacks its owner.
    ///
    /// The version is not signed. Where both versions name the same owner, the result has the current
    /// one, so one id has one encoding.
    pub fn bind_to_set(&self, committee: &Committee) -> Option<Self> {
        let owner = self.find_owner(committee)?;
        let mut data = self.data.clone();
        if !self.has_member_id()
            && committee.get_member_id(owner) == Some(data.summary.header.owner)
        {
            data = Self::parse([&[VERSION], &data.bytes[1..]].concat().into()).ok()?.data;
        }
        Some(Self { id: BatchId { owner, ..self.id }, data })
    }

    /// G4: takes a batch that is bound to `previous` into the later set `next`. It returns `None` if
    /// the owner's key is retired, or the batch names its owner by index.
    pub fn carry_to_set(&self, previous: &Committee, next: &Committee) -> Option<Self> {
        let owner = next.find_validator(previous.get_public_key(self.id.owner)?)?;
        let id = BatchId { owner, ..self.id };
        self.has_member_id().then(|| Self { id, data: self.data.clone() })
    }

    /// Returns whether each of `batches` is valid (L4): signed by its owner, with every request
    /// for this ledger, matching its payload digest and correctly signed.
    pub fn verify_each(batches: &[Self], committee: &Committee) -> Vec<bool> {
        let verify_all = |batches: &[Self]| {
            let mut signatures = SignatureBatch::default();
            batches.iter().all(|batch| batch.queue_verification(committee, &mut signatures))
                && signatures.verify_all()
        };
        if batches.len() > 1 && verify_all(batches) {
            return vec![true; batches.len()];
        }
        batches.chunks(1).map(verify_all).collect()
    }

    /// Returns whether the owner signed the batch. Its requests may still be invalid.
    pub fn verify_owner(&self, committee: &Committee) -> bool {
        let mut signatures = SignatureBatch::default();
        self.queue_owner_signature(committee, &mut signatures) && signatures.verify_all()
    }

    /// Returns the id.
    pub fn get_id(&self) -> &BatchId {
        &self.id
    }

    /// Returns the id of the previous batch, or `None` for the first of an incarnation.
    pub fn get_parent_id(&self) -> Option<BatchId> {
        let sequence = self.id.sequence.checked_sub(1)?;
        Some(BatchId { sequence, digest: self.data.summary.header.parent, ..self.id })
    }

    /// Returns the requests, which share the batch's bytes.
    pub fn get_requests(&self) -> &[Request] {
        &self.data.requests
    }

    /// Returns the unpacked encoding. It is a function of the id, so quotas count its length.
    pub fn as_bytes(&self) -> &Bytes {
        &self.data.bytes
    }

    /// Returns the encoding for links and the vote log. It is never longer than [`Batch::as_bytes`],
    /// and is that one for some invalid batches and for those that were parsed from it.
    pub fn get_packed_bytes(&self) -> &Bytes {
        self.data.packed_bytes.as_ref().unwrap_or(&self.data.bytes)
    }

    /// Returns the summary with the owner's signature, which is not verified.
    pub fn to_statement(&self) -> Statement<BatchSummary> {
        Statement { body: self.data.summary.clone(), signature: self.data.signature }
    }

    /// Iterates over the requests and the bytes of each run.
    pub fn iter_runs(&self) -> impl Iterator<Item = (&[Request], &[u8])> {
        let start = encode(&(VERSION, self.data.summary.header)).len();
        split_runs(&self.data.requests, &self.data.bytes[start..])
            .map(|(run, bytes, _)| (run, bytes))
    }

    /// Adds the batch's signatures to `signatures`, and returns whether all else in it is valid.
    pub fn queue_verification(
        &self,
        committee: &Committee,
        signatures: &mut SignatureBatch,
    ) -> bool {
        let ledger_id = committee.get_ledger_id();
        let has_matching_payloads = self.data.packed_bytes.is_some();
        self.queue_owner_signature(committee, signatures)
            && self.get_requests().iter().all(|request| {
                if has_matching_payloads && request.get_ledger_id() == *ledger_id {
                    request.queue_signatures(signatures);
                    return true;
                }
                request.queue_verification(ledger_id, signatures).is_ok()
            })
    }

    fn has_member_id(&self) -> bool {
        self.data.bytes[0] == VERSION
    }

    fn find_owner(&self, committee: &Committee) -> Option<ValidatorIndex> {
        let owner = self.data.summary.header.owner;
        if self.has_member_id() {
            committee.find_member_index(owner)
        } else {
            Some(ValidatorIndex(owner.0)).filter(|&index| committee.contains(index))
        }
    }

    fn queue_owner_signature(
        &self,
        committee: &Committee,
        signatures: &mut SignatureBatch,
    ) -> bool {
        let owner_key = self.find_owner(committee).and_then(|it| committee.get_public_key(it));
        let Some(owner_key) = owner_key else { return false };
        let body = self.data.summary.get_signed_body(committee.get_ledger_id());
        signatures.push(owner_key, BatchSummary::DOMAIN, &body, &self.data.signature);
        true
    }
}

impl BatchSummary {
    /// `bytes` starts with the concatenated `requests`.
    fn compute(header: BatchHeader, requests: &[Request], bytes: &[u8]) -> Self {
        let runs = split_runs(requests, bytes).map(|(_, bytes, payload)| RunDigests {
            requests: Digest::hash_bytes(bytes),
            detached_payload: payload.map(Digest::hash_bytes),
        });
        Self { header, runs: runs.collect() }
    }
}

/// Returns the version and the header, with capacity for `request_bytes` and the signature.
fn start_encoding(version: u8, header: &BatchHeader, request_bytes: usize) -> Vec<u8> {
    let mut bytes = encode(&(version, header));
    bytes.reserve_exact(request_bytes + SIGNATURE_BYTES);
    bytes
}

/// Returns the header, the encoded requests and the signature of any version.
fn split_encoding(bytes: &[u8]) -> Result<(BatchHeader, &[u8], Signature), DecodeError> {
    let length = bytes.len();
    let Some((mut remainder, signature)) =
        bytes.split_last_chunk().filter(|_| length <= MAX_BATCH_BYTES)
    else {
        let range = format!("{SIGNATURE_BYTES} to {MAX_BATCH_BYTES}");
        return Err(DecodeError(format!("batch has {length} bytes, expected {range}")));
    };
    let version = u8::deserialize_reader(&mut remainder)?;
    if !(INDEXED_VERSION..=PACKED_VERSION).contains(&version) {
        let range = format!("{INDEXED_VERSION} to {PACKED_VERSION}");
        return Err(DecodeError(format!("batch has version {version}, expected {range}")));
    }
    let header = BatchHeader::deserialize_reader(&mut remainder)?;
    Ok((header, remainder, Signature(*signature)))
}

/// Yields the requests, the bytes and the detached payload of each run.
fn split_runs<'a>(
    mut requests: &'a [Request],
    mut bytes: &'a [u8],
) -> impl Iterator<Item = (&'a [Request], &'a [u8], Option<&'a [u8]>)> {
    std::iter::from_fn(move || {
        let mut length = 0;
        let last_index = requests.iter().position(|request| {
            length += request.as_bytes().len();
            length >= RUN_BYTES
        });
        let run = requests.split_off(..last_index.map_or(requests.len(), |index| index + 1))?;
        let payload = Some(run.last()?.get_payload()).filter(|payload| payload.len() > RUN_BYTES);
        let run_bytes = bytes.split_off(..length)?;
        Some((run, &run_bytes[..length - payload.map_or(0, <[u8]>::len)], payload))
    })
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Batch {}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Batch({:?}, {} requests)", self.id, self.data.requests.len())
    }
}
