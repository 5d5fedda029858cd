//! The limit of unanswered requests, which follows overload refusals like a congestion window.

use std::time::Duration;

use crate::MAX_STREAM_REQUEST_COUNT;

/// Certificates per increase of the limit by one.
const CERTIFICATES_PER_INCREASE: usize = 4;
/// The refusals of one burst of requests count once.
const DECREASE_INTERVAL: Duration = Duration::from_millis(300);
/// The most that the limit is after a refusal.
const MAX_REFUSED_LIMIT: usize = 256;
/// A validator that names no alternative is left after refusing for this long, because it may lie.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(8);
/// A refusal this long after the last one starts a new overload.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Window {
    /// The limit times [`CERTIFICATES_PER_INCREASE`].
    scaled_limit: usize,
    /// When the current overload began, and when it last decreased the limit.
    overload: Option<(Duration, Duration)>,
}

impl Default for Window {
    fn default() -> Self {
        Self { scaled_limit: MAX_STREAM_REQUEST_COUNT * CERTIFICATES_PER_INCREASE, overload: None }
    }
}

impl Window {
    pub fn get_limit(&self) -> usize {
        self.scaled_limit / CERTIFICATES_PER_INCREASE
    }

    pub fn record_certificate(&mut self) {
        self.scaled_limit = (self.scaled_limit + 1).min(Self::default().scaled_limit);
    }

    /// Halves the limit from `sent_count`, the unanswered requests. It returns whether the overload
    /// has lasted too long to stay with this validator.
    pub fn record_overload(&mut self, sent_count: usize, now: Duration) -> bool {
        let overload = self.overload.filter(|&(_, last)| now < last + OVERLOAD_TIMEOUT);
        if overload.is_some_and(|(_, decreased_at)| now < decreased_at + DECREASE_INTERVAL) {
            return false;
        }
        let limit = (sent_count.min(self.get_limit()) / 2).clamp(2, MAX_REFUSED_LIMIT);
        self.scaled_limit = limit * CERTIFICATES_PER_INCREASE;
        let started_at = overload.map_or(now, |(started_at, _)| started_at);
        let is_too_long = now >= started_at + MAX_OVERLOAD_DURATION;
        self.overload = Some((if is_too_long { now } else { started_at }, now));
        is_too_long
    }

    /// Lets another validator, which has room, take the requests in flight at once.
    pub fn reset_limit(&mut self) {
        self.scaled_limit = self.scaled_limit.max(MAX_REFUSED_LIMIT * CERTIFICATES_PER_INCREASE);
    }
}
