//! The detection of a validator that is silent while the others commit.
//!
//! Silence alone does not distinguish a faulty validator from a mode switch, in which nobody
//! commits. A probe sends only the oldest request to another validator, so a mode switch costs one
//! duplicate per timeout instead of the whole backlog.

use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::Submitter;
use super::queue::{Transmission, build_tag};
use crate::{ClientMessage, Reply};

/// How much later than a probed validator an honest one may answer: a long round trip.
const GRACE_PERIOD: Duration = Duration::from_millis(400);
/// The most probes in flight. A further one replaces them.
const MAX_PROBE_COUNT: usize = 4;
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(1500);
const LATENCY_HALF_LIFE: Duration = Duration::from_secs(5);
const MAX_TIMEOUT_EXPONENT: u32 = 3;
/// The most that slow certificates multiply the response timeout. It bounds what a validator gains
/// by answering ever later.
const MAX_TIMEOUT_FACTOR: f32 = 2.5;

#[derive(Default)]
pub(super) struct Probes {
    running: Vec<Probe>,
    /// A probe that has committed, and the time by which its suspect must answer older requests.
    committed: Option<(Probe, Duration)>,
    /// The last target. While certificates stay late, its connection saves a handshake per probe.
    last_target: Option<ValidatorIndex>,
    /// When the last certificate arrived, if it came after the response timeout.
    late_certificate_at: Option<Duration>,
    /// The changes of validator that silence has caused since the last timely certificate. Each
    /// doubles the timeout, so that clients do not sustain an overload by resending.
    change_count: u32,
    /// The highest recent latency of a certificate. It halves every [`LATENCY_HALF_LIFE`].
    peak_latency: Option<(Duration, Duration)>,
}

/// A request that was sent to `target` at `started_at`, because `suspect` was silent.
pub(super) struct Probe {
    sequence: u64,
    suspect: ValidatorIndex,
    target: ValidatorIndex,
    started_at: Duration,
}

impl Probes {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.committed.as_ref().map(|&(_, deadline)| deadline)
    }

    /// Returns twice the recent peak latency, at least `base`. When the whole ledger is slow, probes
    /// and changes of validator only add load.
    pub fn get_response_timeout(&self, base: Duration, now: Duration) -> Duration {
        (2 * self.get_peak_latency(now)).clamp(base, base.mul_f32(MAX_TIMEOUT_FACTOR))
    }

    /// `latency` is from the request's last transmission to its certificate.
    pub fn record_certificate(&mut self, latency: Duration, base_timeout: Duration, now: Duration) {
        let is_late = latency >= self.get_response_timeout(base_timeout, now);
        if latency > self.get_peak_latency(now) {
            self.peak_latency = Some((latency, now));
        }
        self.late_certificate_at = is_late.then_some(now);
        if !is_late {
            (self.last_target, self.change_count) = (None, 0);
        }
    }

    fn get_peak_latency(&self, now: Duration) -> Duration {
        self.peak_latency.map_or(Duration::ZERO, |(latency, measured_at)| {
            latency.mul_f32(0.5f32.powf((now - measured_at).div_duration_f32(LATENCY_HALF_LIFE)))
        })
    }

    pub fn cancel_all(&mut self) {
        self.running.clear();
    }

    pub fn uses_validator(&self, validator: ValidatorIndex) -> bool {
        self.last_target == Some(validator) || self.running.iter().any(|it| it.target == validator)
    }
}

impl<T: crate::PendingRequest> Submitter<T> {
    /// Probes if the oldest transmission has timed out, and returns when to check again.
    pub(super) fn check_silence(&mut self, now: Duration) -> Duration {
        let exponent = self.probes.change_count.min(MAX_TIMEOUT_EXPONENT);
        let response_timeout = self.get_response_timeout(now) * (1 << exponent);
        let oldest = self.queue.iter_sent().min_by_key(|(_, sent)| sent.sent_at);
        let timeout_at = oldest.map_or(now, |(_, sent)| sent.sent_at) + response_timeout;
        let Some((sequence, sent)) = oldest.filter(|_| timeout_at <= now) else {
            self.probes.cancel_all();
            // A timely certificate may shorten the timeout before `timeout_at`.
            return timeout_at.min(now + self.get_response_timeout(now));
        };
        // A validator that drops requests, and answers them once a probe commits them, is never
        // overdue. It shows as two timeouts in a row, with no timely certificate between them.
        let is_repeated = self.probes.late_certificate_at.is_some_and(|time| time <= sent.sent_at);
        if is_repeated && self.current == Some(sent.validator) {
            self.probes.change_count += 1;
            self.router.record_fault(sent.validator, now);
            self.leave_current_validator(now);
        }
        self.start_probe(sequence, sent.validator, now);
        now + self.router.add_jitter(response_timeout)
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        target: ValidatorIndex,
        sequence: u64,
        reply: &Reply,
        now: Duration,
    ) {
        let is_answered = |probe: &Probe| (probe.target, probe.sequence) == (target, sequence);
        let Some(index) = self.probes.running.iter().position(is_answered) else { return };
        match reply {
            Reply::Recorded => {
                let probe = self.probes.running.remove(index);
                self.probes.cancel_all();
                // A probe that was slow itself shows a backlog, in which lanes advance unevenly.
                let grace_period = (now - probe.started_at).clamp(GRACE_PERIOD, MAX_GRACE_PERIOD);
                self.probes.committed = Some((probe, now + grace_period));
            }
            Reply::Refused { retry_after, alternatives, .. } => {
                self.probes.running.remove(index);
                self.router.record_refusal(target, *retry_after, alternatives.clone(), now);
            }
            _ => {
                self.handle_probe_failure(target, now);
                self.router.record_fault(target, now);
            }
        }
    }

    /// Only a new fault repeats the probe at once, which bounds the rate of attempts.
    pub(super) fn handle_probe_failure(&mut self, target: ValidatorIndex, now: Duration) {
        let failed_count = self.probes.running.extract_if(.., |it| it.target == target).count();
        if failed_count > 0 && !self.router.is_avoided(target, now) {
            self.next_check_at = Some(now);
        }
    }

    /// Abandons a suspect that has not answered the requests sent before a committed probe.
    pub(super) fn check_committed_probe(&mut self, now: Duration) {
        let due = self.probes.committed.take_if(|(_, deadline)| *deadline <= now);
        let Some((Probe { suspect, target, started_at, .. }, _)) = due else { return };
        let is_overdue =
            |sent: Transmission| sent.validator == suspect && sent.sent_at < started_at;
        if self.queue.iter_sent().any(|(_, sent)| is_overdue(sent)) {
            self.probes.change_count += 1;
            self.handle_failure(suspect, now);
            if self.current.is_none() {
                self.set_current_validator(target);
            }
        }
    }

    fn start_probe(&mut self, sequence: u64, suspect: ValidatorIndex, now: Duration) {
        if self.probes.running.len() >= MAX_PROBE_COUNT {
            self.probes.cancel_all();
        }
        let targets: Vec<_> = self.probes.running.iter().map(|probe| probe.target).collect();
        let is_eligible = |validator| validator != suspect && !targets.contains(&validator);
        let last_target = self
            .probes
            .last_target
            .filter(|&target| is_eligible(target) && !self.router.is_avoided(target, now));
        if self.probes.committed.is_none()
            && let Some(target) =
                last_target.or_else(|| self.router.choose_validator(is_eligible, now))
        {
            self.probes.last_target = Some(target);
            self.probes.running.push(Probe { sequence, suspect, target, started_at: now });
            self.send_message(target, ClientMessage::Request { tag: build_tag(sequence, 0) });
        }
    }
}
