//! F2: a client follows latency.
//!
//! While it has a [`Trigger`], a client asks one other validator after another for its status, at growing
//! intervals. It moves if that has room, and reports a latency that is clearly lower than the one which
//! the client measures. A stall raises the reports too, and under an overload nobody has room. Only faulty
//! validators claim otherwise then, so a move needs a redirect or two such reports in a row.
//!
//! The hints of the home validator may name accomplices or a victim. So they choose only the first candidate
//! of a search, and not after targets have failed. The other candidates are random.

use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};

use super::backoff::{Backoff, add_jitter};
use super::{Action, PendingRequest, Submitter};
use crate::latency::compute_latency_limit;
use crate::{DEFAULT_LATENCY, MIN_REDIRECT_TARGET_COUNT, StatusReport};

/// The interval between queries is twice the duration of the search so far, within this range.
const QUERY_INTERVAL: RangeInclusive<Duration> =
    Duration::from_millis(300)..=Duration::from_secs(24);
/// The shortest interval for [`Trigger::Slow`], which a change of mode can give to all clients at once.
const SLOW_QUERY_INTERVAL: Duration = Duration::from_secs(3);
/// How long an observation of lateness or of an overload counts.
const TRIGGER_DURATION: Duration = Duration::from_secs(3);
/// The pause between moves away from other members' validators. A client that fills any lane, or whose
/// own link is slow, gains nothing by them.
const MOVE_PAUSE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(64);
/// From this many failed targets on, the home validator's hints are ignored.
const MAX_FAILED_TARGET_COUNT: u32 = 2;

/// A reason to look for another validator, the most urgent last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trigger {
    /// The certificates have been clearly slower than usual for two windows.
    Slow,
    /// The current validator asks for it.
    Redirect,
    /// A request has waited for credit for the request timeout, or a hedge has overtaken it.
    Late,
}

#[derive(Default)]
pub(super) struct Comparison {
    search: Option<Search>,
    /// The targets of the running status queries.
    queried: ValidatorSet,
    /// Until when a hedge counts as [`Trigger::Late`].
    overtaken_until: Duration,
    /// Until when the last answer without room counts.
    overloaded_until: Duration,
    move_pause: Backoff,
    /// The target of the last move. While the client prefers it, repeated redirects draw no new one.
    last_target: Option<ValidatorIndex>,
    /// The targets that it has had to leave since the last recall.
    failed_target_count: u32,
    departure: Option<Departure>,
}

struct Search {
    /// The most urgent one so far.
    trigger: Trigger,
    started_at: Duration,
    /// When it ends unless that trigger holds again.
    expires_at: Duration,
    next_query_at: Duration,
    asked: ValidatorSet,
    /// The validator that has answered last and its expected latency, if it is faster.
    unconfirmed: Option<(Duration, ValidatorIndex)>,
}

/// The validator that the last move has left. Its requests are resent once one is older than `max_age`.
struct Departure {
    validator: ValidatorIndex,
    max_age: Duration,
    check_at: Duration,
}

impl Comparison {
    pub fn get_deadlines(&self) -> [Option<Duration>; 2] {
        [
            self.search.as_ref().map(|search| search.next_query_at),
            self.departure.as_ref().map(|departure| departure.check_at),
        ]
    }

    pub fn is_overload_reported(&self, now: Duration) -> bool {
        now < self.overloaded_until
    }

    /// Records that a hedge has committed before older requests at the current validator.
    pub fn record_overtaking(&mut self, now: Duration) {
        self.overtaken_until = now + TRIGGER_DURATION;
    }

    pub fn record_recall(&mut self) {
        self.failed_target_count = 0;
    }

    /// What the last validator has done says nothing about the next.
    pub fn cancel_search(&mut self) {
        (self.search, self.overtaken_until) = (None, Duration::ZERO);
    }
}

impl<T: PendingRequest> Submitter<T> {
    /// Sends the status query that is due.
    pub(super) fn check_latency(&mut self, now: Duration) {
        self.check_departure(now);
        self.check_redirect_target(now);
        let Some((current, trigger)) = self.find_trigger(now) else { return };
        let previous = self.comparison.search.take();
        let previous = previous.filter(|it| trigger <= it.trigger && now < it.expires_at);
        let mut search = previous.unwrap_or(Search {
            trigger,
            started_at: now,
            expires_at: now,
            next_query_at: now,
            asked: ValidatorSet::default(),
            unconfirmed: None,
        });
        let (shortest, longest) = QUERY_INTERVAL.into_inner();
        let is_urgent = trigger > Trigger::Slow;
        if trigger == search.trigger {
            // A client with few requests must not start a search for each.
            search.expires_at = now + if is_urgent { TRIGGER_DURATION } else { longest };
        }
        // The windows of a client with few requests may be from an overload that has long ended.
        let is_present = is_urgent
            || search.unconfirmed.is_some()
            || self.latency_history.is_unusual(self.get_oldest_wait(now));
        if search.next_query_at <= now && is_present {
            let shortest = if is_urgent { shortest } else { SLOW_QUERY_INTERVAL };
            let interval = (2 * (now - search.started_at)).clamp(shortest, longest);
            search.next_query_at = now + add_jitter(interval, &mut self.router.rng);
            if let Some(candidate) = self.choose_candidate(current, &mut search, now) {
                search.asked.insert(candidate);
                self.comparison.queried.insert(candidate);
                self.actions.push(Action::QueryStatus(candidate));
            }
        }
        self.comparison.search = Some(search);
    }

