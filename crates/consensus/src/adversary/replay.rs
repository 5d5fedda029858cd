//! Broadcasts old messages and batches again, relayed ones with their signed assignment (F7), and
//! answers a recovery query with genuine votes that their signer has long pruned (D4).

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::{Batch, Signed, ValidatorIndex, Vote, VoteKind};

use super::{Context, Strategy};
use crate::{Action, Event, Message, Recipient, Route};

const MAX_RECORDED_COUNT: usize = 1024;
/// One broadcast per this many recorded messages and validator, so that replays of replays die out.
const REPLAY_INTERVAL: usize = 4;

#[derive(Default)]
pub(super) struct Replay {
    recorded: Vec<Action>,
    recorded_count: usize,
    first_votes: BTreeMap<(ValidatorIndex, VoteKind), Signed<Vote>>,
}

impl Replay {
    fn record_batch(&mut self, batch: &Batch, route: Route, context: &mut Context) {
        let action = Action::SendBatch(Recipient::All, batch.clone(), route, Duration::ZERO);
        self.record_and_replay(action, context);
    }

    fn record_and_replay(&mut self, action: Action, context: &mut Context) {
        self.recorded_count += 1;
        if self.recorded.len() < MAX_RECORDED_COUNT {
            self.recorded.push(action);
        } else {
            self.recorded[self.recorded_count % MAX_RECORDED_COUNT] = action;
        }
        let interval = REPLAY_INTERVAL * context.config.committee.get_size();
        if self.recorded_count.is_multiple_of(interval) {
            let hash = (self.recorded_count as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
            context.emit(self.recorded[hash as usize % self.recorded.len()].clone());
        }
    }
}

impl Strategy for Replay {
    fn filter_event(&mut self, event: Event, context: &mut Context) -> Option<Event> {
        match &event {
            Event::Message(_, Message::Heartbeat(_) | Message::Announcements(_)) => {}
            Event::Message(peer, message) => {
                if let Message::Vote(vote) = message {
                    self.first_votes.entry((*peer, vote.body.kind)).or_insert(*vote);
                }
                self.record_and_replay(Action::Send(Recipient::All, message.clone()), context);
            }
            Event::Batch(_, batch) => self.record_batch(batch, Route::Direct, context),
            Event::RelayedBatch(_, batch, header) => {
                self.record_batch(batch, Route::Relay(*header), context)
            }
            _ => {}
        }
        Some(event)
    }

    fn filter_action(&mut self, mut action: Action, context: &mut Context) {
        if let Action::Send(Recipient::One(peer), Message::RecoveryAnswer { head, votes, .. }) =
            &mut action
        {
            let old_votes = self.first_votes.values().filter(|vote| vote.signer == *peer);
            (*head, *votes) = (None, old_votes.copied().collect());
        }
        context.emit(action);
    }
}
