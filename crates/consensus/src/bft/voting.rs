//! B2, B3, B6, B7, B9: which proposal gets this validator's notarize vote, and when it votes finalize
//! or nullify.

use kiravale_kernel::Verified;
use kiravale_types::{BatchId, ChainState, ValidatorSet, View, Vote, VoteKind};

use super::Bft;
use super::validation::ValidProposal;
use super::views::get_batch_deadline;
use crate::BftProposal;
use crate::dissemination::Environment;
use crate::instance::Context;
use crate::policy::SYNCS_PER_COMMIT;
use crate::readiness::{NotReady, Readiness};

impl Bft {
    pub(super) fn poll_voter(&mut self, context: &mut Context) {
        if !self.current.is_open {
            while self.vote_for_leader(context) {}
        } else if context.voter.can_cast(VoteKind::Notarize, self.epoch, self.current.view.0) {
            self.vote_in_open_view(context);
        }
        if context.voter.can_cast(VoteKind::Nullify, self.epoch, self.current.view.0)
            && let Some(reason) = self.find_nullify_reason(context)
        {
            context.env.count_branch(reason);
            context.voter.vote_nullify(&mut context.env, self.epoch, self.current.view);
        }
    }

    /// B2.
    pub(super) fn vote_finalize(&self, Context { env, voter, .. }: &mut Context) {
        for notarization in self.certificates.iter_unfinalized() {
            voter.vote_finalize(env, &self.certificates, View(notarization.body.round));
        }
    }

