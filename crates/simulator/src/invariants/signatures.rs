//! No honest validator signs two statements that together are evidence against it (T2).

use std::collections::HashMap;

use kiravale_types::{
    BatchId, Digest, Epoch, Incarnation, PublicKey, Signed, ValidatorIndex, Vote, VoteKind,
};

use super::Violation;
use crate::trace::{describe_batch, describe_vote};

/// Everything that honest validators have signed and sent.
#[derive(Default)]
pub(super) struct SignatureLog {
    votes: HashMap<(ValidatorIndex, VoteKind, Epoch, u64), Digest>,
    batches: HashMap<(PublicKey, Incarnation, u64), Digest>,
}

impl SignatureLog {
    /// Returns whether the vote is new.
    pub(super) fn insert_vote(&mut self, vote: &Signed<Vote>) -> Result<bool, Violation> {
        let (signer, Vote { kind, epoch, round, digest }) = (vote.signer, vote.body);
        let conflict = match self.votes.insert((signer, kind, epoch, round), digest) {
            Some(earlier) if earlier == digest => return Ok(false),
            Some(earlier) => Some((kind, earlier)),
            None => kind.get_excluded_kind().and_then(|kind| {
                self.votes.get(&(signer, kind, epoch, round)).map(|&digest| (kind, digest))
            }),
        };
        let Some((kind, digest)) = conflict else { return Ok(true) };
        let first = describe_vote(&Vote { kind, digest, ..vote.body });
        Err(Violation::Equivocation { signer, first, second: describe_vote(&vote.body) })
    }

    /// Forgets the votes of `signer` whose kind and slot `is_kept` rejects.
    pub(super) fn retain_votes(
        &mut self,
        signer: ValidatorIndex,
        is_kept: impl Fn(VoteKind, (Epoch, u64)) -> bool,
    ) {
        self.votes.retain(|&(author, kind, epoch, round), _| {
            author != signer || is_kept(kind, (epoch, round))
        });
    }

    pub(super) fn insert_batch(&mut self, key: PublicKey, id: &BatchId) -> Result<(), Violation> {
        match self.batches.insert((key, id.incarnation, id.sequence), id.digest) {
            Some(digest) if digest != id.digest => Err(Violation::Equivocation {
                signer: id.owner,
                first: describe_batch(&BatchId { digest, ..*id }),
                second: describe_batch(id),
            }),
            _ => Ok(()),
        }
    }
}
