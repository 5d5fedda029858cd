//! F2: the detection of a validator that answers pings, but holds requests while others commit.
//!
//! A late request does not distinguish a faulty validator from a mode switch or an overload. So the
//! client first *hedges*: it sends one request to another validator as well. Once that commits, the
//! ledger works. If older requests are still late after a grace period, a *survey* asks other
//! validators whether the cluster is overloaded, and the client leaves only if f + 1 deny it.
//! If its validator reports congestion, overload is the likely cause, so the survey comes first.
//!
//! Faulty validators can cause a real overload, so it excuses only what an honest validator does
//! then: it gives credit late, but answers an uploaded request within seconds.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::queue::build_tag;
use super::stream::Stream;
use super::survey::{Survey, Verdict};
use super::{Action, PendingRequest, Submitter};
use crate::{ClientMessage, Reply, StatusReport};

/// How much later than a hedge's target an honest validator may answer: a long round trip.
const GRACE_PERIOD: Duration = Duration::from_millis(300);
/// The same under overload.
const OVERLOAD_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The most hedges in flight. A further one replaces the oldest.
const MAX_HEDGE_COUNT: usize = 4;
/// A hedge costs this many units of the budget, and each new request adds one.
const HEDGE_COST: u32 = 10;
const MAX_BUDGET: u32 = 8 * HEDGE_COST;
/// What a timeout adds to an exhausted budget, so that a client with no new requests still hedges.
const TIMEOUT_REFILL: u32 = 4;
/// How long an overload stays confirmed. The duration doubles with each repetition.
const OVERLOAD_VALIDITY: RangeInclusive<Duration> =
    Duration::from_secs(3)..=Duration::from_secs(24);
/// A check visits every pending request.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Hedges {
    running: Vec<Hedge>,
    /// A hedge that has committed, or that waits for its survey.
    suspicion: Option<(Hedge, Stage)>,
    /// The units that the budget lacks of [`MAX_BUDGET`].
    spent_budget: u32,
    /// The hedges that committed since the last timely certificate. A validator that drops
    /// requests, and answers them once a hedge commits them, shows only in this count.
    committed_count: u32,
    /// Until when the cluster counts as overloaded, and the duration without jitter.
    overload: Option<(Duration, Duration)>,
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
    /// Whether its cause is a wait for credit. It then takes whichever request waits next.
    is_for_credit: bool,
    /// Whether the survey precedes it.
    is_surveyed_first: bool,
}

enum Stage {
    GracePeriod { ends_at: Duration },
    Survey(Survey),
    OverloadGracePeriod { ends_at: Duration },
}

impl Hedges {
    pub fn get_deadline(&self) -> Option<Duration> {
        match &self.suspicion.as_ref()?.1 {
            Stage::GracePeriod { ends_at } | Stage::OverloadGracePeriod { ends_at } => {
                Some(*ends_at)
            }
            Stage::Survey(survey) => survey.get_deadline(),
        }
    }

    pub fn uses_validator(&self, validator: ValidatorIndex) -> bool {
        let committed = self.suspicion.iter().map(|(hedge, _)| hedge);
        self.running.iter().chain(committed).any(|hedge| hedge.target == validator)
    }

    pub fn record_status(&mut self, validator: ValidatorIndex, report: Option<StatusReport>) {
        if let Some((_, Stage::Survey(survey))) = &mut self.suspicion {
            survey.record_report(validator, report);
        }
    }

    /// Either validator may deliver the certificate of a hedged request.
    pub fn record_certificate(&mut self, sequence: u64, is_timely: bool, now: Duration) {
        if let Some(&hedge) = self.running.iter().rfind(|hedge| hedge.sequence == sequence) {
            self.running.clear();
            self.committed_count += 1;
            self.suspicion = Some((hedge, Stage::GracePeriod { ends_at: now + GRACE_PERIOD }));
        } else if is_timely {
            self.committed_count = 0;
        }
    }

    fn is_overloaded(&self, now: Duration) -> bool {
        self.overload.is_some_and(|(until, _)| now < until)
    }

