//! F2: finds the quorum that returns after an outage.
//!
//! A *refuser* has refused a request for a missing quorum, on a stream that is still open. Any f validators may
//! stay outside the quorum, so the streams of f + 1 refusers are kept. Requests are retried at one of them
//! about every second. If a round would so take too long, all are also asked for their status.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::backoff::add_jitter;
use super::{Action, PendingRequest, Submitter};
use crate::StatusReport;

/// The most refusers that the retries alone visit within 5 s.
const MAX_UNQUERIED_COUNT: usize = 3;
const QUERY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RefuserCheck {
    due_at: Duration,
    /// The targets of the running status queries.
    queried: BTreeSet<ValidatorIndex>,
    /// The refusers that have reported a quorum, and have had no retry since. Each report earns one.
    ready: VecDeque<ValidatorIndex>,
}

impl<T: PendingRequest> Submitter<T> {
    /// It sets no deadline, because each retry causes a poll.
    pub(super) fn check_refusers(&mut self, now: Duration) {
        if !self.router.is_quorum_missing() || self.queue.get_first_unsent().is_none() {
            return;
        }
        let (check, streams) = (&mut self.refuser_check, &self.streams);
        let refusers = streams.iter().filter(|it| it.1.lacks_quorum).map(|it| *it.0);
        if check.due_at <= now && refusers.clone().count() > MAX_UNQUERIED_COUNT {
            check.due_at = now + add_jitter(QUERY_INTERVAL, &mut self.router.rng);
            let targets = refusers.filter(|&it| check.queried.insert(it));
            self.actions.extend(targets.map(Action::QueryStatus));
        }
        check.ready.retain(|it| streams.get(it).is_some_and(|stream| stream.lacks_quorum));
        if self.current.is_none()
            && let Some(validator) = check.ready.pop_front()
        {
            self.router.end_pause(now);
            self.set_current_validator(validator, now);
        }
    }

    pub(super) fn handle_refuser_status(
        &mut self,
        validator: ValidatorIndex,
        report: Option<StatusReport>,
    ) {
        let RefuserCheck { queried, ready, .. } = &mut self.refuser_check;
        if queried.remove(&validator)
            && report.is_some_and(|it| it.is_ready)
            && !ready.contains(&validator)
        {
            ready.push_back(validator);
        }
    }
}