    pub(super) fn handle_candidate_status(
        &mut self,
        candidate: ValidatorIndex,
        report: Option<StatusReport>,
        now: Duration,
    ) {
        if !self.comparison.queried.contains(candidate) {
            return;
        }
        self.comparison.queried.remove(candidate);
        let trigger = self.find_trigger(now);
        let mean = self.latency_history.get_latency();
        let oldest_wait = self.get_oldest_wait(now);
        let measured = mean.max(oldest_wait);
        // The report is newer than the mean, and the cluster may have recovered since.
        let lasting = mean.min(oldest_wait.max(self.latency_history.get_last_latency()));
        let search = self.comparison.search.as_mut().filter(|it| it.asked.contains(candidate));
        let (Some(search), Some(report)) = (search, report.filter(|it| it.is_ready)) else {
            return;
        };
        let previous = search.unconfirmed.take().filter(|it| it.1 != candidate);
        if report.is_overloaded {
            self.comparison.overloaded_until = search.next_query_at + TRIGGER_DURATION;
            return;
        }
        let Some((current, trigger)) = trigger else { return };
        let expected = report.latency.saturating_add(report.round_trip);
        // A confirmation may come from any distance.
        let limit =
            compute_latency_limit(if previous.is_some() { report.latency } else { expected });
        let is_faster = match trigger {
            Trigger::Slow => limit < lasting,
            // The validator knows of its delay before most of its clients can measure it.
            Trigger::Redirect => expected <= compute_latency_limit(measured),
            Trigger::Late => limit < measured.max(self.request_timeout),
        };
        if !is_faster {
            self.latency_history.accept_latency();
        } else if trigger == Trigger::Redirect {
            self.move_to_candidate(current, candidate, expected, now);
        } else if let Some(previous) = previous {
            let (expected, candidate) = previous.min((expected, candidate));
            self.record_timeout(current, now);
            self.move_to_candidate(current, candidate, expected, now);
        } else {
            (search.unconfirmed, search.next_query_at) = (Some((expected, candidate)), now);
        }
    }

    /// Returns whether the home validator has redirected this client, and has not recalled it.
    pub(super) fn is_redirected_by_home(&self) -> bool {
        self.streams.get(&self.config.home).is_some_and(|it| !it.redirect_targets.is_empty())
    }

    /// Returns since when the first unsent request has waited for the credit of `validator`.
    pub(super) fn get_blocking_time(&self, validator: ValidatorIndex) -> Option<Duration> {
        let blocked_since = self.streams.get(&validator)?.blocked_since?;
        Some(blocked_since.max(self.queue.get_queue_time(self.queue.get_first_unsent()?)?))
    }

    /// Returns the current validator too.
    fn find_trigger(&self, now: Duration) -> Option<(ValidatorIndex, Trigger)> {
        let current = self.current.filter(|_| self.queue.get_first_sequence().is_some())?;
        let timeout = self.scale_timeout(self.request_timeout);
        let trigger = if now < self.comparison.overtaken_until
            || self.get_blocking_time(current).is_some_and(|time| time + timeout <= now)
        {
            Trigger::Late
        } else if current != self.config.home && self.comparison.move_pause.is_active(now) {
            return None;
        } else if !self.streams[&current].redirect_targets.is_empty() {
            Trigger::Redirect
        } else if self.latency_history.is_slow() && !self.upload_window.is_limited() {
            Trigger::Slow
        } else {
            return None;
        };
        Some((current, trigger))
    }

    /// A request that waits for its predecessor or its quota says nothing about a validator.
    fn get_oldest_queue_time(&self) -> Option<Duration> {
        self.queue.get_undeferred_queue_time(self.queue.get_first_sequence()?)
    }

    fn get_oldest_wait(&self, now: Duration) -> Duration {
        self.latency_history.compute_wait(self.get_oldest_queue_time().unwrap_or(now), now)
    }

