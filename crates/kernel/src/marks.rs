//! The high-water marks: which votes are consistent with the earlier ones (A3, B2, B3, D4, D6).

use kiravale_types::{Digest, Epoch, Height, ReadBarrier, View, Vote, VoteKind};

use crate::{Attestation, VoteMessage, Voter};

impl Voter {
    /// Returns whether a vote of `kind` for `round` of `epoch` is consistent with all earlier votes.
    pub fn can_cast(&self, kind: VoteKind, epoch: Epoch, round: u64) -> bool {
        let kind = kind.get_mark_kind();
        let is_consistent = match kind {
            // A3: no vote follows the abort history of its epoch.
            VoteKind::Accept | VoteKind::Commit => self.is_above_mark(VoteKind::Abort, (epoch, 0)),
            // B2, B3: never both for one view. Nullify votes up to `finalized_slot` are not tracked.
            VoteKind::Finalize => {
                self.finalized_slot < (epoch, round)
                    && !self.has_binding_nullify_vote(epoch, View(round))
            }
            VoteKind::Nullify => self.is_above_mark(VoteKind::Finalize, (epoch, round)),
            VoteKind::Abort | VoteKind::Propose | VoteKind::Notarize | VoteKind::Header => true,
        };
        // D4: the lost log may have held a nullify vote in view 1, which binds for that term (B2).
        let is_consistent = is_consistent
            && self.rejoin_block.is_none_or(|(rejoin_epoch, _)| {
                !matches!(kind, VoteKind::Propose | VoteKind::Notarize | VoteKind::Finalize)
                    || (rejoin_epoch.next(), self.terms.get_last_view(View(1)).0) < (epoch, round)
            });
        self.is_enabled && is_consistent && self.is_above_mark(kind, (epoch, round))
    }

    /// B2: returns whether a nullify vote excludes a finalize vote in `view`. It does so up to the
    /// end of its term, unless a finalization at or above it proves that it is in no nullification.
    pub fn has_binding_nullify_vote(&self, epoch: Epoch, view: View) -> bool {
        self.get_mark(VoteKind::Nullify).is_some_and(|vote| {
            self.finalized_slot < vote.get_slot()
                && (epoch, view) <= (vote.epoch, self.terms.get_last_view(View(vote.round)))
        })
    }

    /// Returns whether this validator cannot have cast a vote of `kind` in `slot` unless its log
    /// has lost records (D4).
    pub fn is_above_mark(&self, kind: VoteKind, slot: (Epoch, u64)) -> bool {
        let kind = kind.get_mark_kind();
        // A lost log may have held pipelined votes up to the end of the term.
        let is_above_loss = |epoch, view: View| match kind {
            VoteKind::Propose | VoteKind::Notarize => {
                (epoch, self.terms.get_last_view(view).0) < slot
            }
            _ => (epoch, view.0) < slot,
        };
        self.get_mark(kind).is_none_or(|vote| vote.get_slot() < slot)
            && self.rejoin_slot.is_none_or(|(epoch, view)| is_above_loss(epoch, view))
            && self.rejoin_block.is_none_or(|(epoch, height)| match kind {
                VoteKind::Abort => (epoch, height.0) <= slot,
                _ => epoch < slot.0,
            })
            && self.reconstruction.is_none_or(|((epoch, round), _)| {
                kind == VoteKind::Abort || is_above_loss(epoch, View(round))
            })
    }

    /// Returns the last vote with the mark of `kind` if it is of `epoch`.
    pub fn get_last_vote(&self, kind: VoteKind, epoch: Epoch) -> Option<Vote> {
        self.get_own_or_adopted_vote(kind).filter(|vote| vote.epoch == epoch)
    }

    /// T5. After a reconstruction (D6), any vote up to its mark may have been cast.
    pub fn get_read_barrier(&self, height: Height) -> ReadBarrier {
        let kinds = [VoteKind::Accept, VoteKind::Commit, VoteKind::Finalize];
        let votes = kinds.into_iter().filter_map(|kind| self.get_mark(kind));
        let lost_vote = self.reconstruction.map(|(mark, _)| (mark, Digest::ZERO));
        let votes = votes.map(|vote| (vote.get_slot(), vote.digest)).chain(lost_vote);
        ReadBarrier { height, last_vote: votes.max() }
    }

    /// Raises the marks to a logged vote.
    pub fn restore_vote(&mut self, message: VoteMessage) {
        let vote = message.get_vote().body;
        if self.get_mark(vote.kind).is_none_or(|last| last.get_slot() < vote.get_slot()) {
            self.last_votes.insert(vote.kind.get_mark_kind(), message);
            if vote.kind == VoteKind::Notarize {
                self.last_attested = Some(Attestation::from_vote(&vote));
            }
        }
    }

    /// D4: forbids every vote that a log may have held if it was lost before `view` began.
    pub fn set_rejoin_slot(&mut self, epoch: Epoch, view: View) {
        self.rejoin_slot = self.rejoin_slot.max(Some((epoch, view)));
    }

    /// Returns the highest argument of [`Voter::set_rejoin_slot`].
    pub fn get_rejoin_slot(&self) -> Option<(Epoch, View)> {
        self.rejoin_slot
    }

    /// D4: forbids every vote that could conflict with a log that was lost before the committed block
    /// at `height` of the optimistic `epoch` was proposed. Of that epoch, only an abort history is left.
    pub fn set_rejoin_block(&mut self, epoch: Epoch, height: Height) {
        self.rejoin_block = self.rejoin_block.max(Some((epoch, height)));
    }

    /// Returns the highest argument of [`Voter::set_rejoin_block`].
    pub fn get_rejoin_block(&self) -> Option<(Epoch, Height)> {
        self.rejoin_block
    }

    /// A3, D4: returns the round of the abort vote for `epoch`. After a Rejoin in that epoch, it is
    /// above the round of every abort vote that the lost log may have held.
    pub fn get_abort_round(&self, epoch: Epoch) -> u64 {
        self.rejoin_block.filter(|block| block.0 == epoch).map_or(0, |(_, height)| height.0)
    }

    /// D6: forbids votes up to `slot`, and adopts the donors' highest accept vote.
    pub fn set_reconstruction(&mut self, slot: (Epoch, u64), accepted: Option<Vote>) {
        self.reconstruction = Some((slot, accepted));
    }

    /// Returns the arguments of [`Voter::set_reconstruction`].
    pub fn get_reconstruction(&self) -> Option<((Epoch, u64), Option<Vote>)> {
        self.reconstruction
    }

    pub(crate) fn get_own_or_adopted_vote(&self, kind: VoteKind) -> Option<Vote> {
        let adopted = self.reconstruction.and_then(|(_, vote)| vote);
        self.get_mark(kind).or(adopted.filter(|vote| vote.kind == kind))
    }

    /// Returns the last vote with the mark of `kind`. It may not be durable, and may then not be sent.
    pub fn get_last_message(&self, kind: VoteKind) -> Option<&VoteMessage> {
        self.last_votes.get(&kind.get_mark_kind())
    }

    fn get_mark(&self, kind: VoteKind) -> Option<Vote> {
        self.get_last_message(kind).map(|message| message.get_vote().body)
    }
}
