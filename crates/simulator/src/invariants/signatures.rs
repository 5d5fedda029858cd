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
    /// By [`VoteKind::get_mark_kind`], so a header vote and a notarize vote in one view conflict (C1).
    votes: HashMap<(ValidatorIndex, VoteKind, Epoch, u64), Vote>,
    batches: HashMap<(PublicKey, Incarnation, u64), Digest>,
}

impl SignatureLog {
    /// Returns whether the vote is new.
    pub(super) fn insert_vote(&mut self, vote: &Signed<Vote>) -> Result<bool, Violation> {
        let (signer, Vote { kind, epoch, round, .. }) = (vote.signer, vote.body);
        let conflict =
            match self.votes.insert((signer, kind.get_mark_kind(), epoch, round), vote.body) {
                Some(earlier) if earlier == vote.body => return Ok(false),
                Some(earlier) => Some(earlier),
                None => kind
                    .get_excluded_kind()
                    .and_then(|kind| self.votes.get(&(signer, kind, epoch, round)).copied()),
            };
        let Some(earlier) = conflict else { return Ok(true) };
        let (first, second) = (describe_vote(&earlier), describe_vote(&vote.body));
        Err(Violation::Equivocation { signer, first, second })
    }

    pub(super) fn has_header_vote(
        &self,
        signer: ValidatorIndex,
        (epoch, round): (Epoch, u64),
    ) -> bool {
        let vote = self.votes.get(&(signer, VoteKind::Notarize, epoch, round));
        vote.is_some_and(|vote| vote.kind == VoteKind::Header)
    }

    /// Forgets the votes of `signer` whose mark kind and slot `is_kept` rejects.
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
