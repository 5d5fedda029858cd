//! B2, B3, B6, B7: which proposal gets this validator's notarize vote, and when it votes nullify.

use std::sync::Arc;

use kiravale_types::{Digest, ValidatorSet, VoteKind};

use super::Bft;
use crate::BftProposal;
use crate::environment::Environment;
use crate::instance::Context;
use crate::readiness::{NotReady, Readiness};
use crate::voter::Attachment;

impl Bft {
    pub(super) fn poll_voter(&mut self, context: &mut Context) {
        let round = self.current.view.0;
        if context.voter.can_cast(VoteKind::Notarize, self.epoch, round) {
            if self.current.is_open {
                self.vote_in_open_view(context);
            } else if let Some(proposal) = self.get_leader_proposal()
                && self.evaluate_proposal(context, &proposal).is_ok()
            {
                self.vote_notarize(context, &proposal);
            }
        }
        if context.voter.can_cast(VoteKind::Nullify, self.epoch, round)
            && let Some(reason) = self.find_nullify_reason(&mut context.env)
        {
            context.env.count_branch(reason);
            let vote = self.build_vote(VoteKind::Nullify, Digest::ZERO);
            context.voter.cast(&mut context.env, vote, Attachment::None);
        }
    }

    /// B6: collects proposals, then votes for the valid one with the lowest VRF output.
    fn vote_in_open_view(&mut self, context: &mut Context) {
        let env = &mut context.env;
        let proposers = self.proposals.get_proposers(self.current.view);
        // An honest proposal marks the start, so the time to build a backlog is not counted.
        if proposers.contains(env.config.own_index)
            || proposers.len() >= env.get_committee().get_quorum()
        {
            self.current.collection_started_at.get_or_insert(env.get_time());
        }
        let Some(started_at) = self.current.collection_started_at else { return };
        let collection_timeout = self.timeouts.get_exchange_timeout(env);
        // Voters may disagree on who is healthy, so after a failed open view they wait for the relays.
        let awaited = if self.timeouts.has_open_view_failed() {
            env.get_committee().iter_validators().collect()
        } else {
            env.peers.get_healthy()
        };
        let is_complete = proposers.len() >= env.get_committee().get_quorum()
            && awaited.difference(proposers).is_empty();
        // A distant validator stops collecting once nearer ones have voted, or they would give up.
        let leading_count =
            self.certificates.get_notarize_votes().get_leading_count(self.current.view.0);
        let is_complete = is_complete
            || leading_count >= env.get_committee().get_weak_quorum()
                && self.timeouts.has_open_view_failed();
        // Most proposals arrive in the first half, and each new lowest one costs a build.
        if !is_complete && !env.is_due(started_at + collection_timeout / 2) {
            return;
        }
        let is_collected = is_complete || env.is_due(started_at + collection_timeout);
        let is_data_late = env.is_due(started_at + 3 * collection_timeout);
        // Only a few validators found work overdue, and the others follow the leader.
        if self.proposals.count_open(self.current.view) < env.get_committee().get_quorum()
            && let Some(proposal) = self.get_leader_proposal()
            && !is_data_late
        {
            if self.evaluate_proposal(context, &proposal).is_ok() && is_collected {
                self.vote_notarize(context, &proposal);
            }
            return;
        }
        let input = self.get_vrf_input(self.current.view);
        // Voters may also disagree on who is faulty, so only the first open view passes those over.
        let is_excluded = |&proposer: &_| {
            !self.timeouts.has_open_view_failed() && context.env.peers.is_ignored(proposer)
        };
        let mut excluded: ValidatorSet = proposers.iter().filter(is_excluded).collect();
        while let Some(proposal) = self.proposals.find_lowest(&mut context.env, &input, excluded) {
            match self.evaluate_proposal(context, &proposal) {
                Ok(()) if is_collected => return self.vote_notarize(context, &proposal),
                Err(NotReady::Invalid) => {}
                Err(NotReady::Pending)
                    if (is_data_late
                        || (is_collected && self.is_outvoted(&context.env, &proposal)))
                        && !context.chain.tree.is_building(&proposal.head) =>
                {
                    excluded.insert(proposal.vote.signer);
                }
                _ => return,
            }
        }
    }

