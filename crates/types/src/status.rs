//! A snapshot of a validator's consensus core, for admission control and for operators.

use std::sync::Arc;
use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::{
    AbortCause, Conviction, Digest, Epoch, Height, Mode, PositionRange, ReplicaConviction,
    ValidatorIndex, View,
};

/// The state of one validator, as it sees itself.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize)]
pub struct Status {
    /// Whether it votes.
    pub phase: Phase,
    /// Its epoch. After an abort this is the BFT epoch, even before the handover commits.
    pub epoch: Epoch,
    /// The mode of `epoch`.
    pub mode: Mode,
    /// Its view, or 0 in optimistic mode.
    pub view: View,
    /// The sequencer, or the scheduled leader of `view` if that is known.
    pub leader: Option<ValidatorIndex>,
    /// The VRF seed (C8).
    pub seed: Digest,
    /// The cause of the last abort.
    pub last_abort: Option<AbortCause>,
    /// Its committed height.
    pub height: Height,
    /// The number of entries at that height.
    pub entry_count: u64,
    /// The highest certified height, if it needs data from its peers to commit that (G5). It is not
    /// reported to clients.
    #[serde(skip)]
    pub missing_height: Option<Height>,
    /// What a linearizable read waits for (T5). It is not reported to clients.
    #[serde(skip)]
    pub read_barrier: crate::ReadBarrier,
    /// Why it admits no request, if so.
    pub refusal: Option<RefusalReason>,
    /// The request bytes that its lane's queue accepts now. One request may exceed a nonzero value.
    pub free_window_bytes: usize,
    /// The rate that its peers grant its lane (F3). It is not reported to clients.
    #[serde(skip)]
    pub lane_rate_bytes_s: u64,
    /// A member's reserved rate (F3). It is not reported to clients.
    #[serde(skip)]
    pub reserved_rate_bytes_s: u64,
    /// Whether the lanes' total demand exceeds its capacity (F3).
    #[serde(skip)]
    pub is_overloaded: bool,
    /// Whether its clock is so far from its peers' that it refuses their timestamps (R5).
    #[serde(skip)]
    pub has_wrong_clock: bool,
    /// One element per validator, itself included.
    pub peers: Vec<PeerStatus>,
    /// Every committed evidence entry against a validator, in ledger order (T2).
    pub convictions: Arc<Vec<Conviction>>,
    /// The same for replicas.
    pub replica_convictions: Arc<Vec<ReplicaConviction>>,
    /// In BFT mode, everything that it knows to prevent the return to optimistic mode.
    pub blockers: Vec<Blocker>,
    /// Present while it downloads committed blocks (D5).
    pub catch_up: Option<CatchUpProgress>,
}

/// How far a download of committed blocks is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct CatchUpProgress {
    /// The entry count when it began.
    pub first_entry_count: u64,
    /// The entry count of the highest known certificate.
    pub target_entry_count: u64,
    /// The bytes imported since it began.
    pub downloaded_bytes: u64,
    /// The recent rate of imports.
    pub bytes_per_s: u64,
    /// The estimated time to its end, or `None` while it does not gain on the ledger's growth.
    pub remaining_s: Option<u64>,
}

/// The stages of a validator's start.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It waits for the answers of D3, or catches up to them. It must not serve clients.
    #[default]
    Starting,
    /// It has lost state and waits for its Rejoin entry to commit (D4).
    Rejoining,
    /// It takes part in consensus.
    Voting,
    /// It is a read replica that has caught up. It serves reads and takes no request.
    Replica,
}

/// Why a validator admits no request now. Each is a reason to retry elsewhere or later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// The validator is starting, catching up or rejoining.
    NotReady,
    /// It hears fewer than a quorum of validators.
    NoQuorum,
    /// Its lane's window of uncommitted bytes is full.
    #[serde(rename = "overloaded")]
    WindowFull,
}

/// One validator, as another observes it.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct PeerStatus {
    /// Whether a message arrived from it within the silence timeout.
    pub is_alive: bool,
    /// The measured round trip.
    #[serde(rename = "round_trip_ms", serialize_with = "serialize_fractional_ms")]
    pub round_trip: Option<Duration>,
    /// The committed height that it last reported.
    pub height: Height,
    /// How long ago the observer committed the block above that height.
    #[serde(rename = "lag_ms", serialize_with = "serialize_ms")]
    pub lag: Duration,
    /// How much longer it must keep up before the observer is Ready (S2).
    #[serde(rename = "remaining_observation_ms", serialize_with = "serialize_ms")]
    pub remaining_observation: Duration,
    /// Whether the committed ledger flags it (T2).
    pub is_flagged: bool,
    /// Whether it is too far from a quorum to lead a slot (C8).
    pub is_distant: bool,
    /// The next positions that it must serve correctly before the observer is Ready (S2).
    pub required_range: Option<PositionRange>,
}

/// An unmet condition of the return to optimistic mode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, serde::Deserialize)]
pub struct Blocker {
    /// The condition.
    pub reason: BlockerReason,
    /// The validator that it concerns, if it concerns one.
    pub validator: Option<ValidatorIndex>,
}

/// The conditions of S1 to S4, with those that need an operator first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum BlockerReason {
    RotationRequired,
    BftModePinned,
    Unavailable,
    Damaged,
    CheckFailed,
    EvidencePending,
    RangeUnserved,
    ApiUnreachable,
    Rereading,
    UnderObservation,
    MinimumDuration,
    MatchMissing,
    TooFewReady,
}

impl std::fmt::Display for Blocker {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if let Some(validator) = self.validator {
            write!(formatter, "validator {validator} ")?;
        }
        formatter.write_str(match self.reason {
            BlockerReason::RotationRequired => "was convicted twice, and its key must be rotated",
            BlockerReason::BftModePinned => "is configured with pin_bft_mode",
            BlockerReason::Unavailable => "is silent, lags or does not vote",
            BlockerReason::Damaged => "reports damage to its ledger that is not repaired yet",
            BlockerReason::CheckFailed => "failed the last check of its stored ledger",
            BlockerReason::EvidencePending => "is accused by evidence that has not committed yet",
            BlockerReason::RangeUnserved => "has not served a disputed range correctly yet",
            BlockerReason::ApiUnreachable => "votes, but answers no challenge at its API address",
            BlockerReason::Rereading => "must re-read its whole ledger",
            BlockerReason::UnderObservation => "has not kept up for its observation window yet",
            BlockerReason::MinimumDuration => "the BFT epoch's minimum duration has not passed",
            BlockerReason::MatchMissing => "has not signed a recent Match",
            BlockerReason::TooFewReady => "fewer than a quorum of validators are Ready",
        })
    }
}

fn serialize_ms<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    (duration.as_millis() as u64).serialize(serializer)
}

fn serialize_fractional_ms<S: Serializer>(
    duration: &Option<Duration>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    duration.map(|duration| duration.as_micros() as f64 / 1000.0).serialize(serializer)
}
