//! Waits that grow while their cause lasts.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, RngExt};

const MAX_RETRY_FACTOR: u32 = 4;

/// A period whose duration doubles with each repetition.
#[derive(Default)]
pub(super) struct Backoff {
    ends_at: Duration,
    /// Without jitter.
    duration: Duration,
}

impl Backoff {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.ends_at
    }

    pub fn get_end_time(&self) -> Duration {
        self.ends_at
    }

    pub fn end_period(&mut self, now: Duration) {
        self.ends_at = self.ends_at.min(now);
    }

    pub fn reset_duration(&mut self) {
        self.duration = Duration::ZERO;
    }

    /// A call is a repetition if it comes within the longest duration after the last period.
    pub fn extend_period(
        &mut self,
        durations: RangeInclusive<Duration>,
        now: Duration,
        rng: &mut impl Rng,
    ) {
        let (shortest, longest) = durations.into_inner();
        let factor = if now < self.ends_at + longest { 2 } else { 0 };
        self.duration = (self.duration * factor).clamp(shortest, longest);
        self.ends_at = self.ends_at.max(now + add_jitter(self.duration, rng));
    }
}

/// Returns the time to the next hedge or probe, of which the first is `elapsed` ago. Each may cost a
/// handshake, which a cluster that is slow for every client cannot afford.
pub(super) fn compute_retry_interval(min_interval: Duration, elapsed: Duration) -> Duration {
    elapsed.clamp(min_interval, MAX_RETRY_FACTOR * min_interval)
}

/// Returns 1 to 1.25 times `duration`, so that clients that failed together do not retry together.
pub(super) fn add_jitter(duration: Duration, rng: &mut impl Rng) -> Duration {
    duration.mul_f64(rng.random_range(1.0..1.25))
}