    /// Returns whether an honest validator has voted for another head, and none is known to have
    /// voted for `proposal`. Its data is then not worth waiting for.
    fn is_outvoted(&self, env: &Environment, proposal: &BftProposal) -> bool {
        let (votes, threshold) =
            (self.certificates.get_notarize_votes(), env.get_committee().get_weak_quorum());
        let vote = self.build_vote(VoteKind::Notarize, proposal.head);
        votes.count_votes(&vote) < threshold && votes.get_leading_count(vote.round) >= threshold
    }

    fn get_leader_proposal(&self) -> Option<Arc<BftProposal>> {
        self.proposals.get(self.current.view, self.current.leader?).cloned()
    }

    /// Checks `proposal`, and rejects it for good if it is invalid.
    fn evaluate_proposal(
        &mut self,
        context: &mut Context,
        proposal: &BftProposal,
    ) -> Readiness<()> {
        let result = self.check_proposal(context, proposal);
        if result == Err(NotReady::Invalid) {
            context.env.count_branch("proposal_rejected");
            self.proposals.reject(self.current.view, proposal.vote.signer);
        } else if context.chain.tree.is_building(&proposal.head) {
            self.current.progressed_at = context.env.get_time();
        }
        result
    }

    fn vote_notarize(&mut self, context: &mut Context, proposal: &BftProposal) {
        let vote = self.build_vote(VoteKind::Notarize, proposal.head);
        context.voter.cast(&mut context.env, vote, Attachment::None);
        self.current.selected_proposer = Some(proposal.vote.signer);
        self.current.progressed_at = context.env.get_time();
    }

    /// B3, B5: returns the name of the first reason to give up the view.
    fn find_nullify_reason(&mut self, env: &mut Environment) -> Option<&'static str> {
        let view = self.current.view;
        if self.certificates.get_nullify_voters(view).len() >= env.get_committee().get_weak_quorum()
        {
            return Some("nullify_joined");
        }
        let pending_since = self.current.pending_since?;
        let leader = self.current.leader.filter(|_| !self.current.is_open);
        let proposer = self.current.selected_proposer.or(leader);
        if proposer.is_some_and(|proposer| self.proposals.is_rejected(view, proposer)) {
            return Some("nullify_proposal_rejected");
        }
        if let Some(leader) = leader
            && !env.peers.get_healthy().contains(leader)
            && self.proposals.get(view, leader).is_none()
            && env.peers.has_quorum()
        {
            return Some("nullify_leader_silent");
        }
        if self.is_vote_split(env) {
            return Some("nullify_vote_split");
        }
        let mut started_at = pending_since.max(self.current.progressed_at);
        let has_voted = self.current.selected_proposer.is_some();
        if self.current.is_open && !has_voted {
            started_at += 3 * self.timeouts.get_exchange_timeout(env);
        }
        env.is_due(started_at + self.timeouts.get_step_timeout(env, has_voted))
            .then_some("nullify_timeout")
    }

    /// Returns whether a quorum has voted, notarize or nullify, and the others cannot or do not
    /// complete a notarization.
    fn is_vote_split(&mut self, env: &mut Environment) -> bool {
        let (votes, round) = (self.certificates.get_notarize_votes(), self.current.view.0);
        let (voters, quorum) = (votes.get_voters(round), env.get_committee().get_quorum());
        if voters.union(self.certificates.get_nullify_voters(self.current.view)).len() < quorum {
            return false;
        }
        let split_at = *self.current.split_at.get_or_insert(env.get_time());
        let outstanding = env.peers.get_alive().difference(voters);
        let outstanding_count =
            outstanding.iter().filter(|&peer| !env.peers.is_ignored(peer)).count();
        votes.get_leading_count(round) + outstanding_count < quorum
            || env.is_due(split_at + self.timeouts.get_split_timeout(env))
    }
}