    /// The home validator is no candidate, because the client returns to it in any case.
    fn choose_candidate(
        &mut self,
        current: ValidatorIndex,
        search: &mut Search,
        now: Duration,
    ) -> Option<ValidatorIndex> {
        let (home, queried) = (self.config.home, self.comparison.queried);
        let is_other = |it| it != current && it != home && !queried.contains(it);
        if search.asked.is_empty() {
            let hints = self.list_preferred_candidates(is_other, now);
            return self.router.choose_eligible(is_other, &hints, now);
        }
        let is_unasked = |it| is_other(it) && !search.asked.contains(it);
        self.router.choose_eligible(is_unasked, &[], now).or_else(|| {
            search.asked = queried;
            self.router.choose_eligible(is_other, &[], now)
        })
    }

    /// Random validators complete a short list, so a validator cannot send all its clients to one other.
    fn list_preferred_candidates(
        &mut self,
        is_eligible: impl Fn(ValidatorIndex) -> bool,
        now: Duration,
    ) -> Vec<ValidatorIndex> {
        let is_usable = |it| is_eligible(it) && !self.router.is_avoided(it, now);
        if let Some(target) = self.comparison.last_target.filter(|&it| is_usable(it)) {
            return vec![target];
        }
        if self.comparison.failed_target_count >= MAX_FAILED_TARGET_COUNT {
            return Vec::new();
        }
        let named = match self.streams.get(&self.config.home) {
            Some(stream) if !stream.redirect_targets.is_empty() => &stream.redirect_targets,
            _ => self.router.get_hints(),
        };
        let validators = (0..self.config.validator_count as u16).map(ValidatorIndex);
        let mut hints =
            Vec::from_iter(validators.filter(|&it| named.contains(&it) && is_usable(it)));
        if (1..MIN_REDIRECT_TARGET_COUNT).contains(&hints.len()) {
            let is_unnamed = |it| is_eligible(it) && !hints.contains(&it);
            hints.extend(self.router.choose_eligible(is_unnamed, &[], now));
        }
        hints
    }

    fn move_to_candidate(
        &mut self,
        previous: ValidatorIndex,
        candidate: ValidatorIndex,
        expected_latency: Duration,
        now: Duration,
    ) {
        if previous != self.config.home {
            self.comparison.failed_target_count += 1;
            self.comparison.move_pause.extend_period(MOVE_PAUSE, now, &mut self.router.rng);
        }
        self.hedges.record_departure(previous);
        self.router.record_slow_validator(previous, now);
        self.set_current_validator(candidate, now);
        self.comparison.last_target = Some(candidate);
        self.schedule_resend(previous, compute_latency_limit(expected_latency), now);
    }

    /// Resends the requests of `validator`, which the client leaves, once one is older than `max_age`.
    pub(super) fn schedule_resend(
        &mut self,
        validator: ValidatorIndex,
        max_age: Duration,
        now: Duration,
    ) {
        let departure = Departure { validator, max_age, check_at: now };
        if let Some(earlier) = self.comparison.departure.replace(departure)
            && ![Some(validator), self.current].contains(&Some(earlier.validator))
        {
            self.queue.requeue_validator(earlier.validator);
        }
    }

    /// A redirect may lead to a faulty validator. The home validator is only slow, so it gets back what is late.
    fn check_redirect_target(&mut self, now: Duration) {
        let home = self.config.home;
        if let Some(target) = self.current.filter(|&it| it != home && self.is_redirected_by_home())
            && self.router.is_home_available(now)
            && !self.queue.has_sent_requests(home)
            && let Some(queued_at) = self.get_oldest_queue_time()
            && queued_at + self.scale_timeout(self.request_timeout) <= now
            && self.get_oldest_wait(now) > compute_latency_limit(DEFAULT_LATENCY)
        {
            self.set_current_validator(home, now);
            self.abandon_validator(target, now);
            self.comparison.last_target = None;
            self.comparison.failed_target_count = MAX_FAILED_TARGET_COUNT;
        }
    }

    /// A lane that is merely full keeps what it has admitted, and so costs no duplicates.
    fn check_departure(&mut self, now: Duration) {
        let departure = self.comparison.departure.take_if(|it| it.check_at <= now);
        let Some(departure) = departure.filter(|it| self.current != Some(it.validator)) else {
            return;
        };
        let held = self.queue.iter_held().filter(|(_, it)| it.validator == departure.validator);
        match held.map(|(_, holder)| holder.since + departure.max_age).min() {
            Some(check_at) if now < check_at => {
                self.comparison.departure = Some(Departure { check_at, ..departure });
            }
            Some(_) => self.queue.requeue_validator(departure.validator),
            None => {}
        }
    }
}
