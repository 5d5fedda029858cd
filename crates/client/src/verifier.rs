//! Verification of the responses to submissions, and the results of reads.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiravale_flow::{Credit, PeerReport};
use kiravale_proto::v1::submit_response::Outcome;
use kiravale_proto::{decode_digests, decode_validator_index, v1};
use kiravale_types::limits::MAX_VALIDATOR_COUNT;
use kiravale_types::merkle::PathCursor;
use kiravale_types::receipt::ServedRange;
use kiravale_types::{
    CertificateError, CertifiedHead, CommitCertificate, DecodeError, Digest, Entry, Height,
    Position, PublicKey, Request, Timestamp, ValidatorIndex,
};
use parking_lot::Mutex;

use crate::{Error, ValidatorClient};

const MAX_ALTERNATIVE_COUNT: usize = 8;
/// An honest range ends early when its next entry, of up to 258 KiB, would take it above 1 MiB.
const MIN_FULL_RANGE_BYTES: usize = 512 << 10;
/// The usual size of an entry without its payload.
const ENVELOPE_BYTES: usize = 230;
/// One hash per bit of a position.
const MAX_PATH_BYTES: usize = u64::BITS as usize * size_of::<Digest>();

/// Whether the ledger holds a request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RequestOutcome {
    /// It does.
    Committed(CommitCertificate),
    /// It is reported absent up to this head, which is `None` at height 0. It may commit later.
    Absent(Option<Arc<CertifiedHead>>),
}

/// Consecutive entries, verified against a certified head.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EntryRange {
    /// The entries. Their payloads are verified; their signatures were verified by the voters (L4).
    pub entries: Vec<Entry>,
    /// A head that covers them, or `None` at height 0.
    pub head: Option<Arc<CertifiedHead>>,
    /// Their positions and their proof, unless there is no entry.
    pub proof: Option<ServedRange>,
}

/// A stream sends each head and each shared part of a Merkle path once, so its verifier remembers
/// the last ones.
pub(crate) struct ResponseVerifier {
    merkle_path: Bytes,
    client: ValidatorClient,
    head: Option<Arc<CertifiedHead>>,
    /// Shared with the replies, which are verified one after another.
    path_cursor: Arc<Mutex<PathCursor>>,
}

/// The outcome of a submission with a verified head, not yet checked against its request.
pub(crate) struct SubmitReply {
    pub tag: u64,
    pub credit: Option<Credit>,
    pub has_set_changes: bool,
    client: ValidatorClient,
    outcome: Option<Outcome>,
    head: Option<Arc<CertifiedHead>>,
    path_cursor: Arc<Mutex<PathCursor>>,
}

impl EntryRange {
    /// Returns whether this response to a read of `max_count` entries from `start` is neither full nor
    /// complete. The ledger has at least `known_count` entries, whichever head the server has chosen.
    pub fn is_short(&self, start: Position, max_count: u32, known_count: u64) -> bool {
        let served_count = self.head.as_ref().map_or(0, |head| head.header.entry_count);
        let available_count = served_count.max(known_count).saturating_sub(start.0);
        let byte_count: usize = self.entries.iter().map(|it| it.request.as_bytes().len()).sum();
        (self.entries.len() as u64) < available_count.min(max_count.into())
            && byte_count < MIN_FULL_RANGE_BYTES
    }

    /// Returns whether this is about as large as a server's ranges are for a reader that is far behind.
    pub(crate) fn is_full(&self) -> bool {
        let count = self.proof.as_ref().map_or(0, |proof| proof.end.0 - proof.start.0) as usize;
        let byte_count: usize = self.entries.iter().map(|it| it.request.as_bytes().len()).sum();
        byte_count + (count - self.entries.len()) * ENVELOPE_BYTES >= MIN_FULL_RANGE_BYTES
    }
}

impl RequestOutcome {
    /// Turns the certificate of a rejection into its error, so that no caller takes it for a record.
    pub(crate) fn check_rejection(self) -> Result<Self, Error> {
        match self {
            Self::Committed(certificate) => require_record(certificate).map(Self::Committed),
            absent => Ok(absent),
        }
    }

