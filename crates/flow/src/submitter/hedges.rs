//! F2: the detection of a validator that answers pings, but holds requests while others commit.
//!
//! A late request does not distinguish a faulty validator from a mode switch or an overload. So the
//! client first *hedges*: it sends one request to another validator as well. Once that commits, the
//! ledger works. The *suspect* then has a grace period to answer its older requests.
//!
//! | The suspect is still late | Reaction |
//! |---|---|
//! | It has delivered no other certificate, and no overload is reported | The client leaves. |
//! | Otherwise | It looks for a faster validator: see `comparison`. It leaves in any case after 3 s more. |
//!
//! Faulty validators can cause a real overload, so it excuses only what an honest validator does
//! then: it gives credit late, but answers an uploaded request within seconds.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::backoff::compute_retry_interval;
use super::queue::{Holder, build_tag};
use super::{Action, PendingRequest, Submitter};
use crate::{ClientMessage, RefusalCause, Reply};

/// How much later than a hedge's target an honest validator may answer. After a pause of commits
/// they differ more, so the period is at least a third of the time since the first hedge.
const GRACE_PERIOD: RangeInclusive<Duration> =
    Duration::from_millis(150)..=Duration::from_millis(400);
/// The same under overload.
const OVERLOAD_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The most hedges in flight. A further one replaces the oldest.
const MAX_HEDGE_COUNT: usize = 4;
/// A check visits every pending request.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Hedges {
    running: Vec<Hedge>,
    last_started_at: Duration,
    suspicion: Option<Suspicion>,
    /// The hedges that committed since the last timely certificate. A validator that drops
    /// requests, and answers them once a hedge commits them, shows only in this count.
    committed_count: u32,
    /// The target of the last hedge if that committed, or was skipped. Using it again saves a handshake.
    proven_target: Option<ValidatorIndex>,
}

/// A request that goes to `target` too, because `suspect` was late at `started_at`.
#[derive(Clone, Copy)]
struct Hedge {
    sequence: u64,
    suspect: ValidatorIndex,
    target: ValidatorIndex,
    started_at: Duration,
    /// It needs credit like any upload.
    is_sent: bool,
}

#[derive(Clone, Copy)]
struct Suspicion {
    suspect: ValidatorIndex,
    successor: ValidatorIndex,
    /// The start of the hedge that committed.
    hedged_at: Duration,
    grace_ends_at: Duration,
    /// Whether that is the end of the [`OVERLOAD_GRACE_PERIOD`].
    is_extended: bool,
}

impl Hedges {
    pub fn get_deadline(&self) -> Option<Duration> {
        Some(self.suspicion?.grace_ends_at)
    }

    pub fn uses_validator(&self, validator: ValidatorIndex) -> bool {
        self.running.iter().any(|hedge| hedge.target == validator)
            || self.suspicion.is_some_and(|it| it.successor == validator)
    }

    /// Ends the suspicion of a validator that the client has left for another reason.
    pub fn record_departure(&mut self, validator: ValidatorIndex) {
        self.suspicion.take_if(|it| it.suspect == validator);
        self.committed_count = 0;
    }

    /// Returns whether the request was hedged. Either validator may then deliver its certificate.
    pub fn record_certificate(&mut self, sequence: u64, is_timely: bool, now: Duration) -> bool {
        let hedge = self.running.iter().rfind(|hedge| hedge.sequence == sequence).copied();
        if let Some(Hedge { suspect, target, started_at, .. }) = hedge {
            let grace_ends_at = now
                + ((now - self.running[0].started_at) / 3)
                    .clamp(*GRACE_PERIOD.start(), *GRACE_PERIOD.end());
            self.suspicion = Some(Suspicion {
                suspect,
                successor: target,
                hedged_at: started_at,
                grace_ends_at,
                is_extended: false,
            });
            self.running.clear();
            self.committed_count += 1;
            self.proven_target = Some(target);
        } else if is_timely {
            self.committed_count = 0;
        }
        hedge.is_some()
    }
}

impl<T: PendingRequest> Submitter<T> {
    /// Starts the hedge that is due, and returns when to check again.
    pub(super) fn check_late_requests(&mut self, now: Duration) -> Duration {
        let timeout = self.scale_timeout(self.request_timeout);
        self.recall_late_requests(timeout, now);
        let blocked_since = self.current.and_then(|current| self.get_blocking_time(current));
        let blocking_deadline = blocked_since.map(|time| time + timeout).filter(|&time| now < time);
        let times = [self.check_uploaded(timeout, now), blocking_deadline];
        let latest = now + self.config.response_timeout;
        times.into_iter().flatten().fold(latest, Duration::min).max(now + MIN_CHECK_INTERVAL)
    }

    /// Hedges the oldest uploaded request, or returns when that is due.
    fn check_uploaded(&mut self, timeout: Duration, now: Duration) -> Option<Duration> {
        let interval = self.scale_timeout(self.config.response_timeout);
        let compute_due_time = |holder: Holder| {
            let late_at = holder.since + timeout;
            // A validator that delivers a backlog, as after a mode switch, gets one more interval.
            let first_at = (self.get_certificate_time(holder.validator) + interval)
                .clamp(late_at, late_at + interval);
            let started_at = self.hedges.last_started_at;
            first_at.max(
                started_at
                    + compute_retry_interval(interval * 3 / 4, started_at.saturating_sub(late_at)),
            )
        };
        // The hedges of a request whose predecessor is missing grow rare, and must not delay another's first.
        let (due_at, sequence, suspect) = (self.queue.find_oldest_held())
            .map(|(sequence, holder)| (compute_due_time(holder), sequence, holder.validator))
            .min()?;
        let Hedges { running, suspicion, proven_target, last_started_at, .. } = &mut self.hedges;
        if now < due_at || suspicion.is_some() {
            return Some(due_at).filter(|&time| now < time);
        }
        if running.len() >= MAX_HEDGE_COUNT.min(self.config.validator_count - 1).max(1) {
            running.remove(0);
        }
        let is_eligible = |it| it != suspect && running.iter().all(|hedge| hedge.target != it);
        let target =
            self.router.choose_eligible(is_eligible, proven_target.take().as_slice(), now)?;
        let sequence = self.queue.select_hedge(suspect, now - timeout).unwrap_or(sequence);
        running.push(Hedge { sequence, suspect, target, started_at: now, is_sent: false });
        *last_started_at = now;
        None
    }

