//! Replaces the peers' answers to the recovery query (D3) with empty ones.

use kiravale_types::ValidatorIndex;

use super::{Context, Strategy};
use crate::{Config, Event, Message};

pub(super) struct SkipRecovery {
    /// The peers whose answers it has yet to forge.
    unanswered: Vec<ValidatorIndex>,
}

impl SkipRecovery {
    pub(super) fn new(config: &Config) -> Self {
        let peers = config.committee.iter_validators().filter(|&peer| peer != config.own_index);
        Self { unanswered: peers.collect() }
    }
}

impl Strategy for SkipRecovery {
    /// A strategy cannot add events, so each forged answer replaces a heartbeat or a real answer.
    fn filter_event(&mut self, event: Event, context: &mut Context) -> Option<Event> {
        match event {
            Event::Message(_, Message::Heartbeat(_)) if !self.unanswered.is_empty() => {}
            Event::Message(_, Message::RecoveryAnswer { .. }) => {}
            _ => return Some(event),
        }
        let nonce = context.config.start_nonce;
        let answer = Message::RecoveryAnswer {
            nonce,
            head: None,
            votes: Vec::new(),
            log_identity: None,
            barrier_vote: None,
        };
        Some(Event::Message(self.unanswered.pop()?, answer))
    }
}
