//! The choice of validators after refusals and failures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::SubmitterConfig;
use super::backoff::{Backoff, add_jitter};
use super::standby::CONNECTION_DELAY;

/// The pause before a consecutive change of validator. The first change has none.
const CHANGE_PAUSE: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(1);
/// The pause after a refusal that is no failure of the validator.
const REFUSAL_PAUSE: RangeInclusive<Duration> = Duration::from_millis(150)..=Duration::from_secs(1);
/// Changes of validator further apart than this are not consecutive.
const CHANGE_INTERVAL: Duration = Duration::from_secs(3);
/// How long a validator is avoided after a fault.
const FAULT_AVOIDANCE: RangeInclusive<Duration> = Duration::from_secs(4)..=Duration::from_secs(64);
/// The same for a home validator that is late, but not silent.
const LATE_HOME_AVOIDANCE: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(64);
/// The same after a refusal. It bounds the effect of a hint's delay.
const REFUSAL_AVOIDANCE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(8);
/// Without a quorum, the interval between new connections is a quarter of the outage so far, and at
/// most this. Open connections are retried meanwhile, so only a client without one waits that long.
const MAX_CONNECTION_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct Router {
    home: ValidatorIndex,
    validator_count: u16,
    avoided: BTreeMap<ValidatorIndex, Backoff>,
    /// The alternatives that the current or the last validator named.
    hints: Vec<ValidatorIndex>,
    /// The candidates for `standby` that the home validator named.
    standby_hints: Vec<ValidatorIndex>,
    /// It was ready at its last check, and has had no fault since.
    pub standby: Option<ValidatorIndex>,
    /// `None` while the current validator reports the home validator unavailable.
    home_available_at: Option<Duration>,
    /// The time of the first refusal for a missing quorum since the last certificate.
    quorum_missing_since: Option<Duration>,
    next_connection_at: Duration,
    /// Those that new connections have tried since. So f + 1 connections leave any minority.
    tried_validators: ValidatorSet,
    /// The last validator that has refused a request, and so was running.
    last_refuser: Option<ValidatorIndex>,
    changed_at: Option<Duration>,
    /// No request is sent while it is active. A certificate ends its growth.
    pause: Backoff,
    pub rng: Xoshiro256PlusPlus,
}

impl Router {
    pub fn new(config: &SubmitterConfig) -> Self {
        Self {
            home: config.home,
            validator_count: config.validator_count as u16,
            avoided: BTreeMap::new(),
            hints: Vec::new(),
            standby_hints: Vec::new(),
            standby: None,
            home_available_at: Some(Duration::ZERO),
            quorum_missing_since: None,
            next_connection_at: Duration::ZERO,
            tried_validators: ValidatorSet::default(),
            last_refuser: None,
            changed_at: None,
            pause: Backoff::default(),
            rng: Xoshiro256PlusPlus::seed_from_u64(config.seed),
        }
    }

    pub fn get_resume_time(&self) -> Duration {
        self.pause.get_end_time()
    }

    pub fn is_avoided(&self, validator: ValidatorIndex, now: Duration) -> bool {
        self.avoided.get(&validator).is_some_and(|avoidance| avoidance.is_active(now))
    }

    /// Records that `validator` was unreachable, silent or wrong.
    pub fn record_fault(&mut self, validator: ValidatorIndex, now: Duration) {
        self.standby.take_if(|standby| *standby == validator);
        self.avoid_validator(validator, FAULT_AVOIDANCE, now);
    }

    pub fn is_home_available(&self, now: Duration) -> bool {
        self.home_available_at.is_some_and(|time| time <= now)
    }

    pub fn record_home_report(&mut self, is_unavailable: bool, now: Duration) {
        if is_unavailable {
            self.home_available_at = None;
        } else if self.home_available_at.is_none() {
            self.home_available_at = Some(now + self.rng.random_range(CONNECTION_DELAY));
        }
    }

    pub fn is_quorum_missing(&self) -> bool {
        self.quorum_missing_since.is_some()
    }

    pub fn record_missing_quorum(&mut self, now: Duration) {
        self.quorum_missing_since.get_or_insert(now);
    }

    /// A connection that has failed has cost no validator much, so the next one follows after one retry.
    pub fn record_failed_connection(&mut self, now: Duration) {
        self.next_connection_at = self.next_connection_at.min(now + *CHANGE_PAUSE.end() * 3 / 2);
    }

    /// Records that `validator` is left for its latency. The client returns to its home validator before
    /// its requests are late elsewhere, because any other validator may be faulty.
    pub fn record_slow_validator(&mut self, validator: ValidatorIndex, now: Duration) {
        if validator == self.home {
            self.avoid_validator(validator, LATE_HOME_AVOIDANCE, now);
        } else {
            self.record_fault(validator, now);
        }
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
        self.last_refuser = Some(validator);
        self.hints = alternatives;
    }

    pub fn record_certificate(&mut self) {
        self.pause.reset_duration();
        self.last_refuser = None;
        (self.quorum_missing_since, self.next_connection_at) = (None, Duration::ZERO);
    }

    pub fn get_hints(&self) -> &[ValidatorIndex] {
        &self.hints
    }

    pub fn set_hints(&mut self, alternatives: Vec<ValidatorIndex>, standbys: Vec<ValidatorIndex>) {
        (self.hints, self.standby_hints) = (alternatives, standbys);
    }

