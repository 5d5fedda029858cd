//! The choice of validators after refusals and failures. It does no I/O.

use std::collections::HashMap;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

/// The delay before the second consecutive change of validator. The first has none.
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Changes of validator further apart than this are not consecutive.
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(3);
/// Hints can name accomplices, so only this many consecutive changes follow them.
const MAX_HINTED_CHANGE_COUNT: u32 = 2;
/// How long a validator is avoided after its first fault. It doubles with each further one.
const MIN_AVOIDANCE: Duration = Duration::from_secs(4);
const MAX_AVOIDANCE: Duration = Duration::from_secs(64);
/// Bounds the effect of a hint's delay.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Router {
    home: ValidatorIndex,
    validator_count: u16,
    avoided: HashMap<ValidatorIndex, Avoidance>,
    /// The alternatives of the last refusal.
    hints: Vec<ValidatorIndex>,
    /// The number of consecutive changes of validator.
    change_count: u32,
    /// No request is sent before this time.
    resume_at: Instant,
}

#[derive(Clone, Copy)]
struct Avoidance {
    until: Instant,
    /// The duration that the last fault caused, without jitter.
    fault_duration: Duration,
}

impl Router {
    pub fn new(home: ValidatorIndex, validator_count: usize, now: Instant) -> Self {
        Self {
            home,
            validator_count: validator_count as u16,
            avoided: HashMap::new(),
            hints: Vec::new(),
            change_count: 0,
            resume_at: now,
        }
    }

    pub fn get_resume_time(&self) -> Instant {
        self.resume_at
    }

    pub fn is_avoided(&self, validator: ValidatorIndex, now: Instant) -> bool {
        self.avoided.get(&validator).is_some_and(|avoidance| now < avoidance.until)
    }

    /// Records that `validator` was unreachable, silent or wrong.
    pub fn record_fault(&mut self, validator: ValidatorIndex, now: Instant) {
        let recent = self.avoided.get(&validator).filter(|last| now < last.until + MAX_AVOIDANCE);
        let doubled = recent.map_or(Duration::ZERO, |last| last.fault_duration * 2);
        let fault_duration = doubled.clamp(MIN_AVOIDANCE, MAX_AVOIDANCE);
        let until = now + add_jitter(fault_duration);
        self.avoided.insert(validator, Avoidance { until, fault_duration });
    }

    pub fn record_refusal(
        &mut self,
        validator: ValidatorIndex,
        retry_after: Duration,
        alternatives: Vec<ValidatorIndex>,
        now: Instant,
    ) {
        let until = now + add_jitter(retry_after.clamp(MAX_BACKOFF, MAX_RETRY_AFTER));
        let avoidance = Avoidance { until, fault_duration: Duration::ZERO };
        let avoidance = self.avoided.entry(validator).or_insert(avoidance);
        avoidance.until = avoidance.until.max(until);
        self.hints = alternatives;
    }

    /// Delays sending, exponentially longer while changes of validator follow one another.
    pub fn start_backoff(&mut self, now: Instant) {
        if now > self.resume_at + BACKOFF_RESET_INTERVAL {
            self.change_count = 0;
        }
        let backoff = match self.change_count.checked_sub(1) {
            Some(exponent) => (MIN_BACKOFF * (1 << exponent.min(8))).min(MAX_BACKOFF),
            None => Duration::ZERO,
        };
        self.change_count = self.change_count.saturating_add(1);
        self.resume_at = now + add_jitter(backoff);
    }

    /// Returns a validator that `is_eligible`: the home validator, a hinted one or a random one,
    /// and one that is avoided only if all are.
    pub fn choose_validator(
        &mut self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        now: Instant,
    ) -> Option<ValidatorIndex> {
        let hints = std::mem::take(&mut self.hints);
        let eligible = (0..self.validator_count).map(ValidatorIndex).filter(|&v| is_eligible(v));
        let usable = eligible.clone().filter(|&validator| !self.is_avoided(validator, now));
        let follows_hints = self.change_count <= MAX_HINTED_CHANGE_COUNT;
        let hinted = usable.clone().filter(|validator| follows_hints && hints.contains(validator));
        let random = &mut rand::rng();
        (usable.clone().find(|&validator| validator == self.home))
            .or_else(|| hinted.choose(random))
            .or_else(|| usable.choose(random))
            .or_else(|| eligible.choose(random))
    }
}

/// Returns 1 to 1.25 times `duration`, so that clients that failed together do not retry together.
pub(super) fn add_jitter(duration: Duration) -> Duration {
    duration.mul_f32(rand::random_range(1.0..1.25))
}