    /// Returns whether it voted. After its nullify vote, a validator votes in no later view of the
    /// term. If a quorum needs it, the pipeline then stops, and all give up the same view.
    fn vote_for_leader(&mut self, context: &mut Context) -> bool {
        let view = self.get_voting_view(context);
        let nullify_vote = context.voter.get_last_vote(VoteKind::Nullify, self.epoch);
        let is_abstaining = context.voter.has_binding_nullify_vote(self.epoch, view)
            && nullify_vote.is_some_and(|vote| vote.round < view.0);
        if !is_abstaining
            && context.voter.can_cast(VoteKind::Notarize, self.epoch, view.0)
            && !self.proposals.get_proposers(view).is_empty()
            && let Some(leader) = self.current.leader
            && let Some(proposal) = self.proposals.get(view, leader).cloned()
            && let Ok(valid) = self.evaluate_proposal(context, &proposal)
        {
            return self.vote_notarize(context, &proposal, valid);
        }
        false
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
            env.peers.get_healthy().difference(self.current.failed_leader.into_iter().collect())
        };
        let is_complete = proposers.len() >= env.get_committee().get_quorum()
            && awaited.difference(proposers).is_empty();
        // A distant validator stops collecting once nearer ones have voted, or they would give up.
        let leading_count =
            self.certificates.get_notarize_votes().get_leading_count(self.current.view.0);
        // So does one that could not propose until the others had collected.
        let is_proposer_late = self
            .current
            .pending_since
            .is_some_and(|since| since + collection_timeout <= started_at);
        let is_complete = is_complete
            || leading_count >= env.get_committee().get_weak_quorum()
                && (self.timeouts.has_open_view_failed() || is_proposer_late);
        // Most proposals arrive in the first half, and each new lowest one costs a build.
        if !is_complete && !env.is_due(started_at + collection_timeout / 2) {
            return;
        }
        let is_data_late = env.is_due(started_at + self.timeouts.get_data_timeout(env));
        // The sequencer may have hidden its blocks from some validators, which fetch them before they
        // propose. A proposal that arrives after some have voted would split the vote. The wait counts
        // from the abort, so that all stop at the same time. A late proposer then waits for their votes.
        let starved_timeout = self.timeouts.get_data_timeout(env)
            + env.timing.common_round_trip * u32::from(is_proposer_late);
        let is_awaiting_starved = self.handover.is_some()
            && self.current.view == View(1)
            && !env.is_due(self.current.leading_since + starved_timeout);
        // A quorum of honest validators proposes, and the slowest may have the lowest output.
        let is_collected = is_complete
            || is_data_late
            || env.is_due(started_at + collection_timeout)
                && ((proposers.len() >= env.get_committee().get_quorum() && !is_awaiting_starved)
                    || leading_count >= env.get_committee().get_weak_quorum()
                    || self.get_leader_proposal().is_some_and(|it| it.vrf_proof.is_none()));
        // Only a few validators found work overdue, and the others follow the leader.
        if self.proposals.count_open(self.current.view) < env.get_committee().get_quorum()
            && let Some(proposal) = self.get_leader_proposal()
            && !is_data_late
        {
            if let Ok(valid) = self.evaluate_proposal(context, &proposal)
                && is_collected
            {
                self.vote_notarize(context, &proposal, valid);
            }
            return;
        }
        let input = self.get_vrf_input(self.current.view);
        // Voters may also disagree on who is faulty, so only the first open view passes those over.
        let is_excluded = |&proposer: &_| {
            !self.timeouts.has_open_view_failed()
                && (context.env.peers.is_ignored(proposer)
                    || self.current.failed_leader == Some(proposer))
        };
        let mut excluded: ValidatorSet = proposers.iter().filter(is_excluded).collect();
        while let Some(proposal) = self.proposals.find_lowest(&mut context.env, &input, excluded) {
            match self.evaluate_proposal(context, &proposal) {
                // The others have voted without this proposal, which may be a late own one.
                Ok(_) if self.is_outvoted(&context.env, &proposal) => {
                    excluded.insert(proposal.vote.signer);
                }
                Ok((_, built)) if self.is_censoring(context, &proposal, &built) => {
                    excluded.insert(proposal.vote.signer);
                }
                Ok(valid) if is_collected => {
                    self.vote_notarize(context, &proposal, valid);
                    return;
                }
                Err(NotReady::Invalid) => {}
                Err(NotReady::Pending)
                    if (is_data_late
                        || (is_collected
                            && (self.is_outvoted(&context.env, &proposal)
                                || !has_known_holders(context, &proposal))))
                        && !context.chain.tree.is_building(&proposal.head) =>
                {
                    excluded.insert(proposal.vote.signer);
                }
                _ => return,
            }
        }
        self.current.has_no_candidate = is_collected;
    }

    /// Returns whether an honest validator has voted for another head, and none is known to have
    /// voted for `proposal`. It then lacks the vote of an honest validator.
    fn is_outvoted(&self, env: &Environment, proposal: &BftProposal) -> bool {
        let (votes, threshold) =
            (self.certificates.get_notarize_votes(), env.get_committee().get_weak_quorum());
        let vote = Vote { kind: VoteKind::Notarize, digest: proposal.head, ..proposal.vote.body };
        votes.count_votes(&vote) < threshold && votes.get_leading_count(vote.round) >= threshold
    }

    /// B6: returns whether `proposal` leaves out what an honest proposer holds, and has no honest vote.
    /// `built` is the state at its head.
    fn is_censoring(&self, context: &Context, proposal: &BftProposal, built: &ChainState) -> bool {
        let Context { env, lanes, chain, evidence, .. } = context;
        let vote = Vote { kind: VoteKind::Notarize, digest: proposal.head, ..proposal.vote.body };
        // Voters may disagree on what is pending, so the rule does not apply after a failed open view.
        if self.timeouts.has_open_view_failed()
            || self.is_chain_closed(context, built)
            || self.certificates.get_notarize_votes().has_honest_vote(env, &vote)
        {
            return false;
        }
        let get_time = |age| self.current.leading_since.saturating_sub(age);
        let (tips, deadline) = (get_tips(proposal), env.timing.commit_timeout);
        // Faulty owners can hide f lanes from an honest proposer, but not for a whole deadline (F5).
        let is_omitting_most_lanes =
            lanes.count_omitted_lanes(&built.cut, tips, get_time(deadline / 2))
                > tips.len().max(env.get_committee().get_fault_limit());
        // An honest proposer may follow another fork of an equivocating owner.
        let accused = evidence.get_accused().union(chain.get_committed().get_flagged());
        let owners =
            ValidatorSet::from_iter(env.get_committee().iter_validators()).difference(accused);
        let parent_head =
            proposal.block.as_ref().map_or(proposal.head, |block| block.header.parent);
        is_omitting_most_lanes
            || chain.tree.get_state(&parent_head).is_some_and(|parent| {
                lanes.is_pending_batch_omitted(
                    env,
                    (parent, &built.cut),
                    owners,
                    get_time(deadline),
                )
            })
    }

    /// Ignores an early proposal (B9) on a view that has been nullified instead of notarized.
    fn get_leader_proposal(&self) -> Option<Verified<BftProposal>> {
        let proposal = self.proposals.get(self.current.view, self.current.leader?)?;
        let is_obsolete = self.certificates.get_nullification(proposal.parent_view).is_some()
            && self.certificates.get_notarization(proposal.parent_view).is_none()
            && proposal.vrf_proof.is_none();
        (!is_obsolete).then(|| proposal.clone())
    }

    /// Checks `proposal`, and rejects it permanently if it is invalid.
    fn evaluate_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Verified<BftProposal>,
    ) -> Readiness<ValidProposal> {
        let (view, result) =
            (View(proposal.vote.body.round), self.check_proposal(context, proposal));
        if result == Err(NotReady::Invalid) {
            context.env.count_branch("proposal_rejected");
            self.proposals.reject(view, proposal.vote.signer);
        } else if view == self.current.view && context.chain.tree.is_building(&proposal.head) {
            self.current.progressed_at = context.env.get_time();
        }
        result
    }

    /// Returns whether the kernel cast the vote.
    fn vote_notarize(
        &mut self,
        context: &mut Context,
        proposal: &BftProposal,
        (justified, built): ValidProposal,
    ) -> bool {
        let view = View(proposal.vote.body.round);
        if !context.voter.vote_notarize(&mut context.env, justified, &built) {
            return false;
        }
        if view == self.current.view {
            self.current.selected_proposer = Some(proposal.vote.signer);
            self.current.progressed_at = context.env.get_time();
        } else {
            context.env.count_branch("vote_pipelined");
        }
        if proposal.vote.signer == context.env.config.own_index {
            // The proposer can now extend this block.
            context.env.request_poll();
        }
        true
    }

    /// B3, B5: returns the name of the first reason to give up the term.
    fn find_nullify_reason(&mut self, context: &mut Context) -> Option<&'static str> {
        let (view, has_voted) = (self.current.view, self.get_last_notarize_vote(context).is_some());
        let has_nullified = context.voter.has_binding_nullify_vote(self.epoch, view);
        // D4: the quorum may need this validator, which can vote notarize only in the next term.
        let is_excluded =
            !has_voted && !context.voter.can_cast(VoteKind::Notarize, self.epoch, view.0);
        let is_syncing = context.voter.iter_unreleased().any(|(_, kind)| kind == VoteKind::Propose);
        // Voters do not tell one another that they hold the batches of a block.
        let voted_head = context
            .voter
            .get_last_vote(VoteKind::Notarize, self.epoch)
            .filter(|vote| vote.round >= self.terms.get_first_view(view).0)
            .map(|vote| vote.digest);
        let notarized = self.get_notarized_state(context);
        let block_since = voted_head
            .and_then(|head| context.chain.tree.get_oldest_arrival(head, notarized.header.height));
        let block_deadline = block_since.and_then(|since| {
            let delay = context.env.timing.get_bft_delay();
            context.env.get_commit_deadline(since.max(self.current.leading_since) + delay)
        });
        let batch_deadline = get_batch_deadline(context, notarized, self.current.leading_since)
            .into_iter()
            .chain(block_deadline)
            .min();
        let env = &mut context.env;
        // Without the validators that have given up, no quorum is left to finalize in this term.
        let reachable = if env.peers.has_quorum() {
            env.peers.get_alive()
        } else {
            env.get_committee().iter_validators().collect()
        };
        let nullify_voters = self.certificates.get_nullify_voters(view);
        if reachable.difference(nullify_voters).len() < env.get_committee().get_quorum() {
            return Some("nullify_joined");
        }
        let leader = self.current.leader.filter(|_| !self.current.is_open);
        if !has_voted && leader.is_some_and(|leader| nullify_voters.contains(leader)) {
            return Some("nullify_leader_resigned");
        }
        let is_batch_overdue =
            !self.current.is_open && batch_deadline.is_some_and(|it| env.is_due(it));
        if (self.current.is_work_overdue || is_batch_overdue) && !has_nullified {
            context.lanes.handle_missed_deadline(env);
            return Some("nullify_work_overdue");
        }
        // The term then ends while a quorum announces the batch, and not half a round trip later.
        let is_leader_stalled = leader
            .is_some_and(|it| env.peers.is_stalled(it) && self.proposals.get(view, it).is_none());
        if is_leader_stalled && env.peers.has_quorum() && context.lanes.has_uncommitted_batch() {
            return Some("nullify_leader_silent");
        }
        let pending_since = self.current.pending_since?;
        if is_excluded && !has_nullified {
            return Some("nullify_after_rejoin");
        }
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
        if self.current.has_no_candidate && !has_voted {
            return Some("nullify_no_candidate");
        }
        if let Some(deadline) = self.current.handover_deadline.filter(|_| !self.current.is_open) {
            // B7: an open view would need the same slow quorum for the histories and for each vote.
            let delay = env.timing.get_vote_delay() + env.timing.get_excess_round_trip();
            return env
                .is_due(deadline + SYNCS_PER_COMMIT * delay + env.timing.get_bft_delay())
                .then_some("nullify_handover_late");
        }
        let started_at = pending_since.max(self.current.progressed_at);
        let mut deadline = started_at + self.timeouts.get_step_timeout(env, has_voted);
        if self.current.is_open {
            // The timeout does not count the fsync of this validator's proposal.
            let collection_started_at =
                self.current.collection_started_at.or((!is_syncing).then_some(started_at))?;
            // Other voters may wait for the data of the lowest proposal, and their votes must arrive.
            let data_timeout = self.timeouts.get_data_timeout(env);
            let vote_delay = env.timing.common_round_trip;
            deadline = deadline.max(collection_started_at + data_timeout + vote_delay);
        }
        env.is_due(deadline).then_some("nullify_timeout")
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

/// An honest proposer of an open view names only available tips, which f + 1 honest validators have
/// announced to everyone.
fn has_known_holders(context: &Context, proposal: &BftProposal) -> bool {
    let threshold = context.env.get_committee().get_weak_quorum();
    get_tips(proposal).iter().all(|tip| context.lanes.count_holders(tip) >= threshold)
}

fn get_tips(proposal: &BftProposal) -> &[BatchId] {
    proposal.block.as_ref().map_or(&[], |block| &block.inputs.tips)
}
