//! B3, C10: when this validator gives up a term. A local opinion can only make that earlier.

use std::time::Duration;

use kiravale_types::{ValidatorSet, VoteKind};

use super::Bft;
use super::validation::is_header_voter;
use crate::instance::Context;

impl Bft {
    pub(super) fn poll_nullify(&mut self, context: &mut Context) {
        if context.voter.can_cast(VoteKind::Nullify, self.epoch, self.current.view.0)
            && let Some(reason) = self.find_nullify_reason(context)
        {
            context.env.count_branch(reason);
            context.voter.vote_nullify(&mut context.env, self.epoch, self.current.view);
        }
    }

    /// Returns the name of the first reason to give up the term.
    fn find_nullify_reason(&mut self, context: &mut Context) -> Option<&'static str> {
        if !self.has_remaining_quorum(context) {
            return Some("nullify_joined");
        }
        // Its download delays what it hears, and a quorum that needs it would follow its vote.
        if is_header_voter(context) {
            return None;
        }
        let start_at = self.term.entered_at + self.backoff.get_term_delay(&context.env);
        if let Some(reason) = self.find_leader_failure(context)
            && context.env.is_due(start_at)
        {
            return Some(reason);
        }
        // D4: the quorum may need this validator, which can vote notarize only in the next term.
        let is_excluded = self.get_last_notarize_vote(context).is_none()
            && !context.voter.can_cast(VoteKind::Notarize, self.epoch, self.current.view.0);
        if is_excluded && self.current.pending_since.is_some() && !self.has_given_up(context) {
            return Some("nullify_after_rejoin");
        }
        let deadline = self.compute_deadline(context)?;
        context.env.is_due(deadline).then(|| {
            context.lanes.handle_missed_deadline(&context.env);
            "nullify_timeout"
        })
    }

    /// Returns whether the validators that have not given up can still finalize in this term.
    fn has_remaining_quorum(&self, Context { env, .. }: &Context) -> bool {
        let (peers, quorum) = (&env.peers, env.get_committee().get_quorum());
        let voters: ValidatorSet =
            peers.get_alive().iter().filter(|&it| peers.is_voting(it)).collect();
        let reachable = [voters, peers.get_alive()].into_iter().find(|it| it.len() >= quorum);
        let reachable =
            reachable.unwrap_or_else(|| env.get_committee().iter_validators().collect());
        let nullify_voters = self.certificates.get_nullify_voters(self.current.view);
        reachable.difference(nullify_voters).len() >= quorum
    }

    /// A leader that has resigned or is silent still completes the views that it has proposed.
    fn find_leader_failure(&self, context: &Context) -> Option<&'static str> {
        let Context { env, lanes, .. } = context;
        let (view, leader) = (self.current.view, self.term.leader);
        let has_work = self.current.pending_since.is_some() || lanes.has_uncommitted_batch();
        let has_resigned = self.certificates.get_nullify_voters(view).contains(leader)
            && self.get_last_notarize_vote(context).is_none();
        if has_resigned && !self.is_leader_uncertain(context) {
            Some("nullify_leader_resigned")
        } else if !has_work {
            None
        } else if self.proposals.is_rejected(view, leader) {
            Some("nullify_proposal_rejected")
        } else if self.is_leader_uncertain(context) {
            None
        } else if self.is_leader_excluded(context) {
            Some("nullify_leader_excluded")
        } else if self.select_proposal(context, view).is_some() {
            None
        } else if env.peers.is_stopping(leader) || env.peers.is_behind(leader) {
            Some("nullify_leader_resigned")
        } else {
            let is_silent = env.peers.has_quorum() && !env.peers.get_healthy().contains(leader);
            is_silent.then_some("nullify_leader_silent")
        }
    }

    /// Returns when the view, or older pending work, is overdue. For the latter, no time before the term or
    /// without a quorum counts.
    fn compute_deadline(&mut self, context: &Context) -> Option<Duration> {
        let (env, view) = (&context.env, self.current.view);
        let batch_since = self.update_batch_age(context);
        let has_voted = self.get_last_notarize_vote(context).is_some();
        let timeout = self.backoff.get_timeout(env, has_voted);
        let is_first_view = self.term.follows_failure && view == self.terms.get_first_view(view);
        // Colluders can notarize a block of which only m - f honest validators hold the batches.
        if is_first_view && self.get_notarized_state(context).is_none() {
            self.term.started_at = env.get_time().min(self.term.entered_at + timeout / 2);
        }
        let pending_since = self.current.pending_since?.max(self.term.started_at);
        let proposal = self.select_proposal(context, view);
        // The proposal is the first of three steps, and an empty one needs no data.
        if proposal.is_none() && is_first_view && !self.backoff.has_excess_failures(env) {
            return Some(pending_since + timeout / 2 + env.timing.get_vote_delay());
        }
        let proposed_at = proposal.and_then(|it| self.proposals.get_arrival(view, it.vote.signer));
        let times =
            [proposed_at, self.unfinalized_since, self.get_seal_since(context), batch_since];
        let start = self.term.started_at.max(env.peers.get_quorum_since().unwrap_or(pending_since));
        let times = times.into_iter().flatten().map(|since| since.max(start));
        Some(times.fold(pending_since, Duration::min) + timeout)
    }

    /// Returns the time from which the oldest batch that a majority holds and no notarized block orders
    /// counts. A leader may inherit a backlog, and must only keep it from growing by a deadline.
    fn update_batch_age(&mut self, context: &Context) -> Option<Duration> {
        let Context { env, lanes, chain, .. } = context;
        if !env.peers.has_quorum() {
            self.term.min_batch_age = Duration::MAX;
            return None;
        }
        // The inputs show what a block orders, so a leader gains nothing by delaying the builds.
        let head = self.notarized_head.unwrap_or(chain.get_committed().head);
        let (state, tips) = chain.tree.collect_unbuilt_tips(head)?;
        let since = lanes.get_oldest_unordered_time(&state.cut, &tips);
        let age = since.map_or(Duration::ZERO, |since| env.get_time().saturating_sub(since));
        self.term.min_batch_age = self.term.min_batch_age.min(age);
        Some(since? + self.term.min_batch_age)
    }

    /// S3: returns since when a seal has been due that the leader has not proposed.
    fn get_seal_since(&self, context: &Context) -> Option<Duration> {
        let voted = self.get_last_notarize_vote(context).map(|vote| vote.digest);
        let state = match voted {
            Some(head) => context.chain.tree.get_state(&head),
            None => self.get_notarized_state(context),
        };
        context
            .switch_policy
            .get_seal_due_since()
            .filter(|_| state.is_some_and(|it| it.epoch == self.epoch))
    }
}
