//! The recent votes of every validator, kept to find conflicting ones.
//!
//! Votes are stored unverified, so the normal case costs one look-up. Signatures are verified only
//! when one validator has two different signatures in one slot.

mod reports;

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::evidence::{Offense, are_votes_conflicting};
use kiravale_types::{
    Digest, Epoch, Height, Signature, Signed, ValidatorIndex, ValidatorSet, View, Vote, VoteKind,
};

use crate::dissemination::Environment;
use crate::{Message, Parameters};

/// How many rounds below the current one are kept. A nullification skips up to 128 views (B9).
const PAST_ROUND_COUNT: u64 = 160;
/// A slot that progress has left stays for this long after its first vote, for the peers' reports.
const MIN_RETENTION: Duration = Duration::from_secs(5);
/// With more slots, only those near the progress stay.
const MAX_RETAINED_SLOT_COUNT: usize = 4096;
/// The messages of one peer cause at most one comparison of signatures per this time, on average.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(30);
const MAX_COMPARISON_BURST: u32 = 32;

/// The epoch, round and kind of a vote.
type Slot = (Epoch, u64, VoteKind);
/// A validator's epoch, view and committed height.
type Progress = (Epoch, View, Height);

#[derive(Default)]
pub(crate) struct VoteHistory {
    slots: BTreeMap<Slot, SlotVotes>,
    /// Only votes near this validator's own progress are kept, so a peer cannot displace others.
    progress: Progress,
    /// The validators against which more evidence is useless.
    accused: ValidatorSet,
    /// The number of slots at which the old ones are removed.
    prune_length: usize,
    /// Per peer, the time up to which its comparisons have used their budget.
    budget_used_until: BTreeMap<ValidatorIndex, Duration>,
    report_at: Duration,
}

struct SlotVotes {
    created_at: Duration,
    /// The first vote of each validator.
    votes: Vec<Option<(Digest, Signature)>>,
    /// The signers whose vote has been neither reported nor matched with the certified digest.
    unreported: ValidatorSet,
    /// When the first of those votes arrived.
    unreported_since: Duration,
    /// The signers that a peer has reported for this slot or for its excluded kind.
    disputed: ValidatorSet,
    /// In a slot of notarize votes, the head that this validator has seen notarized.
    notarized_head: Option<Digest>,
}

impl VoteHistory {
    pub fn update_progress(&mut self, progress: Progress, accused: ValidatorSet, now: Duration) {
        (self.progress, self.accused) = (progress, accused);
        if self.slots.len() >= self.prune_length {
            let has_room = self.slots.len() <= MAX_RETAINED_SLOT_COUNT;
            self.slots.retain(|&slot, votes| {
                is_slot_near(slot, progress) || (has_room && now < votes.created_at + MIN_RETENTION)
            });
            self.prune_length = self.slots.len() + PAST_ROUND_COUNT as usize;
        }
    }

    /// Records the votes in `message`, and returns the conflicts that they reveal.
    pub fn inspect_message(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        message: &Message,
    ) -> Vec<(ValidatorIndex, Offense)> {
        let mut inspect = |vote, signatures: &[_]| self.inspect_votes(env, from, vote, signatures);
        match (message, message.get_vote()) {
            (Message::Certificate(votes), _) => inspect(votes.body, &votes.signatures),
            (Message::Notarization(notarization), _) => {
                notarization.list_votes().map(|it| inspect(it.body, &it.signatures)).concat()
            }
            (Message::ConflictingVote(vote), _) | (_, Some(vote)) => {
                inspect(vote.body, &[(vote.signer, vote.signature)])
            }
            _ => Vec::new(),
        }
    }

    fn inspect_votes(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        vote: Vote,
        signatures: &[(ValidatorIndex, Signature)],
    ) -> Vec<(ValidatorIndex, Offense)> {
        let mut offenses = Vec::new();
        let (slot, size) = ((vote.epoch, vote.round, vote.kind), env.get_committee().get_size());
        if signatures.len() > size {
            return offenses;
        }
        self.open_slot(env, slot);
        for kind in vote.kind.iter_conflicting_kinds() {
            let Some(known_votes) = self.slots.get_mut(&(slot.0, slot.1, kind)) else { continue };
            for &(signer, signature) in signatures {
                let Some(known) = known_votes.votes.get_mut(signer.as_usize()) else { continue };
                let second = Signed { body: vote, signer, signature };
                let first = known.map(|(digest, signature)| Signed {
                    body: Vote { kind, digest, ..vote },
                    signer,
                    signature,
                });
                if let Some(first) = first.filter(|first| *first != second)
                    && !self.accused.contains(signer)
                    && try_spend_budget(self.budget_used_until.entry(from).or_default(), env)
                {
                    if !env.require_valid(from, env.get_committee().verify(&second)) {
                        return offenses;
                    } else if !env.get_committee().verify(&first) {
                        *known = None;
                    } else if are_votes_conflicting(&first.body, &vote) {
                        offenses.push((
                            signer,
                            Offense::ConflictingVotes([first.into(), second.into()]),
                        ));
                    }
                }
                if kind == vote.kind && known.is_none() {
                    *known = Some((vote.digest, signature));
                    if known_votes.unreported.is_empty() {
                        known_votes.unreported_since = env.get_time();
                    }
                    known_votes.unreported.insert(signer);
                }
            }
        }
        offenses
    }

    /// Returns whether `peer` may cause one more comparison of the signatures of `signer`.
    pub fn try_start_comparison(
        &mut self,
        env: &Environment,
        peer: ValidatorIndex,
        signer: ValidatorIndex,
    ) -> bool {
        !self.accused.contains(signer)
            && try_spend_budget(self.budget_used_until.entry(peer).or_default(), env)
    }

    /// Returns the votes of `slot`, which it creates only near this validator's progress.
    fn open_slot(&mut self, env: &Environment, slot: Slot) -> Option<&mut SlotVotes> {
        if !is_slot_near(slot, self.progress) {
            return self.slots.get_mut(&slot);
        }
        Some(self.slots.entry(slot).or_insert_with(|| SlotVotes {
            created_at: env.get_time(),
            votes: vec![None; env.get_committee().get_size()],
            unreported: ValidatorSet::default(),
            unreported_since: Duration::ZERO,
            disputed: ValidatorSet::default(),
            notarized_head: None,
        }))
    }
}

fn try_spend_budget(used_until: &mut Duration, env: &Environment) -> bool {
    let is_available = *used_until < env.get_time() + MAX_COMPARISON_BURST * COMPARISON_INTERVAL;
    if is_available {
        *used_until = env.get_time().max(*used_until) + COMPARISON_INTERVAL;
    }
    is_available
}

fn is_slot_near((epoch, round, kind): Slot, (own_epoch, view, height): Progress) -> bool {
    let own_round = match kind {
        VoteKind::Accept | VoteKind::Commit => height.0,
        _ if epoch == own_epoch && kind != VoteKind::Abort => view.0,
        _ => 0,
    };
    let rounds = own_round.saturating_sub(PAST_ROUND_COUNT)..=own_round + Parameters::ACCEPT_WINDOW;
    epoch.0.abs_diff(own_epoch.0) <= 1 && rounds.contains(&round)
}
