//! Delays its proposals and votes by less than the shortest timeout. Heartbeats leave on time, so
//! the delay does not show in the measured round trips.

use std::collections::VecDeque;
use std::time::Duration;

use super::rebuilder::push_bounded;
use super::{Context, Strategy};
use crate::{Action, Config, Message, Recipient, Status};

const MAX_DELAYED_COUNT: usize = 16_384;

pub(super) struct DelayBelowTimeout {
    delay: Duration,
    /// In order of release time.
    delayed: VecDeque<(Duration, Recipient, Message)>,
}

impl DelayBelowTimeout {
    pub(super) fn new(timeout_fraction: f64, config: &Config) -> Self {
        let timeout = config.parameters.silence_timeout;
        let delay = Duration::try_from_secs_f64(timeout.as_secs_f64() * timeout_fraction);
        Self { delay: delay.unwrap_or_default().min(timeout), delayed: VecDeque::new() }
    }
}

impl Strategy for DelayBelowTimeout {
    fn filter_action(&mut self, action: Action, context: &mut Context) {
        match action {
            Action::Send(recipient, message)
                if matches!(message, Message::Vote(_)) || context.is_own_proposal(&message) =>
            {
                let entry = (context.now + self.delay, recipient, message);
                push_bounded(&mut self.delayed, entry, MAX_DELAYED_COUNT);
            }
            action => context.emit(action),
        }
    }

    fn poll(&mut self, _status: &Status, context: &mut Context) {
        let now = context.now;
        while let Some((_, recipient, message)) = self.delayed.pop_front_if(|entry| entry.0 <= now)
        {
            context.send(recipient, message);
        }
    }

    fn get_deadline(&self) -> Option<Duration> {
        self.delayed.front().map(|entry| entry.0)
    }
}
