//! The messages that carry a vote.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{
    Block, Digest, Header, Signable, Signed, View, Vote, VoteCertificate, VrfProof,
};

/// A vote, with the data that its digest names if that travels with it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum VoteMessage {
    /// A vote alone.
    Vote(Signed<Vote>),
    /// O1.
    OptimisticProposal(OptimisticProposal),
    /// B1.
    BftProposal(Arc<BftProposal>),
    /// A3.
    AbortHistory(Arc<SignedHistory>),
}

/// A block with its sequencer's accept vote.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OptimisticProposal {
    /// The block.
    pub block: Arc<Block>,
    /// The sequencer's accept vote for it.
    pub vote: Signed<Vote>,
}

/// A proposal for one view.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BftProposal {
    /// The notarized view that it extends, or 0.
    pub parent_view: View,
    /// The header hash of `block`, or, in an empty proposal, the head of the parent view.
    pub head: Digest,
    /// The new block.
    pub block: Option<Arc<Block>>,
    /// Absent since protocol 6. Earlier vote logs have proposals whose digest covers one.
    pub vrf_proof: Option<VrfProof>,
    /// The propose vote, for [`BftProposal::compute_digest`].
    pub vote: Signed<Vote>,
}

/// What one validator knows of an aborted epoch (A3).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbortHistory {
    /// Its highest commit certificate of the epoch.
    pub commit: Option<Arc<VoteCertificate>>,
    /// Its highest prepare certificate of the epoch.
    pub prepare: Option<Arc<VoteCertificate>>,
    /// Its accepted blocks that descend from `commit`, or with none, from the opening seal.
    pub accepted: Vec<Header>,
}

/// An abort history with its author's abort vote.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHistory {
    /// The history.
    pub history: AbortHistory,
    /// The abort vote, for [`AbortHistory::compute_digest`].
    pub vote: Signed<Vote>,
}

/// Identifies a vote log from its first start in one validator set (D3).
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogIdentity {
    /// The number of the set.
    pub set_number: u64,
    /// The nonce of that start.
    pub nonce: [u8; 16],
}

impl Signable for LogIdentity {
    const DOMAIN: &str = "kiravale/log-identity/v1";
}

impl VoteMessage {
    /// Returns the signed vote.
    pub fn get_vote(&self) -> &Signed<Vote> {
        match self {
            Self::Vote(vote) | Self::OptimisticProposal(OptimisticProposal { vote, .. }) => vote,
            Self::BftProposal(proposal) => &proposal.vote,
            Self::AbortHistory(history) => &history.vote,
        }
    }
}

impl BftProposal {
    /// Computes the digest that the propose vote names.
    pub fn compute_digest(
        parent_view: View,
        head: Digest,
        has_block: bool,
        vrf_proof: Option<VrfProof>,
    ) -> Digest {
        Digest::hash_value("kiravale/proposal/v1", &(parent_view, head, has_block, vrf_proof))
    }
}

impl AbortHistory {
    /// Computes the digest that the abort vote and a handover name.
    pub fn compute_digest(&self) -> Digest {
        Digest::hash_value("kiravale/abort-history/v1", self)
    }
}
