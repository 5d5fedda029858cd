//! Verification of the responses of one call or stream.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use kiravale_proto::v1::lookup_response::Result as LookupResult;
use kiravale_proto::v1::submit_response::Outcome;
use kiravale_proto::{decode_digests, decode_validator_index, v1};
use kiravale_types::{
    CertifiedHead, CommitCertificate, Entry, Height, Position, Request, Timestamp, ValidatorIndex,
    merkle,
};

use crate::{Consortium, Error};

const MAX_ALTERNATIVE_COUNT: usize = 8;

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
}

/// A stream sends each head once, so its verifier remembers the last one.
pub(crate) struct ResponseVerifier {
    consortium: Arc<Consortium>,
    validator: ValidatorIndex,
    head: Option<Arc<CertifiedHead>>,
}

/// The outcome of a submission with a verified head, not yet checked against its request.
pub(crate) struct SubmitReply {
    validator: ValidatorIndex,
    outcome: Option<Outcome>,
    head: Option<Arc<CertifiedHead>>,
}

impl ResponseVerifier {
    pub fn new(consortium: Arc<Consortium>, validator: ValidatorIndex) -> Self {
        Self { consortium, validator, head: None }
    }

    pub async fn verify_submit_head(
        &mut self,
        response: v1::SubmitResponse,
    ) -> Result<SubmitReply, Error> {
        if let Some(Outcome::Committed(message) | Outcome::Conflict(message)) = &response.outcome {
            self.update_head(&message.head).await?;
        }
        Ok(SubmitReply {
            validator: self.validator,
            outcome: response.outcome,
            head: self.head.clone(),
        })
    }

    /// `is_expected` tells whether an entry is the one that the caller asked for.
    pub async fn verify_lookup(
        mut self,
        response: v1::LookupResponse,
        is_expected: impl FnOnce(&Entry) -> bool,
    ) -> Result<RequestOutcome, Error> {
        match response.result.ok_or_else(|| self.build_error("response has no result"))? {
            LookupResult::AbsentAtHead(head) => {
                self.update_head(&head).await?;
                Ok(RequestOutcome::Absent(self.head))
            }
            LookupResult::Found(message) => {
                self.update_head(&message.head).await?;
                match verify_certificate(message, None, self.head.take()) {
                    Ok(certificate) if is_expected(&certificate.entry) => {
                        Ok(RequestOutcome::Committed(certificate))
                    }
                    Ok(_) => Err(self.build_error("certificate is for another entry")),
                    Err(cause) => Err(self.build_error(cause)),
                }
            }
        }
    }

    /// Verifies a range that starts at `start`. With `expects_entries`, it may be empty only if the
    /// head does not cover `start`; without, it must be empty.
    pub async fn verify_range(
        &mut self,
        message: v1::EntryRange,
        start: Position,
        expects_entries: bool,
    ) -> Result<EntryRange, Error> {
        self.update_head(&message.head).await?;
        let head = self.head.clone();
        let covering_head = head.as_ref().filter(|head| start.0 < head.header.entry_count);
        let entries = match covering_head.filter(|_| expects_entries) {
            Some(head) => verify_entries(message, start, head),
            None if message.entries.is_empty() => Ok(Vec::new()),
            None => Err("range has entries that were not requested or not certified".into()),
        };
        Ok(EntryRange { entries: entries.map_err(|cause| self.build_error(cause))?, head })
    }

    async fn update_head(&mut self, bytes: &[u8]) -> Result<(), Error> {
        if !bytes.is_empty() {
            let head = self.consortium.verify_head(bytes).await;
            self.head = Some(head.map_err(|cause| self.build_error(cause))?);
        }
        Ok(())
    }

    fn build_error(&self, cause: impl Display) -> Error {
        Error::new_invalid_response(self.validator, cause)
    }
}

impl SubmitReply {
    /// Returns the certificate of `submitted`, which is `None` if the bytes sent were malformed.
    /// The certified content decides between a retry and a conflict, not the validator's label.
    pub fn verify_outcome(self, submitted: Option<&Request>) -> Result<CommitCertificate, Error> {
        let validator = self.validator;
        let build_error = |cause: &dyn Display| Error::new_invalid_response(validator, cause);
        match self.outcome.ok_or_else(|| build_error(&"response has no outcome"))? {
            Outcome::Committed(message) | Outcome::Conflict(message) => {
                let certificate = verify_certificate(message, submitted, self.head)
                    .map_err(|cause| build_error(&cause))?;
                let recorded_key = certificate.entry.request.get_key();
                match submitted.filter(|request| request.get_key() == recorded_key) {
                    Some(request) => check_content(request, certificate),
                    None => Err(build_error(&"certificate is for another request")),
                }
            }
            Outcome::Refused(refusal) => {
                let alternatives = refusal.alternatives.iter().copied().map(decode_validator_index);
                Err(Error::Refused {
                    validator,
                    reason: refusal.reason(),
                    retry_after: Duration::from_millis(refusal.retry_after_ms.into()),
                    alternatives: alternatives.flatten().take(MAX_ALTERNATIVE_COUNT).collect(),
                })
            }
            Outcome::Rejected(rejection) => Err(Error::Rejected {
                validator,
                reason: rejection.reason(),
                message: rejection.message,
            }),
        }
    }
}

/// Distinguishes a retry from a conflict (R2). `certificate` holds the key of `submitted`.
pub(crate) fn check_content(
    submitted: &Request,
    certificate: CommitCertificate,
) -> Result<CommitCertificate, Error> {
    if submitted.has_same_content(&certificate.entry.request) {
        Ok(certificate)
    } else {
        Err(Error::Conflict(Box::new(certificate)))
    }
}

type Cause = Box<dyn std::error::Error>;

/// The leaf covers the client's signature, which the voters verified (L4), so it is not verified
/// again.
fn verify_certificate(
    message: v1::Certificate,
    submitted: Option<&Request>,
    head: Option<Arc<CertifiedHead>>,
) -> Result<CommitCertificate, Cause> {
    let request = match submitted {
        Some(request) if message.request.is_empty() => request.clone(),
        _ => Request::parse(message.request)?,
    };
    let entry = build_entry(message.position, message.height, message.timestamp_ms, request)?;
    let head = head.ok_or("certificate has no head")?;
    let certificate = CommitCertificate::new(entry, decode_digests(&message.merkle_path)?, head);
    certificate.verify_inclusion()?;
    Ok(certificate)
}

fn verify_entries(
    message: v1::EntryRange,
    start: Position,
    head: &CertifiedHead,
) -> Result<Vec<Entry>, Cause> {
    let entries = (start.0..).zip(message.entries).map(|(position, entry)| {
        build_entry(position, entry.height, entry.timestamp_ms, Request::parse(entry.request)?)
    });
    let entries = entries.collect::<Result<Vec<_>, _>>()?;
    let leaf_hashes: Vec<_> = entries.iter().map(Entry::compute_leaf_hash).collect();
    let proof = decode_digests(&message.range_proof)?;
    let (entry_count, root) = (head.header.entry_count, &head.header.tree_root);
    if entries.is_empty()
        || !merkle::verify_range_proof(&leaf_hashes, start.0, &proof, entry_count, root)
    {
        return Err(format!("range proof does not prove entries from position {start}").into());
    }
    Ok(entries)
}

fn build_entry(
    position: u64,
    height: u64,
    timestamp_ms: u64,
    request: Request,
) -> Result<Entry, Cause> {
    request.verify_payload()?;
    let (position, height) = (Position(position), Height(height));
    Ok(Entry { position, height, timestamp: Timestamp(timestamp_ms), request })
}
