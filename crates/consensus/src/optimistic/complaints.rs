//! A1: detects that the epoch misbehaves. A2: combines f + 1 complaints into an abort certificate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_kernel::Verified;
use kiravale_types::{
    AbortCertificate, Committee, Complaint, ComplaintCause, Epoch, Height, Signature, Signed,
    ValidatorIndex,
};

use crate::chain::Chain;
use crate::dissemination::Environment;
use crate::dissemination::peers::find_slow_peer_delay;
use crate::instance::Context;
use crate::policy::{
    BUILDS_PER_COMMIT, COMPLAINT_INTERVAL, COMPLAINT_LIFETIME, MAX_COMPLAINT_DELAY,
    MAX_PLANNED_STOP_COUNT, SLOW_DISK_BLOCK_COUNT, SLOW_DISK_TIMEOUT,
};
use crate::switch_policy::{can_replace_slow_sequencer, find_elected_delay};
use crate::{Message, Recipient, tally};

/// F5: since when the oldest uncommitted work of each kind has been pending.
#[derive(Default, Clone, Copy)]
pub(super) struct PendingWork {
    /// An available batch.
    pub batch_since: Option<Duration>,
    /// A proposal. Voters do not tell one another that they hold its batches.
    pub proposal_since: Option<Duration>,
    /// An available batch that no proposal names.
    pub unordered_since: Option<Duration>,
}

impl PendingWork {
    pub fn get_oldest(self) -> Option<Duration> {
        self.batch_since.into_iter().chain(self.proposal_since).min()
    }
}

#[derive(Default)]
pub(super) struct Complaints {
    /// The signature and arrival time of each validator's last complaint, per cause.
    received: BTreeMap<ComplaintCause, BTreeMap<ValidatorIndex, (Signature, Duration)>>,
    repeat_at: BTreeMap<ComplaintCause, Duration>,
    /// The time and committed height since which the sequencer has had a slow disk or slow links.
    slow_since: Option<(Duration, Height)>,
    /// The delay with which the sequencer was elected, if it declared itself slow.
    elected_delay: Duration,
    /// The arrival of the sequencer's last message when its speed was last evaluated.
    evaluated_until: Duration,
}

impl Complaints {
    pub fn new(chain: &Chain) -> Self {
        Self { elected_delay: find_elected_delay(chain).unwrap_or_default(), ..Self::default() }
    }

    pub fn insert(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        complaint: Signed<Complaint>,
    ) {
        let cause = complaint.body.cause;
        let is_in_range = !matches!(cause, ComplaintCause::ValidatorStalled(validator) | ComplaintCause::ValidatorFlagged(validator) | ComplaintCause::PlannedStop(validator) if !env.get_committee().contains(validator));
        if env.require_valid(from, complaint.signer == from && is_in_range) {
            self.received
                .entry(cause)
                .or_default()
                .insert(from, (complaint.signature, env.get_time()));
        }
    }

    /// Returns an abort certificate if f + 1 recent complaints have one cause.
    pub fn combine(
        &mut self,
        env: &mut Environment,
        epoch: Epoch,
    ) -> Option<Verified<AbortCertificate>> {
        let (now, threshold) = (env.get_time(), env.get_committee().get_weak_quorum());
        self.received.retain(|_, complaints| {
            complaints.retain(|_, (_, received_at)| now < *received_at + COMPLAINT_LIFETIME);
            !complaints.is_empty()
        });
        let mut candidates =
            self.received.iter_mut().filter(|(_, complaints)| complaints.len() >= threshold);
        candidates.find_map(|(&cause, complaints)| {
            let mut signatures =
                complaints.iter().map(|(&signer, &(signature, _))| (signer, signature)).collect();
            let verify = |committee: &Committee, combined| {
                Verified::verify_abort(committee, Arc::new(AbortCertificate::Complaints(combined)))
            };
            let combined =
                tally::combine(env, Complaint { epoch, cause }, &mut signatures, threshold, verify);
            complaints.retain(|signer, _| {
                signatures.iter().any(|(valid_signer, _)| valid_signer == signer)
            });
            combined
        })
    }

    fn is_sequencer_slow(&mut self, context: &Context, sequencer: ValidatorIndex) -> bool {
        let (env, height) = (&context.env, context.chain.get_height());
        let since = self.slow_since.unwrap_or((env.get_time(), height));
        let committed = context.chain.get_committed();
        let heard_at = env.peers.get_heard_at(sequencer);
        if std::mem::replace(&mut self.evaluated_until, heard_at) < heard_at {
            // An unchanged cluster would only repeat its election.
            let is_slow = find_slow_peer_delay(env, sequencer)
                .is_some_and(|delay| delay > 2 * self.elected_delay)
                && can_replace_slow_sequencer(committed, sequencer);
            self.slow_since = is_slow.then_some(since);
        }
        self.slow_since.is_some_and(|(time, start_height)| {
            time + SLOW_DISK_TIMEOUT <= env.get_time()
                && start_height.0 + SLOW_DISK_BLOCK_COUNT <= height.0
        })
    }

