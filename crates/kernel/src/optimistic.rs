//! O2: the accept and commit votes of an optimistic epoch.

use std::sync::Arc;

use kiravale_types::{
    Block, ChainState, Digest, Epoch, Header, Height, Mode, ValidatorIndex, Vote, VoteCertificate,
    VoteKind,
};

use crate::{BlockReference, OptimisticProposal, Verified, VoteLog, VoteMessage, Voter};

/// O2: how far a validator accepts above its committed head. It bounds the length of a valid abort
/// history (A3), so it is the same for all validators.
pub const ACCEPT_WINDOW: u64 = 256;

impl Voter {
    /// O1: verifies that `proposal` is a block of the current epoch with its sequencer's accept vote.
    pub fn verify_sequenced_block(
        &self,
        proposal: OptimisticProposal,
    ) -> Option<Verified<OptimisticProposal>> {
        let OptimisticProposal { block, vote } = &proposal;
        let is_valid = self.can_sequence(vote.signer, block)
            && vote.body == build_accept_vote(&block.header, block.header.compute_hash())
            && self.committee.verify(vote);
        is_valid.then(|| Verified(Arc::new(proposal)))
    }

    /// Returns the block that the next accepted block must extend: the last accepted block, or the
    /// committed head once that is at least as high.
    pub fn get_accepted_tip(&self) -> BlockReference {
        let committed = &self.committed;
        match self.get_last_vote(VoteKind::Accept, committed.epoch) {
            Some(vote) if vote.round > committed.header.height.0 => {
                (Height(vote.round), vote.digest)
            }
            _ => (committed.header.height, committed.head),
        }
    }

    /// Returns whether the block of `header` may get an accept vote once it is built.
    pub fn can_accept(&self, header: &Header) -> bool {
        let (tip_height, tip) = self.get_accepted_tip();
        self.get_sequencer(header.epoch).is_some()
            && header.parent == tip
            && header.height == tip_height.next()
            && header.height.0 - self.committed.header.height.0 <= ACCEPT_WINDOW
            && self.can_cast(VoteKind::Accept, header.epoch, header.height.0)
    }

    /// Votes accept for `proposal`. `built` is the state after its block.
    pub fn vote_accept(
        &mut self,
        log: &mut impl VoteLog,
        proposal: &Verified<OptimisticProposal>,
        built: &ChainState,
    ) -> bool {
        self.extend_accepted(&proposal.block.header, built)
            .is_some_and(|vote| self.cast_vote(log, vote, VoteMessage::Vote))
    }

    /// O1: proposes `block` as the sequencer, with an accept vote. `built` is the state after it.
    pub fn sequence_block(
        &mut self,
        log: &mut impl VoteLog,
        block: Arc<Block>,
        built: &ChainState,
    ) -> bool {
        self.can_sequence(self.own_index, &block)
            && self.extend_accepted(&block.header, built).is_some_and(|vote| {
                self.cast_vote(log, vote, |vote| {
                    VoteMessage::OptimisticProposal(OptimisticProposal { block, vote })
                })
            })
    }

    /// Restores the chain of the last accept vote from the logged blocks, after [`Voter::restore_vote`].
    pub fn restore_accepted(&mut self, get_header: impl Fn(&Digest) -> Option<Header>) {
        let find_header = |hash| get_header(&hash).filter(|header| header.compute_hash() == hash);
        let last_vote = self.get_own_or_adopted_vote(VoteKind::Accept);
        let tip = last_vote.and_then(|vote| find_header(vote.digest));
        let headers: Vec<_> =
            std::iter::successors(tip, |child| find_header(child.parent)).collect();
        self.accepted = headers.into_iter().rev().collect();
        self.prune_accepted();
    }

    /// Returns the highest prepare certificate if it is of `epoch`.
    pub fn get_prepare(&self, epoch: Epoch) -> Option<&Verified<VoteCertificate>> {
        self.prepare.as_ref().filter(|prepare| prepare.body.epoch == epoch)
    }

    /// Returns whether a certificate for `vote` would be the highest prepare certificate of the
    /// current epoch.
    pub fn is_new_prepare(&self, vote: &Vote) -> bool {
        vote.kind == VoteKind::Accept
            && self.get_sequencer(vote.epoch).is_some()
            && self.get_prepare(vote.epoch).is_none_or(|known| known.body.round < vote.round)
    }

    /// Logs and keeps `certificate` if [`Voter::is_new_prepare`] holds.
    pub fn insert_prepare(
        &mut self,
        log: &mut impl VoteLog,
        certificate: Verified<VoteCertificate>,
    ) {
        if self.is_new_prepare(&certificate.body) {
            log.append_certificate(&certificate.clone().into());
            self.prepare = Some(certificate);
        }
    }

    /// Votes commit for the highest prepare certificate.
    pub fn vote_commit(&mut self, log: &mut impl VoteLog) -> bool {
        let prepared = self.prepare.as_ref().map(|prepare| prepare.body);
        prepared.filter(|vote| self.get_sequencer(vote.epoch).is_some()).is_some_and(|vote| {
            self.cast_vote(log, Vote { kind: VoteKind::Commit, ..vote }, VoteMessage::Vote)
        })
    }

    pub(crate) fn prune_accepted(&mut self) {
        let (height, epoch) = (self.committed.header.height, self.committed.epoch);
        self.accepted.retain(|header| header.height > height && header.epoch >= epoch);
    }

    /// Returns the accept vote for `header`, which the marks permit and the caller must cast.
    fn extend_accepted(&mut self, header: &Header, built: &ChainState) -> Option<Vote> {
        (built.header == *header && self.can_accept(header)).then(|| {
            self.accepted.push_back(*header);
            build_accept_vote(header, built.head)
        })
    }

    /// Returns `None` unless `epoch` is the current epoch and is optimistic.
    pub(crate) fn get_sequencer(&self, epoch: Epoch) -> Option<ValidatorIndex> {
        match self.get_epoch()? {
            (current, Mode::Optimistic { sequencer }) if current == epoch => Some(sequencer),
            _ => None,
        }
    }

    /// Only an abort ends an optimistic epoch, so its blocks have no system entry.
    fn can_sequence(&self, proposer: ValidatorIndex, block: &Block) -> bool {
        self.get_sequencer(block.header.epoch) == Some(proposer)
            && block.inputs.system_entry.is_none()
            && block.inputs.failed_leader.is_none()
            && block.is_well_formed(&self.committee)
    }
}

fn build_accept_vote(header: &Header, digest: Digest) -> Vote {
    Vote { kind: VoteKind::Accept, epoch: header.epoch, round: header.height.0, digest }
}
