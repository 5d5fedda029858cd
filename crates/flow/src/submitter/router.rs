//! The choice of validators after refusals and failures.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::SubmitterConfig;

/// The delay before the second consecutive change of validator. The first has none.
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Changes of validator further apart than this are not consecutive.
const BACKOFF_RESET_INTERVAL: Duration = Duration::from_secs(3);
/// Hints can name accomplices, so only this many consecutive changes follow them.
const MAX_HINTED_CHANGE_COUNT: u32 = 1;
/// The first pause after a refusal that is no failure of the validator.
const MIN_PAUSE: Duration = Duration::from_millis(150);
/// How long a validator is avoided after a fault. The duration doubles with each repetition.
const FAULT_AVOIDANCE: RangeInclusive<Duration> = Duration::from_secs(4)..=Duration::from_secs(64);
/// The same after a refusal. It bounds the effect of a hint's delay.
const REFUSAL_AVOIDANCE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(8);

pub(super) struct Router {
    home: ValidatorIndex,
    validator_count: u16,
    avoided: BTreeMap<ValidatorIndex, Avoidance>,
    /// The alternatives that the current or the last validator named.
    hints: Vec<ValidatorIndex>,
    /// The number of consecutive changes of validator.
    change_count: u32,
    /// The number of pauses since the last certificate.
    pause_count: u32,
    /// No request is sent before this time.
    resume_at: Duration,
    rng: Xoshiro256PlusPlus,
}

#[derive(Clone, Copy)]
struct Avoidance {
    until: Duration,
    /// Without jitter.
    duration: Duration,
}

impl Router {
    pub fn new(config: &SubmitterConfig) -> Self {
        Self {
            home: config.home,
            validator_count: config.validator_count as u16,
            avoided: BTreeMap::new(),
            hints: Vec::new(),
            change_count: 0,
            pause_count: 0,
            resume_at: Duration::ZERO,
            rng: Xoshiro256PlusPlus::seed_from_u64(config.seed),
        }
    }

    pub fn get_resume_time(&self) -> Duration {
        self.resume_at
    }

    pub fn is_avoided(&self, validator: ValidatorIndex, now: Duration) -> bool {
        self.avoided.get(&validator).is_some_and(|avoidance| now < avoidance.until)
    }

    /// Records that `validator` was unreachable, silent or wrong.
    pub fn record_fault(&mut self, validator: ValidatorIndex, now: Duration) {
        self.avoid_validator(validator, FAULT_AVOIDANCE, now);
    }

    pub fn record_refusal(
        &mut self,
        validator: ValidatorIndex,
        retry_after: Duration,
        alternatives: Vec<ValidatorIndex>,
        now: Duration,
    ) {
        let (shortest, longest) = REFUSAL_AVOIDANCE.into_inner();
        self.avoid_validator(validator, retry_after.clamp(shortest, longest)..=longest, now);
        self.hints = alternatives;
    }

    pub fn record_certificate(&mut self) {
        self.pause_count = 0;
    }

    pub fn set_hints(&mut self, alternatives: Vec<ValidatorIndex>) {
        self.hints = alternatives;
    }

    /// Delays sending, exponentially longer while no certificate arrives.
    pub fn pause_sending(&mut self, now: Duration) {
        if self.resume_at <= now {
            let duration = (MIN_PAUSE * (1 << self.pause_count.min(8))).min(MAX_BACKOFF);
            self.pause_count += 1;
            self.resume_at = now + self.add_jitter(duration);
        }
    }

    /// Delays sending, exponentially longer while changes of validator follow one another.
    pub fn start_backoff(&mut self, now: Duration) {
        if now > self.resume_at + BACKOFF_RESET_INTERVAL {
            self.change_count = 0;
        }
        let backoff = match self.change_count.checked_sub(1) {
            Some(exponent) => (MIN_BACKOFF * (1 << exponent.min(8))).min(MAX_BACKOFF),
            None => Duration::ZERO,
        };
        self.change_count = self.change_count.saturating_add(1);
        self.resume_at = now + self.add_jitter(backoff);
    }

    /// Returns the home validator, a hinted one or a random one, and one that is avoided only if
    /// all are.
    pub fn choose_validator(&mut self, now: Duration) -> ValidatorIndex {
        let hints = std::mem::take(&mut self.hints);
        let hints = if self.change_count <= MAX_HINTED_CHANGE_COUNT { &hints[..] } else { &[] };
        self.choose_eligible(|_| true, hints, now).expect("every validator is eligible")
    }

    /// Chooses likewise among those that are eligible. Only the first target follows the hints.
    pub fn choose_probe_target(
        &mut self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        is_first: bool,
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let hints = if is_first { self.hints.clone() } else { Vec::new() };
        self.choose_eligible(is_eligible, &hints, now)
    }

    pub fn shuffle_validators(&mut self) -> Vec<ValidatorIndex> {
        let mut validators: Vec<_> = (0..self.validator_count).map(ValidatorIndex).collect();
        validators.shuffle(&mut self.rng);
        validators
    }

    pub fn choose_eligible(
        &mut self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        hints: &[ValidatorIndex],
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let eligible = (0..self.validator_count).map(ValidatorIndex).filter(|&it| is_eligible(it));
        let usable: Vec<_> = eligible.clone().filter(|&it| !self.is_avoided(it, now)).collect();
        let (usable, rng) = (usable.iter().copied(), &mut self.rng);
        (usable.clone().find(|&validator| validator == self.home))
            .or_else(|| usable.clone().filter(|validator| hints.contains(validator)).choose(rng))
            .or_else(|| usable.choose(rng))
            .or_else(|| eligible.choose(rng))
    }

    /// A failure is a repetition if it comes within the longest duration after the last avoidance.
    fn avoid_validator(
        &mut self,
        validator: ValidatorIndex,
        durations: RangeInclusive<Duration>,
        now: Duration,
    ) {
        let (shortest, longest) = durations.into_inner();
        let last = self.avoided.get(&validator).filter(|last| now < last.until + longest);
        let duration = last.map_or(shortest, |last| (last.duration * 2).clamp(shortest, longest));
        let until = last.map_or(now, |last| last.until).max(now + self.add_jitter(duration));
        self.avoided.insert(validator, Avoidance { until, duration });
    }

    /// Returns 1 to 1.25 times `duration`, so that clients that failed together do not retry together.
    pub fn add_jitter(&mut self, duration: Duration) -> Duration {
        duration.mul_f64(self.rng.random_range(1.0..1.25))
    }
}