    /// Returns the certificate, if the request is recorded.
    pub fn into_certificate(self) -> Option<CommitCertificate> {
        match self {
            Self::Committed(certificate) => Some(certificate),
            Self::Absent(_) => None,
        }
    }
}

impl ResponseVerifier {
    pub fn new(client: ValidatorClient) -> Self {
        let path_cursor = Arc::new(PathCursor::new(0, Digest::ZERO).into());
        Self { client, head: None, merkle_path: Bytes::new(), path_cursor }
    }

    pub async fn verify_submit_head(
        &mut self,
        mut response: v1::SubmitResponse,
    ) -> Result<SubmitReply, Error> {
        let consortium = &self.client.0.identity.consortium;
        consortium.apply_changes(&response.set_changes).map_err(|cause| self.build_error(cause))?;
        if let Some(
            Outcome::Committed(message)
            | Outcome::Conflict(message)
            | Outcome::StreamRejected(message),
        ) = &mut response.outcome
        {
            self.complete_path(message)?;
            self.update_head(&message.head).await?;
            if let Ok(retry_client) = message.retry_client[..].try_into()
                && let Ok(recorded) = Request::parse(message.request.clone())
            {
                Box::pin(
                    self.client.fetch_member_pair(PublicKey(retry_client), recorded.get_client()),
                )
                .await?;
            }
        }
        Ok(SubmitReply {
            tag: response.tag,
            has_set_changes: !response.set_changes.is_empty(),
            credit: response.credit.map(decode_credit),
            client: self.client.clone(),
            outcome: response.outcome,
            head: self.head.clone(),
            path_cursor: self.path_cursor.clone(),
        })
    }

    fn complete_path(&mut self, message: &mut v1::Certificate) -> Result<(), Error> {
        let shared_bytes = (message.shared_hash_count as usize).saturating_mul(size_of::<Digest>());
        let start = self.merkle_path.len().checked_sub(shared_bytes);
        let start =
            start.ok_or_else(|| self.build_error("shared_hash_count exceeds the previous path"))?;
        if message.merkle_path.len() + shared_bytes > MAX_PATH_BYTES {
            return Err(self.build_error(format!("merkle_path exceeds {MAX_PATH_BYTES} bytes")));
        }
        self.merkle_path = [&message.merkle_path, &self.merkle_path[start..]].concat().into();
        message.merkle_path = self.merkle_path.clone();
        Ok(())
    }

    async fn update_head(&mut self, bytes: &[u8]) -> Result<(), Error> {
        if !bytes.is_empty() {
            let head = self.client.0.identity.consortium.verify_head(bytes).await;
            self.head = Some(head.map_err(|cause| self.build_error(cause))?);
        }
        Ok(())
    }

    fn build_error(&self, cause: impl Display) -> Error {
        Error::new_invalid_response(self.client.get_validator(), cause)
    }
}

impl SubmitReply {
    pub fn has_outcome(&self) -> bool {
        self.outcome.is_some()
    }

    /// Returns whether the validator calls the request committed, which is not verified yet.
    pub fn is_committed(&self) -> bool {
        matches!(self.outcome, Some(Outcome::Committed(_)))
    }

    /// Returns the certificate of `submitted`, which is `None` if the bytes sent were malformed.
    /// The certified content decides between a retry and a conflict, not the validator's label.
    pub fn verify_outcome(self, submitted: Option<&Request>) -> Result<CommitCertificate, Error> {
        let validator = self.client.get_validator();
        let build_error = |cause: &dyn Display| Error::new_invalid_response(validator, cause);
        match self.outcome.ok_or_else(|| build_error(&"response has no outcome"))? {
            Outcome::Committed(message)
            | Outcome::Conflict(message)
            | Outcome::StreamRejected(message) => {
                let certificate =
                    verify_certificate(message, submitted, self.head, &mut self.path_cursor.lock())
                        .map_err(|cause| build_error(&cause))?;
                let (consortium, recorded) =
                    (&self.client.0.identity.consortium, &certificate.entry.request);
                match submitted.filter(|it| consortium.is_same_request(&it.get_key(), recorded)) {
                    Some(request) => check_content(request, certificate),
                    None => Err(build_error(&"certificate is for another request")),
                }
            }
            Outcome::Refused(refusal) => Err(Error::Refused {
                validator,
                reason: refusal.reason(),
                retry_after: Duration::from_millis(refusal.retry_after_ms.into()),
                alternatives: decode_indexes(&refusal.alternatives, MAX_ALTERNATIVE_COUNT),
            }),
            Outcome::Rejected(rejection) => Err(Error::Rejected {
                validator,
                reason: rejection.reason(),
                message: rejection.message,
            }),
        }
    }
}

