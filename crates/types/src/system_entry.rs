//! The payloads of the system entries that change the mode, and the statements inside them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::compute_quorum;
use crate::{
    Committee, Digest, Epoch, Height, Signable, Signed, SignedByMany, Timestamp, ValidatorIndex,
    ValidatorSet, VrfProof,
};

/// C8: a smaller difference between round trips is no reason to rotate through fewer leaders.
const DISTANCE_TOLERANCE_MS: u32 = 10;

/// The first entry of a BFT epoch that follows an abort (H1).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// Why the optimistic epoch ended.
    pub abort: AbortCertificate,
    /// The signers and digests of a quorum of abort histories, in increasing order of signer.
    pub histories: Vec<(ValidatorIndex, Digest)>,
}

/// The last entry of a BFT epoch. The next epoch is optimistic (B8).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// The sequencer of the next epoch (S5).
    pub sequencer: ValidatorIndex,
    /// The proposer's VRF proof for view 0, whose output is the next seed (C8).
    pub seed_proof: VrfProof,
    /// One statement from every validator, in order of signer (S3).
    pub matches: Vec<Signed<LedgerMatch>>,
}

/// A validator's statement that its stored ledger matches certified history (S2).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerMatch {
    /// The current BFT epoch.
    pub epoch: Epoch,
    /// The height up to which the signer re-read its ledger.
    pub height: Height,
    /// The header hash at that height.
    pub head: Digest,
    /// When the check began.
    pub checked_at: Timestamp,
    /// Whether every validator has kept up for its observation window: the statement is a Ready.
    pub is_ready: bool,
    /// The signer's measured round trip to each validator. Its own entry is nonzero if it would be a slow
    /// sequencer (S5).
    pub round_trips_ms: Vec<u16>,
}

impl LedgerMatch {
    /// Returns the round trips between the signers of `matches`, by their indexes in it. A link counts
    /// with the larger of its two reports, so a false one lengthens only its signer's links.
    pub fn combine_round_trips(matches: &[Signed<Self>]) -> Vec<Vec<u32>> {
        let get_report = |from: &Signed<Self>, to: &Signed<Self>| {
            from.body.round_trips_ms.get(to.signer.as_usize()).map_or(0, |&ms| u32::from(ms))
        };
        let list_links = |from| {
            matches.iter().map(|to| get_report(from, to).max(get_report(to, from))).collect()
        };
        matches.iter().map(list_links).collect()
    }
}

impl Seal {
    /// C8: returns the signers whose mean round trip to their nearest quorum is more than
    /// [`DISTANCE_TOLERANCE_MS`] above the (f + 1)-th lowest.
    pub(crate) fn find_distant_validators(&self, validator_count: usize) -> ValidatorSet {
        let quorum = compute_quorum(validator_count);
        let compute_mean = |mut links: Vec<u32>| {
            links.sort_unstable();
            links.iter().take(quorum).sum::<u32>() / quorum as u32
        };
        let round_trips = LedgerMatch::combine_round_trips(&self.matches);
        let signers = self.matches.iter().map(|statement| statement.signer);
        let mut means: Vec<_> = round_trips.into_iter().map(compute_mean).zip(signers).collect();
        means.sort_unstable();
        let central = means.get(validator_count - quorum);
        let limit = central.map_or(u32::MAX, |&(mean, _)| mean + DISTANCE_TOLERANCE_MS);
        means.into_iter().filter(|&(mean, _)| mean > limit).map(|(_, signer)| signer).collect()
    }
}

/// The proof that an optimistic epoch must end (A2).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AbortCertificate {
    /// f + 1 complaints with one cause.
    Complaints(SignedByMany<Complaint>),
    /// A validator's report of its own state loss or damage.
    FaultReport(Signed<FaultReport>),
}

/// A validator's statement that an optimistic epoch misbehaves (A1).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    /// The optimistic epoch.
    pub epoch: Epoch,
    /// What the signer observed.
    pub cause: ComplaintCause,
}

/// The conditions of A1.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ComplaintCause {
    /// The sequencer sends nothing.
    SequencerSilent,
    /// Work is pending and nothing commits.
    NoProgress,
    /// A valid batch that a quorum holds stays uncommitted.
    BatchDelayed,
    /// The named validator is silent or lags.
    ValidatorStalled(ValidatorIndex),
    /// The signer holds new evidence against the named validator, or the ledger flags it (T2).
    ValidatorFlagged(ValidatorIndex),
    /// Committed governance entries change the validator set or the suspended validators.
    Governance,
    /// The named validator has announced that it stops (A4).
    PlannedStop(ValidatorIndex),
}

/// A validator's statement that it cannot take part in an optimistic epoch (A2).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FaultReport {
    /// The optimistic epoch.
    pub epoch: Epoch,
}

/// An abort certificate without its signatures.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AbortCause {
    /// f + 1 validators complained.
    Complaints(ComplaintCause),
    /// The named validator reported itself.
    FaultReport(ValidatorIndex),
}

impl Signable for LedgerMatch {
    const DOMAIN: &str = "kiravale/match/v1";
}

impl Signable for Complaint {
    const DOMAIN: &str = "kiravale/complaint/v1";
}

impl Signable for FaultReport {
    const DOMAIN: &str = "kiravale/fault-report/v1";
}

impl AbortCertificate {
    /// Returns the epoch that the certificate ends.
    pub fn get_epoch(&self) -> Epoch {
        match self {
            Self::Complaints(complaints) => complaints.body.epoch,
            Self::FaultReport(report) => report.body.epoch,
        }
    }

    /// Returns the cause.
    pub fn get_cause(&self) -> AbortCause {
        match self {
            Self::Complaints(complaints) => AbortCause::Complaints(complaints.body.cause),
            Self::FaultReport(report) => AbortCause::FaultReport(report.signer),
        }
    }

    /// Verifies the signatures and their number.
    pub fn verify(&self, committee: &Committee) -> bool {
        match self {
            Self::Complaints(complaints) => {
                committee.verify_threshold(complaints, committee.get_weak_quorum())
            }
            Self::FaultReport(report) => committee.verify(report),
        }
    }
}

impl AbortCause {
    /// Returns whether it blames the sequencer of the aborted epoch, which it does not name.
    pub fn is_caused_by_sequencer(self) -> bool {
        use ComplaintCause::{BatchDelayed, NoProgress, SequencerSilent};
        matches!(self, Self::Complaints(SequencerSilent | NoProgress | BatchDelayed))
    }
}

impl std::fmt::Display for AbortCause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::Complaints(ComplaintCause::SequencerSilent) => {
                write!(formatter, "the sequencer was silent")
            }
            Self::Complaints(ComplaintCause::NoProgress) => {
                write!(formatter, "pending work did not commit")
            }
            Self::Complaints(ComplaintCause::BatchDelayed) => {
                write!(formatter, "the sequencer delayed a batch")
            }
            Self::Complaints(ComplaintCause::ValidatorStalled(validator)) => {
                write!(formatter, "validator {validator} stalled")
            }
            Self::Complaints(ComplaintCause::ValidatorFlagged(validator)) => {
                write!(formatter, "validator {validator} was flagged")
            }
            Self::Complaints(ComplaintCause::Governance) => {
                write!(formatter, "governance changed the validators")
            }
            Self::Complaints(ComplaintCause::PlannedStop(validator)) => {
                write!(formatter, "validator {validator} made a planned stop")
            }
            Self::FaultReport(validator) => {
                write!(formatter, "validator {validator} reported its own fault")
            }
        }
    }
}