    /// Returns for how long the last overload was confirmed, if this may be the same one.
    fn get_last_validity(&self, now: Duration) -> Option<Duration> {
        self.overload.and_then(|(until, duration)| (now < until + 2 * duration).then_some(duration))
    }

    fn spend_budget(&mut self) -> bool {
        let is_available = self.spent_budget + HEDGE_COST <= MAX_BUDGET;
        if is_available {
            self.spent_budget += HEDGE_COST;
        } else {
            self.refill_budget(TIMEOUT_REFILL);
        }
        is_available
    }

    pub fn refill_budget(&mut self, unit_count: u32) {
        self.spent_budget = self.spent_budget.saturating_sub(unit_count);
    }
}

impl<T: PendingRequest> Submitter<T> {
    /// Hedges the request that has waited longest, if it is late, and returns when to check again.
    pub(super) fn check_late_requests(&mut self, now: Duration) -> Duration {
        let timeout = self.scale_timeout(self.request_timeout);
        let interval = self.scale_timeout(self.config.response_timeout);
        self.recall_late_requests(timeout, now);
        let is_overloaded = self.hedges.is_overloaded(now);
        let timeout = if is_overloaded { timeout.max(OVERLOAD_GRACE_PERIOD) } else { timeout };
        let held = self.queue.iter_held().map(|(sequence, it)| (it.since, sequence, it.validator));
        let blocked = self.current.filter(|_| !is_overloaded).and_then(|it| {
            let sequence = self.queue.get_first_unsent()?;
            let since = self.streams[&it].blocked_since?.max(self.queue.get_queue_time(sequence)?);
            Some((since, sequence, it))
        });
        let Some((since, sequence, suspect)) = held.chain(blocked).min() else {
            return now + interval;
        };
        if now < since + timeout {
            return (since + timeout).max(now + MIN_CHECK_INTERVAL);
        }
        let is_congested = self.streams.get(&suspect).is_some_and(Stream::is_congested);
        if self.hedges.suspicion.is_none() && self.hedges.spend_budget() {
            let running = &mut self.hedges.running;
            if running.len() >= MAX_HEDGE_COUNT.min(self.config.validator_count - 1).max(1) {
                running.remove(0);
            }
            let is_eligible = |it| it != suspect && running.iter().all(|hedge| hedge.target != it);
            if let Some(target) = self.router.choose_eligible(is_eligible, &[], now) {
                let hedge = Hedge {
                    sequence,
                    suspect,
                    target,
                    started_at: now,
                    is_sent: false,
                    is_for_credit: self.queue.get_holder(sequence).is_none(),
                    is_surveyed_first: is_congested && !is_overloaded,
                };
                if hedge.is_surveyed_first {
                    let survey =
                        Survey::new(self.router.shuffle_validators(), suspect, target, now);
                    self.hedges.suspicion = Some((hedge, Stage::Survey(survey)));
                    self.check_suspicion(now);
                } else {
                    running.push(hedge);
                }
            }
        }
        // Congestion may be that of the cluster, where each further hedge adds a handshake to it.
        now + self.router.add_jitter(if is_congested { 2 * interval } else { interval })
    }

    /// A client that is back at its home validator needs no survey to resend there what is late.
    fn recall_late_requests(&mut self, timeout: Duration, now: Duration) {
        let Some(home) = self.current.filter(|&it| it == self.config.home) else { return };
        let running = &self.hedges.running;
        let is_hedge_target =
            |target| running.iter().any(|it| (it.suspect, it.target) == (home, target));
        let late = self.queue.iter_held().filter(|(_, it)| {
            it.validator != home && it.since + timeout <= now && !is_hedge_target(it.validator)
        });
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
        if hedge.is_for_credit && !hedge.is_sent {
            hedge.sequence = self.queue.get_first_unsent()?;
        }
        let Hedge { sequence, target, .. } = *hedge;
        let request = self.queue.get_request(sequence)?;
        // A request that the suspect has not seen is moved, which costs the cluster no duplicate.
        let is_moved = hedge.is_for_credit && !request.has_predecessor();
        let byte_count = request.get_byte_count();
        let stream = self.open_stream(target, now);
        if !hedge.is_sent && stream.has_credit(byte_count) {
            hedge.is_sent = true;
            stream.record_transmission(sequence, byte_count);
            let tag = match is_moved {
                true => self.queue.mark_sent(sequence, target, false, now),
                false => build_tag(sequence, 0),
            };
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
                _ = self.hedges.running.remove(index)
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
            self.next_check_at = Some(now);
        }
        self.hedges.running.retain(|hedge| hedge.suspect != validator);
        self.hedges.suspicion.take_if(|(hedge, _)| hedge.suspect == validator);
        self.router.record_fault(validator, now);
    }

