//! B2, B9, C1, C2: which proposals get this validator's votes and attestations.

use kiravale_kernel::Verified;
use kiravale_types::{View, VoteKind};

use super::Bft;
use super::validation::is_header_voter;
use crate::BftProposal;
use crate::instance::Context;
use crate::policy::{HEADER_VOTE_DELAY, MAX_HEADER_VOTE_LEAD};
use crate::readiness::{NotReady, Readiness};

/// Casts one vote or attestation for a proposal. It is pending if the kernel refuses.
type Step = fn(&mut Bft, &mut Context, &Verified<BftProposal>) -> Readiness<()>;

impl Bft {
    /// Attestations come first, because a notarize vote needs that of the previous view (C2).
    pub(super) fn poll_voter(&mut self, context: &mut Context) {
        while let Some(view) = self.find_unattested_view(context)
            && self.run_step(context, view, Self::attest_proposal)
        {}
        while let view = self.get_voting_view(context)
            && context.voter.can_cast(VoteKind::Notarize, self.epoch, view.0)
            && self.run_step(context, view, Self::vote_for_proposal)
        {}
    }

    /// B2. A finalize vote needs no data.
    pub(super) fn vote_finalize(&self, Context { env, voter, .. }: &mut Context) {
        for notarization in self.certificates.iter_unfinalized() {
            voter.vote_finalize(env, &self.certificates, View(notarization.round));
        }
    }

    /// C8: returns the leader's proposal for `view`, or else one that an honest validator has voted for.
    /// That validator knows another leader, so one of the two has computed it from an older state.
    pub(super) fn select_proposal(
        &self,
        context: &Context,
        view: View,
    ) -> Option<&Verified<BftProposal>> {
        let proposal = self.proposals.get(view, self.term.leader);
        proposal.filter(|_| !self.is_leader_excluded(context)).or_else(|| {
            let threshold = context.env.get_committee().get_weak_quorum();
            let heads = self.certificates.get_view_votes().iter_voted_heads(view, threshold);
            let mut proposals = heads.flat_map(|head| self.proposals.find_by_head(view, head));
            proposals.find(|proposal| !self.proposals.is_rejected(view, proposal.vote.signer))
        })
    }

    /// Returns the lowest view that has this validator's header vote, and lacks both its attestation and a
    /// notarization. A validator that stays slower than the majority therefore sends no attestations.
    fn find_unattested_view(&self, context: &Context) -> Option<View> {
        let attested_view = context.voter.get_last_attested(self.epoch).map(|it| it.view);
        let view = self.current.view.max(attested_view.unwrap_or_default().next());
        self.get_last_notarize_vote(context).filter(|vote| view.0 <= vote.round).map(|_| view)
    }

    /// Returns whether `step` has succeeded for the proposal of `view`, which it rejects permanently if
    /// that is invalid.
    ///
    /// After its nullify vote, a validator supports no later view of the term. If a quorum needs it, the
    /// pipeline then stops, and all give up the same view.
    fn run_step(&mut self, context: &mut Context, view: View, step: Step) -> bool {
        let nullify_vote = context.voter.get_last_vote(VoteKind::Nullify, self.epoch);
        let is_abstaining = context.voter.has_binding_nullify_vote(self.epoch, view)
            && nullify_vote.is_some_and(|vote| vote.round < view.0);
        let proposal = self.select_proposal(context, view).filter(|_| !is_abstaining);
        let Some(proposal) = proposal.cloned() else { return false };
        let result = step(self, context, &proposal);
        if result == Err(NotReady::Invalid) {
            context.env.count_branch("proposal_rejected");
            self.proposals.reject(view, proposal.vote.signer);
        }
        result.is_ok()
    }

    fn attest_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Verified<BftProposal>,
    ) -> Readiness<()> {
        let init_history = self.check_parent(context, proposal)?;
        let (justified, built) = self.check_block(context, proposal, init_history.as_deref())?;
        let is_cast = context.voter.attest_proposal(&mut context.env, justified, &built);
        is_cast.then(|| context.env.count_branch("attestation_sent")).ok_or(NotReady::Pending)
    }

    /// One notarize vote costs less than a header vote and an attestation, so a build gets a short time.
    fn vote_for_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Verified<BftProposal>,
    ) -> Readiness<()> {
        let (view, proposer) = (proposal.get_views().1, proposal.vote.signer);
        let init_history = self.check_parent(context, proposal)?;
        self.check_timestamp(context, proposal, init_history.is_some())?;
        let result = self.check_block(context, proposal, init_history.as_deref());
        let delay = HEADER_VOTE_DELAY * u32::from(!is_header_voter(context));
        let Context { env, chain, voter, .. } = context;
        let is_cast = match result {
            Ok((justified, built)) => voter.vote_notarize(env, justified, &built),
            Err(NotReady::Invalid) => return Err(NotReady::Invalid),
            Err(NotReady::Pending) => {
                let height = proposal.block.as_ref().map_or(0, |block| block.header.height.0);
                let arrived_at = self.proposals.get_arrival(view, proposer).unwrap_or_default();
                let justified =
                    voter.check_header(&self.certificates, proposal, init_history.as_deref())?;
                let is_cast = height <= chain.get_height().0 + MAX_HEADER_VOTE_LEAD
                    && env.is_due(arrived_at + delay)
                    && voter.vote_header(env, justified);
                is_cast.then(|| env.count_branch("header_vote_sent")).is_some()
            }
        };
        if is_cast && view != self.current.view {
            env.count_branch("vote_pipelined");
        }
        if is_cast && proposer == env.config.own_index {
            // The proposer can now extend this block.
            env.request_poll();
        }
        is_cast.then_some(()).ok_or(NotReady::Pending)
    }
}