/// Distinguishes a retry from a conflict (R2). `certificate` has the id of `submitted`.
pub(crate) fn check_content(
    submitted: &Request,
    certificate: CommitCertificate,
) -> Result<CommitCertificate, Error> {
    if submitted.has_same_content(&certificate.entry.request) {
        require_record(certificate)
    } else {
        Err(Error::Conflict(Box::new(certificate)))
    }
}

/// Fails if `certificate` is that of a rejection.
pub(crate) fn require_record(certificate: CommitCertificate) -> Result<CommitCertificate, Error> {
    match certificate.entry.request.get_rejection() {
        Some(_) => Err(Error::StreamRejected(Box::new(certificate))),
        None => Ok(certificate),
    }
}

fn decode_credit(credit: v1::Credit) -> Credit {
    Credit {
        limit_bytes: credit.limit_bytes,
        is_congested: credit.is_congested,
        alternatives: decode_indexes(&credit.alternatives, MAX_ALTERNATIVE_COUNT),
        redirect_targets: decode_indexes(&credit.redirect_targets, MAX_ALTERNATIVE_COUNT),
        peer_report: credit.peer_report.map(|report| PeerReport {
            standbys: decode_indexes(&report.standbys, MAX_ALTERNATIVE_COUNT),
            unavailable: decode_indexes(&report.unavailable, MAX_VALIDATOR_COUNT),
        }),
    }
}

fn decode_indexes(indexes: &[u32], max_count: usize) -> Vec<ValidatorIndex> {
    indexes.iter().copied().flat_map(decode_validator_index).take(max_count).collect()
}

type Cause = Box<dyn std::error::Error>;

/// The leaf covers the client's signature, which the voters verified (L4), so it is not verified
/// again.
fn verify_certificate(
    message: v1::Certificate,
    submitted: Option<&Request>,
    head: Option<Arc<CertifiedHead>>,
    path_cursor: &mut PathCursor,
) -> Result<CommitCertificate, Cause> {
    let bytes = match submitted {
        Some(request) if message.request.is_empty() && request.has_updates() => request
            .with_outcome(&kiravale_types::encoding::decode(&message.stream_outcome)?)
            .as_bytes()
            .clone(),
        Some(request) if message.request.is_empty() => request.strip_hint().as_bytes().clone(),
        _ => message.request,
    };
    let entry = decode_entry(message.position, message.height, message.timestamp_ms, bytes)?;
    entry.request.verify_payload()?;
    let head = head.ok_or("certificate has no head")?;
    let path = decode_digests(&message.merkle_path)?;
    path_cursor.select_tree(head.header.entry_count, head.header.tree_root);
    if !path_cursor.verify_path(entry.compute_leaf_hash(), entry.position.0, &path) {
        return Err(CertificateError::MerkleProof(entry.position).into());
    }
    Ok(CommitCertificate::new(entry, path, head))
}

/// Parses the fields of an entry. It verifies nothing.
pub(crate) fn decode_entry(
    position: u64,
    height: u64,
    timestamp_ms: u64,
    request: Bytes,
) -> Result<Entry, DecodeError> {
    let request = Request::parse(request).map_err(|error| DecodeError(error.to_string()))?;
    let (position, height) = (Position(position), Height(height));
    Ok(Entry { position, height, timestamp: Timestamp(timestamp_ms), request })
}
