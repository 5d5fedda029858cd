//! The conversion of the handlers' results into messages.

use std::sync::Arc;

use bytes::Bytes;
use kiravale_consensus::Status;
use kiravale_flow::Credit;
use kiravale_proto::v1::{self, lookup_response, submit_response};
use kiravale_proto::{PayloadFilter, encode_digests};
use kiravale_types::encoding::encode;
use kiravale_types::{
    CertifiedHead, CommitCertificate, Digest, Entry, RequestError, ValidatorIndex,
};

use crate::api::reads::ReadResponse;
use crate::api::session::{Outcome, RefusalCause, Rejection};

/// Encodes the responses of one call. It omits a head that the previous response also had.
#[derive(Default)]
pub(super) struct ResponseEncoder {
    /// Compared by address, because a receipt also covers the votes.
    last_head: Option<Arc<CertifiedHead>>,
    /// The Merkle path of the last outcome. It is present if the caller has negotiated sharing.
    last_path: Option<Vec<Digest>>,
    /// The entries of a range whose payloads are sent.
    pub filter: PayloadFilter,
}

impl ResponseEncoder {
    /// Makes each outcome omit the hashes that its Merkle path shares with the previous one (F7).
    pub fn enable_path_sharing(&mut self) {
        self.last_path = Some(Vec::new());
    }

    pub fn encode_outcome(&mut self, tag: u64, outcome: Outcome) -> v1::SubmitResponse {
        let outcome = match outcome {
            Outcome::Recorded { submitted, certificate } => {
                let CommitCertificate { entry, merkle_path, head, .. } = certificate;
                let pairs = merkle_path.iter().rev().zip(self.last_path.iter().flatten().rev());
                let shared_count = pairs.take_while(|(hash, last_hash)| hash == last_hash).count();
                let mut message = v1::Certificate {
                    head: self.encode_head(Some(&head)),
                    shared_hash_count: shared_count as u32,
                    ..encode_entry(&entry, &merkle_path[..merkle_path.len() - shared_count])
                };
                if let Some(last_path) = &mut self.last_path {
                    *last_path = merkle_path;
                }
                let recorded = &entry.request;
                let is_identical = *recorded == submitted;
                // After a look-up, `submitted` is the entry, whose stream outcome the client lacks.
                if is_identical && !recorded.has_updates() {
                    message.request.clear();
                } else if let Some(outcome) = recorded.get_stream_outcome()
                    && recorded.is_entry_of(&submitted)
                {
                    (message.request, message.stream_outcome) =
                        (Bytes::new(), encode(&outcome).into());
                } else if recorded.get_client() != submitted.get_client() {
                    message.retry_client = Bytes::copy_from_slice(&submitted.get_client().0);
                }
                if !is_identical && !recorded.has_same_content(&submitted) {
                    submit_response::Outcome::Conflict(message)
                } else if recorded.get_rejection().is_some() {
                    submit_response::Outcome::StreamRejected(message)
                } else {
                    submit_response::Outcome::Committed(message)
                }
            }
            Outcome::Refused { cause, retry_after, alternatives } => {
                submit_response::Outcome::Refused(v1::Refusal {
                    reason: encode_refusal(cause).into(),
                    retry_after_ms: retry_after.as_millis() as u32,
                    alternatives: alternatives.iter().map(|index| index.0.into()).collect(),
                })
            }
            Outcome::Rejected(rejection) => submit_response::Outcome::Rejected(v1::Rejection {
                reason: encode_rejection(&rejection).into(),
                message: rejection.to_string(),
            }),
        };
        v1::SubmitResponse { tag, outcome: Some(outcome), ..Default::default() }
    }

    pub fn encode_lookup(&mut self, response: &ReadResponse) -> v1::LookupResponse {
        let result = match response.build_certificate() {
            Some(certificate) => {
                lookup_response::Result::Found(self.encode_certificate(&certificate))
            }
            None => lookup_response::Result::AbsentAtHead(self.encode_head(response.get_head())),
        };
        v1::LookupResponse { result: Some(result), receipt_signature: encode_signature(response) }
    }

    pub fn encode_range(&mut self, response: &ReadResponse) -> v1::EntryRange {
        let entries =
            response.entries.iter().map(|Entry { height, timestamp, request, .. }| {
                let is_payload_omitted = !self.filter.needs_payload(request);
                let request = match is_payload_omitted {
                    true => request.as_bytes().slice_ref(request.get_signed_envelope()),
                    false => request.as_bytes().clone(),
                };
                v1::Entry {
                    height: height.0,
                    timestamp_ms: timestamp.0,
                    request,
                    is_payload_omitted,
                }
            });
        let entries = entries.collect();
        v1::EntryRange {
            head: self.encode_head(response.get_head()),
            entries,
            range_proof: encode_digests(response.get_range_proof()),
            set_changes: Vec::new(),
            receipt_signature: encode_signature(response),
        }
    }