    pub(super) fn check_suspicion(&mut self, now: Duration) {
        let Some((hedge, stage)) = self.hedges.suspicion.take() else { return };
        let mut survey = match stage {
            Stage::Survey(survey) => survey,
            Stage::GracePeriod { ends_at } | Stage::OverloadGracePeriod { ends_at }
                if now < ends_at =>
            {
                self.hedges.suspicion = Some((hedge, stage));
                return;
            }
            Stage::OverloadGracePeriod { .. } if self.holds_older_request(&hedge) => {
                return self.leave_suspect(&hedge, now);
            }
            Stage::OverloadGracePeriod { .. } => return,
            _ if self.hedges.is_overloaded(now) => return self.extend_grace_period(hedge, now),
            _ if !self.is_suspect_late(&hedge) => return,
            _ if hedge.is_surveyed_first => return self.leave_suspect(&hedge, now),
            _ => Survey::new(self.router.shuffle_validators(), hedge.suspect, hedge.target, now),
        };
        match survey.poll_verdict(&mut self.actions, now) {
            None => self.hedges.suspicion = Some((hedge, Stage::Survey(survey))),
            Some(Verdict::Overloaded) => {
                let (shortest, longest) = OVERLOAD_VALIDITY.into_inner();
                let duration =
                    self.hedges.get_last_validity(now).map_or(shortest, |it| (2 * it).min(longest));
                self.hedges.overload = Some((now + self.router.add_jitter(duration), duration));
                if !hedge.is_surveyed_first {
                    self.extend_grace_period(hedge, now);
                }
            }
            Some(Verdict::NotOverloaded) if hedge.is_surveyed_first => {
                self.hedges.running.push(hedge)
            }
            Some(Verdict::NotOverloaded) if self.is_suspect_late(&hedge) => {
                self.leave_suspect(&hedge, now);
            }
            Some(Verdict::NotOverloaded) => {}
        }
    }

    fn extend_grace_period(&mut self, hedge: Hedge, now: Duration) {
        let stage = Stage::OverloadGracePeriod { ends_at: now + OVERLOAD_GRACE_PERIOD };
        self.hedges.suspicion = self.holds_older_request(&hedge).then_some((hedge, stage));
    }

    fn leave_suspect(&mut self, hedge: &Hedge, now: Duration) {
        // A lane that is merely too slow for this client keeps what it has admitted.
        if self.holds_older_request(hedge) {
            self.queue.requeue_validator(hedge.suspect);
        }
        self.hedges.committed_count = 0;
        self.timeout_count += 1;
        self.record_fault(hedge.suspect, now);
        if self.current == Some(hedge.suspect) {
            self.set_current_validator(hedge.target, now);
        }
    }

    fn is_suspect_late(&self, hedge: &Hedge) -> bool {
        let blocked_since = self.streams.get(&hedge.suspect).and_then(|it| it.blocked_since);
        self.hedges.committed_count > 1
            || blocked_since.is_some_and(|time| time < hedge.started_at)
            || self.holds_older_request(hedge)
    }

    fn holds_older_request(&self, hedge: &Hedge) -> bool {
        self.queue
            .iter_held()
            .any(|(_, it)| it.validator == hedge.suspect && it.since < hedge.started_at)
    }
}
