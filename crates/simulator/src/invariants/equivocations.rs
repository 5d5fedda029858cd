//! The offenses that one honest process has seen. Each must lead to a flag (T2).

use std::collections::{BTreeMap, HashMap};

use kiravale_consensus::{Action, Event, Record, Status};
use kiravale_types::evidence::are_votes_conflicting;
use kiravale_types::{
    BatchId, ChainState, Committee, Digest, Epoch, Incarnation, Signed, ValidatorIndex,
    ValidatorSet, Vote, VoteKind,
};

/// Only votes this close to the observer's view or height must be compared.
const MAX_ROUND_DISTANCE: u64 = 8;

/// It shares no state with the core's detection.
#[derive(Default)]
pub(crate) struct SeenOffenses {
    votes: HashMap<(ValidatorIndex, Epoch, u64), Vec<Vote>>,
    batches: HashMap<(ValidatorIndex, Incarnation, u64), Digest>,
    /// Per offender, the last epoch in which it signed conflicting votes, if it did.
    offenders: BTreeMap<ValidatorIndex, Option<Epoch>>,
}

impl SeenOffenses {
    /// Records an event of the process, whose status before it is `get_status()`.
    pub(crate) fn record_event(
        &mut self,
        event: &Event,
        committee: &Committee,
        get_faulty: impl FnOnce() -> ValidatorSet,
        get_status: impl FnOnce() -> Status,
    ) {
        if let Event::Message(_, message) = event
            && let Some(vote) = message.get_vote()
            && get_faulty().contains(vote.signer)
            && is_vote_current(&vote.body, &get_status())
            && committee.verify(vote)
        {
            let Signed { body, signer, .. } = *vote;
            let known = self.votes.entry((signer, body.epoch, body.round)).or_default();
            if known.iter().any(|known| are_votes_conflicting(known, &body)) {
                self.offenders.insert(signer, Some(body.epoch));
            }
            known.push(body);
        }
        if let Event::BatchVerified { id, is_valid: false } = event {
            self.offenders.entry(id.owner).or_default();
        }
    }

    /// Records an action of the process. It holds the batches that it logs.
    pub(crate) fn record_action(&mut self, action: &Action) {
        if let Action::Log(Record::Batch(batch)) = action {
            let BatchId { owner, incarnation, sequence, digest } = *batch.get_id();
            if self
                .batches
                .insert((owner, incarnation, sequence), digest)
                .is_some_and(|it| it != digest)
            {
                self.offenders.entry(owner).or_default();
            }
        }
    }

    /// Returns whether `state` has a conviction that covers each offense.
    pub(crate) fn are_offenders_convicted(&self, state: &ChainState) -> bool {
        self.offenders.iter().all(|(offender, &epoch)| {
            let conduct = &state.validators[offender.as_usize()].conduct;
            conduct.flag.is_some()
                || conduct.clearance.is_some_and(|clearance| epoch <= Some(clearance.epoch))
        })
    }
}

fn is_vote_current(vote: &Vote, status: &Status) -> bool {
    let is_optimistic = matches!(vote.kind, VoteKind::Accept | VoteKind::Commit);
    let round = if is_optimistic { status.height.0 } else { status.view.0 };
    vote.epoch == status.epoch && vote.round.abs_diff(round) <= MAX_ROUND_DISTANCE
}
