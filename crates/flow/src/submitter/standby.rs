//! F2: the validators that a client can change to without a handshake.
//!
//! The *standby* is a validator outside the home validator's region, to which the driver keeps a
//! connection. That has no open call, so it holds no credit, carries no keep-alive, and is the first
//! that a validator closes at a connection limit. A status query opens it, and tests it periodically.
//!
//! A client that has left its home validator returns once the current validator has reported that
//! available for a while, and its own status says that it is ready. A redirected client
//! returns when it is recalled.

use std::ops::Range;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use rand::RngExt;

use super::backoff::add_jitter;
use super::{Action, PendingRequest, Submitter};
use crate::StatusReport;

/// The delay before a connection that no request waits for. It spreads the handshakes and the load
/// of clients that saw the same event, and a one-shot command has ended by then.
pub(super) const CONNECTION_DELAY: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);
/// It is below the idle timeouts of a validator, and of common NATs.
const STANDBY_CHECK_INTERVAL: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(super) struct StandbyCheck {
    /// `None` until a certificate has arrived through the current validator.
    due_at: Option<Duration>,
    /// The target of the running status query.
    candidate: Option<ValidatorIndex>,
    /// Each consecutive failure doubles the delay of the next check.
    failure_count: u32,
}

impl StandbyCheck {
    /// Makes the next certificate schedule a check.
    pub fn clear_schedule(&mut self) {
        self.due_at = None;
    }
}

impl<T: PendingRequest> Submitter<T> {
    /// Returns the validator whose connection the driver must keep open, also without a stream. Read
    /// it before performing the actions of a poll: an [`Action::QueryStatus`] opens that connection.
    pub fn get_standby(&self) -> Option<ValidatorIndex> {
        self.standby_check.candidate.or(self.router.standby)
    }

    pub(super) fn schedule_standby_check(&mut self, now: Duration) {
        let rng = &mut self.router.rng;
        self.standby_check.due_at.get_or_insert_with(|| now + rng.random_range(CONNECTION_DELAY));
    }

    /// It sets no deadline, so only a client with requests pays for it.
    pub(super) fn check_standby(&mut self, now: Duration) {
        if let Some(current) = self.current
            && self.next_check_at.is_some()
            && self.standby_check.candidate.is_none()
            && self.standby_check.due_at.take_if(|time| *time <= now).is_some()
            && let Some(candidate) =
                self.router.choose_standby(current, &self.streams[&current].unavailable_peers, now)
        {
            self.router.standby.take_if(|standby| *standby != candidate);
            self.standby_check.candidate = Some(candidate);
            self.actions.push(Action::QueryStatus(candidate));
        }
    }

    pub(super) fn handle_standby_status(
        &mut self,
        validator: ValidatorIndex,
        report: Option<StatusReport>,
        now: Duration,
    ) {
        let check = &mut self.standby_check;
        if check.candidate.take_if(|candidate| *candidate == validator).is_none() {
            return;
        }
        let is_ready = report.is_some_and(|report| report.is_ready);
        self.router.standby = is_ready.then_some(validator);
        let retry_delay = CONNECTION_DELAY.start * 2u32.saturating_pow(check.failure_count);
        check.failure_count = if is_ready { 0 } else { check.failure_count + 1 };
        let delay = if is_ready { Duration::MAX } else { retry_delay }.min(STANDBY_CHECK_INTERVAL);
        check.due_at = Some(now + add_jitter(delay, &mut self.router.rng));
    }

    /// Applies what the current validator last reported. A false report keeps a client from its home
    /// validator only until a request is late, and never restricts the targets of hedges.
    pub(super) fn apply_peer_report(&mut self, now: Duration) {
        let Some(stream) = self.current.map(|current| &self.streams[&current]) else { return };
        self.router.record_home_report(stream.unavailable_peers.contains(&self.config.home), now);
        if self.router.standby.take_if(|it| stream.unavailable_peers.contains(it)).is_some() {
            self.standby_check.clear_schedule();
        }
    }

    /// The recall has shown that the home validator is ready, so the next request already goes there.
    pub(super) fn check_recall(&mut self, now: Duration) {
        let home = self.config.home;
        if self.is_recalled && !self.router.is_avoided(home, now) {
            self.is_recalled = false;
            self.comparison.record_recall();
            if self.current.is_some() && self.streams.contains_key(&home) {
                self.set_current_validator(home, now);
            }
        }
    }

    pub(super) fn check_home(&mut self, now: Duration) {
        let home = self.config.home;
        if self.current.is_some_and(|current| current != home)
            && let Some(queued_at) =
                self.queue.get_first_sequence().and_then(|it| self.queue.get_queue_time(it))
            && !self.router.is_avoided(home, now)
            && !self.is_redirected_by_home()
            && (self.router.is_home_available(now) || queued_at + self.request_timeout <= now)
            && !std::mem::replace(&mut self.is_checking_home, true)
        {
            self.actions.push(Action::QueryStatus(home));
        }
    }

    pub(super) fn handle_home_status(&mut self, report: Option<StatusReport>, now: Duration) {
        if !std::mem::take(&mut self.is_checking_home) {
            return;
        }
        if report.is_some_and(|report| report.is_ready) {
            // What is late elsewhere returns too.
            self.next_check_at = Some(now);
            self.set_current_validator(self.config.home, now);
        } else {
            self.router.record_fault(self.config.home, now);
        }
    }
}
