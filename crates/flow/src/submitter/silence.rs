//! F2: the detection of a silent validator.
//!
//! An unanswered ping does not distinguish a stopped validator from a busy cluster or a busy client.
//! So a *probe* pings two other validators, and the client moves only once its first ping has waited twice
//! as long as the faster one took to answer. By then its connection is open.

use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::backoff::compute_retry_interval;
use super::{Action, PendingRequest, Submitter};
use crate::{ClientMessage, Demand};

/// A shorter response timeout only hedges sooner: leaving sooner would follow every lost packet.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(1200);
/// With the wait for the ping, it outlasts one retransmission by TCP.
const MIN_PROBE_DURATION: Duration = Duration::from_millis(100);
/// A further target replaces the oldest.
const MAX_TARGET_COUNT: usize = 4;

pub(super) struct Probe {
    suspect: ValidatorIndex,
    suspect_ping_at: Duration,
    /// Each with the time of its ping.
    targets: Vec<(ValidatorIndex, Duration)>,
    /// The first of them to answer.
    successor: Option<ValidatorIndex>,
    /// When to move to `successor`, or else to add a target.
    pub deadline: Duration,
}

impl Probe {
    pub fn uses_validator(&self, validator: ValidatorIndex) -> bool {
        self.targets.iter().any(|&(target, _)| target == validator)
    }

    pub fn record_message(&mut self, validator: ValidatorIndex, now: Duration) {
        let target = self.targets.iter().find(|&&(target, _)| target == validator);
        if let (Some(&(_, ping_at)), None) = (target, self.successor) {
            self.successor = Some(validator);
            self.deadline =
                (self.suspect_ping_at + 2 * (now - ping_at)).max(ping_at + MIN_PROBE_DURATION);
        }
    }

    /// Only a new fault adds the next target at once, which bounds their rate.
    pub fn record_fault(&mut self, validator: ValidatorIndex, is_new: bool, now: Duration) {
        self.successor.take_if(|successor| *successor == validator);
        if is_new && self.uses_validator(validator) && self.successor.is_none() {
            self.deadline = now;
        }
        self.targets.retain(|&(target, _)| target != validator);
    }
}

impl<T: PendingRequest> Submitter<T> {
    /// Returns whether a validator is silent. The cause, such as a NAT that has lost its state, may
    /// affect every open connection, so a stream that is opened meanwhile needs a new one.
    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    pub(super) fn get_silence_timeout(&self) -> Duration {
        self.scale_timeout(self.config.response_timeout.max(MIN_SILENCE_TIMEOUT))
    }

    pub(super) fn send_pings(&mut self, now: Duration) {
        let timeout = self.get_silence_timeout();
        let first_holder = self.queue.get_first_sequence().and_then(|it| self.queue.get_holder(it));
        for (&validator, stream) in &mut self.streams {
            let is_blocked = stream.blocked_since.is_some();
            // Another hedge follows a slow one anyway.
            let is_hedge = self.current != Some(validator) && self.hedges.uses_validator(validator);
            let is_awaited = is_blocked || (self.queue.has_sent_requests(validator) && !is_hedge);
            let sent_at =
                first_holder.filter(|it| it.validator == validator).map_or(now, |it| it.since);
            if stream.poll_ping(is_awaited, sent_at, timeout, now) {
                let mut demand = Demand { is_ping: true, ..Demand::default() };
                if is_blocked
                    && let Some((_, byte_count)) = self.queue.select_next_upload(validator)
                {
                    demand.backlog_bytes = self.queue.get_unsent_bytes();
                    demand.next_request_bytes = byte_count;
                }
                self.actions.push(Action::Send(validator, ClientMessage::Demand(demand)));
            }
        }
    }

    pub(super) fn check_silence(&mut self, now: Duration) {
        let timeout = self.get_silence_timeout();
        let is_silent = |it: &ValidatorIndex| {
            self.streams.get(it).is_some_and(|stream| stream.is_ping_overdue(timeout, now))
        };
        let probe = self.probe.take().filter(|probe| is_silent(&probe.suspect)).or_else(|| {
            let suspect = self.streams.keys().copied().find(is_silent)?;
            let suspect_ping_at = self.streams[&suspect].get_ping_time()?;
            Some(Probe {
                suspect,
                suspect_ping_at,
                targets: Vec::new(),
                successor: None,
                deadline: now,
            })
        });
        let Some(mut probe) = probe else { return };
        if probe.deadline <= now {
            match probe.successor {
                Some(successor) => {
                    return self.leave_silent_validator(probe.suspect, successor, now);
                }
                None => self.add_targets(&mut probe, now),
            }
            probe.deadline =
                now + compute_retry_interval(timeout * 2 / 3, (now - probe.suspect_ping_at) / 2);
        }
        self.probe = Some(probe);
    }

    /// Adds a validator nearby or a random one, and one outside the region, which may have failed whole.
    fn add_targets(&mut self, probe: &mut Probe, now: Duration) {
        let is_eligible = |it| it != probe.suspect && !probe.uses_validator(it);
        let remote = self.router.find_remote_target(is_eligible, now);
        let is_eligible = |it| is_eligible(it) && Some(it) != remote;
        let connected = self
            .streams
            .iter()
            .find(|&(&it, stream)| {
                is_eligible(it) && (stream.lacks_quorum || !self.router.is_avoided(it, now))
            })
            .map(|(&validator, _)| validator);
        let is_first = probe.targets.is_empty();
        let other =
            connected.or_else(|| self.router.choose_probe_target(is_eligible, is_first, now));
        other.into_iter().chain(remote).for_each(|target| self.add_target(probe, target, now));
    }

    fn add_target(&mut self, probe: &mut Probe, target: ValidatorIndex, now: Duration) {
        if probe.targets.len() == MAX_TARGET_COUNT {
            probe.targets.remove(0);
        }
        probe.targets.push((target, now));
        self.open_stream(target, now).is_demand_declared = false;
        let ping = Demand { is_ping: true, ..Demand::default() };
        self.actions.push(Action::Send(target, ClientMessage::Demand(ping)));
    }

    fn leave_silent_validator(
        &mut self,
        suspect: ValidatorIndex,
        successor: ValidatorIndex,
        now: Duration,
    ) {
        self.record_timeout(suspect, now);
        if self.current == Some(suspect) {
            self.set_current_validator(successor, now);
        }
        // An established stream stays open, because it may still deliver its certificates.
        if self.streams[&suspect].is_opening() {
            self.handle_failure(suspect, now);
        } else {
            self.abandon_validator(suspect, now);
        }
    }
}
