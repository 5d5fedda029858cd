//! What a validator's head must cover before it answers a linearizable read (T5).

use crate::{CertifiedHead, Digest, Epoch, Height};

/// A committed block has the accept, commit or finalize votes of a quorum, so any quorum holds an
/// honest validator whose barrier is at or above that block.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct ReadBarrier {
    /// The committed height. It covers the votes of a lost log, which precede the Rejoin (D4).
    pub height: Height,
    /// The epoch and round of the last accept, commit or finalize vote, and its header hash.
    pub last_vote: Option<((Epoch, u64), Digest)>,
}

impl ReadBarrier {
    /// Returns whether `head` includes every committed block that the validator had voted for.
    /// `None` stands for the genesis header, whose hash is `genesis_hash`.
    pub fn is_covered_by(&self, head: Option<&CertifiedHead>, genesis_hash: &Digest) -> bool {
        let (height, slot, hash) = match head {
            Some(CertifiedHead { header, votes }) => {
                (header.height, Some(votes.body.get_slot()), &votes.body.digest)
            }
            None => (Height(0), None, genesis_hash),
        };
        // An empty proposal is finalized for the head itself, whose certificate stays the older one.
        height >= self.height
            && self.last_vote.is_none_or(|vote| slot >= Some(vote.0) || vote.1 == *hash)
    }
}
