//! F2: asks validators whether the cluster is overloaded.
//!
//! Each query may cost a connection, so it begins with a random sample of f + 1. If they do not all
//! confirm an overload in time, it asks the rest: f faulty validators cannot prevent f + 1 denials.

use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};

use super::Action;
use crate::StatusReport;

/// It allows for the handshakes and the call over a long round trip.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(1000);

pub(super) struct Survey {
    unasked: Vec<ValidatorIndex>,
    unanswered: ValidatorSet,
    /// f + 1.
    threshold: usize,
    asked_count: usize,
    denial_count: usize,
    confirmation_count: usize,
    sample_deadline: Duration,
}

pub(super) enum Verdict {
    /// Or too few validators answer to rule that out.
    Overloaded,
    NotOverloaded,
}

impl Survey {
    /// `validators` are all of them, in random order. `connected` is asked in any case.
    pub fn new(
        mut validators: Vec<ValidatorIndex>,
        suspect: ValidatorIndex,
        connected: ValidatorIndex,
        now: Duration,
    ) -> Self {
        let threshold = validators.len().div_ceil(3);
        validators.retain(|&validator| validator != suspect);
        validators.sort_by_key(|&validator| validator != connected);
        Self {
            unasked: validators,
            unanswered: ValidatorSet::default(),
            threshold,
            asked_count: 0,
            denial_count: 0,
            confirmation_count: 0,
            sample_deadline: now + SAMPLE_TIMEOUT,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.unasked.is_empty()).then_some(self.sample_deadline)
    }

    pub fn record_report(&mut self, validator: ValidatorIndex, report: Option<StatusReport>) {
        if self.unanswered.contains(validator) {
            self.unanswered.remove(validator);
            match report.filter(|report| report.is_ready) {
                Some(report) if report.is_overloaded => self.confirmation_count += 1,
                Some(_) => self.denial_count += 1,
                None => {}
            }
        }
    }

    /// Returns the verdict, or adds the queries that are due to `actions`.
    pub fn poll_verdict(&mut self, actions: &mut Vec<Action>, now: Duration) -> Option<Verdict> {
        if self.denial_count >= self.threshold {
            return Some(Verdict::NotOverloaded);
        }
        let is_unanimous = self.confirmation_count + self.unanswered.len() == self.asked_count;
        let is_confirmed = is_unanimous && self.asked_count > 0 && self.unanswered.is_empty();
        let max_denial_count = self.denial_count + self.unanswered.len() + self.unasked.len();
        if is_confirmed || max_denial_count < self.threshold {
            return Some(Verdict::Overloaded);
        }
        let query_count = match is_unanimous && now < self.sample_deadline {
            true => self.threshold - self.asked_count,
            false => self.unasked.len(),
        };
        for validator in self.unasked.drain(..query_count) {
            self.asked_count += 1;
            self.unanswered.insert(validator);
            actions.push(Action::QueryStatus(validator));
        }
        None
    }
}
