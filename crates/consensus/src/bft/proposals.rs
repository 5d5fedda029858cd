//! The authenticated proposals of the views around the current one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_kernel::Verified;
use kiravale_types::{Digest, ValidatorIndex, View, Vote, VoteKind};

use crate::dissemination::Environment;
use crate::{BftProposal, FetchItem, Message, Recipient};

#[derive(Default)]
pub(super) struct Proposals {
    /// The first proposal of each validator in each view.
    views: BTreeMap<View, BTreeMap<ValidatorIndex, Candidate>>,
}

struct Candidate {
    proposal: Verified<BftProposal>,
    arrived_at: Duration,
    /// D1: whether it is an own proposal that is not durable yet, which no peer may get.
    is_unreleased: bool,
    /// Invalid, or its proposer equivocated.
    is_rejected: bool,
}

impl Proposals {
    /// Authenticates and keeps a proposal that `from` sent or relayed.
    pub fn insert(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        proposal: Arc<BftProposal>,
    ) {
        let BftProposal { head, vote, .. } = *proposal;
        let candidates = self.views.entry(View(vote.body.round)).or_default();
        let mut known = candidates.get_mut(&vote.signer);
        if let Some(known) = &mut known
            && (known.is_rejected || known.proposal.vote.body == vote.body)
        {
            known.is_unreleased &= from != env.config.own_index;
            return;
        }
        let verified = Verified::verify_proposal(env.get_committee(), proposal);
        let Some(proposal) = env.require_verified(from, verified) else { return };
        env.fetcher.complete(&FetchItem::Proposal(Vote {
            kind: VoteKind::Notarize,
            digest: head,
            ..vote.body
        }));
        if let Some(known) = known {
            env.count_branch("proposer_equivocated");
            env.report_faulty(vote.signer);
            known.is_rejected = true;
            // Both proposals together show every peer that the view is split.
            env.send(Recipient::All, Message::BftProposal(known.proposal.to_shared()));
            env.send(Recipient::All, Message::BftProposal(proposal.to_shared()));
            return;
        }
        let is_rejected = !proposal.is_block_attributable(env.get_committee());
        let (arrived_at, is_unreleased) = (env.get_time(), false);
        candidates
            .insert(vote.signer, Candidate { proposal, arrived_at, is_unreleased, is_rejected });
    }

    /// Keeps a proposal that this validator has just signed, so that its vote shares the proposal's sync.
    pub fn insert_unreleased(&mut self, env: &mut Environment, proposal: Arc<BftProposal>) {
        let (view, proposer) = (proposal.get_views().1, proposal.vote.signer);
        self.insert(env, proposer, proposal);
        if let Some(candidate) = self.views.get_mut(&view).and_then(|it| it.get_mut(&proposer)) {
            candidate.is_unreleased = true;
        }
    }

    /// Returns the proposal of `proposer` for `view`, unless it is rejected.
    pub fn get(&self, view: View, proposer: ValidatorIndex) -> Option<&Verified<BftProposal>> {
        let candidate = self.views.get(&view)?.get(&proposer)?;
        (!candidate.is_rejected).then_some(&candidate.proposal)
    }

    /// Returns when the proposal of `proposer` for `view` arrived, even if it is rejected.
    pub fn get_arrival(&self, view: View, proposer: ValidatorIndex) -> Option<Duration> {
        Some(self.views.get(&view)?.get(&proposer)?.arrived_at)
    }

    pub fn is_rejected(&self, view: View, proposer: ValidatorIndex) -> bool {
        self.get_arrival(view, proposer).is_some() && self.get(view, proposer).is_none()
    }

    pub fn reject(&mut self, view: View, proposer: ValidatorIndex) {
        if let Some(candidate) = self.views.get_mut(&view).and_then(|view| view.get_mut(&proposer))
        {
            candidate.is_rejected = true;
        }
    }

    /// Omits the unreleased ones.
    pub fn find_by_head(
        &self,
        view: View,
        head: Digest,
    ) -> impl Iterator<Item = &Verified<BftProposal>> {
        let candidates = self.views.get(&view).into_iter().flat_map(BTreeMap::values);
        candidates
            .filter(|candidate| !candidate.is_unreleased)
            .map(|candidate| &candidate.proposal)
            .filter(move |proposal| proposal.head == head)
    }

    /// Returns whether any proposal for `view` or a later one is known.
    pub fn has_proposal_since(&self, view: View) -> bool {
        self.views.range(view..).any(|(_, proposals)| !proposals.is_empty())
    }

    pub fn count_items(&self) -> usize {
        self.views.values().map(BTreeMap::len).sum()
    }

    /// Forgets the views below `view`.
    pub fn prune(&mut self, view: View) {
        self.views = self.views.split_off(&view);
    }
}
