//! T2: finds two conflicting votes that have reached different validators.
//!
//! A slot has at most one certified digest, and no finalized view is nullified, so at least one of the
//! two votes lacks that digest.
//!
//! - A vote does not have its slot's certified digest, or the slot gets none within the deadline:
//!   report it to every peer, once and without its signature.
//! - A peer reports a vote that conflicts with a held one: send it the held one.
//! - A vote arrives after a peer's report of its signer and slot: report it whatever its digest.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::evidence::are_votes_conflicting;
use kiravale_types::{Digest, Height, Signed, ValidatorIndex, ValidatorSet, View, Vote, VoteKind};

use super::{Slot, VoteHistory, try_spend_budget};
use crate::chain::Chain;
use crate::dissemination::Environment;
use crate::{BftProposal, Message, Recipient, ReportedVote};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// The most votes in one report.
const MAX_REPORTED_VOTE_COUNT: usize = 64;
/// The encoded length of a [`ReportedVote`].
const REPORTED_VOTE_BYTES: f64 = 81.0;
/// The part of a link's control rate (L3) that reports may use.
const CONTROL_RATE_FRACTION: f64 = 0.1;

impl VoteHistory {
    /// Records this validator's own `vote`. A finalize vote names its view's notarized head.
    pub fn record_own_vote(&mut self, env: &Environment, vote: &Vote) {
        if vote.kind == VoteKind::Finalize
            && let Some(votes) = self.open_slot(env, (vote.epoch, vote.round, VoteKind::Notarize))
        {
            votes.notarized_head = Some(vote.digest);
        }
    }

    /// Sends the next report, if one is due and has a vote. It sets no timer, because heartbeats cause
    /// more frequent polls.
    pub fn poll_report(&mut self, env: &mut Environment, chain: &Chain) {
        // A validator that is behind knows no certified digest of the current rounds.
        if env.get_time() < self.report_at || env.peers.is_behind(env.config.own_index) {
            return;
        }
        self.report_at = env.get_time() + REPORT_INTERVAL;
        let rate = env.compute_control_rate() as f64 * CONTROL_RATE_FRACTION;
        let max_count = (rate * REPORT_INTERVAL.as_secs_f64() / REPORTED_VOTE_BYTES) as usize;
        let max_count = max_count.clamp(1, MAX_REPORTED_VOTE_COUNT);
        let slots = self.slots.iter().filter(|(_, votes)| !votes.unreported.is_empty());
        let slots = slots.map(|(&slot, _)| (slot, self.find_certified_digest(chain, slot)));
        let mut report = Vec::new();
        for (slot @ (epoch, round, kind), certified_digest) in Vec::from_iter(slots) {
            let Some(votes) = self.slots.get_mut(&slot) else { continue };
            let deadline = votes.unreported_since + env.timing.commit_timeout;
            if certified_digest.is_none() && env.get_time() < deadline {
                continue;
            }
            let mut signers_by_digest = BTreeMap::<Digest, ValidatorSet>::new();
            for signer in std::mem::take(&mut votes.unreported).difference(self.accused).iter() {
                if let Some((digest, _)) = votes.votes[signer.as_usize()]
                    && (Some(digest) != certified_digest || votes.disputed.contains(signer))
                {
                    signers_by_digest.entry(digest).or_default().insert(signer);
                }
            }
            for (digest, signers) in signers_by_digest {
                if report.len() < max_count {
                    let vote = Vote { kind, epoch, round, digest };
                    report.push(ReportedVote { vote, signers });
                } else {
                    votes.unreported = votes.unreported.union(signers);
                }
            }
        }
        if !report.is_empty() {
            env.count_branch("votes_reported");
            env.send(Recipient::All, Message::VoteReport(report));
        }
    }

    /// Sends `from` the held votes that conflict with those of its `report`.
    pub fn handle_report(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        report: &[ReportedVote],
    ) {
        if !env.require_valid(from, report.len() <= MAX_REPORTED_VOTE_COUNT) {
            return;
        }
        let mut budget_used_until = self.budget_used_until.remove(&from).unwrap_or_default();
        for &ReportedVote { vote, signers } in report {
            let signers = signers.difference(self.accused);
            for kind in vote.kind.iter_conflicting_kinds() {
                let Some(votes) = self.open_slot(env, (vote.epoch, vote.round, kind)) else {
                    continue;
                };
                votes.disputed = votes.disputed.union(signers);
                for signer in signers.iter() {
                    let Some(&Some((digest, signature))) = votes.votes.get(signer.as_usize())
                    else {
                        continue;
                    };
                    let held = Signed { body: Vote { kind, digest, ..vote }, signer, signature };
                    // The receiver would penalize this validator for a forged vote.
                    if are_votes_conflicting(&held.body, &vote)
                        && try_spend_budget(&mut budget_used_until, env)
                        && env.get_committee().verify(&held)
                    {
                        env.send(Recipient::One(from), Message::ConflictingVote(held));
                    }
                }
            }
        }
        self.budget_used_until.insert(from, budget_used_until);
    }

    /// Returns the digest of `slot` that every validator which knows one agrees on.
    fn find_certified_digest(&self, chain: &Chain, (epoch, round, kind): Slot) -> Option<Digest> {
        let get_notarized_head =
            || self.slots.get(&(epoch, round, VoteKind::Notarize))?.notarized_head;
        match kind {
            VoteKind::Accept | VoteKind::Commit => chain.get_recent_head(Height(round)),
            VoteKind::Notarize | VoteKind::Header | VoteKind::Finalize => get_notarized_head(),
            // Several proposals can name one head, so only a leader's block on the previous view counts.
            VoteKind::Propose => {
                let parent_view = View(round.checked_sub(1)?);
                Some(BftProposal::compute_digest(parent_view, get_notarized_head()?, true, None))
            }
            VoteKind::Abort | VoteKind::Nullify => None,
        }
    }
}
