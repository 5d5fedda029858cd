//! Evidence of a validator's misbehavior, which verifies offline from public keys (T2).
//!
//! The JSON form is the evidence file, and the canonical encoding is the payload of an evidence
//! entry. Lag and silence are never evidence.

mod batches;
mod fixtures;
mod reads;
mod votes;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::batches::InvalidBatch;
pub use self::reads::{FalseAbsence, FalseResponse};
pub use self::votes::are_votes_conflicting;
use crate::governance::RuleVersion;
use crate::limits::MAX_PAYLOAD_BYTES;
use crate::{
    BatchSummary, ChainState, Committee, CommitteeMember, ConductRecord, Digest, Epoch,
    PositionRange, PublicKey, Role, Signable, Signature, ValidatorIndex, Vote,
};

/// Largest canonical encoding of evidence: the payload of one entry.
pub const MAX_EVIDENCE_BYTES: usize = MAX_PAYLOAD_BYTES;

/// A claim that a validator or a replica signed what no honest one signs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    /// The format version, [`Evidence::VERSION`].
    pub version: u8,
    /// The ledger that the signatures are for.
    pub ledger_id: Digest,
    /// The key that signed.
    pub accused: PublicKey,
    /// What it signed.
    pub offense: Offense,
}

/// The signed statements that make up evidence.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Offense {
    /// Two votes for which [`are_votes_conflicting`] holds. A proposal is signed by a vote.
    ConflictingVotes([Statement<Vote>; 2]),
    /// Two different batches with one owner, incarnation and sequence number.
    ConflictingBatches([Statement<BatchSummary>; 2]),
    /// A batch with an invalid request (L4).
    InvalidBatch(InvalidBatch),
    /// A receipt for a response that is not certified history.
    FalseResponse(Box<FalseResponse>),
    /// A false response whose judgment needs the member of a key.
    FalseAbsence(Box<FalseAbsence>),
}

/// An [`Offense`] without its statements.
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
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum OffenseKind {
    ConflictingVotes,
    ConflictingBatches,
    InvalidBatch,
    FalseResponse,
}

/// A statement with the signature of [`Evidence::accused`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Statement<T> {
    pub body: T,
    pub signature: Signature,
}

/// What valid evidence does to a ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It flags its validator.
    New,
    /// The validator is flagged already. All evidence before one clearance is one conviction.
    AlreadyFlagged,
    /// Its key is retired, or it is dated before the last clearance or after the current epoch.
    NotCurrent,
}

/// Why evidence convicts nobody.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum EvidenceError {
    #[error("unsupported evidence version {0}, expected {expected}", expected = Evidence::VERSION)]
    Version(u8),
    #[error("evidence has {0} bytes, expected at most {MAX_EVIDENCE_BYTES}")]
    TooLarge(usize),
    #[error("evidence is for ledger {0}")]
    OtherLedger(Digest),
    #[error("the holder of key {0} is faulty, but that is not a known validator's key")]
    UnknownKey(PublicKey),
    #[error("validator set {0} is unknown")]
    UnknownValidatorSet(Digest),
    #[error("a statement does not have a valid signature of the accused key")]
    Signature,
    #[error("the statements prove no offense: {0}")]
    NoOffense(&'static str),
}

impl Evidence {
    /// The current format version.
    pub const VERSION: u8 = 1;

    /// Assembles evidence against `validator` without verifying it. It returns `None` if
    /// `validator` is out of range.
    pub fn new(committee: &Committee, validator: ValidatorIndex, offense: Offense) -> Option<Self> {
        let (ledger_id, accused) =
            (*committee.get_ledger_id(), *committee.get_public_key(validator)?);
        Some(Self { version: Self::VERSION, ledger_id, accused, offense })
    }

