//! Batches: the requests that one validator admitted, signed and chained on its lane (L1).
//!
//! The encoding is a version byte, the [`BatchHeader`], the requests and the owner's signature.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};

use crate::encoding::encode;
use crate::limits::MAX_BATCH_BYTES;
use crate::{
    Committee, DecodeError, Digest, Position, Request, SecretKey, Signable, Signature,
    SignatureBatch, ValidatorIndex,
};

const VERSION: u8 = 1;
const SIGNATURE_BYTES: usize = 64;

/// A well-formed encoded batch. Cloning shares it. Parsing verifies no signature.
#[derive(Clone)]
pub struct Batch(Arc<BatchData>);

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
)]
pub struct Incarnation {
    /// The position of the owner's last Rejoin entry (D4).
    pub rejoin_position: Option<Position>,
    /// Raised durably at each start.
    pub start_counter: u64,
}

/// The fields of a batch that precede its requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    /// The validator whose lane this is.
    pub owner: ValidatorIndex,
    /// The owner's incarnation.
    pub incarnation: Incarnation,
    /// The index within the incarnation, from 0.
    pub sequence: u64,
    /// The digest of the previous batch of the incarnation, or zero for the first.
    pub parent: Digest,
    /// The owner's committed header hash, which dates the batch.
    pub recent_head: Digest,
}

/// Names a batch. The derived order is that of lanes, then that of batches in a lane.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// [`BatchHeader::owner`].
    pub owner: ValidatorIndex,
    /// [`BatchHeader::incarnation`].
    pub incarnation: Incarnation,
    /// [`BatchHeader::sequence`].
    pub sequence: u64,
    /// Covers every byte, the signature included, so validity is a function of the digest (L4).
    pub digest: Digest,
}

struct BatchData {
    id: BatchId,
    parent: Digest,
    content: BatchContent,
    signature: Signature,
    requests: Vec<Request>,
    bytes: Bytes,
}

/// The SHA-256 digest of the bytes before the signature.
#[derive(BorshSerialize)]
struct BatchContent(Digest);

impl Signable for BatchContent {
    const DOMAIN: &str = "kiravale/batch/v1";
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
        let mut bytes = encode(&(VERSION, header));
        let request_bytes: usize = requests.iter().map(|request| request.as_bytes().len()).sum();
        bytes.reserve_exact(request_bytes + SIGNATURE_BYTES);
        for request in requests {
            bytes.extend_from_slice(request.as_bytes());
        }
        let content = BatchContent(Digest::hash_bytes(&bytes));
        bytes.extend_from_slice(&key.sign(&content.get_signing_message(ledger_id)).0);
        Self::parse(bytes.into()).expect("the requests fit a batch")
    }

    /// Parses and hashes `bytes` without a copy.
    pub fn parse(bytes: Bytes) -> Result<Self, DecodeError> {
        let length = bytes.len();
        let Some((signed_bytes, signature)) =
            bytes.split_last_chunk().filter(|_| length <= MAX_BATCH_BYTES)
        else {
            let range = format!("{SIGNATURE_BYTES} to {MAX_BATCH_BYTES}");
            return Err(DecodeError(format!("batch has {length} bytes, expected {range}")));
        };
        let mut remainder = signed_bytes;
        let version = u8::deserialize(&mut remainder)?;
        if version != VERSION {
            return Err(DecodeError(format!("batch has version {version}, expected {VERSION}")));
        }
        let BatchHeader { owner, incarnation, sequence, parent, .. } =
            BatchHeader::deserialize(&mut remainder)?;
        let mut input = bytes.slice_ref(remainder);
        let mut requests = Vec::new();
        while input.has_remaining() {
            let request = Request::parse_prefix(&mut input);
            requests.push(request.map_err(|error| DecodeError(error.to_string()))?);
        }
        let content = BatchContent(Digest::hash_bytes(signed_bytes));
        let signature = Signature(*signature);
        let digest = Digest::hash_value("kiravale/batch-id/v1", &(&content, signature));
        let id = BatchId { owner, incarnation, sequence, digest };
        Ok(Self(Arc::new(BatchData { id, parent, content, signature, requests, bytes })))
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

    /// Returns the id.
    pub fn get_id(&self) -> &BatchId {
        &self.0.id
    }

    /// Returns the id of the previous batch, or `None` for the first of an incarnation.
    pub fn get_parent_id(&self) -> Option<BatchId> {
        let sequence = self.0.id.sequence.checked_sub(1)?;
        Some(BatchId { sequence, digest: self.0.parent, ..self.0.id })
    }

    /// Returns the requests, which share the batch's bytes.
    pub fn get_requests(&self) -> &[Request] {
        &self.0.requests
    }

    /// Returns the whole encoding.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Adds the batch's signatures to `signatures`, and returns whether all else in it is valid.
    pub fn queue_verification(
        &self,
        committee: &Committee,
        signatures: &mut SignatureBatch,
    ) -> bool {
        let Some(owner_key) = committee.get_public_key(self.0.id.owner) else { return false };
        let ledger_id = committee.get_ledger_id();
        let body = self.0.content.get_signed_body(ledger_id);
        signatures.push(owner_key, BatchContent::DOMAIN, &body, &self.0.signature);
        let mut requests = self.get_requests().iter();
        requests.all(|request| request.queue_verification(ledger_id, signatures).is_ok())
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.0.id == other.0.id
    }
}

impl Eq for Batch {}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Batch({:?}, {} requests)", self.0.id, self.0.requests.len())
    }
}