    fn get_certificate_time(&self, validator: ValidatorIndex) -> Duration {
        self.streams.get(&validator).map_or(Duration::ZERO, |stream| stream.certified_at)
    }

    /// A client that is back at its home validator resends there what is late elsewhere.
    fn recall_late_requests(&mut self, timeout: Duration, now: Duration) {
        let Some(home) = self.current.filter(|&it| it == self.config.home) else { return };
        let late = self
            .queue
            .iter_held()
            .filter(|(_, it)| it.validator != home && it.since + timeout <= now);
        for validator in late.map(|(_, holder)| holder.validator).collect::<BTreeSet<_>>() {
            self.abandon_validator(validator, now);
        }
    }

    pub(super) fn send_hedges(&mut self, now: Duration) {
        let mut running = std::mem::take(&mut self.hedges.running);
        running.retain_mut(|hedge| self.send_hedge(hedge, now).is_some());
        self.hedges.running = running;
    }

    /// Returns `None` if the hedge has no request any more.
    fn send_hedge(&mut self, hedge: &mut Hedge, now: Duration) -> Option<()> {
        let Hedge { sequence, target, .. } = *hedge;
        let byte_count = self.queue.get_request(sequence)?.get_byte_count();
        let stream = self.open_stream(target, now);
        if !hedge.is_sent && stream.has_credit(byte_count) {
            hedge.is_sent = true;
            stream.record_transmission(sequence, byte_count);
            let tag = build_tag(sequence, 0);
            self.actions.push(Action::Send(target, ClientMessage::Request { tag }));
        } else if !hedge.is_sent {
            self.declare_demand(target, byte_count, byte_count, now);
        }
        Some(())
    }

    /// `reply` is not a certificate.
    pub(super) fn handle_hedge_reply(
        &mut self,
        target: ValidatorIndex,
        sequence: u64,
        reply: &Reply,
        now: Duration,
    ) {
        let is_answered = |hedge: &Hedge| (hedge.target, hedge.sequence) == (target, sequence);
        let Some(index) = self.hedges.running.iter().position(is_answered) else { return };
        match reply {
            Reply::Refused { cause, .. } if !cause.is_failure() => {
                self.hedges.running.remove(index);
                // The suspect is silent on it, so the next of its requests is tried at once.
                if *cause == RefusalCause::PredecessorMissing
                    && self.queue.record_skipped_hedge(sequence, now)
                {
                    (self.next_check_at, self.hedges.last_started_at) = (Some(now), Duration::ZERO);
                    self.hedges.proven_target = Some(target);
                }
            }
            _ => self.record_fault(target, now),
        }
    }

    /// Only a new fault of a hedge's target repeats the hedge at once, which bounds their rate.
    pub(super) fn record_fault(&mut self, validator: ValidatorIndex, now: Duration) {
        let failed_count = self.hedges.running.extract_if(.., |it| it.target == validator).count();
        let is_new = !self.router.is_avoided(validator, now);
        self.probe.iter_mut().for_each(|probe| probe.record_fault(validator, is_new, now));
        if failed_count > 0 && is_new {
            (self.next_check_at, self.hedges.last_started_at) = (Some(now), Duration::ZERO);
        }
        self.hedges.running.retain(|hedge| hedge.suspect != validator);
        self.hedges.suspicion.take_if(|it| it.suspect == validator);
        if let Some(stream) = self.streams.get_mut(&validator) {
            (stream.lacks_quorum, stream.redirect_targets) = (false, Vec::new());
        }
        self.is_recalled &= validator != self.config.home;
        self.router.record_fault(validator, now);
    }

    pub(super) fn check_suspicion(&mut self, now: Duration) {
        let Some(suspicion) = self.hedges.suspicion.take_if(|it| it.grace_ends_at <= now) else {
            return;
        };
        let Suspicion { suspect, hedged_at, is_extended, .. } = suspicion;
        let holds_older_request =
            self.queue.iter_held().any(|(_, it)| it.validator == suspect && it.since < hedged_at);
        if !holds_older_request && (is_extended || self.hedges.committed_count <= 1) {
            return;
        }
        let is_excused = self.get_certificate_time(suspect) >= hedged_at
            || self.comparison.is_overload_reported(now);
        if is_extended || !is_excused {
            return self.leave_suspect(suspicion, holds_older_request, now);
        }
        if self.current == Some(suspect) {
            self.comparison.record_overtaking(now);
        }
        let grace_ends_at = now + OVERLOAD_GRACE_PERIOD;
        self.hedges.suspicion = holds_older_request.then_some(Suspicion {
            grace_ends_at,
            is_extended: true,
            ..suspicion
        });
    }

    fn leave_suspect(&mut self, suspicion: Suspicion, holds_older_request: bool, now: Duration) {
        let Suspicion { suspect, successor, .. } = suspicion;
        self.hedges.committed_count = 0;
        self.record_timeout(suspect, now);
        if self.current == Some(suspect) {
            self.set_current_validator(successor, now);
        }
        if holds_older_request {
            self.queue.requeue_validator(suspect);
        }
        self.router.record_slow_validator(suspect, now);
    }
}