    /// Returns the validator that the evidence proves faulty, from the newest set that has its key.
    pub fn verify<'a>(
        &self,
        committee: &'a Committee,
    ) -> Result<&'a CommitteeMember, EvidenceError> {
        self.verify_offense(committee, false)?;
        committee.find_member(&self.accused).ok_or(EvidenceError::UnknownKey(self.accused))
    }

    /// Verifies the evidence for a block that `committee` votes on. Evidence precedes its block, so
    /// no head in it can be of a later validator set, and serving one is an offense.
    pub fn verify_in_ledger(&self, committee: &Committee) -> Result<ValidatorIndex, EvidenceError> {
        self.verify_offense(committee, true)?;
        committee.find_validator(&self.accused).ok_or(EvidenceError::UnknownKey(self.accused))
    }

    /// Verifies that the holder of `accused`, which may be a replica, is faulty. For
    /// `is_history_complete`, see [`Evidence::verify_in_ledger`].
    pub fn verify_offense(
        &self,
        committee: &Committee,
        is_history_complete: bool,
    ) -> Result<(), EvidenceError> {
        self.verify_with_rules(committee, is_history_complete.then_some(RuleVersion::Current))
    }

    /// Like [`Evidence::verify_offense`]. `block_rules` are those of the block that would hold the
    /// evidence, or `None` if `committee` may lack later sets.
    pub fn verify_with_rules(
        &self,
        committee: &Committee,
        block_rules: Option<RuleVersion>,
    ) -> Result<(), EvidenceError> {
        if self.version != Self::VERSION {
            return Err(EvidenceError::Version(self.version));
        }
        let length = borsh::object_length(self).unwrap_or(usize::MAX);
        if length > MAX_EVIDENCE_BYTES {
            return Err(EvidenceError::TooLarge(length));
        }
        if self.ledger_id != *committee.get_ledger_id() {
            return Err(EvidenceError::OtherLedger(self.ledger_id));
        }
        match &self.offense {
            Offense::ConflictingVotes(votes) => votes::verify_conflict(self, votes),
            Offense::ConflictingBatches(batches) => batches::verify_conflict(self, batches),
            Offense::InvalidBatch(batch) => batch.verify(self),
            Offense::FalseResponse(response) => response.verify(self, committee, None, block_rules),
            Offense::FalseAbsence(absence) => {
                let member = absence.verify_member(committee)?;
                absence.response.verify(self, committee, member.as_deref(), block_rules)
            }
        }
    }

    /// Returns what the evidence, if valid, does in `epoch` after `state`. It is `None` unless the
    /// accused key is revoked, is a validator's, or is an auditor's and has signed a response.
    pub fn find_standing(&self, state: &ChainState, epoch: Epoch) -> Option<Standing> {
        let registry = &state.registry;
        // A key that an earlier release registered can have a member proof for a second member.
        let is_misattributed = matches!(&self.offense, Offense::FalseAbsence(absence)
            if absence.response.find_member_claim().is_some_and(|(key, member)| registry.find_member_name(key) != Some(member)));
        if is_misattributed || registry.is_revoked(&self.accused) {
            return Some(Standing::NotCurrent);
        }
        if let Some(Role::Validator(index)) = registry.get_role(&self.accused) {
            return Some(self.get_standing(&state.validators[index.as_usize()].conduct, epoch));
        }
        let is_replica = registry.find_auditor_name(&self.accused).is_some()
            && self.get_kind() == OffenseKind::FalseResponse;
        let is_flagged = state.replica_convictions.iter().any(|it| it.accused == self.accused);
        is_replica.then_some(if is_flagged { Standing::AlreadyFlagged } else { Standing::New })
    }

    /// Returns what the evidence, if valid, does in `epoch` to the validator with `record`.
    ///
    /// A statement is current only if it cannot have been signed in the ordinary way before the
    /// last clearance, so that a replay never convicts again.
    pub fn get_standing(&self, record: &ConductRecord, epoch: Epoch) -> Standing {
        let clearance = record.clearance;
        let is_batch_current =
            |batch: &Statement<BatchSummary>| record.is_batch_current(&batch.body.header);
        let is_response_current = |response: &FalseResponse| {
            clearance.is_none_or(|clearance| clearance.height <= response.get_height())
        };
        let is_current = match &self.offense {
            Offense::ConflictingVotes([vote, _]) => {
                vote.body.epoch <= epoch
                    && clearance.is_none_or(|clearance| clearance.epoch < vote.body.epoch)
            }
            Offense::ConflictingBatches(batches) => batches.iter().any(is_batch_current),
            Offense::InvalidBatch(invalid) => is_batch_current(&invalid.batch),
            Offense::FalseResponse(response) => is_response_current(response),
            Offense::FalseAbsence(absence) => is_response_current(&absence.response),
        };
        match (is_current, record.flag) {
            (false, _) => Standing::NotCurrent,
            (true, Some(_)) => Standing::AlreadyFlagged,
            (true, None) => Standing::New,
        }
    }

    /// Returns whether it concerns a member's records, so that no release before 0.4.0 decodes it.
    pub fn names_member(&self) -> bool {
        match &self.offense {
            Offense::FalseResponse(response) => response.find_queried_member().is_some(),
            offense => matches!(offense, Offense::FalseAbsence(_)),
        }
    }

    /// Returns whether it holds a header vote, which no release before 0.6.0 decodes.
    pub fn has_header_vote(&self) -> bool {
        matches!(&self.offense, Offense::ConflictingVotes(votes)
            if votes.iter().any(|vote| vote.body.kind == crate::VoteKind::Header))
    }

    /// Returns the kind of the offense.
    pub fn get_kind(&self) -> OffenseKind {
        match self.offense {
            Offense::ConflictingVotes(_) => OffenseKind::ConflictingVotes,
            Offense::ConflictingBatches(_) => OffenseKind::ConflictingBatches,
            Offense::InvalidBatch(_) => OffenseKind::InvalidBatch,
            Offense::FalseResponse(_) | Offense::FalseAbsence(_) => OffenseKind::FalseResponse,
        }
    }

    /// Returns the positions that the accused served falsely, if any.
    pub fn get_disputed_range(&self) -> PositionRange {
        match &self.offense {
            Offense::FalseResponse(response) => response.get_disputed_range(),
            Offense::FalseAbsence(absence) => absence.response.get_disputed_range(),
            _ => PositionRange::default(),
        }
    }

    fn verify_signature<T: Signable>(&self, statement: &Statement<T>) -> Result<(), EvidenceError> {
        let message = statement.body.get_signing_message(&self.ledger_id);
        let is_valid = self.accused.verify(&message, &statement.signature);
        is_valid.then_some(()).ok_or(EvidenceError::Signature)
    }
}

impl EvidenceError {
    /// Returns whether a verifier that knows more validator sets could accept the evidence.
    pub fn is_undecided(&self) -> bool {
        matches!(self, Self::UnknownKey(_) | Self::UnknownValidatorSet(_))
    }
}

impl std::fmt::Display for OffenseKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::ConflictingVotes => "signed two conflicting votes or proposals",
            Self::ConflictingBatches => "signed two batches with one sequence number",
            Self::InvalidBatch => "signed a batch with an invalid request",
            Self::FalseResponse => "served a false history",
        })
    }
}

fn require_offense(is_offense: bool, reason: &'static str) -> Result<(), EvidenceError> {
    is_offense.then_some(()).ok_or(EvidenceError::NoOffense(reason))
}
