//! G5: the input from peers that have entered the next validator set before this validator.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::PublicKey;

use crate::dissemination::Environment;
use crate::dissemination::lane::get_window_bytes;
use crate::{LinkEvent, Message};

/// Per key. The step into the set handles all events at once, and each can cost a signature verification.
const MAX_EVENT_COUNT: usize = 512;

#[derive(Default)]
pub(super) struct EarlyInput(BTreeMap<PublicKey, LinkQueue>);

#[derive(Default)]
struct LinkQueue {
    /// Each with its arrival time.
    events: Vec<(LinkEvent, Duration)>,
    byte_count: usize,
}

impl EarlyInput {
    /// Keeps one lane window per key, for one current and one next key per validator. The excess is
    /// resent or fetched later.
    pub fn insert(&mut self, env: &mut Environment, sender: PublicKey, event: LinkEvent) {
        if self.0.len() >= 2 * env.get_committee().get_size() && !self.0.contains_key(&sender) {
            return;
        }
        let queue = self.0.entry(sender).or_default();
        if queue.byte_count < get_window_bytes(&env.config) && queue.events.len() < MAX_EVENT_COUNT
        {
            env.count_branch("next_set_input_deferred");
            queue.byte_count += event.compute_size();
            queue.events.push((event, env.get_time()));
        }
    }

    pub fn remove_sender(&mut self, sender: &PublicKey) {
        self.0.remove(sender);
    }

    /// Returns the events in order of arrival. The clocks in a heartbeat advance by its wait, which would
    /// otherwise count as a round trip.
    pub fn take_events(&mut self, now: Duration) -> Vec<(PublicKey, LinkEvent)> {
        let mut events = Vec::new();
        for (sender, queue) in std::mem::take(&mut self.0) {
            for (mut event, received_at) in queue.events {
                if let LinkEvent::Message(_, Message::Heartbeat(heartbeat)) = &mut event {
                    let wait = now.saturating_sub(received_at);
                    for time_us in heartbeat.echo_us.iter_mut().chain([&mut heartbeat.sent_at_us]) {
                        *time_us = time_us.saturating_add(wait.as_micros() as u64);
                    }
                    heartbeat.wall_clock = heartbeat.wall_clock.saturating_add(wait);
                }
                events.push((received_at, (sender, event)));
            }
        }
        events.sort_by_key(|&(received_at, _)| received_at);
        events.into_iter().map(|(_, event)| event).collect()
    }
}
