//! B5: the proposer of a notarized view leads the rest of its term. The winner of an open view thus
//! replaces the scheduled leader, of which f in a row may be faulty.
//!
//! A notarization names only a head, and a faulty validator can propose the same head as another.

use std::time::Duration;

use kiravale_types::{Digest, ValidatorIndex, View, Vote, VoteKind};

use super::Bft;
use super::views::CurrentView;
use crate::FetchItem;
use crate::chain::Chain;
use crate::instance::Context;
use crate::policy::PROCESSING_MARGIN;

/// A notarized head that the validator followed in its view is not known to have proposed.
#[derive(Clone, Copy)]
pub(super) struct LeaderCheck {
    pub view: View,
    head: Digest,
    followed: Option<ValidatorIndex>,
    /// The proposal that the honest voters chose has one round trip from this time to arrive.
    started_at: Duration,
}

impl Bft {
    /// Returns the leader of the view after `view`, in which `head` is notarized, if it is known.
    pub(super) fn choose_next_leader(
        &mut self,
        context: &mut Context,
        view: View,
        head: Digest,
    ) -> Option<ValidatorIndex> {
        let CurrentView { selected_proposer, leader, is_open, .. } = self.current;
        let is_same_term = self.terms.get_term(view) == self.terms.get_term(self.current.view);
        let followed = if is_open { selected_proposer } else { leader }.filter(|_| is_same_term);
        let is_confirmed = self.proposals.find_by_head(view, head).any(|proposal| {
            context.env.peers.iter_succession(proposal.vote.signer).any(|it| Some(it) == followed)
        });
        let mut leader = followed;
        if !is_confirmed {
            let check = LeaderCheck { view, head, followed, started_at: context.env.get_time() };
            self.leader_check.get_or_insert(check);
            if self.is_draw_undecided() {
                return None;
            }
            leader = followed.or_else(|| self.find_proposer(context, check));
        }
        leader.filter(|&leader| can_lead(&context.chain, leader, head))
    }

    /// A4: a leader that stops passes its term on, from the first view for which it has not proposed.
    /// The deadlines run on, so faulty leaders gain no time by it.
    pub(super) fn follow_successor(&mut self, context: &mut Context) {
        let Some(leader) = self.current.leader.filter(|_| !self.current.is_open) else { return };
        let proposers = self.proposals.get_proposers(self.get_voting_view(context));
        let peers = &context.env.peers;
        let successor = peers
            .iter_succession(leader)
            .find(|&it| proposers.contains(it) || peers.get_successor(it).is_none());
        let head = context.chain.get_committed().head;
        if successor.is_some_and(|it| it != leader && can_lead(&context.chain, it, head)) {
            context.env.count_branch("leader_succeeded");
            context.env.request_poll();
            self.current.stopped_leader.get_or_insert(leader);
            self.current.leader = successor;
        }
    }

    /// Returns whether the leader depends on the proposals of the term's first view.
    pub(super) fn is_draw_undecided(&self) -> bool {
        self.leader_check.is_some_and(|check| check.view == self.terms.get_first_view(check.view))
    }

    /// Decides the leader once the proposal of the honest voters is held or late.
    pub(super) fn poll_leader_check(&mut self, context: &mut Context) {
        let Some(check @ LeaderCheck { view, head, .. }) = self.leader_check else { return };
        let vote =
            Vote { kind: VoteKind::Notarize, epoch: self.epoch, round: view.0, digest: head };
        // B6: an honest voter relays its choice before its vote.
        let is_relayed = self.is_draw_undecided()
            && self.certificates.get_notarize_votes().has_honest_vote(&context.env, &vote)
            && self.proposals.find_by_head(view, head).next().is_some();
        let due_at = check.started_at + context.env.timing.quorum_round_trip + PROCESSING_MARGIN;
        if is_relayed || context.env.is_due(due_at) {
            self.leader_check = None;
            let leader =
                self.find_proposer(context, check).or(self.current.leader).or(check.followed);
            self.current.leader = leader.filter(|&leader| can_lead(&context.chain, leader, head));
        } else if self.is_draw_undecided()
            && let Some(notarization) = self.certificates.get_notarization(view)
        {
            context.env.fetch(FetchItem::Proposal(vote), notarization.iter_signers().collect());
        }
    }

    /// Prefers the followed proposer, and then the lowest verified VRF output. Only a term's first view
    /// has VRF proofs.
    fn find_proposer(&self, context: &Context, check: LeaderCheck) -> Option<ValidatorIndex> {
        let LeaderCheck { view, head, followed, .. } = check;
        let mut proposals = Vec::from_iter(self.proposals.find_by_head(view, head));
        proposals.sort_by_cached_key(|proposal| {
            let (signer, output) =
                (proposal.vote.signer, proposal.vrf_proof.map(|it| it.get_output()));
            (
                Some(signer) != followed,
                self.proposals.is_rejected(view, signer),
                output.is_none(),
                output,
            )
        });
        let (committee, input) = (context.env.get_committee(), self.get_vrf_input(view));
        let proposal = proposals.into_iter().find(|proposal| {
            proposal.vrf_proof.is_none_or(|proof| {
                view == self.terms.get_first_view(view)
                    && committee.verify_vrf(proposal.vote.signer, &input, &proof)
            })
        });
        proposal.map(|proposal| proposal.vote.signer)
    }
}

/// Returns whether `validator` is neither flagged nor suspended after the block `head`.
fn can_lead(chain: &Chain, validator: ValidatorIndex, head: Digest) -> bool {
    let state = chain.tree.get_state(&head).unwrap_or(chain.get_committed());
    !state.get_flagged().union(state.registry.get_suspended()).contains(validator)
}