    /// Delays sending, exponentially longer while no certificate arrives.
    pub fn pause_sending(&mut self, now: Duration) {
        if !self.pause.is_active(now) {
            self.pause.extend_period(REFUSAL_PAUSE, now, &mut self.rng);
        }
    }

    pub fn end_pause(&mut self, now: Duration) {
        self.pause.end_period(now);
    }

    /// Delays sending, exponentially longer while changes of validator follow one another. Hints can
    /// name accomplices, so only the first change follows them.
    pub fn start_backoff(&mut self, now: Duration) {
        if self.changed_at.replace(now).is_some_and(|time| now <= time + CHANGE_INTERVAL) {
            self.hints.clear();
            // Up to f validators that lack a quorum may be the minority of a partition.
            let weak_quorum = usize::from(self.validator_count).div_ceil(3);
            if self.is_quorum_missing()
                && self.tried_validators.len() < weak_quorum
                && self.next_connection_at <= now + *CHANGE_PAUSE.end()
            {
                self.pause.reset_duration();
            }
            self.pause.extend_period(CHANGE_PAUSE, now, &mut self.rng);
        }
    }

    /// Returns the home validator, a hinted one, the standby or a random one, and one that is avoided
    /// only if all are. `refusers` have refused for a missing quorum on a stream that is still open, and are
    /// ordered by its last use.
    pub fn choose_validator(
        &mut self,
        refusers: BTreeSet<(Duration, ValidatorIndex)>,
        now: Duration,
    ) -> ValidatorIndex {
        let (mut hints, standby) = (std::mem::take(&mut self.hints), self.standby);
        let is_refuser = |validator| refusers.iter().any(|it| it.1 == validator);
        let connected = standby.filter(|&it| !is_refuser(it) && !self.is_avoided(it, now));
        if now < self.next_connection_at
            && let Some(connected) = connected.or(refusers.first().map(|it| it.1)).or(standby)
        {
            return connected;
        }
        let mut retries_refusers = false;
        if let Some(since) = self.quorum_missing_since {
            let interval = ((now - since) / 4).min(MAX_CONNECTION_INTERVAL);
            retries_refusers = interval > *CHANGE_PAUSE.end() * 3 / 2;
            self.next_connection_at = now + add_jitter(interval, &mut self.rng);
        }
        if hints.is_empty() {
            hints.extend(standby);
        }
        if !self.is_quorum_missing()
            || self.tried_validators.len() == usize::from(self.validator_count)
        {
            self.tried_validators = ValidatorSet::default();
        }
        let tried = self.tried_validators;
        let validator = self.choose_eligible(|it| !tried.contains(it), &hints, now);
        let validator = validator.expect("one validator is untried");
        self.tried_validators.insert(validator);
        // It is retried between the attempts, so this one goes to another validator.
        if retries_refusers && is_refuser(validator) {
            return self.choose_eligible(|it| !is_refuser(it), &[], now).unwrap_or(validator);
        }
        validator
    }

    /// Returns the last standby if that still qualifies, or else a hinted or a random one.
    pub fn choose_standby(
        &mut self,
        current: ValidatorIndex,
        unavailable: &[ValidatorIndex],
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let (home, hints) = (self.home, self.standby_hints.clone());
        let is_eligible = |it| it != home && it != current && !unavailable.contains(&it);
        let standby = self.standby.filter(|&it| is_eligible(it));
        standby.or_else(|| self.choose_eligible(is_eligible, &hints, now))
    }

    /// Returns the standby, or else another validator outside the home validator's region.
    pub fn find_remote_target(
        &self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let hints = self.standby_hints.iter().copied();
        let hints = hints.filter(|&it| it.0 < self.validator_count && !self.is_avoided(it, now));
        self.standby.into_iter().chain(hints).find(|&it| is_eligible(it))
    }

    /// Chooses likewise among those that are eligible. Only the first target follows the hints.
    pub fn choose_probe_target(
        &mut self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        is_first: bool,
        now: Duration,
    ) -> Option<ValidatorIndex> {
        // Without a quorum the running validators are avoided, which leaves mostly hung ones.
        if let Some(refuser) = self.last_refuser.take_if(|&mut it| !is_first && is_eligible(it)) {
            return Some(refuser);
        }
        let hints = if is_first { self.hints.clone() } else { Vec::new() };
        self.choose_eligible(is_eligible, &hints, now)
    }

    pub fn choose_eligible(
        &mut self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        hints: &[ValidatorIndex],
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let eligible = (0..self.validator_count).map(ValidatorIndex).filter(|&it| is_eligible(it));
        let is_usable =
            |it| !self.is_avoided(it, now) && (it != self.home || self.is_home_available(now));
        let usable: Vec<_> = eligible.clone().filter(|&it| is_usable(it)).collect();
        let (usable, rng) = (usable.iter().copied(), &mut self.rng);
        (usable.clone().find(|&validator| validator == self.home))
            .or_else(|| usable.clone().filter(|validator| hints.contains(validator)).choose(rng))
            .or_else(|| usable.choose(rng))
            .or_else(|| eligible.choose(rng))
    }

    fn avoid_validator(
        &mut self,
        validator: ValidatorIndex,
        durations: RangeInclusive<Duration>,
        now: Duration,
    ) {
        self.avoided.entry(validator).or_default().extend_period(durations, now, &mut self.rng);
    }
}
