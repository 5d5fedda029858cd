//! Votes: every statement that must be durable before it is sent (D1).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Committee, Digest, Epoch, Signable, SignedByMany};

/// What a vote states. An honest validator signs at most one vote per kind, epoch and round.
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
#[serde(rename_all = "snake_case")]
pub enum VoteKind {
    /// O2: accepts the block at height `round`. The sequencer's accept vote is its proposal.
    Accept,
    /// O2: the signer holds a prepare certificate for the block at height `round`.
    Commit,
    /// A3: `digest` is that of the signer's abort history. `round` is 0.
    Abort,
    /// B1: `digest` is that of the signer's proposal for view `round`.
    Propose,
    /// B2: the signer supports the head `digest` in view `round`, and attests it (C2).
    Notarize,
    /// B2: the head `digest` is notarized in view `round`, which the signer never nullifies.
    Finalize,
    /// B3: the signer never finalizes view `round`. `digest` is zero.
    Nullify,
    /// C1: like `Notarize`, but the signer may lack the head's data, and has not built it.
    Header,
}

/// The statement of a vote.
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
#[serde(deny_unknown_fields)]
pub struct Vote {
    /// What the vote states.
    pub kind: VoteKind,
    /// The epoch in which it is cast.
    pub epoch: Epoch,
    /// A height in optimistic mode, and a view in BFT mode.
    #[serde(with = "crate::encoding::json_integer")]
    pub round: u64,
    /// A header hash, unless [`VoteKind`] says otherwise.
    pub digest: Digest,
}

/// Matching votes of at least a quorum.
pub type VoteCertificate = SignedByMany<Vote>;

impl Signable for Vote {
    const DOMAIN: &str = "kiravale/vote/v1";
}

impl Vote {
    /// Returns the key that orders the votes of one kind.
    pub fn get_slot(&self) -> (Epoch, u64) {
        (self.epoch, self.round)
    }
}

impl VoteKind {
    /// Returns the kind that an honest validator never signs in the same view as this one (B2, B3).
    pub fn get_excluded_kind(self) -> Option<Self> {
        match self {
            Self::Finalize => Some(Self::Nullify),
            Self::Nullify => Some(Self::Finalize),
            _ => None,
        }
    }

    /// Iterates over the kinds with which a vote of this kind can conflict in one round.
    pub fn iter_conflicting_kinds(self) -> impl Iterator<Item = Self> {
        let other = match self {
            Self::Notarize => Some(Self::Header),
            Self::Header => Some(Self::Notarize),
            _ => self.get_excluded_kind(),
        };
        other.into_iter().chain([self])
    }

    /// C1: returns the kind whose high-water mark a vote of this kind raises.
    pub fn get_mark_kind(self) -> Self {
        if self == Self::Header { Self::Notarize } else { self }
    }

    /// Returns how many votes of this kind commit a block (O3, B4), or `None` if no count does.
    pub fn get_commit_threshold(self, committee: &Committee) -> Option<usize> {
        match self {
            Self::Accept => Some(committee.get_size()),
            Self::Commit | Self::Finalize => Some(committee.get_quorum()),
            Self::Abort | Self::Propose | Self::Notarize | Self::Nullify | Self::Header => None,
        }
    }
}

impl VoteCertificate {
    /// Returns whether the kind and number of votes commit a block. It verifies no signature.
    pub fn is_committing(&self, committee: &Committee) -> bool {
        let threshold = self.body.kind.get_commit_threshold(committee);
        threshold.is_some_and(|threshold| self.signatures.len() >= threshold)
    }
}