    pub fn encode_timeline(&mut self, response: &ReadResponse) -> v1::Timeline {
        let search = response.get_search().expect("a timeline is a search");
        let entries = response.entries.iter().zip(&search.entries);
        v1::Timeline {
            head: self.encode_head(response.get_head()),
            end_position: search.end.0,
            positions: search.positions.iter().map(|position| position.0).collect(),
            entries: entries
                .map(|(entry, served)| encode_entry(entry, &served.merkle_path))
                .collect(),
            receipt_signature: encode_signature(response),
            reassignment_receipt: Default::default(),
        }
    }

    fn encode_certificate(&mut self, certificate: &CommitCertificate) -> v1::Certificate {
        let head = self.encode_head(Some(&certificate.head));
        v1::Certificate { head, ..encode_entry(&certificate.entry, &certificate.merkle_path) }
    }

    fn encode_head(&mut self, head: Option<&Arc<CertifiedHead>>) -> Bytes {
        match head {
            Some(head) if !self.last_head.as_ref().is_some_and(|last| Arc::ptr_eq(last, head)) => {
                self.last_head = Some(head.clone());
                encode(head).into()
            }
            _ => Bytes::new(),
        }
    }
}

pub(super) fn encode_credit(credit: Credit) -> v1::Credit {
    let encode_indexes =
        |indexes: Vec<ValidatorIndex>| indexes.iter().map(|index| index.0.into()).collect();
    v1::Credit {
        limit_bytes: credit.limit_bytes,
        is_congested: credit.is_congested,
        alternatives: encode_indexes(credit.alternatives),
        peer_report: credit.peer_report.map(|report| v1::PeerReport {
            standbys: encode_indexes(report.standbys),
            unavailable: encode_indexes(report.unavailable),
        }),
        redirect_targets: encode_indexes(credit.redirect_targets),
    }
}

fn encode_entry(entry: &Entry, merkle_path: &[Digest]) -> v1::Certificate {
    v1::Certificate {
        position: entry.position.0,
        height: entry.height.0,
        timestamp_ms: entry.timestamp.0,
        request: entry.request.as_bytes().clone(),
        merkle_path: encode_digests(merkle_path),
        shared_hash_count: 0,
        ..Default::default()
    }
}

fn encode_signature(response: &ReadResponse) -> Bytes {
    Bytes::copy_from_slice(&response.receipt.signature.0)
}

pub(super) fn encode_status(status: &Status, ledger_bytes: u64) -> v1::ValidatorStatus {
    v1::ValidatorStatus { ledger_bytes, ..status.into() }
}

pub(in crate::api) fn encode_refusal(cause: RefusalCause) -> v1::RefusalReason {
    match cause {
        RefusalCause::NotReady => v1::RefusalReason::NotReady,
        RefusalCause::NoQuorum => v1::RefusalReason::NoQuorum,
        RefusalCause::Overloaded => v1::RefusalReason::Overloaded,
        RefusalCause::PredecessorMissing => v1::RefusalReason::PredecessorMissing,
        RefusalCause::QuotaExhausted => v1::RefusalReason::QuotaExhausted,
        RefusalCause::RetiredEncryptionKey => v1::RefusalReason::RetiredEncryptionKey,
        RefusalCause::Timeout => v1::RefusalReason::Timeout,
    }
}

pub(in crate::api) fn encode_rejection(rejection: &Rejection) -> v1::RejectionReason {
    match rejection {
        Rejection::UnauthorizedCaller | Rejection::UnauthorizedAuthor => {
            v1::RejectionReason::Unauthorized
        }
        Rejection::Governance(_) => v1::RejectionReason::Governance,
        Rejection::Absent => v1::RejectionReason::Absent,
        Rejection::Expired => v1::RejectionReason::Expired,
        Rejection::Invalid(error) => match error {
            RequestError::Truncated
            | RequestError::TrailingBytes(_)
            | RequestError::Version(_)
            | RequestError::MissingHint
            | RequestError::EarlyMayCreate
            | RequestError::TradeId(_)
            | RequestError::Field(_) => v1::RejectionReason::Malformed,
            RequestError::PayloadTooLarge(_) | RequestError::TradeIdTooLong(_) => {
                v1::RejectionReason::Oversized
            }
            RequestError::OtherLedger(_) => v1::RejectionReason::OtherLedger,
            RequestError::PayloadMismatch | RequestError::Signature => {
                v1::RejectionReason::BadSignature
            }
        },
    }
}