    /// Complains about each condition of A1 that holds.
    pub fn poll(
        &mut self,
        context: &mut Context,
        epoch: Epoch,
        sequencer: ValidatorIndex,
        pending_work: PendingWork,
    ) {
        // Without a quorum no mode makes progress, and the fault may be this validator's own link.
        if !context.voter.is_enabled() || !context.env.peers.has_quorum() {
            return;
        }
        let slow_sequencer =
            self.is_sequencer_slow(context, sequencer).then_some(ComplaintCause::BatchDelayed);
        for cause in find_causes(context, sequencer, pending_work).into_iter().chain(slow_sequencer)
        {
            let env = &mut context.env;
            if env.is_interval_due(self.repeat_at.entry(cause).or_default(), COMPLAINT_INTERVAL) {
                let complaint = env.sign(Complaint { epoch, cause });
                env.count_branch("complaint_sent");
                env.send(Recipient::All, Message::Complaint(complaint));
                self.insert(env, complaint.signer, complaint);
                env.request_poll();
            }
        }
    }
}

/// F5: returns what this validator's overload explains of a late proposal, and of a late commit.
fn get_overload_delays(
    env: &Environment,
    chain: &Chain,
    sequencer: ValidatorIndex,
) -> [Duration; 2] {
    let now = env.get_time();
    let lateness = env.backlog.get_build_lateness(now);
    let shared_lateness = env.peers.get_build_duration(sequencer).unwrap_or(lateness).min(lateness);
    // Faulty validators can fill links, so a lane's backlog explains no halt of commits.
    let is_committing = now < chain.get_committed_at() + env.timing.commit_timeout;
    let link_delay = env.backlog.lane_backlog * u32::from(is_committing);
    [BUILDS_PER_COMMIT * shared_lateness, BUILDS_PER_COMMIT * lateness + link_delay]
        .map(|delay| delay.min(MAX_COMPLAINT_DELAY))
}

fn find_causes(
    Context { env, lanes, chain, evidence, .. }: &mut Context,
    sequencer: ValidatorIndex,
    pending_work: PendingWork,
) -> Vec<ComplaintCause> {
    let mut causes = Vec::new();
    if env.is_due(env.peers.get_silent_at(sequencer)) || env.peers.is_ignored(sequencer) {
        causes.push(ComplaintCause::SequencerSilent);
    }
    let [ordering_delay, commit_delay] = get_overload_delays(env, chain, sequencer);
    for (since, delay, cause) in [
        (pending_work.proposal_since, commit_delay, ComplaintCause::NoProgress),
        (pending_work.batch_since, commit_delay, ComplaintCause::BatchDelayed),
        (pending_work.unordered_since, ordering_delay, ComplaintCause::BatchDelayed),
    ] {
        if let Some(deadline) = since.and_then(|since| env.get_commit_deadline(since))
            && env.is_due(deadline)
        {
            lanes.handle_missed_deadline(env);
            causes.extend(env.is_due(deadline + delay).then_some(cause));
        }
    }
    // S6: the epoch ignores the validators that were suspended at its seal, and ends if those change.
    let (committed, exempt) = (chain.get_committed(), chain.get_committed().get_exempt());
    if committed.registry.is_set_change_due() || committed.registry.get_suspended() != exempt {
        causes.push(ComplaintCause::Governance);
    }
    let stalled = env
        .get_committee()
        .iter_validators()
        .filter(|&validator| !exempt.contains(validator))
        .filter(|&validator| env.peers.is_stalled(validator));
    causes.extend(stalled.map(ComplaintCause::ValidatorStalled));
    for (validator, record) in env.get_committee().iter_validators().zip(&committed.validators) {
        if !record.is_exempt && env.peers.is_stopping(validator) {
            // A4: ledger time makes all validators name the same cause.
            let level = record.leader_backoff.get_level(committed.header.timestamp);
            causes.push(if level < MAX_PLANNED_STOP_COUNT {
                ComplaintCause::PlannedStop(validator)
            } else {
                ComplaintCause::ValidatorStalled(validator)
            });
        }
    }
    let flagged = evidence.get_accused().union(committed.get_flagged()).difference(exempt);
    causes.extend(flagged.iter().map(ComplaintCause::ValidatorFlagged));
    causes
}
