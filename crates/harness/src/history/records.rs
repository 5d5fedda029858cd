//! The records of a history. `docs/history-format.md` describes their JSON form.

use std::time::Duration;

use kiravale_types::receipt::SignedReceipt;
use kiravale_types::{
    Digest, Entry, Epoch, Height, Mode, Position, Request, RequestKey, Timestamp, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use super::base64_bytes;

/// Microseconds since the Unix epoch. Within one history the clock is monotonic.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Time(pub u64);

/// One submission of a request, from its first transmission to its outcome, retries included.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// Why the client sent it.
    pub purpose: Purpose,
    /// What it sent, or `None` if the bytes do not parse.
    pub request: Option<RequestSummary>,
    /// When the load generator's schedule called for it.
    pub scheduled_at: Time,
    /// A time before its first byte left.
    pub sent_at: Time,
    /// A time after the outcome arrived.
    pub completed_at: Time,
    /// The result.
    pub outcome: Outcome,
    /// The bytes that only an outside checker needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raw: Option<Box<RawSubmission>>,
}

/// Why a client sent a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// A new valid request.
    Original,
    /// A new valid request, sent only after the named request was certified.
    Dependent(Box<RequestKey>),
    /// The key and content of another submission, sent again by its client.
    Duplicate,
    /// The bytes of another submission, sent again long after it was certified.
    Replay,
    /// A valid request that reuses the key of another submission with different content.
    Conflicting,
    /// A request that no ledger may record.
    Invalid,
}

/// The fields of a request that the promises depend on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestSummary {
    /// The deduplication key.
    pub key: RequestKey,
    /// Equal for a request and its retries, and different for a conflicting request (R2).
    pub content_digest: Digest,
    /// The expiry time in the envelope.
    pub expires_at: Timestamp,
}

/// How a submission ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Outcome {
    /// The client holds a certificate for its content: of a record, or of a rejection (R6).
    Certified(Inclusion),
    /// The client holds a commit certificate for other content with its key (R2).
    Conflict(Inclusion),
    /// The client was told that the request will never commit (R3).
    Rejected {
        /// The error message.
        reason: String,
    },
    /// The last answer before the client's deadline was a refusal. The request may still commit.
    Refused {
        /// The retry hint.
        retry_after_ms: Option<u64>,
    },
    /// The client got no answer before its deadline or the end of the run.
    Unanswered,
}

/// What a commit certificate states.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inclusion {
    /// The entry's position.
    pub position: Position,
    /// The entry's leaf hash.
    pub leaf_hash: Digest,
    /// The header hash of an element of [`super::History::heads`].
    pub head: Digest,
}

/// The signed bytes of a submission.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RawSubmission {
    /// The envelope and signature as first sent, or the first bytes of a malformed request.
    #[serde(with = "base64_bytes")]
    pub signed_envelope: Vec<u8>,
    /// The certificate that came back.
    pub certificate: Option<RawCertificate>,
}

/// The part of a commit certificate that [`Inclusion`] omits, without the payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RawCertificate {
    /// The height of the entry's block.
    pub height: Height,
    /// The timestamp of the entry's block.
    pub timestamp: Timestamp,
    /// The entry's envelope and signature.
    #[serde(with = "base64_bytes")]
    pub signed_envelope: Vec<u8>,
    /// The concatenated hashes of the audit path.
    #[serde(with = "base64_bytes")]
    pub merkle_path: Vec<u8>,
}

/// Consecutive entries that an auditor accepted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditorRead {
    /// The auditor's index.
    pub auditor: u32,
    /// When it accepted them.
    pub completed_at: Time,
    /// The position of the first entry.
    pub start: Position,
    /// The number of entries.
    pub entry_count: u64,
    /// [`combine_checksums`] of [`compute_entry_checksum`] of each entry.
    pub checksum: u32,
    /// The header hash of the element of [`super::History::heads`] that proved them, if known.
    pub head: Option<Digest>,
}

/// A linearizable read of the head (T5).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LatestHeadRead {
    /// The auditor's index.
    pub auditor: u32,
    /// A time before its first byte left.
    pub started_at: Time,
    /// A time after its result arrived.
    pub completed_at: Time,
    /// The number of entries of the head.
    pub entry_count: u64,
    /// The header hash of an element of [`super::History::heads`], or `None` at height 0.
    pub head: Option<Digest>,
}

