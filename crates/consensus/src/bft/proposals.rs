//! The authenticated proposals of the views around the current one.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_kernel::Verified;
use kiravale_types::{Digest, ValidatorIndex, ValidatorSet, View, Vote, VoteKind, VrfInput};

use crate::dissemination::Environment;
use crate::{BftProposal, FetchItem, Message, Recipient};

#[derive(Default)]
pub(super) struct Proposals {
    /// The first proposal of each validator in each view.
    views: BTreeMap<View, BTreeMap<ValidatorIndex, Candidate>>,
}

struct Candidate {
    proposal: Verified<BftProposal>,
    /// The output of the unverified VRF proof.
    vrf_output: Option<Digest>,
    is_vrf_verified: bool,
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
        let known = candidates.get_mut(&vote.signer);
        if known
            .as_ref()
            .is_some_and(|known| known.is_rejected || known.proposal.vote.body == vote.body)
        {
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
        let vrf_output = proposal.vrf_proof.map(|proof| proof.get_output());
        candidates.insert(
            vote.signer,
            Candidate { proposal, vrf_output, is_vrf_verified: false, is_rejected },
        );
    }

    /// Returns the proposal of `proposer` for `view`, unless it is rejected.
    pub fn get(&self, view: View, proposer: ValidatorIndex) -> Option<&Verified<BftProposal>> {
        let candidate = self.views.get(&view)?.get(&proposer)?;
        (!candidate.is_rejected).then_some(&candidate.proposal)
    }

    pub fn is_rejected(&self, view: View, proposer: ValidatorIndex) -> bool {
        self.get_proposers(view).contains(proposer) && self.get(view, proposer).is_none()
    }

    pub fn reject(&mut self, view: View, proposer: ValidatorIndex) {
        if let Some(candidate) = self.views.get_mut(&view).and_then(|view| view.get_mut(&proposer))
        {
            candidate.is_rejected = true;
        }
    }

    pub fn get_proposers(&self, view: View) -> ValidatorSet {
        self.views.get(&view).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    /// Returns how many proposers consider `view` open.
    pub fn count_open(&self, view: View) -> usize {
        let candidates = self.views.get(&view).into_iter().flat_map(BTreeMap::values);
        candidates.filter(|candidate| candidate.vrf_output.is_some()).count()
    }

    pub fn find_by_head(
        &self,
        view: View,
        head: Digest,
    ) -> impl Iterator<Item = &Verified<BftProposal>> {
        let candidates = self.views.get(&view).into_iter().flat_map(BTreeMap::values);
        candidates
            .map(|candidate| &candidate.proposal)
            .filter(move |proposal| proposal.head == head)
    }

    /// B6: returns the proposal with the lowest verified VRF output, apart from those of `excluded`.
    /// It relays each new lowest one, so that one stalled link does not split the vote.
    pub fn find_lowest(
        &mut self,
        env: &mut Environment,
        input: &VrfInput,
        excluded: ValidatorSet,
    ) -> Option<Verified<BftProposal>> {
        let candidates = self.views.get_mut(&input.view)?;
        loop {
            let eligible = candidates.iter_mut().filter(|(proposer, candidate)| {
                !candidate.is_rejected
                    && candidate.vrf_output.is_some()
                    && !excluded.contains(**proposer)
            });
            let (&proposer, lowest) = eligible.min_by_key(|(_, candidate)| candidate.vrf_output)?;
            if !lowest.is_vrf_verified {
                let is_valid =
                    env.get_committee().verify_vrf(proposer, input, &lowest.proposal.vrf_proof?);
                if !env.require_valid(proposer, is_valid) {
                    lowest.is_rejected = true;
                    continue;
                }
                lowest.is_vrf_verified = true;
                env.send(Recipient::All, Message::BftProposal(lowest.proposal.to_shared()));
            }
            return Some(lowest.proposal.clone());
        }
    }

    pub fn count_items(&self) -> usize {
        self.views.values().map(BTreeMap::len).sum()
    }

    /// Forgets the views below `view`.
    pub fn prune(&mut self, view: View) {
        self.views = self.views.split_off(&view);
    }
}