/// A read receipt whose signature matched the response (T1).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditorReceipt {
    /// The auditor's index.
    pub auditor: u32,
    /// When it arrived.
    pub received_at: Time,
    /// The receipt, be it true or false.
    pub receipt: SignedReceipt,
}

/// An interval during which a fault was injected.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultInterval {
    /// The workload's name for the fault, such as `crash`.
    pub kind: String,
    /// Which promises it suspends.
    pub class: FaultClass,
    /// The validators that count as faulty during the interval.
    pub validators: Vec<ValidatorIndex>,
    /// A time before the injection.
    pub started_at: Time,
    /// When the validators were back in service, or `None` if the fault outlasted the run.
    pub ended_at: Option<Time>,
    /// Present if the validators keep running and stay connected: the most that the fault adds to a
    /// round trip or an fsync.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added_delay_ms: Option<u32>,
}

/// How a fault affects the promises.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultClass {
    /// The validators are down, slow, cut off or without state, and stay honest.
    Benign,
    /// The validators' stored history was edited. They may be flagged.
    EditedStorage,
    /// The validators deviate from the protocol. Nothing is promised about their ledgers.
    Byzantine,
    /// The network is not stable, so no time limit applies.
    UnstableNetwork,
}

/// The cluster's entry into an epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModeSwitch {
    /// When it was observed.
    pub observed_at: Time,
    /// The new epoch.
    pub epoch: Epoch,
    /// Its mode.
    pub mode: Mode,
}

/// A response that diverged from certified history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DivergentResponse {
    /// The validator that served it.
    pub validator: ValidatorIndex,
    /// When it was served.
    pub served_at: Time,
}

/// An interval during which one validator held verified evidence against another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flag {
    /// The flagged validator.
    pub validator: ValidatorIndex,
    /// The validator that held the evidence.
    pub observer: ValidatorIndex,
    /// When it first reported the flag.
    pub raised_at: Time,
    /// When it reported the flag cleared.
    pub cleared_at: Option<Time>,
}

impl Time {
    /// Returns the time `duration` later.
    pub fn saturating_add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// Returns the time `duration` earlier.
    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(Self(0).saturating_add(duration).0))
    }

    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Purpose {
    /// Returns whether this is the first submission of a valid request.
    pub fn is_new_request(&self) -> bool {
        matches!(self, Self::Original | Self::Dependent(_))
    }
}

impl RequestSummary {
    /// Summarizes `request`. The digest covers the fields of [`Request::has_same_content`].
    pub fn new(request: &Request) -> Self {
        let updates = request
            .iter_updates()
            .flat_map(|it| kiravale_types::encoding::encode(&it.to_content()));
        let content_digest = Digest::hash_parts(&[
            &[request.get_envelope_kind() as u8],
            &request.get_payload_digest().0,
            request.get_trade_id().as_bytes(),
            &Vec::from_iter(updates),
        ]);
        Self { key: request.get_key(), content_digest, expires_at: request.get_expires_at() }
    }
}

impl Outcome {
    /// Returns what the certificate states, if the outcome has one.
    pub fn get_inclusion(&self) -> Option<&Inclusion> {
        match self {
            Self::Certified(inclusion) | Self::Conflict(inclusion) => Some(inclusion),
            Self::Rejected { .. } | Self::Refused { .. } | Self::Unanswered => None,
        }
    }
}

/// Computes the CRC-32 of an entry's position, height, timestamp and request bytes. The SDK has
/// already applied SHA-256 to them; this second opinion must not slow the load generator.
pub fn compute_entry_checksum(entry: &Entry) -> u32 {
    let fields = [entry.position.0, entry.height.0, entry.timestamp.0].map(u64::to_le_bytes);
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(fields.as_flattened());
    hasher.update(entry.request.as_bytes());
    hasher.finalize()
}

/// Returns the wrapping sum of entry checksums. Each covers its position, so order matters.
pub fn combine_checksums(checksums: impl IntoIterator<Item = u32>) -> u32 {
    checksums.into_iter().fold(0, u32::wrapping_add)
}
